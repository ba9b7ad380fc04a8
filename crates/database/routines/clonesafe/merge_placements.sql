-- Adds the placements of a result of export_catalog or export_cell_state, and records those that conflict.
CREATE OR REPLACE PROCEDURE clonesafe.merge_placements(document jsonb) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO clonesafe.placements
    SELECT * FROM jsonb_populate_recordset(NULL::clonesafe.placements, document['placements'])
    ON CONFLICT DO NOTHING;
    INSERT INTO clonesafe.placement_conflicts AS stored
    SELECT function_name FROM jsonb_populate_recordset(NULL::clonesafe.placements, document['placements']) AS other
        JOIN clonesafe.placements AS own USING (function_name)
    WHERE other.cell_index IS DISTINCT FROM own.cell_index
    UNION SELECT jsonb_array_elements_text(document['placement_conflicts'])
    ON CONFLICT (function_name) DO UPDATE SET is_confirmed = true WHERE NOT stored.is_confirmed;
END $$;
