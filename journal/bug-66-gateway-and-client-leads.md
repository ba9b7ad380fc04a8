# Smaller faults of the gateway and the client

**Found by** the design review, and by the model testers for the clients and the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Nothing warned before a credential or the API's certificate expired. | `status` had no such check. | It names both. There is no metric or alert for them. | `status_names_a_credential_and_a_certificate_before_they_expire` |
| `--ca-file` refused a file with a byte order mark. | The loader for system certificates does not strip one. | The file is parsed like the gateway's. | The same |
| The S3 client followed `HTTP_PROXY`, against the manual. | The HTTP library's default | It uses no proxy. | `s3_store_is_reached_without_the_proxy_of_the_environment` |
| `status` passed just after a node's restart, and reported unloaded images just after a start. | It was cached for 0.5 s. | A request waits for a load that begins after it, still at most two a second. | `status_is_never_older_than_its_request` |
| After lost commits, `status` advised waiting for a failover. | A refused database looks like a silent one. | The remedy points to the gateway's log, which has the cause. | |
| With an unescaped `@` in the database password, its rest was logged as a member's name. | The parser splits at the first `@`. | Such a URL is refused. | `invalid_url_error_omits_the_password` |

`invoke` exits with 1, not 2, for an invalid name or payload. It names the cause and sends nothing, and scripts may depend on that code, so it stays.
