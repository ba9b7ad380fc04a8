# A valid credential got 401

**Found by** the model tester for cells. It was created while cell 1 was down. Then cell 0 failed, and a gateway restarted.

**Cause.** The gateway took any recent copy of the credentials as complete, but a creation does not wait for every cell.

**Fix.** Only a recent copy from cell 0 shows that an access key ID is unknown. Otherwise the answer is 503.

**Test.** `only_cell_0_shows_that_a_credential_is_unknown` in `crates/invoke`.

**Cost.** While cell 0 is down, a wrong access key ID gets 503 after the login's timeout.
