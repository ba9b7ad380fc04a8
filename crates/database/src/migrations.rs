//! Applies the scripts in `migrations/`, each once, and then the definitions in `routines/`.
//!
//! A migration changes tables and data, and is never edited after its release. A routine has one file,
//! which is edited in place. A migration must drop a routine whose file or parameter list goes away.
//! That fails its running calls, so a routine that the previous release calls keeps its parameters.

use crate::DatabaseError;
use crate::connection::Connection;

/// The script at index N has version N + 1. A schema with later versions is accepted, so a
/// migration must keep the previous release working.
const SCRIPTS: [&str; 38] = [
    include_str!("../migrations/1_history.sql"),
    include_str!("../migrations/2_catalog.sql"),
    include_str!("../migrations/3_leases.sql"),
    include_str!("../migrations/4_ledger.sql"),
    include_str!("../migrations/5_keys.sql"),
    include_str!("../migrations/6_retention.sql"),
    include_str!("../migrations/7_membership.sql"),
    include_str!("../migrations/8_image_store.sql"),
    include_str!("../migrations/9_sql.sql"),
    include_str!("../migrations/10_secrets.sql"),
    include_str!("../migrations/11_access.sql"),
    include_str!("../migrations/12_unique_values.sql"),
    include_str!("../migrations/13_attempts.sql"),
    include_str!("../migrations/14_sql_invocations.sql"),
    include_str!("../migrations/15_access.sql"),
    include_str!("../migrations/16_history.sql"),
    include_str!("../migrations/17_sql_effects.sql"),
    include_str!("../migrations/18_restores.sql"),
    include_str!("../migrations/19_commands.sql"),
    include_str!("../migrations/20_command_order.sql"),
    include_str!("../migrations/21_sql_settings.sql"),
    include_str!("../migrations/22_copies.sql"),
    include_str!("../migrations/23_replicas_and_host_keys.sql"),
    include_str!("../migrations/24_sql_routines.sql"),
    include_str!("../migrations/25_first_release.sql"),
    include_str!("../migrations/26_restored_sequences.sql"),
    include_str!("../migrations/27_callers.sql"),
    include_str!("../migrations/28_sql_sessions.sql"),
    include_str!("../migrations/29_takeovers.sql"),
    include_str!("../migrations/30_key_epochs.sql"),
    include_str!("../migrations/31_sql_commits.sql"),
    include_str!("../migrations/32_cells.sql"),
    include_str!("../migrations/33_zones.sql"),
    include_str!("../migrations/34_messages.sql"),
    include_str!("../migrations/35_ledger_feed.sql"),
    include_str!("../migrations/36_staged_calls.sql"),
    include_str!("../migrations/37_restored_cells.sql"),
    include_str!("../migrations/38_sql_contract.sql"),
];

/// Applied only together with the last script, so a node never replaces a later release's definition.
/// A release that changes a routine therefore needs a new script, even an empty one.
const ROUTINES: &str = include_str!(concat!(env!("OUT_DIR"), "/routines.sql"));

/// `IF NOT EXISTS` would demand the privilege to create a schema even when it exists.
const PREAMBLE: &str = "
    PERFORM pg_advisory_xact_lock(hashtext('clonesafe.migrations'), 0);
    IF NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = 'clonesafe') THEN
        CREATE SCHEMA clonesafe;
    END IF;
    CREATE TABLE IF NOT EXISTS clonesafe.migrations (
        version integer PRIMARY KEY, applied_at timestamptz NOT NULL DEFAULT now());";

/// Migration 30 renames two tables, which then get no new rows. An operator's objects would follow them.
const DEPENDENT_OBJECT_CHECK: &str = "
    DECLARE
        descriptions text;
    BEGIN
        SELECT string_agg(DISTINCT pg_describe_object(classid, objid, 0), ', ') INTO descriptions
        FROM pg_depend
        WHERE NOT EXISTS (SELECT FROM clonesafe.migrations WHERE version = 30)
            AND refclassid = 'pg_class'::regclass
            AND refobjid IN (to_regclass('clonesafe.requests'), to_regclass('clonesafe.unique_values'))
            AND (classid = ANY ('{pg_rewrite, pg_publication_rel, pg_policy, pg_proc}'::regclass[])
                OR classid = 'pg_trigger'::regclass AND objid IN (
                    SELECT oid FROM pg_trigger WHERE NOT tgisinternal AND tgname <> 'queue_for_backfill')
                OR classid = 'pg_constraint'::regclass AND objid IN (
                    SELECT oid FROM pg_constraint WHERE contype = 'f'));
        IF descriptions IS NOT NULL THEN
            RAISE dependent_objects_still_exist USING MESSAGE = format(
                'the upgrade replaces the tables clonesafe.requests and clonesafe.unique_values, so '
                'these objects would see no new rows: %s. The schema is unchanged. Drop them while the '
                'previous release runs, and create them again after the upgrade, as '
                'docs/operating/upgrades.md describes', descriptions);
        END IF;
    END;";

/// Returns the names whose hashes are the first keys of the runner's advisory locks.
pub(crate) fn list_advisory_lock_classes() -> Vec<&'static str> {
    let scripts = SCRIPTS.into_iter().chain([PREAMBLE, ROUTINES]);
    let suffixes = scripts.flat_map(|script| script.split("(hashtext('").skip(1));
    let names = suffixes.filter_map(|suffix| Some(suffix.split_once('\'')?.0));
    names.collect()
}

/// Sends everything as one statement, so a process that is paused here holds no lock.
pub(crate) async fn apply_migrations(connection: &mut Connection) -> Result<(), DatabaseError> {
    // After a failover, every pool would otherwise send all scripts and then queue for one lock.
    if has_last_migration(connection).await.unwrap_or(false) {
        return Ok(());
    }
    let steps: String = (1..)
        .zip(SCRIPTS)
        .map(|(version, script)| {
            format!(
                "IF NOT EXISTS (SELECT FROM clonesafe.migrations WHERE version = {version}) THEN
                    EXECUTE $script${script}$script$;
                    INSERT INTO clonesafe.migrations VALUES ({version});
                END IF;"
            )
        })
        .collect();
    let last_version = SCRIPTS.len();
    // The routines are in alphabetical order, so a body can name one that does not exist yet.
    let script = format!(
        "DO $migrations$ BEGIN
            {PREAMBLE}
            IF NOT EXISTS (SELECT FROM clonesafe.migrations WHERE version = {last_version}) THEN
                {DEPENDENT_OBJECT_CHECK}
                {steps}
                SET LOCAL check_function_bodies = off;
                EXECUTE $script${ROUTINES}$script$;
            END IF;
        END $migrations$"
    );
    connection.execute_script(&script).await
}

async fn has_last_migration(connection: &mut Connection) -> Result<bool, DatabaseError> {
    let table_query = "SELECT WHERE to_regclass('clonesafe.migrations') IS NOT NULL";
    let version_query = format!(
        "SELECT FROM clonesafe.migrations WHERE version = {}",
        SCRIPTS.len()
    );
    Ok(!connection.query_rows(table_query, &[]).await?.is_empty()
        && !connection.query_rows(&version_query, &[]).await?.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_advisory_lock_has_a_listed_class() {
        let source = SCRIPTS.concat() + PREAMBLE + ROUTINES;
        let lock_count =
            source.matches("_advisory_").count() - source.matches("_advisory_unlock").count();
        assert_eq!(list_advisory_lock_classes().len(), lock_count);
    }
}
