# `replace-member` replaced a machine without its checks

**Found by** reading, and shown by the model tester for the database: 50 of 50 acknowledged payments were lost with the old machine's disk.

| Trigger | Cause | Fix | Test in `failover::replacement` |
|---|---|---|---|
| An interrupted command is repeated, or `database status` reads its file | The file had the new generation before any member, and every exchange spread it. | The file has the machine as `pending_machine` until both peers have adopted it. A command's exchange spreads nothing but an explicit proposal. | `file_of_an_interrupted_command_replaces_no_machine_without_the_checks` |
| Only the command cannot reach the old machine | It used its own view alone. | Each report says which members its sender reaches. For a peer of 0.3.0, following that machine counts. | `running_machine_that_only_its_peers_reach_is_not_replaced_while_one_is_untrusted` |
| The current address of a machine that was a replacement | That looked like a repeated command, so it reported a fence and made none. | Only a pending machine is resumed. A running machine's address is refused, and an unreachable one's gets a new key and a real fence. | `accepted_machine_is_resumed_and_its_address_is_refused_once_it_runs` |
| Two commands, and their common peer restarts | The lock ended with its session, and nothing was checked after the file was saved. | The command checks the peers and its sessions again, and also locks the old machine. Each agent accepts a proposal only if the checks still hold, with the same generations and both servers' incarnations. | `heartbeat::tests::proposal_is_ignored_after_the_common_peer_has_changed` |

## Cost

The two peers must reach each other. Release 0.3.0 refuses a file with a pending machine, and its agents accept a proposal without checking it, so beside them only the command's checks apply.
