# The upgrade from 0.2.0 detached views, triggers and publications

**Found by** the model tester for leads. After the upgrade, an operator's view, trigger and publication of `clonesafe.requests` got no new rows, and nothing reported that.

**Cause.** Migration 30 renames that table and `unique_values`, and dependent objects follow a rename.

**Fix.** That migration is released, so a check in the same transaction precedes it. It names the views, rules, triggers, publications, policies, foreign keys and routines in `pg_depend`, and the node exits. Indexes do not count.
Moving the objects is not possible in general: a view takes neither a row trigger nor a publication.

**Test.** `upgrade_is_refused_while_objects_depend_on_the_replaced_tables`.

**Cost.** A backup of 0.2.0 with such objects must be restored by 0.2.0. A database that 0.3.0 has upgraded is not checked.
