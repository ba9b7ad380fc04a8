# A history check with invalid entries and damaged files

The model tester for the core ran its own load and checker against commit 6a78c620, with three database members on one loaded machine.

| Runs | Attempts | Commits | Executions with an invalid entry | Faults | Rules |
|---|---|---|---|---|---|
| 11 | 181,978 | 41,156 | 7,236 | 352 | 101 |

The faults were kills, pauses, partitions, clock jumps, power losses, damaged files and replacements of members. One run had two cells, one a retention period of 60 s, and one an upgrade from 0.3.0.
The database was down for much of two runs. A run without faults passes, and release 0.3.0 fails the same checker.

No acknowledged write was lost or repeated. The checker reported:

- Two messages that became `request_id_conflict` dead letters after a rotation of the `fingerprint` key, which is a known issue.
- Three wrong `Clonesafe-Committed` headers, all from gateways of 0.3.0.
- One message with `max_retries = 0` that timed out while its host's processes were being killed. The cause is unknown.

It did not cover outbound connections, the SDKs, the sandbox, backups and restores, zones, an operator's own servers, or most of the SQL contract. The rules that the tester added have no seeded corruptions.
