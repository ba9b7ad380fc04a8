-- Each element of ready_versions is an array literal, because arrays of arrays must be rectangular.
-- An element of ready_sequences is 0 if the renewal carries no report.
CREATE OR REPLACE PROCEDURE clonesafe.renew_hosts(
    INOUT marker bigint[], host_ids text[], epochs bigint[], ready_sequences bigint[],
    ready_versions text[], ttl_ms bigint,
    INOUT is_renewed boolean[] DEFAULT NULL, INOUT now_us bigint DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    item integer;
BEGIN
    is_renewed := array_fill(false, ARRAY[cardinality(host_ids)]);
    FOR item IN
        SELECT index FROM generate_subscripts(host_ids, 1) AS index
        ORDER BY host_ids[index] COLLATE "C", index
    LOOP
        UPDATE clonesafe.hosts SET expires_at = clock_timestamp() + ttl_ms * interval '1 ms'
        WHERE host_id = host_ids[item] AND epoch = epochs[item] AND expires_at > clock_timestamp();
        is_renewed[item] := FOUND;
        IF FOUND AND ready_sequences[item] > 0 THEN
            UPDATE clonesafe.hosts
            SET ready_sequence = ready_sequences[item],
                ready_version_ids = ready_versions[item]::bigint[]
            WHERE host_id = host_ids[item] AND ready_sequence < ready_sequences[item];
        END IF;
    END LOOP;
    now_us := clonesafe.get_unix_time_us();
    CALL clonesafe.commit_with_marker(marker);
END $$;
