# A migration is judged by its effect

**Problem.** The undo section of an unlisted migration tool ran, and could drop a table. The search for pairs of comments had been narrowed once, because it refused
`-- Round up` and `-- Round down`, and then missed a section that began with `DROP INDEX`.

**Decision.** The block that runs the script compares the role's tables before and after, by OID and column number. It rolls back for a dropped table or column,
a deleted row or a truncated table, unless the file has `-- clonesafe: allow-data-loss`. The pair search is deleted. The known markers stay, because they are refused
before anything runs, and also where a section only undoes its own file.

- Refusing only the drop of a table that has rows would pass in staging and fail in production, and would race with the first insert. Every drop is refused.
- A new database replays old destructive migrations, so those need the comment too. That would have changed their checksums in production, so the checksum omits that line.
- `SELECT EXISTS` sees nothing under forced row security, and a file's size counts dead rows, so a type change on a drained queue looked like a truncation.
  A table has rows if both say so, or by its size where the role cannot read it whole.
- The model tester destroyed rows in tables that the role may change but does not own, and truncated a table that got its first row while the script ran.
  Both are refused now, and so is a dropped sequence. A row that moves between partitions counts as deleted, and needs the comment.
- `TRUNCATE t; ALTER TABLE t ADD ...` on a table that was empty at the start looks like a rewrite, and deleted a row that was committed meanwhile. Locking every empty table
  first would block inserts into unrelated ones for the whole migration. Locking only those that the script names would still change its lock order, and block
  queries of a table that has an empty partition. Running the script again with the rewritten tables locked was a wrong guess: a rollback undoes neither `setval` nor `PREPARE`,
  so numbers repeated. Now the script runs once with no added lock, and the rewrite is refused if the script or a routine contains the word `TRUNCATE`.
- Deferred triggers run before the comparison.

**Boundary.** An `UPDATE`, a type change that rounds, and a table that is truncated and filled again, cannot be told from a conversion.
Nor can the truncation of an initially empty table whose columns change, if neither the script nor a routine in a usable schema contains the keyword.

**Tests.** `crates/sql/tests/data_loss.rs`.
