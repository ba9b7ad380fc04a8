# A forked child answered for its Rust parent

**Found by** the model tester for the runtimes.

**Cause.** The SDK posted a handler's outcome from whichever process returned. [Only Python](forked-child-answers.md) had been fixed.

**Fix.** A process whose PID has changed during the handler exits.

**Test.** `forked_children::forked_child_that_returns_from_a_rust_handler_does_not_answer`. **Cost.** Two calls of `getpid` for each request.
