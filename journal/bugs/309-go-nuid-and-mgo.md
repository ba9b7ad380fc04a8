# `nuid.Next` and mgo's `bson.NewObjectId` returned the same ID in all workers

**Found by** the model tester for the clients.

**Symptom.** In a branch that no probe reached, 20 workers returned one distinct NUID, and one distinct `ObjectId` for each second. Release 0.3.0 has the bug too.

**Cause.** The packages' initializers store nuid's prefix and sequence number, and mgo's machine ID, PID and counter. Neither was among the [known ID libraries](132-id-libraries.md).

**Fix.** Both are reseeded, because a refusal by name would hit every user of the NATS client.

- The checkpoint finds each `NUID` by its content and sets its increment to the limit of the sequence. The first `Next` of a worker then draws a new prefix from `crypto/rand`.
- It finds mgo's variables as operands in the code of `NewObjectId`, and a restore overwrites them.

A program that links either function is refused if that state is not found.

**Open.** Forks under module paths other than those in the manual.

**Test.** `runtimes::libraries::go_nuid_is_reseeded_or_else_refused` and `go_object_id_of_mgo_is_reseeded_or_else_refused`, with stand-ins that have the libraries' names and layouts.

**Cost.** `ObjectId.Machine` and `ObjectId.Pid` return random values. The checkpoint of a program with nuid scans its memory once more. An existing image needs another deploy.
