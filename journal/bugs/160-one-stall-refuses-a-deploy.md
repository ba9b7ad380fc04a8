# One stalled clone refused a correct function

**Found by** the project's tests on a starved machine, and by several model testers: `deploy` refused `examples/tokenize-python` in 2 of 60 tries, because one restore exceeded `hook_timeout`.

**Cause.** The clone check starts about 100 workers, and any timeout among them was final.

**Fix.** A clone that times out in its restore, its hooks or a probe is replaced by a new one, which starts at the first probe. Three timeouts in a row refuse the function, so one that always hangs on a stale socket is still refused.

A later run at a load average of 200 failed `probes_reach_only_destinations_that_allow_them_and_are_compared`: a clone stalled for over 100 ms after its `connect`, and so got the reset of a blocked
probe where its handler did not expect it. Such a clone is replaced too.

**Open.** At a load average of 200 to 300, a gateway also answered 6 attempts after 8 s. The known issues have that case.

**Test.** `clone_that_times_out_once_is_replaced`. **Cost.** The refusal of a function that hangs takes three timeouts instead of one.

That run also failed `role_credentials_are_encrypted_and_follow_a_key_rotation`. Its `pg_terminate_backend` with a timeout polled a PID that a root process had reused. The test now waits for the backends' rows instead.

`bytes_of_a_killed_worker_arrive_before_the_reset` failed in one of three full runs: its handler never got the greeting. The test greets only its first connection, so the likely cause is a call of
another test's node to that reused port. That is not confirmed. The listener now has another loopback address, so a further failure would point to the relay.
