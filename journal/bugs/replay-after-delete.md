# A committed request got 404 after `delete`

**Found by** a comparison of the documents: a retry returns the identical body, but the manual promised 404 after `delete`.
A client whose response was lost would take that as final, although its payment was committed.

**Cause.** An unknown function was answered before the lookup.

**Fix.** A request with a client's ID is looked up first, as for a paused function. Any other still gets 404.

**Test.** `promises::versions::revoked_paused_and_deleted_functions_only_replay`.

**Cost.** Such a 404 takes a lookup, and becomes 503 while the ledger is unavailable.
