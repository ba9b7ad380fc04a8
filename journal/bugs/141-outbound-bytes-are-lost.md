# Outbound bytes were lost

**Found by** the model testers for interfaces and for leads. The tests are in `outbound::deliveries` and `outbound::endings`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a database outage of 20 s, a slow destination had 24,576 of an acknowledged request's 4.6 MB. The retry was a replay. | The lease's end reset every connection. | When a handler succeeds, the host reads from `sock_diag` how much the guest has written to each connection. After a fence it delivers up to that *commit offset*. The offset returns to its earlier value if the execution cannot have committed. | `committed_bytes_outlive_the_lease` |
| A closed connection's queue was delivered after the lease's end, whether or not its request had committed (bug 133). | The close had removed the zero linger. | A fence restores it. The kernel cannot drop a part of its queue, so bytes beyond the offset enter it only once the earlier ones are sent. | `lease_expiry_drops_the_uncommitted_bytes_of_a_closed_connection`, `lease_expiry_truncates_a_reused_connection_at_its_last_commit` |
| Three writes to a closed destination succeeded, where Linux accepts one. | Nothing watched the socket for an error after its FIN. | The relay does, and resets the guest once that has all earlier input. | `second_write_to_a_closed_destination_fails` |
| A blocked write hung after a reset. | The relay waited to pass input to a guest that was not reading. | After a failed write, the guest is reset once it has read nothing for 1 s. | `reset_ends_a_blocked_write_of_a_worker_with_unread_input` |

Two promises conflicted for an acknowledged request: its bytes are delivered, and a lease's end drops unsent bytes. The second now applies to the bytes that no commit follows.
`lease_expiry_drops_the_bytes_of_an_ended_worker` used an acknowledged request, so it became `lease_expiry_drops_the_uncommitted_bytes_of_an_ended_worker`, with a failing handler and the same assertions.

**Not covered.** A host without a lease learns of no revocation, so it can deliver a revoked version's committed bytes for 60 s. The kernel still delivers the queue of a closed connection that the limit of 128 has evicted.
A single-use worker has ended before its commit's result, so only the lease's end drops its bytes. A kernel without `CONFIG_INET_TCP_DIAG` gives an offset that omits the guest's own send queue.

**Cost.** One netlink query for each open connection when a handler succeeds. Behind a stalled destination's backlog, a later request's bytes wait up to 100 ms longer. Neither is measured.
