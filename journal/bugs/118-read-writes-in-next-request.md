# A GET's thread wrote in the next POST

**Found by** the model tester for SQL.

**Symptom.** A read woke a thread from initialization, whose `INSERT` committed with the worker's next write.

**Cause.** SQL joins the running invocation, and no runtime can report every thread that a handler has woken.

**Fix.** A worker that has served a read serves only reads, in every language and with or without `[sql]`. The scheduler keeps such workers apart, prefers them
for reads, and evicts one when a write waits on a full host.

**Rejected.** Terminating the worker after a read, or at its next write: mixed traffic would need a resume for most requests.

**Test.** `http_routes::reads::thread_of_a_read_does_not_write_in_the_next_request`, with the fault `give_writes_to_readers` as its control, and two tests of the scheduler.

**Cost.** Reads and writes each need their own warm workers. While the lease service is down, a write cannot use an idle reader.
