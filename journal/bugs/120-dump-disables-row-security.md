# A dump's row security stopped applying

**Found by** the model tester for SQL: one merchant read another's rows.

**Cause.** The function's role owns the tables of a dump, and policies apply to an owner only with `FORCE`.

**Fix.** `migrate` and `deploy` refuse a dump that enables row security on a table, until some file says `FORCE` or `NO FORCE` for it. Applied dumps are checked too, and a new file settles them without changing a checksum.
Adding `FORCE` silently was rejected: an application that was the owner before would see no rows.

**Test.** `dump_with_row_security_needs_a_decision_for_the_owner`. **Cost.** An upgrade step.
