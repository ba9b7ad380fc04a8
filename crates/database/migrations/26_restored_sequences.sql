-- Sequences and the image store after a restore.

-- Its successor requires is_trial.
DROP PROCEDURE clonesafe.accept_restore(bigint);

-- The sequences that a restore has moved to their limit, and the last value of each in the restored data.
-- A row stays after the operator's setval.
CREATE TABLE clonesafe.restored_sequences (
    sequence_id regclass PRIMARY KEY,
    restored_value bigint
);

-- An earlier release's accept_restore has run, and no node has announced itself since. That procedure
-- neither checks the end of the data nor moves sequences, so nodes wait for `clonesafe restore`.
UPDATE clonesafe.history SET is_lost = true
WHERE restored_at_us > 0 AND NOT EXISTS (SELECT FROM clonesafe.service_addresses);
