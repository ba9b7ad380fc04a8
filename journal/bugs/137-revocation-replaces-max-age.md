# A revocation replaced `max_age`

**Found by** the model tester for messages. Messages that could wait for 7 days became dead letters after 1 minute.

**Cause.** The settings came from the routes, which lack a revoked version.

**Fix.** While the current version is revoked, the relay reads its settings from the database.

**Test.** `messages::outages::revoked_version_keeps_its_max_age`.

**Cost.** One more query for each claim in that state.
