# The wrong version runs

**Found by** the model testers for the fleet, the clients and the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| A `deploy` that was still building undid a later `rollback` or `delete`, and both exited 0. | Its ticket was reserved when the upload had finished. | The command reserves a ticket first, and the deployment claims it as its version ID. |
| `promote`, `unpause` and `delete` that waited at a paused gateway undid later commands. | The ticket was reserved when the gateway resumed. | The reservation gets the request's age from the kernel. If that is over 1 s and another command for the function has started since, it is refused. The same holds for every `PUT` and `DELETE` of one path, such as a secret's. |
| One version ran two images: 88 responses from one, 71 from the other. | A build that moved to another host kept its version ID, under which the first host then offered its own image. | Each build has a new version ID. |
| A gateway that resumed from a pause used old routes. | See [the deposed primary](03-deposed-primary-at-the-gateway.md). | |
| A misspelled `traffic_percent` gave all traffic. | Unknown fields were ignored. | They get 400. |

The model tester who checked these fixes found three gaps. `deploy` made another request before its ticket, and a TLS handshake hid a request's wait; the
ticket now comes first, and the handshake counts toward the age. A moved build's new version ID was above a later deletion's ticket and brought the function back; the publication
now compares the deployment's own ticket.

**Commands within a second of each other** could still apply in either order: only a longer wait counted, so that concurrent commands would not refuse each other. Now
each ticket leaves 15 unused values below it, and an overtaken command takes one that fits its start time. It then behaves as if it had arrived in order, and is refused
only if no value fits. Three gaps of the same kind are closed with it:

- The start time was computed from the statement's arrival, and so missed a wait for the pool or a failover. It now comes from the faster of two readings of the database's clock.
- The command line's own waits, as for a health check, did not count. It sends its age in a header.
- A secret's order was checked before its commit. The commit now checks the ticket.

Start times are exact to one kernel tick plus the network's delay; no order is defined below that. A command through a gateway of the first release has no start time, so a delayed one can undo it during an upgrade
(`known_issue_delayed_command_undoes_one_through_a_released_gateway`). Only that gateway could know the time, and refusing its commands would break a rolling upgrade.

The first version refused every overtaken `PUT` or `DELETE`, and so 5 of 36 equal concurrent revocations. Changes of credentials, tokens and the retention period are therefore refused only after a delay
of 1 s, as before, and an overtaken `pause` succeeds if the function is paused.

**Commands with different paths, and commands without a ticket check in their commit,** were still unordered.

| Symptom | Cause | Fix |
|---|---|---|
| A delayed `delete` erased a secret that was set later, and a delayed `secrets set` left a secret in a deleted function. | A function and each of its secrets have separate tickets. | `delete` keeps the secrets whose commands started later, and such a `set` gets 409. |
| Two commands for one host or for the retention period applied in either order: within 1 s, or after any delay behind the ticket. | The commit checked no order. | It gets 409 if a later command has applied another value. |
| Two concurrent commands could shorten the retention period without `force`. | The gateway compared the periods before the commit. | The commit compares them. |

The table `last_commands` has the start time of the last command that applied to each resource. Tickets would not do: one ticket sequence for a function and its secrets
lets parallel `secrets set` commands refuse each other, and a ticket does not show whether its command applied, which is what refused the equal revocations. In its commit, a host's revocation yields only to
a later removal, since it is final in either order.

The model tester for that fix paused a gateway for 1.5 s with a `hosts revoke`, and drained the host through another: the revocation got 409, because its ticket was refused before the commit could
order it. A host's state now takes no ticket. `overtaken_host_state_does_not_apply` had missed this by replacing the ticket procedure, and now runs with the real one.

**Options that failed.** Ordering all commands by their start times would make a rollback depend on the database's clock across a failover. Comparing image IDs on the
host leaves a window until the host learns of the publication.

**Cost.** Migrations 19 and 20. Two more queries and 16 version IDs for each command. One route, `POST /v1/functions/{name}/tickets`. With a gateway or a command line of the first release, a deploy still starts at its last request.

**Tests.** `system::command_order`, `gateway::command_order`, `gateway::setting_order`.
