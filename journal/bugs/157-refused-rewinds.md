# Three tests of the rewind failed in the unreleased work

**Found by** CI, in the work that commit e01d4222 keeps. Members made a full copy instead of a rewind.

**Cause.** For storage forecasts, each agent created `pgsql_tmp_free_bytes` in the top level of the data directory, owned by root. `pg_rewind` skips names with that prefix only below a subdirectory.
It tried to overwrite the file as the server's account, and failed with "Permission denied". Two plain servers reproduce that, and the same file in `global/` does no harm.

**Outcome.** No bug of a release. The feature is not in the tree. An agent's own files in the data directory belong in `global/`. The three tests show the failure.
