# A leftover temporary file blocked every copy of a member

**Found by** a failure of `failover::restore::member_from_before_a_restore_neither_leads_nor_is_erased` in the whole test suite.

**Symptom.** Two empty members never copied the third. Each `pg_basebackup` failed with `invalid segment number 0 in file ".tmpOpTyNf"`.

**Cause.** The agent replaces its records in `global/` through a temporary file, which a kill or a disk snapshot can leave behind. PostgreSQL verifies the
checksums of that directory's files, and takes what follows a dot for a segment number. This probably also explains one stall of `failover::archive`.

**Fix.** Temporary files start with `pgsql_tmp`, like the records, so base backups skip them. An existing `global/.tmp*` has to be removed by hand; 0.1.0 wrote none.

**Test.** `files::tests::staged_file_has_a_name_that_base_backups_skip`.
