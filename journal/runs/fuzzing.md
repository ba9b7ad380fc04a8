# Fuzzing and misbehaving guests

## Problem

Guests, stored images and users' files reach parsers in the nodes. Each parser had seeded property
tests, but no coverage-guided search, and no test measured what a guest can make a host hold.

## How the targets reach private parsers

| Option | Verdict |
|---|---|
| A package with its own lock file | `make lint` would check every dependency a second time. Not built. |
| Export the parsers behind a feature | Widens six crates' interfaces, and instruments the whole gateway and host. Not built. |
| **A workspace member that includes source files with `#[path]`** | No change to the crates. `sql_wire` gets the whole endpoint with a mock of its `client` module. Chosen. |

## Runs

libFuzzer with debug assertions and overflow checks, no sanitizer and a memory limit of 1 GiB, for 17 to
55 minutes a process, on a machine with a load of over 100 on 32 cores. The processes were suspended at
times, so the timeout was 600 s. The 23 inputs that had seemed slow took at most 4 ms when run again.

| Target | Millions of executions | Edges covered |
|---|---|---|
| `checkpoint` | 6.1 | 3,314 |
| `clone_check` | 14.1 | 2,293 |
| `config_file` | 15.6 | 4,294 |
| `guest_http` | 24.2, of which 3.8 with the redaction of log lines | 548 |
| `image_tree` | 9.6 | 1,618 |
| `manifest` | 46.7 | 4,291 |
| `signature` | 37.3 | 1,530 |
| `sql_command` | 6.8 | 443 |
| `sql_wire` | 18.6 | 2,820 |

No run found a panic, a hang or a large allocation. A first attempt had reached under 320,000 executions
for six targets: it had a load of 300, `opt-level` 1 and its files on a disk, and gave the clone check 96
outputs of three kinds in each execution. Mutation rarely builds a 19-digit number, so `limits.dict` now
supplies them; of these runs, only `checkpoint` and the last of `guest_http` and `sql_wire` had it.
Inputs are at most 4 KiB, and no target runs a restore. Reading the code found more.

## Found by reading

- **An idle Runtime API connection kept the buffer of its largest request.** The limit of 18 MiB counted
  bytes in use, not capacity, so 128 connections could hold 768 MiB.
- **A pending Describe of a portal kept its message and returned its charge**, which allowed 128 times
  16 MiB beside the budget of 64 MiB.
- A vDSO symbol's address, which a guest can change, was added before its bounds check. Only a debug
  build would panic.

With the first two, `tests/system/misbehaving_guest.rs` grew the host by 1,225 MiB, and without them by
127 MiB. The neighbor's answers were right both times.

## Gaps in the sandbox

- File leases and IPv6 flow labels are denied by seccomp. `fcntl` now has a list of allowed commands, so
  that later kernels' delegations are denied too.
- An empty datagram looked like the end of a stream. `SO_PASSCRED` tells them apart, also for a
  `SOCK_SEQPACKET` socket whose peer has shut down.
- [Guest isolation](../decisions/guest-isolation.md) has shared anonymous memory and the quotas for one user.

## Files as people save them

55 generated variants of a manifest and of a gateway's configuration file were deployed or started, and
none was misread. Of the 21 refusals, two did not name the cause: a no-break space gave "missing opening
quote". Such a message now names the character.

82 variants of a manifest, a migration, an API token, a root key and a database URL (byte order marks,
line ends, spaces, letter case, other scripts) gave the same result or a message. One message, for a NUL
byte in a migration, did not name the cause. Other migration tools' layouts were misread silently:
`V10__` sorted before `V2__`, a directory with `up.sql` was skipped, and a `-- migrate:down` section
would have run. All are refused now.
