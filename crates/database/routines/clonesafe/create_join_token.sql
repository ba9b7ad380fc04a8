CREATE OR REPLACE PROCEDURE clonesafe.create_join_token(
    INOUT marker bigint[], new_token_id text, new_digest bytea, new_version integer,
    lifetime_ms bigint, INOUT expires_at timestamptz DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM clonesafe.join_tokens AS token
    WHERE token.expires_at < clock_timestamp() - interval '30 days';
    INSERT INTO clonesafe.join_tokens
    VALUES (new_token_id, new_digest, new_version, clock_timestamp() + lifetime_ms * interval '1 ms')
    ON CONFLICT DO NOTHING;
    SELECT token.expires_at INTO expires_at FROM clonesafe.join_tokens AS token
    WHERE token_id = new_token_id;
    CALL clonesafe.commit_with_marker(marker);
END $$;
