# The manual's steps for cells stopped every gateway under systemd

**Found by** the model tester for the operator's tools.

**Cause.** The manual set `database_url_file` in the gateway's configuration, which the unit's `--database-url-file` overrides. Lease and ledger nodes share the unit's file, so it cannot have all URLs.

**Fix.** The manual adds a drop-in with a second credential, before `init-cells`. The gateway's user could not have read the configured file either.

**Test.** None: CI runs no systemd.
