-- The operator's declaration that the gateways have a new, empty store.
CREATE OR REPLACE PROCEDURE clonesafe.accept_empty_image_store() LANGUAGE sql AS $$
    UPDATE clonesafe.image_store SET store_id = NULL, is_loss_accepted = true;
    CALL clonesafe.claim_image_store();
$$;
