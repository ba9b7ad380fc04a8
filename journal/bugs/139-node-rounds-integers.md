# Node stored 4111111111111111113 as 4111111111111111000

**Found by** the model tester for the open leads.

**Cause.** `JSON.parse` rounds integers beyond 2^53.

**Fix.** An entry or a staged call with such a number is an exception. So is any output that has the rounded digits of an integer of the payload, also inside a string,
which covers the bodies that a web framework parses.

**Rejected.** Refusing the payload, which would fail handlers that never read that member. A `bigint`, which `JSON.stringify` refuses in every log line.

**Open.** The SDK does not see a rounded number that the handler passes to SQL or to another service.

**Test.** `runtimes::node::value_that_parsing_has_changed_does_not_commit`. **Cost.** A search of each output for 16 digits.
