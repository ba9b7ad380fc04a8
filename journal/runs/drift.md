# Drift over 30 minutes

## Problem

At 1,000 resumes/s on 32 cores, p50 rose from 9.5 to 17.5 ms after minute 20, together with steal. The gateway and the host each
grew once by 40 MiB. Comparing the start of a run with its end could not tell the cluster's age from the machine's state.

## Latency

The scenario now ends by starting a second cluster, and loads both in turn. On three 8-core machines, p50 changed by -8%, +13% and +147%
during the run, and the aged cluster was 9 to 18% faster than the new one on all three. So the changes were the machines'. State in the
kernel would slow both clusters alike, but would have done so on all three machines.

**A wrong guess: the request IDs' index outgrows the buffers after a million rows.** The aged cluster's commits were no slower.

## Memory

A log of `smaps_rollup` showed that each step is a rise of `AnonHugePages`, by 60 and 66 MiB in the two steps of one machine. It came in
minute 2, 11 or 13, when `khugepaged` reached the process. mimalloc asks for huge pages and later returns parts of them, and with
`max_ptes_none` at 511 the kernel fills those holes again. The step is bounded by the heap's largest extent.

It was left as it is. mimalloc turns huge pages off with `PR_SET_THP_DISABLE`, which workers would inherit.
