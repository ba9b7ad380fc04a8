# Monitoring

The problem: an operator could not see a cluster of up to 1,000 hosts except through logs, and whatever
is added must not slow a burst.

## How Prometheus reaches a node

| Option | Result |
|---|---|
| A listener on every node, on by default | Needs a port for each node of `up` and each host on a shared machine, another address in the registry, and either no authentication on 1,000 machines or a second credential system on hosts, which hold no API credential. Not built as the default. |
| Through a gateway, over the mutual TLS that exists (chosen) | No port, no new address, and the API's credentials. Discovery returns the `Host` of its own request as every target, so a load balancer works. Without a gateway Prometheus is blind, which is an alert of its own. |

The listener remains as `--metrics-listen`, for local probes.

Only a real Prometheus showed that version 2.42 does not default `authorization.type` inside
`http_sd_configs`: discovery got 401 with a configuration that looked right.

## The request path

prometheus-client's `Histogram` takes a mutex and its `Family` a lock and a hash, so they only encode.
Recording is two relaxed additions, into a bucket that one `ilog2` selects. The per-version counters
live in the version's route, which the request already holds, and so vanish with the version.

Phases are recorded on gateways, from the timings in each acknowledgement. On hosts they would be 7
histograms of 42 series on each of 1,000 machines.

Callgrind, on a gateway built at `opt-level = 1`, 300 requests of each kind, traces off:

| | Cold | Warm |
|---|---|---|
| Instructions to record a request and free its timings | 1,162 | 737 |

That is an upper bound: freeing the timings is not new, and a release build inlines more. A host adds
one atomic addition to a request and two to a resume, and a ledger node one to a commit; these were not
measured.

The first status page, on a saturated machine, showed a total of 1,245 ms above phases that added up to
about 500 ms. The rest had no name, so it became the phase `gateway`.

## Traces

Spans in each process, through `tracing-opentelemetry`, would need the context in every dispatch, grant
and commit, where batches mix many requests, and a route from every host to a collector. The gateway
builds them afterward instead. The price: a span's position is inferred, a failed dispatch has none, and
the handler cannot continue the trace.

## The status page

Percentiles cannot be merged, so gateways exchange bucket counts for each second. Eight buckets for each
power of two bound the error of a percentile at 7%. The status calls no host:
gateways already know each host's load and responsiveness.

## Log rotation

A pipe through `up` would rotate exactly, but a stalled supervisor would then block its nodes, and a
killed one would lose their last lines. Copying and truncating can lose a line at a rotation instead.
