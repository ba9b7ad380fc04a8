# A child that failed before the checkpoint had status 0 in every worker

**Found by** the model tester for the runtimes.

**Cause.** The checkpoint ignored zombies. In a worker `waitpid` fails with `ECHILD`, which CPython reports as a success.

**Fix.** The checkpoint refuses a zombie child whose status is not 0. One that succeeded stays accepted, because programs often start a helper and never wait for it.

**Test.** The kind `failed_child` in `tests/system/checkpoint.rs`. **Cost.** A function that kills a child during initialization must also wait for it.
