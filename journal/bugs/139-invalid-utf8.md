# Node and Java committed U+FFFD for invalid UTF-8

**Found by** the model tester who followed the manual.

**Cause.** Both decoded the payload with replacement. **Fix.** Both decode strictly, so the request gets an error and commits nothing, as in Python.

**Test.** `runtimes::node::value_that_parsing_has_changed_does_not_commit`, and `testInvalidInput` in Java's `SdkTest`. **Cost.** None.
