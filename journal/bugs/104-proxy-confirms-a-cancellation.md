# A proxy's 200 passed for a cancellation

**Found by** the model tester for the clients. Behind a maintenance page, `messages cancel`, `messages resume` and `feed enable` exited with 0, and the message committed.

**Cause.** These routes had empty responses, and their commands accepted any success. A review of every command found that `logs` also took an empty 200 for a function without output.

**Fix.** The three routes answer `{"is_applied": true}`, which the commands require. `logs` requires its media type.
Reading the change back, as older commands do, cannot tell a cancelled message from a committed one.

**Test.** `proxied_changes::no_changing_command_succeeds_on_an_empty_response`.

**Cost.** Against a gateway of 0.3.0, the three commands apply their change and report an unknown outcome.
