//! Runs a test again with one protection removed, and requires it to fail for that reason.

macro_rules! define_controls {
    ($($fault:ident, $message:literal: [$($module:ident::$test:ident),+ $(,)?];)+) => {$(
        mod $fault {$(
            #[test]
            fn $test() {
                let test_name = concat!(stringify!($module), "::", stringify!($test));
                clonesafe_test_support::assert_test_fails(test_name, stringify!($fault), $message);
            }
        )+}
    )+};
}

define_controls! {
    skip_fence, "stale write accepted": [
        fence::stale_generation_is_fenced_under_a_live_lease,
        fence::revoked_generation_of_an_image_is_fenced,
        fence::replaced_host_process_is_fenced,
        fence::expired_lease_is_fenced_before_the_lease_service_notices,
    ];
    skip_row_lock, "stale write accepted": [
        fence::takeover_waits_for_a_write_that_passed_the_fence,
        fence::write_waits_for_an_uncommitted_takeover,
        revocation::revocation_waits_for_a_write_that_passed_the_fence,
    ];
    keep_revoked_slots, "revoked write accepted": [
        revocation::only_the_revoked_version_is_fenced_and_stays_so,
    ];
    skip_version_check, "write of another version accepted": [
        revocation::only_the_revoked_version_is_fenced_and_stays_so,
    ];
    grant_revoked_version, "revoked version granted": [
        revocation::only_the_revoked_version_is_fenced_and_stays_so,
    ];
    route_to_revoked_version, "revoked version routed": [
        revocation::only_the_revoked_version_is_fenced_and_stays_so,
    ];
    revoke_without_host_lock, "revoked write accepted": [
        revocation::revocation_fences_a_grant_that_passed_its_check,
    ];
    skip_ticket_check, "later command undone": [
        traffic::last_command_wins_in_any_order_of_delivery,
    ];
    skip_deadline_check, "late write accepted": [
        fence::deadline_that_passes_inside_the_database_rejects_the_write,
    ];
    skip_credential_check, "invalid credential accepted": [
        credentials::invalid_credentials_are_rejected,
    ];
    skip_deduplication, "entry count differs from one commit": [
        exactly_once::concurrent_duplicates_commit_once_with_one_body,
    ];
    acknowledge_before_commit, "acknowledged before the commit": [
        exactly_once::blocked_commit_is_not_acknowledged,
    ];
    reuse_generation, "generation repeated": [
        leases::burst_of_grants_gives_distinct_generations_over_the_same_connections,
    ];
    skip_sequence_check, "delayed grant applied": [
        leases::delayed_grant_does_not_fence_a_live_worker,
    ];
    skip_takeover_order, "late takeover applied": [
        takeovers::takeover_after_its_successors_fails,
    ];
    skip_takeover_epoch, "late takeover applied": [
        takeovers::takeover_after_a_new_epoch_fails,
    ];
    skip_takeover_lease, "late takeover applied": [
        takeovers::takeover_after_the_lease_expired_fails,
        takeovers::takeover_after_a_drain_fails,
        takeovers::takeover_after_the_hosts_revocation_fails,
        ranges::restore_fences_late_takeovers_and_repeats_no_range,
    ];
    skip_takeover_version, "late takeover applied": [
        takeovers::takeover_after_the_versions_revocation_fails,
    ];
    accept_lost_version, "late takeover applied": [
        takeovers::takeover_for_a_version_that_a_restore_lost_fails,
    ];
    skip_takeover_lock, "revocation missed a takeover": [
        takeovers::revocations_wait_for_a_takeover_that_adds_the_slots_row,
    ];
    lock_takeovers_first, "batch timed out": [
        takeovers::batches_lock_the_slots_of_takeovers_and_writes_in_one_order,
    ];
    skip_range_reservation, "generation repeated": [
        ranges::lease_nodes_share_no_generation_and_skip_few,
        ranges::range_is_replicated_before_its_first_grant_and_survives_a_failover,
    ];
    skip_restore_gap, "generation repeated": [
        ranges::restore_fences_late_takeovers_and_repeats_no_range,
    ];
    report_range_end, "the counter skipped generations": [
        ranges::lease_nodes_share_no_generation_and_skip_few,
    ];
    ignore_generation_floor, "slot moved backward": [
        ranges::two_lease_nodes_move_one_slot_forward_and_more_slowly_than_the_clock,
    ];
    reserve_full_ranges, "the counter outran the clock": [
        ranges::two_lease_nodes_move_one_slot_forward_and_more_slowly_than_the_clock,
    ];
    ignore_warnings, "unreplicated commit acknowledged": [
        failover::cancelled_replication_wait_is_not_acknowledged,
    ];
    skip_replication_barrier, "unreplicated commit acknowledged": [
        failover::replay_after_a_crash_waits_for_replication,
    ];
    commit_after_sync_message, "paused node blocks a takeover": [
        failover::ledger_node_paused_between_protocol_messages_holds_no_lock,
    ];
    expire_by_wall_clock, "request ID expired early": [
        retention::clock_jumps_and_a_failover_expire_nothing_early,
    ];
    skip_tick_comparison, "retention clock ran fast": [
        retention::several_ledger_nodes_add_one_tick_a_second_at_most,
    ];
    trust_lookup_miss, "deposed primary believed": [
        attempts::deposed_primary_reports_no_request_as_absent,
    ];
    ignore_attempt_id, "two attempts committed": [
        attempts::equal_execution_of_another_attempt_is_a_duplicate,
    ];
    ignore_attempt_timeout, "request ID expired early": [
        retention::request_id_outlasts_the_longest_attempt,
    ];
    skip_unique_values, "repeated value accepted": [
        unique_values::repeated_value_is_refused_and_its_item_stores_nothing,
    ];
    skip_backfill, "repeated value accepted": [
        backfill::commit_waits_for_the_values_of_a_released_node,
        backfill::commit_waits_for_the_values_from_before_the_migration,
    ];
    skip_epoch_lock, "key committed twice": [
        key_epochs::rotation_waits_for_a_commit_that_has_read_the_open_epoch,
    ];
    skip_unfiltered_epochs, "key committed twice": [
        key_epochs::keys_of_an_unsealed_epoch_are_found,
        key_epochs::filter_of_another_history_is_ignored,
    ];
    omit_filter_matches, "key committed twice": [
        key_epochs::keys_of_sealed_epochs_are_found_through_the_filter,
    ];
    skip_filter_checksum, "key committed twice": [
        key_epochs::damaged_filter_pages_are_written_again,
    ];
    trust_standby_names, "unreplicated commit acknowledged": [
        replication_wait::primary_is_unused_until_its_commits_wait_for_standbys,
    ];
    skip_history_check, "primary with lost history used": [
        lost_history::promoted_standby_that_lacks_one_commit_is_refused,
        lost_history::primary_with_an_old_disk_is_refused_until_the_restore_is_accepted,
    ];
}
