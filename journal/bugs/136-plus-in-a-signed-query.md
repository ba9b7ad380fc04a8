# The signature and the handler disagreed on `+` in a query

**Found by** the model reviewer of the code. botocore's query with a space got 403, and a signature for `%2B` covered `+`.

**Cause.** The canonical request kept `+`, which routes decode as a space.

**Fix.** It is signed as a space.

**Test.** `plus_in_a_query_is_signed_as_a_space` in `crates/invoke`.

**Cost.** None.
