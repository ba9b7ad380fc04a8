# A wildcard in `include` bundled secrets

**Found by** the model tester for clones. `config/*` bundled `config/production.env`, and `**/*` a local cluster's `cluster.json` and root key.

**Cause.** Each match of a pattern counted as named, and only its descendants were filtered.

**Fix** (`crates/package/src/task_files.rs`). A match of a wildcard is left out, with the usual notice, if it or one of its parent
directories is a secret. Only a literal path overrides that. A private `cluster.json` or `replication.json` is now a secret by itself,
because a copy in the function's own directory was bundled even without `include`.

**Test.** `wildcard_bundles_no_secret` in `crates/package/tests/packaging/task_files.rs`.

**Cost.** A manifest that relied on a wildcard for such a file must name it.
