-- The counterpart of guard_transaction for ledger nodes of release 0.2.0, during a rolling upgrade.
CREATE OR REPLACE FUNCTION clonesafe.guard_commit() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off
SET jit = off AS $$
DECLARE
    queued_command_id bigint;
    next_command_id bigint;
    item clonesafe.commit_arguments;
    marker bigint[];
    outcomes text[];
    errors text[];
BEGIN
    SELECT cmin::text::bigint INTO queued_command_id FROM clonesafe.commit_guards
    WHERE transaction_id = NEW.transaction_id AND round = greatest(NEW.round, 1);
    IF NEW.round = 0 AND NOT FOUND OR NEW.round > 1002 OR pg_trigger_depth() > 1 THEN
        RAISE invalid_transaction_termination USING
            MESSAGE = 'only the runner can commit an invocation or run all of its deferred triggers',
            HINT = 'SET CONSTRAINTS works with a list of names.';
    END IF;
    IF NEW.round = 0 OR NOT FOUND THEN
        RETURN NULL;
    END IF;
    INSERT INTO clonesafe.commit_guards (round) VALUES (NEW.round + 1)
    RETURNING cmin::text::bigint INTO next_command_id;
    IF next_command_id > queued_command_id + 1 THEN
        RETURN NULL;
    END IF;

    EXECUTE 'CLOSE ALL';
    SET LOCAL synchronous_commit TO DEFAULT;
    SET LOCAL client_min_messages TO DEFAULT;
    SELECT (arguments).* INTO item FROM clonesafe.commit_guards
    WHERE transaction_id = NEW.transaction_id AND round = 1;
    DELETE FROM clonesafe.commit_guards WHERE transaction_id = NEW.transaction_id;
    CALL clonesafe.commit_requests(
        marker, item.host_ids, item.slot_indexes, item.generations, item.credential_expiries_ms,
        item.deadlines_ms, item.function_names, item.request_ids, item.version_ids,
        item.cold_starts, item.declared_counts, item.fingerprints, item.encrypted_responses,
        item.entry_items, item.entry_indexes, item.entry_texts, outcomes, errors);
    IF outcomes[1] <> 'committed' THEN
        RAISE SQLSTATE 'CS001' USING MESSAGE = outcomes[1], DETAIL = coalesce(errors[1], '');
    END IF;
    RETURN NULL;
END $$;
