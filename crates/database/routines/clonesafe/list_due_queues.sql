-- Returns each function that has a due message. It reads one index entry for each function with pending ones.
CREATE OR REPLACE FUNCTION clonesafe.list_due_queues() RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE
    name text := '';
    due_time timestamptz;
BEGIN
    LOOP
        SELECT function_name, due_at INTO name, due_time FROM clonesafe.messages
        WHERE state = 'pending' AND function_name > name ORDER BY function_name, due_at LIMIT 1;
        EXIT WHEN NOT FOUND;
        IF due_time <= clock_timestamp() THEN
            RETURN NEXT name;
        END IF;
    END LOOP;
END $$;
