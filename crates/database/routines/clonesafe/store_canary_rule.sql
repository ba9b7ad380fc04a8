-- Also deletes the rules that can no longer apply.
CREATE OR REPLACE PROCEDURE clonesafe.store_canary_rule(
    INOUT marker bigint[], new_ticket bigint, name text, number integer, duration_s bigint,
    max_increase double precision
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM clonesafe.lock_catalog();
    DELETE FROM clonesafe.canary_rules AS stored USING clonesafe.functions
    WHERE functions.function_name = stored.function_name AND stored.ticket < traffic_ticket;
    INSERT INTO clonesafe.canary_rules (ticket, function_name, version_number, ends_at, max_error_increase)
    VALUES (new_ticket, name, number, now() + duration_s * interval '1 second', max_increase)
    ON CONFLICT DO NOTHING;
    CALL clonesafe.commit_with_marker(marker);
END $$;
