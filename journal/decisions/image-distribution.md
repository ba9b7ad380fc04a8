# Image distribution and the encrypted store

## Problem

Every host read the whole image from a directory that all gateways shared: 2 TB for 1,000 hosts and 2 GiB.
The directory held signing keys in plaintext and only grew, and a host loaded whatever it was told to.
The goal is at most 5 image sizes from the store, in at most 3 times one host's download.

## Method

Real processes in the test profile, each host in a network namespace whose link `tc tbf` limits in both
directions. The gateway shares one such link with one host. Others kept the 32-core machine at a load
average of 40 to 300. `docs/operating/images.md` has the current figures. The options marked "not built" were
rejected by arithmetic, not by measurement.

## Topology

| Option | Result |
|---|---|
| A pipelined chain | Not built: 1,000 hops of 2 MiB add a whole image's time, and the slowest host sets the rate of all after it. |
| A pipelined binary tree | Not built: an inner host sends the image twice, so the time is 2x before any fault, and a paused host stalls its subtree. |
| Six random peers, rarest chunk first (chosen) | 100 hosts, 100 Mbit/s, 133 MiB: 21.5 and 21.4 s against 11.7 and 11.8 s for one host. 400 hosts, 25 Mbit/s, 54 MiB: 56.8 s against 19.1 s. |

The excess over one download is the depth of the graph times the time of a hop, and a hop takes long
because up to 14 requests share a link. It was 10 s and 38 s, which is 57 and 56 chunk times. It should not
grow with the image, so a small image on a slow link is the worst case.

The header and the listing travel between peers too. From the store they would be 1,000 times 100 KB,
which alone exceeds five times a small image, and a restart would depend on the store.

## Who reads the store

| Option | Result |
|---|---|
| Fixed seeds by rank, and any host after a stall | Not built: a store outage stalls every host, and all of them then read at once. A seed without memory blocks everyone. |
| A lease for two hosts, from any gateway | Not built: the reads grow with the number of gateways. |
| The same, from one gateway chosen by the image's hash (chosen) | 1.05 and 1.12 image sizes for 100 hosts, 1.58 for 400, and 1.38 with a tenth killed, a tenth paused and the gateway killed. Without the limit, the test with 32 hosts exceeds 5. |

A download first waited without limit, to keep its chunks through an outage. Four images that no source
had would then have held a host's four load permits for good, so a stalled load now yields its permit.

## Unchanged memory

The first design assumed that memory changes in place. It does not: the kernel randomizes each mapping by
whole pages, and the data file keeps addresses and offsets congruent for huge pages, so all of it shifts.

| Boundaries | Reused by a second deploy of the example, with one variable changed |
|---|---|
| Every 2 MiB | 2.8% of 134 MiB |
| Every 2 MiB from the last page whose hash selects it (chosen) | 92.9% of 134 MiB, and 99.6% of 2 GiB |

Turning the randomization off would have weakened every function. Ordinary content-defined chunking gives
chunks of half the maximum on average, which padding would double; rare anchors cost 24%.

**A regression.** I judged that unaligned chunks were harmless, because the file has its full length before
the first write. But pages are allocated through a mapping of the chunk, a fault takes a huge page only if
the mapping contains it, and one small page rules it out for good. On separate machines a downloaded image
had 43 MB of huge pages in 2 GiB. The mapping now extends to huge page boundaries, and a test compares a
downloaded image with a built one.

Copying 2 GiB from the previous version took 12.7 s with 4 copies at a time and 4.4 s with 16, in runs at
different loads, and 1.8 s once the pages were huge again. The runs with 100 and 400 hosts precede that fix.

## Names, sizes and collection

| Option | Result |
|---|---|
| Keyed hashes as names, and mark and sweep by modification time | Not built: a collector that pauses between its check and its deletion removes an object that a deploy has just reused, and S3 cannot fence it. A rotation renames everything, so a read must try every key. |
| Random names, indexed in PostgreSQL (chosen) | A name is never reused, so a late deletion is harmless. A foreign key protects pinned objects whatever the timing. Nothing lists the bucket, so two clusters cannot collect each other. |

The index costs two commits for each new object and one for each reused one, and ties the store to the
database's backup. Padding to size classes would leak two bits for each chunk, enough to recognize a
public file of 100 chunks, so all objects have one size.

## Two images that do not fit

Refusing the load would make a 2 GiB function impossible to redeploy on 4 GiB hosts. Evicting the old
version everywhere leaves it no host (the fault `replace_on_all_hosts` shows that). Sharing unchanged huge
pages between versions would avoid the problem, but a shift by small pages makes every huge page differ.
So half of the hosts replace the image before the switch, and half after it.
