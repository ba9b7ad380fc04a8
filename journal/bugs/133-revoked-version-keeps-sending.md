# A revoked version kept sending through outbound connections

**Found by** the model tester for interfaces. A running handler opened 46 connections after `revoke` had returned, and a closed connection delivered 372,000 queued bytes.

**Cause.** A relay watched for the revocation only after its worker's end. The close of a direction also removed the zero linger, so the kernel delivered the queue.

**Fix.** A relay watches for the revocation throughout, and restores the zero linger before it ends. New connections are refused.

The fix's tester then revoked a version 10 s after its successor's deploy. The host had dropped it, and no longer knew its connections. It now remembers them until they end.

The resets then caused [function errors](287-revocation-causes-function-errors.md). The end of a lease is part of [bug 141](141-outbound-bytes-are-lost.md).

**Tests.** `revocation_drops_the_queued_bytes_of_a_closed_connection`, `revocation_resets_and_refuses_the_connections_of_a_running_handler` and `revocation_reaches_the_handler_of_a_version_that_the_host_has_dropped`. **Cost.** None.
