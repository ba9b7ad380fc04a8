# Nodes reached PostgreSQL in plain text by default

**Found by** a model's reading of the code. `sslmode=prefer`, the default, became `disable`, because the only connector verified certificates
and members have self-signed ones. Ledger entries and functions' SQL crossed the network unencrypted, and `require` had no test.

## Fix

By default a node requires TLS for any host but loopback, without verifying the certificate. So the URL of an existing replicated database
keeps working. Falling back to plain text, as libpq does, was rejected, because it is silent. `sslrootcert` names the certificates to verify against, and a
refused certificate or a server without TLS ends a node's start with the cause.

**Test:** `crates/database/tests/tls.rs`.

## Cost and limits

Each login to another machine has a handshake. A remote server without TLS needs `sslmode=disable`. The default stops eavesdropping, but not
an active attacker on the path; that needs `require`.

The model tester for the fix found that a node exited on a certificate of X.509 version 1, which the commands in PostgreSQL's manual create.
The handshake is now verified with the certificate's raw key (`unverified_connection_accepts_a_certificate_of_version_1`). The first fix covered only
TLS 1.3, as the model tester for the core showed. Verification itself still refuses such a certificate, as 0.1.0 did, and the error now names the requirements.
