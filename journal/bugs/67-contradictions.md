# The documents contradicted each other

**Found by** the model that listed the promises.

| Contradiction | Resolution |
|---|---|
| Whether the commit enforces `unique_fields`; whether a key is unused after a function error; whether safety depends on the clock after a restore | The system changed: bugs 10, 19 and 25 |
| 7 days against a configurable retention; 6 MB against 6 MiB; when `hook_timeout` starts; exit code 78; `localhost` as a destination; swapping; two latency goals; which layers retry; database connections of a burst with SQL; drain times under `up` | The manual now says what the system does |
| Formats could change without a migration | The changelog no longer says so, and `tests/system/upgrade.rs` checks it |
| A write is "saved only once acknowledged" | No protocol makes a commit and its acknowledgement atomic. The README lists it. |
| The 8 s limit | Bug 55 |
| `up` admits a revoked host again at its next start | Fixed: `up` leaves it stopped until `hosts remove`, as on separate machines (`revoked_host_is_fenced_and_refused_by_every_role`) |
