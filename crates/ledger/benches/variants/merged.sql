-- Commits insert into a small table and only read the large one. merge_values moves rows between
-- them in key order, so that several share a page. See journal/unique-values.md.
CREATE TABLE IF NOT EXISTS clonesafe.recent_values (LIKE clonesafe.unique_values INCLUDING ALL)
WITH (vacuum_truncate = false);
INSERT INTO clonesafe.recent_values
SELECT md5(index::text)::uuid, (SELECT clonesafe.get_retention_tick())
FROM generate_series(1, 5000000) AS index
WHERE NOT EXISTS (SELECT FROM clonesafe.recent_values) ORDER BY 1;

CREATE FUNCTION clonesafe.insert_unique_values(
    outcomes text[], value_items integer[], value_hashes uuid[], tick integer
) RETURNS TABLE (rejected_item integer, outcome text, value_index integer) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.recent_values
    SELECT hash, tick FROM unnest(value_items, value_hashes) AS value (item, hash)
    WHERE outcomes[item] = 'committed' ORDER BY hash;
    ASSERT NOT EXISTS (SELECT FROM clonesafe.unique_values WHERE hash = ANY (value_hashes));
END $$;

-- Moves half as many rows as commits add, until its session ends. Two calls run concurrently.
CREATE OR REPLACE PROCEDURE clonesafe.merge_values(last_hash uuid) LANGUAGE plpgsql AS $$
DECLARE
    moved_count bigint := 0;
    initial_count bigint := pg_stat_get_tuples_inserted('clonesafe.recent_values'::regclass);
BEGIN
    SET synchronous_commit = off;
    SET enable_seqscan = off;
    LOOP
        IF 2 * moved_count
            >= pg_stat_get_tuples_inserted('clonesafe.recent_values'::regclass) - initial_count
        THEN
            PERFORM pg_sleep(0.01);
        ELSE
            WITH moved AS (
                DELETE FROM clonesafe.recent_values WHERE ctid = ANY (ARRAY(
                    SELECT ctid FROM clonesafe.recent_values WHERE hash > last_hash
                    ORDER BY hash LIMIT 500))
                RETURNING *
            ), inserted AS (INSERT INTO clonesafe.unique_values SELECT * FROM moved ORDER BY hash)
            SELECT hash INTO last_hash FROM moved ORDER BY hash DESC LIMIT 1;
            last_hash := coalesce(last_hash, repeat('0', 32)::uuid);
            moved_count := moved_count + 500;
        END IF;
        COMMIT;
    END LOOP;
END $$;
