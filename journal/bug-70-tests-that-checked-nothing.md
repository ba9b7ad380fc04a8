# Tests that could pass without checking anything

**Found by** the model that reviewed the design.

| Test | Gap | Fix |
|---|---|---|
| Huge pages of a downloaded image; the core dump control; subordinate IDs; the workers' CPU weight | Each returned silently, or compared 0 with 0, on a machine without the feature | `report_skipped_check` says so, and fails under `.ci/run` as root |
| Every search for a leaked secret | An unreadable or missing directory counted as "not found" | `find_files` fails on such an error |
| The rolling restart | Both builds were the same, so no migration ran | A second test starts from the release |
| `a_peer_that_sends_wrong_content_is_harmless` | No host had to ask that peer | The store is down until a host has, and the test requires a corrupt response |
| `image_with_threads_that_compete_for_the_gil_resumes_under_load` | Only the clone check resumed workers | It resumes 60 more, four at a time |

**Still open.** The margin of delayed attempts and the checkpoint's held threads have no test of their own. The review's list of tests
with a small chance to fail was not worked through, apart from [the pause inside a transaction](bug-68-pause-outside-a-transaction.md).
