-- Parses entry_texts. An entry that jsonb rejects sets its item's element of errors.
CREATE OR REPLACE FUNCTION clonesafe.parse_entries(
    entry_texts text[], entry_items integer[], entry_indexes integer[], item_count integer,
    OUT entries jsonb[], OUT errors text[]
) LANGUAGE plpgsql AS $$
BEGIN
    errors := array_fill(NULL::text, ARRAY[item_count]);
    BEGIN
        entries := entry_texts::jsonb[];
    EXCEPTION WHEN data_exception OR program_limit_exceeded THEN
        -- An assignment to a NULL array would make its index the lower bound.
        entries := array_fill(NULL::jsonb, ARRAY[cardinality(entry_texts)]);
        FOR index IN 1..cardinality(entry_texts) LOOP
            BEGIN
                entries[index] := entry_texts[index]::jsonb;
            EXCEPTION WHEN data_exception OR program_limit_exceeded THEN
                -- The text after a colon quotes the value.
                errors[entry_items[index]] := format('ledger entry %s cannot be stored as jsonb: %s',
                    entry_indexes[index], split_part(SQLERRM, ':', 1));
            END;
        END LOOP;
    END;
END $$;
