CREATE SEQUENCE clonesafe.version_ids;

CREATE TABLE clonesafe.function_versions (
    version_id bigint PRIMARY KEY,
    function_name text NOT NULL,
    image_id text NOT NULL,
    -- A FunctionVersion protobuf message.
    encoded_version bytea NOT NULL,
    published_at timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE clonesafe.functions (
    function_name text PRIMARY KEY,
    current_version_id bigint NOT NULL REFERENCES clonesafe.function_versions
);

CREATE VIEW clonesafe.current_versions AS
SELECT function_name, (
    SELECT encoded_version FROM clonesafe.function_versions WHERE version_id = current_version_id)
FROM clonesafe.functions;

-- A bare nextval repeats after a crash or a failover; one that precedes a commit does not.
CREATE PROCEDURE clonesafe.reserve_version_id(
    INOUT marker bigint[], INOUT version_id bigint DEFAULT NULL
) LANGUAGE plpgsql AS $$
BEGIN
    version_id := nextval('clonesafe.version_ids');
    CALL clonesafe.commit_with_marker(marker);
END $$;

-- The highest version ID stays current, so a resent call cannot undo a later deployment.
CREATE PROCEDURE clonesafe.publish_version(
    INOUT marker bigint[], new_version_id bigint, name text, new_image_id text, encoded bytea
) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.function_versions VALUES (new_version_id, name, new_image_id, encoded)
    ON CONFLICT DO NOTHING;
    INSERT INTO clonesafe.functions VALUES (name, new_version_id)
    ON CONFLICT (function_name)
        DO UPDATE SET current_version_id = greatest(functions.current_version_id, new_version_id);
    CALL clonesafe.commit_with_marker(marker);
END $$;
