# Throttling, temporary credentials and clock skew at the bucket

A deploy failed after 4 s of `SlowDown`, a session token was refused, and a skewed clock was reported as wrong credentials.

Raising the library's retry count was rejected: it also repeats refused connections, so every outage would take as long to report as throttling.
The library also signs once for all of its retries, by a clock that cannot be set.

An HTTP service below the library now signs each attempt, with the canonical request that the gateway already builds to verify AWS clients.

- It reads the credentials file for each attempt, and keeps the last valid content. Nothing polls, and no provider can reach a metadata address.
- It repeats 503 and 429 for 20 s, which is below a host's timeout of 30 s for the call.
- It detects skew from the `Date` of a 400 or 403, because a response to `HEAD` has no error code. Only signatures use that time.
- It keeps only the code of an error body. AWS's `ExpiredToken` quotes the token, and the library puts the body into its error.
