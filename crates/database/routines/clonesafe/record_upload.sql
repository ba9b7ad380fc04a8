CREATE OR REPLACE PROCEDURE clonesafe.record_upload(INOUT marker bigint[], uploader_id text, new_id text)
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.credential_uploads VALUES (new_id, uploader_id) ON CONFLICT DO NOTHING;
    CALL clonesafe.commit_with_marker(marker);
END $$;
