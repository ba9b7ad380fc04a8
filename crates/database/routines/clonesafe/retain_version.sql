-- Keeps a version active for at least duration_ms. is_retained is false unless it is published.
CREATE OR REPLACE PROCEDURE clonesafe.retain_version(
    INOUT marker bigint[], target_version_id bigint, duration_ms bigint,
    INOUT is_retained boolean DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM clonesafe.lock_catalog();
    UPDATE clonesafe.function_versions
    SET retained_until = greatest(retained_until, now() + duration_ms * interval '1 ms'),
        last_active_at = now()
    WHERE version_id = target_version_id AND state = 'published';
    is_retained := FOUND;
    CALL clonesafe.commit_with_marker(marker);
END $$;
