# Outbound connections

## Problem

Functions call other services by name, over TLS. A slot has only a loopback interface, and the host must
pace connections, hold them back until reseeding, cut them with the lease and show them to the clone check.

## Options

| Option | Why not |
|---|---|
| A veth pair with NAT and a filter | Needs root and host-wide state. The host sees no bytes and cannot pace or cut one generation's connections. |
| `HTTPS_PROXY` | Only for clients that honor it, and only for HTTP. |
| One listener that routes by SNI | Only for TLS in which the client speaks first. |
| **A listener for each destination, named in `/etc/hosts`** | Chosen. It works rootless with any TCP client, and costs nothing without destinations. |

The other options were not built.

## Details that a first design got wrong

- **Delaying `accept` until reseeding is not enough.** The kernel completes the handshake, and the bytes
  from a stale generator wait in the backlog. They would leave as soon as the gate opens. Such connections
  are reset, and the backlog is drained with direct calls before the guest gets its 204.
- **Killing the worker's task is not enough.** After SIGCONT, a relay can run before the task that notices
  the expired lease. Each relay reads the lease's clock before each write.
- **A worker with `max_invocations_per_worker = 1` dies with its response.** A handler that writes and closes
  would lose those bytes, often before the host has connected. Its relays get 2 s to finish.
- **A probe that fails on a blocked destination fails the deploy.** Passing it with a notice would have
  published an image whose real output the check never saw.

`splice` was not tried: a relay must see the bytes only during probes, but no user has a flow that needs it.
