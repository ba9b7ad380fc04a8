# An unsigned header delayed a signed Event

**Found by** the model reviewer of the code. An added `Clonesafe-Delay-Seconds` got 202.

**Cause.** `PROTECTED_HEADERS` lacked it.

**Fix.** It is listed.

**Test.** `unsigned_delay_is_refused` in `crates/invoke`.

**Cost.** A client that adds the header after signing gets 403.
