# The CPU count that a function sees

## Problem

Initialization saw all CPUs of the host, with one core's quota. OpenMP and OpenBLAS started a thread for each, and
their spin loops spent the quota. A function that trains a LightGBM model and builds 2 GiB of tables took 115 s
or timed out, and every resume created those threads again.

## Options

The same function with small tables, on 4 busy cores. Each deployment initializes twice.

| Option | Initialization | Remark |
|---|---|---|
| None | 11.3 and 18.1 s | |
| `OMP_NUM_THREADS=1` alone | 2.4 and 3.1 s | Variables reach only the libraries that we list, but also pools that start in a worker. |
| An affinity mask and a shortened `/proc/cpuinfo`, without that variable | 2.5 and 3.7 s | This reaches any library, but only during initialization. |
| No quota for initialization | Not built | The image would keep a thread for each CPU. |
| A false result for `sched_getaffinity` | Not built | The scheduler could still move the process, but the host would have to intercept the call. |

We use the variables and the mask, and round initialization's quota up to whole CPUs. The full function then initializes in 17.8 and 18.9 s.

## Costs

- Without cgroups, initialization could use all cores before. It now needs a higher `cpu_millicores` for that.
- A bound process cannot leave a busy CPU. A host picks the CPUs with the fewest of its own processes, but does not know those of other hosts on the machine.
- A library that saves its mask during initialization and applies it later would put all workers on the same CPUs. LLVM's OpenMP
  is expected to, hence `KMP_AFFINITY=disabled`. That was not tested.
