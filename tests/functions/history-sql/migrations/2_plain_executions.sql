-- It has no trigger, so its inserts can be batched. A query of executions includes its rows.
CREATE TABLE plain_executions (CHECK (row_index >= 0)) INHERITS (executions);
