-- No constraint, so that a second commit of a request stays visible to the checker.
CREATE TABLE executions (
    execution_id text NOT NULL,
    row_index integer NOT NULL,
    transaction_id xid8 NOT NULL DEFAULT pg_current_xact_id(),
    -- Every transaction ID below it had been assigned when the row was written.
    snapshot_xmax xid8 NOT NULL DEFAULT pg_snapshot_xmax(pg_current_snapshot())
);

CREATE TABLE counters (counter_index integer PRIMARY KEY, value bigint NOT NULL);
INSERT INTO counters SELECT generate_series(0, 3), 0;

-- Only an invocation's last block may write a table with a deferred trigger.
CREATE TABLE last_blocks (execution_id text NOT NULL);

-- Writes the last row of an execution during its COMMIT, just before the fence.
CREATE FUNCTION insert_last_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO fn_history_sql.executions VALUES (NEW.execution_id, 2);
    RETURN NULL;
END $$;

CREATE CONSTRAINT TRIGGER insert_last_row AFTER INSERT ON last_blocks
DEFERRABLE INITIALLY DEFERRED FOR EACH ROW
EXECUTE FUNCTION insert_last_row();
