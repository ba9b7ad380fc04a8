# A missing or misplaced database was replaced by an empty one

**Found by** the model tester for the operator's tools. Without `postgres/data`, `up` served an empty database and overwrote the real one's
password, so retries paid twice. Members deleted a backup that was one directory too deep.

## Cause

Both took "no readable `pg_control`" for "new".

## Fix

- `up` refuses to start without a database once `hosts/`, `state/` or `store/` has files, and without `replication.json` beside members' data. A
  password without its data directory is refused, unless a staging directory shows that `initdb` was interrupted. Directories of 488863d have this evidence too.
- A member is empty only if `data` is absent or has no entry. It refuses other files, names the cause in its status, and keeps damaged data
  when it replaces it. `accept-data-loss` requires a valid control file.
- A marker beside `data` keeps three members from creating a database after all their `data` directories went missing.

## Tests

`system::database_directory::missing_database_is_refused_and_keeps_its_password` and `failover::unrecognized_data`.

## Limit

Three members on separate machines whose whole directories are empty still create a database. Nodes then refuse it because of their markers.
