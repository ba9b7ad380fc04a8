# Supervising a local cluster

## Problem

`clonesafe up` is also the fixture of every system test. Dozens of clusters start at once, and tests
kill and pause their nodes. URLs must survive restarts, no process may outlive the supervisor, and
"ready" must mean that the first request succeeds.

## Ports

| Option | Result |
|---|---|
| Bind port 0 and save the result | Not used. The port is in the ephemeral range, so an outgoing connection can take it while its node is down. |
| Probe a random port below that range, close it, start the node later | The first version for PostgreSQL. With 10 unbound ports among 22,768 at any moment and 700 picks in a test run, the estimate is one collision in about every fourth run. |
| Pass listening descriptors to the nodes | Not used. PostgreSQL cannot take one, and a dead node's port would accept connections instead of refusing them, which delays failover. |
| **Hold a bound socket that does not listen** | Chosen. It binds without `SO_REUSEADDR` and sets the option afterwards. A server can then listen on the port, and any other picker's bind fails. |

## Readiness

Counting live hosts at the gateway is wrong after a restart: the previous run's leases are live for
up to 10 s, and their rows still list loaded images. `up` therefore reads the hosts' epochs before
it starts them, waits for new ones, calls `LoadImage` for every stored function, and waits for the
gateways' routing snapshots to be replaced.

## Orphans

Each node sets `PR_SET_PDEATHSIG` itself and then compares its parent's PID, which closes the race
with a supervisor that has just died. The signal is SIGKILL, since a paused node handles no other.

The kernel sends that signal when the spawning *thread* exits, so nodes are never spawned from
Tokio's blocking pool.

## Measurements

On a shared 32-core machine, once each:

| Step | Time |
|---|---|
| SIGKILL of a node until `cluster.json` has its new PID | 22 to 97 ms |
| SIGKILL of the postmaster until the next acknowledgement | 0.7 to 0.8 s |
| Start with `--ha` and no hosts, new or existing directory | 4.2 s |
| Stop of that cluster, or of one without `--ha` | 0.1 s |
