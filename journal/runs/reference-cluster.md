# The reference cluster

## Questions that 32 cores left open

1. Does a first burst of 5,000 resumes of the Python example meet 200 ms? At 27 ms of CPU time each, it needs about 100 cores of hosts.
2. Does the Rust burst stay under 100 ms when each of its seven round trips crosses a network? On one machine, part of the gain came from CPU weights, which separate machines do not share.
3. Does a real power loss of one member, or of all three, lose an acknowledged commit? One machine cannot drop unsynced writes.

The targets name a cluster of 20 machines with 8 cores, so that is the smallest one for the first two. The third reuses it for two minutes.

## State

The cluster has not been run, so all three are open. These are single runs of e69e4922 on a quiet machine with 32 cores:

| Scenario | Result |
|---|---|
| The burst | p99 66 ms |
| The burst under `up --hosts 1000`, with a 1 MiB model | Every request answered; p99 1.5 s, and 7.1 s with 5,838 refusals in a second burst under 62 s of steal |
| `fleet` | p99 1,357 and 888 ms; no lost lease |
| `scale-up` | p99 419 ms |
| `fairness` | p99 16 ms alone, and 33 ms beside an overload; no refusal |
| `cell-loss` | p99 34 ms usually, and at most 35 during a loss. With all of the example's `unique_fields`, 77 and 805 ms. |
| `messages` | No result within 150 s |
