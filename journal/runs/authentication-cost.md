# The cost of SigV4 and TLS

Median latency in milliseconds, as the range of three runs. One Python client sent prepared requests
over kept-alive loopback connections, alternating between the columns, to a development build on a
shared 32-core machine. A dry run is the gateway's share of a request.

| Request | Bearer, HTTP | SigV4, HTTP | Bearer, TLS | SigV4, TLS |
|---|---|---|---|---|
| Dry run, 100 bytes | 0.48 to 0.62 | 0.41 to 0.48 | 0.63 to 0.88 | 0.47 to 0.64 |
| Invocation, 100 bytes | 7.9 to 8.8 | 7.7 to 8.6 | 7.9 to 9.1 | 7.8 to 8.6 |
| Dry run, 6 MB | 11 to 15 | 17 to 22 | 16 to 26 | 23 to 33 |

For small payloads the differences are within the noise. For large ones, SigV4 needs one SHA-256 pass,
which takes 4.1 ms for 6 MB on this processor.
