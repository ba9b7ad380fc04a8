-- Returns 'session' if the source shows a change of a session setting. Returns 'block' if it shows an
-- effect that no catalog reveals and that ends with a transaction block: a local setting or a notification.
-- Dynamic SQL can have any effect. It counts as the former if its command comes from a table, and otherwise as the latter.
CREATE OR REPLACE FUNCTION clonesafe_api.classify_source(source text) RETURNS text
LANGUAGE plpgsql IMMUTABLE STRICT SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
    code text := lower(regexp_replace(source COLLATE "C",
        '(''[^'']*'')|--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/', '\1 ', 'g'));
    -- A quote that starts a literal, unless that continues a dynamic UPDATE.
    command_start text := '(^|[;$]|\m(begin|then|else|loop)\M|(\mexecute|\mdo|[(=,])\s*e?'')\s*';
    local_arguments text := '([^()]|\(([^()]|\(([^()]|\([^()]*\))*\))*\))*,\s*true\s*\)';
    -- An EXECUTE with INTO, like one in a loop's head or in RETURN QUERY, runs a query.
    execution text := '(?:;|\m(?:begin|then|else|loop)\M)\s*execute\M(?![^;]*\minto\M)\s*';
    -- A command after a quote, or a catalog's definition of an object.
    visible_command text := '(''|\$\w*\$).*(\m|\\[nt])(alter|analyze|call|cluster|comment|copy|create|delete|drop|explain|grant|'
        'insert|lock|merge|notify|refresh|reindex|revoke|select|table|truncate|update|vacuum|values)\M|\mpg_get_\w+def\M';
BEGIN
    RETURN CASE
        WHEN code ~ (command_start || 'set\s+(session\s+)?([\w."%]+\s*(=|to\M|from\M)|(time\s+zone|role|schema|names|xml)\M|[\w."]*'')')
            OR code ~ (command_start || 'reset\s+(([\w."%]+|time\s+zone)\s*([;''$]|$)|'')')
            OR code ~ ('\mset_config"?\s*\((?!' || local_arguments || ')')
            OR code ~ '\mupdate\s[\w\s."]*\mpg_settings\M'
            -- Without its dot or EXECUTE, a numbered argument of format could be a column of a dynamic UPDATE.
            OR code ~ '(\mexecute\s+format\s*\(\s*e?''\s*(re)?set\s+(session\s+)?|''\s*(re)?set\s+(session\s+)?\w+\.)%\d+\$' THEN 'session'
        -- The command is a subquery, a field of a query's record, or a variable that a query has filled.
        WHEN code ~ execution AND code !~ visible_command AND (code ~ (execution || '\(\s*select\M[^;]*\mfrom\M') OR EXISTS (
            SELECT FROM regexp_matches(code, execution || '(\w+)(?:\.\w+)?\s*(?:;|using\M)', 'g') AS names
            WHERE code ~ format('\mfor\s+%1$s\s+in\s+\(?\s*select\M|\minto\s+(strict\s+)?%1$s\s+from\M|\m%1$s\s*:?=\s*\(\s*select\M', names[1])
        )) THEN 'session'
        WHEN code ~ '\m(execute|set_config|set\s+(local|constraints|transaction)|(pg_)?notify)\M' THEN 'block' END;
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.classify_source TO PUBLIC;
