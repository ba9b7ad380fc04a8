-- The operator's declaration that the database from which the backup came no longer uses this store.
CREATE OR REPLACE PROCEDURE clonesafe.claim_image_store() LANGUAGE sql AS $$
    UPDATE clonesafe.image_store SET claimed_restore_us = (SELECT restored_at_us FROM clonesafe.history);
$$;
