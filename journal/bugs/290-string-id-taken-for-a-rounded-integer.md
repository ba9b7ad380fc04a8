# Node failed a handler that computed the successor of a long string ID

**Found by** the model tester for the runtimes. Release 0.3.0 did not fail it.

**Cause.** The check for [rounded integers](139-node-rounds-integers.md) compared all runs of digits, and the successor of an ID can equal its rounded form.

**Fix.** The input or the output must be a JSON number, which can be inside a string, as in the body of an HTTP request.

**Test.** `runtimes::node::value_that_parsing_has_changed_does_not_commit`. **Cost.** A handler that converts a string to a number and back is not detected.
