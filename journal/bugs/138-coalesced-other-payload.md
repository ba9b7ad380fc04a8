# Two payloads shared one response

**Found by** the model tester for the commit. `[1,2,]` got the response of a concurrent `[1,2]`.

**Cause.** One field held either the canonical digest or that of the bytes, and the first text is the second's canonical encoding.

**Fix.** The key of a shared attempt has the digest's kind.

**Test.** `text_that_equals_another_payloads_canonical_encoding_shares_no_dispatch` in `crates/gateway`.

**Cost.** None.
