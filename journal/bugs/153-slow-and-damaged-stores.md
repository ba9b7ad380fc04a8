# A slow or damaged store stopped rollouts

**Found by** the model testers for interfaces and for clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One object with a truncated body failed every deploy that shared it. | A failed read counted as an outage of the store. | If the store's ID is still readable, a deploy uploads the chunk again. | The script `interfaces/unreadable_object_blocks_deploys` |
| Over a link of 12 Mbit/s, a rollback was still waiting after 200 s and 289 MiB. | All concurrent reads shared the link, and timed out together. | After a read of over 10 s, a host has two in flight. Each that takes under 5 s adds one. A queue on the gateway would spend the hosts' timeouts. | `reads_over_a_slow_link_complete_and_the_window_recovers` |

**Not covered.** Two reads for each loading host must still finish within 20 s, which needs 1.7 Mbit/s for each. A drain during a canary still fails requests if the hosts fit only one image.

**Cost.** After a stall of the store, a host's next load starts with two reads. A transient read error causes a needless upload.
