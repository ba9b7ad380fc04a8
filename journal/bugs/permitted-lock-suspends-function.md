# A permitted lock suspended a function, and terminated other applications

**Found by** the model tester for the core, on an operator's own server.

**Symptom.** A handler ran `TRUNCATE` on a table that was granted to it, or called a `SECURITY DEFINER` routine with `LOCK TABLE`. That request and
10 of 10 plain payments after it got function errors. With a superuser as the runner, an unrelated role's `TRUNCATE` ended that role's session.

**Cause.** The lock monitor required a privilege on each locked relation. Indexes, TOAST tables and partitions have none of their own, and a routine locks
with its owner's. It also took every role that the runner can act as for a function's, and a superuser can act as all.

**Fix.** Only the roles in `sql_functions` are judged. A relation is open if its table or parent is. The owners of the definer routines that a role can run
count too, except for catalogs and the runner's tables.

| Rejected | Reason |
|---|---|
| Accept every lock that is already granted | `CREATE RULE` gets its lock before the privilege check, and can then wait for another lock. |
| Follow every view | A function can create a view of any table that it can name. So a view counts only if its owner may lock the table. |
| 503 during a suspension | The offending request would be retried without end, and renew the suspension. |

The model tester for the fix found that a trigger's routine needs no `USAGE` on its schema. Nor does that of a default, a policy or a view. A definer routine that only another one can call counts too.

**Tests.** Those in `catalog_locks` whose names end in `no_backend`, and `view_whose_owner_cannot_lock_a_table_does_not_open_it`.

**Cost.** The catalog queries run only for a function's strong table locks. An administrator's definer routine opens all of its owner's tables to lock requests.
