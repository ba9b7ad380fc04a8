# Guest protocol

## Problem

The host must know when a guest's hooks have finished, give each worker its own credential, and take
ledger entries from it. Functions written for AWS Lambda should run unchanged. The guest is untrusted,
and its calls are on the path of every request.

## Options

**A protocol of our own, or the Lambda Runtime API with additions.** The Runtime API already has the
two events that matter: `restore/next` is the checkpoint, and the first `invocation/next` shows that
the hooks have finished. It is also a pull protocol, so the host has no way to hand over a request
early. We add four calls under `/clonesafe/` and a few headers. The credential travels in the headers
of responses that the guest receives anyway, so neither a resume nor an invocation makes a call for it.

**hyper, or a small server on `httparse`.** hyper was ruled out without a measurement, for two reasons:

- The first thing that a worker needs is the response to a request that was read before the
  checkpoint, on another connection. hyper's server cannot start in that state.
- It wants a future for each connection and a service that shares the worker's state with them.

Our server is one `poll` function inside the worker's task. Dropping the worker closes its listener and
connections, so nothing that a dead worker sent can reach the next one. The price is our own body
framing, about 170 lines with property tests.

**Terminating or throttling a guest that floods.** Any threshold for termination would also kill a
correct guest that is merely busy. Throttling needs no such judgment: after 500 events in 100 ms the
host stops polling that guest until the window ends.

**Redaction with or without the check digit.** A Luhn test would keep nine in ten millisecond
timestamps readable. It would also log every mistyped card number, which is the input that a handler is
most likely to complain about. We redact every run of 13 or more digits.

## Details that came from elsewhere

- AWS's Python client crashes on an invocation without `Content-Type`, and its Rust client reconnects
  when a 202 arrives in two writes. Each response is therefore one `writev` with that header.
- `Lambda-Runtime-Aws-Request-Id` is often used as a unique value, so it is a bijection of the
  generation and a counter. It is scrambled because generations are timestamps and share prefixes.
- The response to `restore/next` is in the socket before the guest's first instruction.

## Measurements

Medians from the host's phase timings, with `tests/functions/raw-client`, 16 closed-loop clients and
one resume for each request. Test profile, 32 cores shared with other work (load average about 100),
twelve runs.

| Phase | Range of the medians |
|---|---|
| First instruction to first `invocation/next` | 0.26 to 0.63 ms |
| Delivery of a request to its result | 0.15 to 0.39 ms |

In a profile of the host under warm load, the server's `poll_event` and the parser had 0.7% of the
samples. Two kernel functions for waking and switching threads had 29%.
