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
| A deploy or rollback moved traffic after its credential's revocation had returned: for 2 s, or longer if its client did not read. | The credential was checked only with each line of the stream. | It is also checked before the publication and before the traffic moves. | `rollback_moves_no_traffic_between_a_revocation_and_the_end_of_its_stream` |
| The systemd units required the file `root-key`, also with `CLONESAFE_ROOT_KEY_COMMAND`. | `LoadCredential` fails without its file. | `SetCredential` gives a default, which is no valid key. That follows systemd's manual and passes its parser, but was not run under systemd. | `root_key_file_is_optional_and_its_default_is_no_key` |
| Version numbers did not follow the order in which deploys start. | A number is reserved when the image's build starts. | The manual says so. Reserving it with the ticket would leave a gap for each failed build command. Traffic follows the tickets, not the numbers. | |

`invoke` exits with 1, not 2, for an invalid name or payload. It names the cause and sends nothing, and scripts may depend on that code, so it stays.

## Other leads

| Lead | Result |
|---|---|
| A gateway beside a former primary keeps a revoked credential | Fixed with [the deposed primary](03-deposed-primary-at-the-gateway.md) |
| Other AWS SDKs send no invocation ID | [They get 400](17-signed-request-without-id.md). |
| An access key ID suffices to refuse its owner's payments | [Fixed](46-unverified-uploads-and-old-keys.md) |
| A misspelled `traffic_percent` | [It gets 400](34-wrong-version-runs.md). |
| `card-vault` and `Card_Vault` have one SQL role name | No bug: the second function's deploy is refused, which `system::sql::drivers` checks. |
| A migration without its final newline counts as changed | It stays: the refusal names the file and changes nothing, and stored checksums include the newline. |
| Hedges after a silent host do not count toward the limit of two | No bug: the manual limits the hedges of a slow execution, and lists the move from a silent host separately. |
| Hosts keep the images of interrupted deploys, and of their deleted functions | No bug: an image that no catalog names is dropped after 10 minutes. |
| A host's memory stays at 0.4 to 0.7 GiB after 42 deploys | Not examined further. Its growth slowed, and no request failed. |
| An SQL handler beside a former primary reads old rows | [Fixed](sql-on-the-wrong-server-state.md) |
| `1e131071` in an entry; the disk space of a rebuild; slow failovers on saturated cores | See the leads for [the ledger](66-ledger-leads.md) and [the database](66-database-leads.md). |
