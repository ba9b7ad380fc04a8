# The image store and the root filesystem

## Problem

A root filesystem travels from the deploying machine to a host, and an image from that host to all
others. Both range from 2,000 small Python files to one file of 10 GB. A host unpacks them as root, and
must never run damaged content. Later, hosts will fetch from each other and from S3, so the unit of
transfer must be verifiable by itself.

`image-distribution.md` continues this entry. It replaced the directory store, and overturned the
rejection of content-defined boundaries for process memory. `deploy-time.md` continues both.

## Method

One process with a gateway's `Store` service and a host's client, mutual TLS on loopback, an ext4
store in the page cache, and a tmpfs with `huge=within_size` as the destination. The test profile
was used (dependencies at `opt-level = 3`). The machine was a 32-core Firecracker VM that others kept at
a load average of 10 to 140, so times vary by a factor of two or more. Versions ran alternately, and
every run of each comparison is listed.

## Format

| Option | Result |
|---|---|
| One object for each file | Not built: 50,000 files need 50,000 round trips and 100,000 `fsync` calls. |
| A tar stream cut every 2 MiB | Not built: one byte more in an early file shifts every later object, and large files are not aligned to huge pages. |
| Content-defined chunking | Not built: it needs a sequential pass over each file, and memory images change in place rather than shift. |
| Large files cut every 2 MiB; small files packed, with boundaries chosen by a hash of name and size (chosen) | 50,000 files (195 MiB) are 268 objects: upload 0.72, 0.65, 0.95 s; download 0.36, 0.33, 0.39 s. |

The boundaries are known before any content is read, so reading and hashing are parallel. They ignore
the directory, so an image shares the objects of its root filesystem although that moves under `root/`.
A flipped bit in a 40 MiB file sends 2 MiB. The listing only says that the chunks, concatenated, are the
files, concatenated, so the packing can change without a new format version.

A 10 GiB file, with the store in a tmpfs, uploaded in 6.9 s. It downloaded in 30.9 s into memory that
the VM had never used, and in 4.4 s the second time. The process peaked at 280 MiB.

## Damage

The first plan was to delete an object when a read finds it corrupt. That races with a repair: the
reader can delete the good file that a writer has just renamed into place, after the writer confirmed
it. It also leaves unread damage in place through a redeployment. Instead nothing is deleted, and
`find_missing` verifies each object that it reports as present. An unchanged 2 GiB upload takes 0.23 to
0.72 s with that check, including the sender's own hashing. A cold store pays one read from disk.

## Symlinks

A root filesystem needs absolute symlinks, and the host must not follow one out of the directory. The
sender rewrites every target as a relative path, and the receiver accepts `..` only at the start of a
target and only as deep as the link lies. Counting depth along the whole target is not enough: with
`l -> .`, the target `l/..` looks harmless and leaves the tree. A property test asks the kernel to
resolve whatever the validator accepts.

## Download speed

The floor is the copy into the tmpfs, which `pwrite` serializes on the inode: about 0.4 s for 2 GiB.
A download from a local directory reaches it (0.25 to 0.9 s). The first remote version took 2 to 9 s.

1. The profile was 43% page allocation: this VM faults in its memory on first use, and `pwrite`
   allocates under the inode's lock. In a C program with 16 threads, 2 GiB of fresh memory took 8.5 and
   8.3 s with `pwrite`, and 1.0 and 0.7 s through a mapping. Recycled memory took 0.43 and 0.36 s.
   Writing through a mapping needs `unsafe`, but `MADV_POPULATE_WRITE` on a raw mapping does not, so each
   chunk is populated first and then written. The call holds the process's `mmap_lock` for reading, for
   one huge page at a time. Its effect on requests during a rollout was not measured.
2. I took that for the whole cause, and was wrong: on recycled memory nothing changed. One TLS
   connection is one task on each side. With 1 connection a download took 7.5, 3.9 and 4.3 s, and with 4
   it took 0.8, 0.9 and 3.0 s.
3. A task for each object, to spread protobuf decoding, gave no clear gain (3.4, 2.5, 4.3 s with one
   connection; 1.6, 2.4, 1.0 s with four) and was dropped.

| 2 GiB, three runs | Upload, s | First download, s | Second download, s |
|---|---|---|---|
| First version | 3.1, 2.9, 2.5 | 2.4, 4.5, 3.9 | 2.0, 1.7, 2.2 |
| Populated pages | 2.5, 3.8, 2.7 | 2.6, 2.5, 1.9 | 2.8, 1.6, 2.1 |
| And four connections (chosen) | 1.4, 2.1, 2.1 | 1.4, 1.6, 3.2 | 1.3, 1.2, 1.6 |

That is still three times the floor. The quiet-machine figure is unknown.

## Whole deployments

Python template, two hosts, clone check on, bytecode cached, load average 90 to 140.

| Included files | First deployment, s | Unchanged redeployment, s |
|---|---|---|
| None (70 MiB of Python) | 2.0, 1.5, 1.6 | 2.0, 1.9, 1.7 |
| 50,000 small files | 4.5, 3.9, 3.6 | 5.6, 4.1, 3.2 |
| One 2 GiB file | 18.2, 12.6, 6.7 | 18.7, 8.1, 11.1 |

The largest step was the building host, which downloaded the root filesystem once for each of the clone
check's two images. The second is now hard links. From the end of the upload to the start of the
comparison, the 2 GiB case took 10.2, 12.5, 18.4, 12.9, 3.8 and 3.3 s before, and 6.3, 7.4, 2.4, 2.7, 1.0 and
6.9 s after; the host also needs 2 GiB less memory. What remains is that a host downloads a whole image
even if the previous version in its memory has the same objects.

## Libraries and Python

Mirroring the deploying machine's paths was the obvious layout. It fails for a program under `/tmp`,
which the sandbox mounts over, and for libraries that only `ld.so.cache` or an executable's `$ORIGIN`
locates. `LD_LIBRARY_PATH` would be lost by a child with its own environment. So each library gets its
name in the loader's own directory, and Python moves to `/var/lang`. The interpreters of pyenv, Debian
and conda-forge all ran from there.

The interpreters' own bytecode was not reused: some distributions ship none, and it is validated by
modification time. Every module is compiled once into a cache keyed by its content. Packaging the
template takes 0.49 s with an empty cache and 0.22 s afterwards; the XGBoost example takes 5.1 s, most
of it in pip, and 0.30 s afterwards.
