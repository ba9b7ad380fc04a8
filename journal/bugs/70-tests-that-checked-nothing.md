# Tests that could pass without checking anything

**Found by** the model that reviewed the design.

| Test | Gap | Fix |
|---|---|---|
| Huge pages of a downloaded image; the core dump control; subordinate IDs; the workers' CPU weight | Each returned silently, or compared 0 with 0, on a machine without the feature | `report_skipped_check` says so, and fails under `.ci/run` as root |
| Every search for a leaked secret | An unreadable or missing directory counted as "not found" | `find_files` fails on such an error |
| The rolling restart | Both builds were the same, so no migration ran | A second test starts from the release |
| `a_peer_that_sends_wrong_content_is_harmless` | No host had to ask that peer | The store is down until a host has, and the test requires a corrupt response |
| `image_with_threads_that_compete_for_the_gil_resumes_under_load` | Only the clone check resumed workers | It resumes 60 more, four at a time |

The checkpoint's held threads now have `busy_threads`, whose first version passed without the fix: one thread always won the turn to sleep. The bound on routing and
the margin of delayed attempts have a test each.

Of the review's tests with a small chance to fail, [the pause inside a transaction](68-pause-outside-a-transaction.md) is forced, and the ledger's tests wait for at least
the expected number of blocked backends. The others keep their margins of time.

## Tests that had been eased

| Easing | Now |
|---|---|
| The rolling restart's rates and 30 s of retries | A further run, alone on the machine, has the original rates and 5 s. |
| `--spare-slots 32` | The two runs that are alone, and `make history`, use the default. |
| The 8 s exemption around a gateway's kill | Removed. The injector had stopped the gateway first. |
| The wait for three trusted members between faults | A further run has `--overlap-recoveries`. It does not assert that a fault meets a recovering member, but the members' logs showed that. It failed once on two shared cores, with the rule not recorded. |
| Crash recovery without `fsync` | Restored |
| Hedging or the grace period turned off | A model tester read each, and found it as strict for its purpose. A worker that misses the grace period now has a test. None forces a hedge with SQL, or checks a hedge's logs. |
| Changed negative controls | The same tester found two loose. The SQL fence's control now unfences only that function, and the fork segment's test forbids a rebuild. |
| `socket_memory`, `aws_runtimes` | [As strict again](../runs/test-races.md) |
