# A brief clearing of `synchronous_standby_names` lost acknowledged commits

**Found by** the model tester for fleets of nodes. On an operator's servers, the list was cleared and set again within 40 ms while the checkpointer was slow. The promoted standby lacked up to 490 acknowledged commits.

**Cause.** Commits wait by the checkpointer's copy of the setting, and nodes checked each backend's own copy. A backend that reads the file after the second change never sees the empty list,
and the probe of the wait was repeated only if a poll had seen it.

**Fix.** A commit counts only if its backend's `pg_conf_load_time()` is one that preceded a successful probe (`crates/database/src/reloads.rs`). A pooled connection that has reloaded is reopened, and its statement is sent again.
An SQL commit becomes unconfirmed, so a lookup decides it, and its backend is closed. Members that an agent runs have the list on their command line, and skip all of this.

- Comparing load times by order would rest on the server's clock. They are compared for equality: new backends inherit the postmaster's.
- Asking a standby for its flushed LSN after each commit would need no reasoning about reloads. It costs a round trip for each commit, and the URL need not list the synchronous standbys.

**Not covered, by reading.** A checkpointer can apply an empty list that no backend has been told to read: if it alone gets SIGHUP, or handles an earlier reload after the file has changed again. Commits are then unprotected until the operator's next reload.

**Tests.** `commit_after_a_brief_clearing_of_the_standby_list_is_not_acknowledged` and `sql_commit_after_a_reload_is_unconfirmed_until_a_probe_has_waited`.

**Cost.** Only on an operator's replicated servers: one more column in each statement's check, one more query in an SQL commit's last message, and about 100 ms without commits after each reload.
