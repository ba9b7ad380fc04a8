# An error in a stream of `lambda_runtime` committed

**Found by** the model tester for the interfaces.

**Cause.** That runtime writes its error trailer as a chunk of the body. The host read only HTTP trailers, and its test used a handwritten request.

**Fix.** In a streaming request, a chunk that starts with the trailer's name makes the result a function error.

**Not fixable here.** If the task that produces the stream panics, the runtime ends the body normally, and no byte tells it from a complete one.
The only trace is the panic's message in the log. That cannot decide a commit: a caught panic prints it too, a payload can quote it, and a panic hook replaces it.

**Test.** `aws_runtimes::streamed_response_of_lambda_runtime_commits_only_without_an_error`, with the real runtime. **Cost.** None.
