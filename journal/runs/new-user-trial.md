# Trying the product as a new user

## Problem

The tests ran as root, in a checkout, on a machine with cgroup v1. The Debian package, the systemd units and
the dashboard had never been used.

## Method

A minimal Debian 12 from `debootstrap`, with Rust, git, sudo and an ordinary user, entered with `pivot_root`,
because the kernel refuses user namespaces in a chroot. The units ran in a second one under `systemd-nspawn`,
and then in QEMU with Debian's Linux 6.1 and cgroup v2, where the kernel enforced a worker's memory limit.

## Findings

The demo and the tutorial worked as written, once `make` was installed. Everything that no test had run did not.

| Finding | Cause | Choice |
|---|---|---|
| Every latency panel was empty, and the two latency alerts could not fire | The last bucket's bound was `f64::MAX`, which prometheus-client 0.26 does not write as `+Inf`. The test took NaN for a series, and the alerts' unit tests have their own input. | Export infinity, and require a number |
| No gateway, lease or ledger unit started | `init-cluster` created `/etc/clonesafe` with mode 0700 | Only the secrets' own directory is private. `LoadCredential` for the configuration would have broken relative paths and the reloading of certificates. |
| Every deploy failed under the host's unit | With `UMask=0077`, a root host's workers could not enter their root filesystem | The host sets its umask. Changing only the unit would have left `sudo clonesafe up` broken on hardened machines. |
| `doctor` passed in a container where no image could be built | Its seccomp filter refused `pidfd_getfd` | `doctor` makes that call |
| Three database members never got a primary, and logged no cause | They shared a machine, and etcd checks a peer's source address against its certificate | A warning and a note in the manual. etcd's option to skip the check is experimental. |
| With cgroup v2, `doctor` told root to run as root | A host needs a cgroup without other processes | The remedy names the unit. `clonesafe up` has no cgroups there. |
| Removing the package left the nodes running | No `prerm` | Removal stops them. Keys and data stay, also after a purge. |
| A test ran out of descriptors | A login session's soft limit is 1,024 | The test raises it, as nodes do |

Grafana was not available, so each panel's query was run against Prometheus under load and its values read.
The dashboard has not been rendered.
