-- Release 0.2.0 would serve one cell as a whole cluster, and so reserve no unique value in another.
CREATE OR REPLACE PROCEDURE clonesafe.refuse_release_without_cells() LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM clonesafe.cell) THEN
        RAISE insufficient_privilege USING
            MESSAGE = 'this cluster has several cells, which release 0.2.0 does not support; upgrade this node';
    END IF;
END $$;
