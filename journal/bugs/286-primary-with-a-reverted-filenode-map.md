# A running primary that fails each new session is not replaced

- **Found by** the model tester for the core.
- **How it shows.** After `REINDEX SYSTEM`, the primary's `pg_filenode.map` reverts to its older valid version. Open sessions continue, new ones fail, and `database status` shows three trusted members. Nothing is lost.
- **Cause.** The agent's probe keeps its session, so it never sees that a new one fails.
- **Open**, and not tried. The probe could open a second session every few seconds.
- **Test.** `known_issue_primary_with_a_reverted_filenode_map_stays`
