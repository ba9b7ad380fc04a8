-- Enables the feeds of a result of export_catalog or export_cell_state. It commits.
CREATE OR REPLACE PROCEDURE clonesafe.merge_feeds(document jsonb) LANGUAGE plpgsql AS $$
DECLARE
    name text;
    no_marker bigint[];
BEGIN
    FOREACH name IN ARRAY ARRAY(SELECT jsonb_array_elements_text(document['feeds']) EXCEPT TABLE clonesafe.feeds) LOOP
        CALL clonesafe.enable_feed(no_marker, name);
    END LOOP;
END $$;
