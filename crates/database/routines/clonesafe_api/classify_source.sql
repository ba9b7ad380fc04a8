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
    -- A literal that starts a command, or a catalog's definition of an object.
    visible_command text := '(''|\$\w*\$)[\s(]*(alter|analyze|call|cluster|comment|copy|create|delete|drop|explain|grant|insert|lock|'
        'merge|notify|refresh|reindex|revoke|select|set|table|truncate|update|values|with)\M|\mpg_get_\w+def\M';
BEGIN
    RETURN CASE
        WHEN code ~ (command_start || 'set\s+(session\s+)?([\w."%$]+\s*(=|to\M|from\M)|(time\s+zone|role|schema|names|xml)\M|[\w."]*'')')
            OR code ~ (command_start || 'reset\s+(([\w."%$]+|time\s+zone)\s*([;''$]|$)|'')')
            OR code ~ ('\mset_config"?\s*\((?!' || local_arguments || ')')
            OR code ~ '\mupdate\s[\w\s."]*\mpg_settings\M'
            -- An EXECUTE with INTO, like one in a loop's head or in RETURN QUERY, runs a query.
            OR code ~ '(;|\m(begin|then|else|loop)\M)\s*execute\M(?![^;]*\minto\M)' AND code ~ '\mfrom\M'
                AND code !~ visible_command THEN 'session'
        WHEN code ~ '\m(execute|set_config|set\s+(local|constraints|transaction)|(pg_)?notify)\M' THEN 'block' END;
END $$;
GRANT EXECUTE ON FUNCTION clonesafe_api.classify_source TO PUBLIC;
