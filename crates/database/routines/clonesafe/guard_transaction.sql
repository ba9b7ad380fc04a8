-- Refuses a commit that the runner has not authorized, and fences one that it has.
--
-- The function's own deferred triggers and holdable cursors also run during COMMIT. None may run
-- after the fence, where it could hold the slot's lock or change synchronous_commit. Only a write
-- queues a trigger, and every write takes a command ID. So a call is the last one in the queue if
-- the marker gets the command ID after its own row's; otherwise it leaves the fence to the next round.
CREATE OR REPLACE FUNCTION clonesafe.guard_transaction() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off
SET jit = off AS $$
DECLARE
    item clonesafe_api.commit_item;
    next_command_id bigint;
    -- With a marker, the procedure would commit.
    no_marker bigint[];
    outcomes text[];
    errors text[];
BEGIN
    IF NEW.round = 0 THEN
        PERFORM FROM clonesafe.transaction_guards WHERE transaction_id = NEW.transaction_id AND round > 0;
    END IF;
    IF NEW.round = 0 AND NOT FOUND OR NEW.round > 1001 OR pg_trigger_depth() > 1 THEN
        RAISE invalid_transaction_termination USING
            MESSAGE = 'only the runner can commit an invocation or run all of its deferred triggers',
            HINT = 'SET CONSTRAINTS works with a list of names.';
    ELSIF FOUND THEN
        RETURN NULL;
    END IF;
    item := NEW.item;
    INSERT INTO clonesafe.commit_markers AS stored VALUES (item.marker[1], item.marker[2] % 256, item.marker[2])
    ON CONFLICT (writer_id, ring_index) DO UPDATE SET sequence = greatest(stored.sequence, excluded.sequence)
    RETURNING cmin::text::bigint INTO next_command_id;
    IF next_command_id <> NEW.cmin::text::bigint + 1 THEN
        PERFORM clonesafe.check_replication_role();
        UPDATE clonesafe.transaction_guards SET round = round + 1 WHERE transaction_id = NEW.transaction_id;
        RETURN NULL;
    END IF;

    EXECUTE 'CLOSE ALL';
    SET LOCAL synchronous_commit TO DEFAULT;
    SET LOCAL client_min_messages TO DEFAULT;
    DELETE FROM clonesafe.transaction_guards WHERE transaction_id = NEW.transaction_id;
    CALL clonesafe.commit_requests_v3(
        no_marker, item.host_ids, item.slot_indexes, item.generations, item.credential_expiries_ms,
        item.deadlines_ms, item.function_names, item.request_ids, item.version_ids,
        item.cold_starts, item.declared_counts, item.fingerprints, item.encrypted_responses,
        item.entry_items, item.entry_indexes, item.entry_texts, item.attempt_ids, item.canonical_fingerprints,
        item.value_items, item.value_hashes, item.callers, item.filter_first_epoch,
        item.filter_content_id, item.match_keys, item.match_epochs, NULL, NULL, outcomes, errors);
    IF outcomes[1] <> 'committed' THEN
        RAISE SQLSTATE 'CS001' USING MESSAGE = outcomes[1], DETAIL = coalesce(errors[1], '');
    END IF;
    -- The ledger node reads this after the COMMIT, which would also succeed if this trigger were disabled.
    SET clonesafe.has_passed_fence = 'on';
    RETURN NULL;
END $$;
-- Otherwise a role could attach it to a table of its own.
REVOKE EXECUTE ON FUNCTION clonesafe.guard_transaction FROM PUBLIC;
-- The table's migration precedes this routine.
DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'clonesafe.transaction_guards'::regclass) THEN
        CREATE CONSTRAINT TRIGGER guard_transaction AFTER INSERT OR UPDATE ON clonesafe.transaction_guards
        DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION clonesafe.guard_transaction();
    END IF;
END $$;
