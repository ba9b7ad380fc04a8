-- Loads the changed routines of functions' SQL.

-- The size of the function's clonesafe_migrations after its last `clonesafe migrate`. A restored cell can have fewer rows.
ALTER TABLE clonesafe.placements ADD migration_count integer;
