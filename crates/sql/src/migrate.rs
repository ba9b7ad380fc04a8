//! Creates a function's role and schema, and applies its migrations as that role.

use std::time::Duration;

use clonesafe_database::{Database, DatabaseError};
use clonesafe_protocol::api::{Migration, MigrationReport};
use clonesafe_protocol::keys::KeyRing;
use tokio::time::{Instant, sleep};

use crate::backend::Backend;
use crate::migration_order::{Script, Step, list_steps, sort_scripts};
use crate::migration_transaction::{format_renaming, format_transaction, has_legacy_quote_escape};
use crate::pg_dump::{DUMP_REMEDY, adapt_dump, is_dump};
use crate::row_security::check_row_security;
use crate::{ServerError, SqlError};

const MAX_IDENTIFIER_BYTES: usize = 63;
/// How long a script is repeated while it cannot get its locks.
const LOCK_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const PERMISSION_POLL_INTERVAL: Duration = Duration::from_millis(100);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Invocations queue behind a statement that waits for a table's lock, so that wait is short. It
/// also ends before the server would choose an invocation as the victim of a deadlock.
const MIGRATION_OPTIONS: &str = "-c lock_timeout=500ms -c statement_timeout=0 -c default_transaction_isolation=read\\ committed";

/// The lock excludes a concurrent creation, which `IF NOT EXISTS` does not see.
const HISTORY_SQL: &str = "
    SELECT FROM pg_advisory_xact_lock(hashtextextended('clonesafe_migrations ' || current_user, 0));
    CREATE TABLE IF NOT EXISTS clonesafe_migrations (
        name text PRIMARY KEY, checksum text NOT NULL, applied_at timestamptz NOT NULL DEFAULT now());
    SELECT checksum || name FROM clonesafe_migrations";

const TRIGGER_CREATION_SQL: &str = include_str!("create_truncate_triggers.sql");
const DATA_LOSS_CODE: &str = "CSDL0";
/// A lock failure or a concurrent run, whose rollback has undone the whole script. The detail is the original SQLSTATE.
const RETRY_CODE: &str = "CSRT0";
/// A lock failure after the use of a sequence, whose name is the message.
const USED_SEQUENCE_CODE: &str = "CSSQ0";

#[derive(Debug, thiserror::Error)]
pub enum MigrationError {
    #[error(
        "cannot create the role and schema {0}: {1}. The runner's role needs CREATEROLE, and CREATE \
         on the database, and that name must be unused; docs/functions/sql.md shows how an administrator \
         creates them instead"
    )]
    Role(String, String),
    #[error("migration {0} has changed since it was applied; restore it and add a new one")]
    Changed(String),
    #[error(
        "migration {0} is new, but its number is not above that of {1}; give it a higher one. If it \
         undoes a migration, end its name in .down.sql. If it replaces an applied file, restore that"
    )]
    Order(String, String),
    #[error(
        "migration {0} has the text of {1}, which is applied and no longer exists; restore that name, \
         or keep both files to run the script again"
    )]
    Renumbered(String, String),
    #[error(
        "migration {0} may be an edited copy of {1}, which is applied, no longer exists and has the same \
         first number or description. Restore {1} as it was applied; {0} then runs as a new migration"
    )]
    Replaced(String, String),
    #[error("migration {name} failed and was rolled back: {message} (SQLSTATE {code})")]
    Script {
        name: String,
        code: String,
        message: String,
    },
    #[error(
        "migration {0} was rolled back, because it has BEGIN, COMMIT, ROLLBACK or SAVEPOINT; remove \
         those commands, since each file runs in one transaction"
    )]
    TransactionCommand(String),
    #[error(
        "migration {0} was rolled back, because it {1}. If a section undoes the migration, move it to \
         a .down.sql file. If the loss is intended, add the line `-- clonesafe: allow-data-loss`"
    )]
    DataLoss(String, String),
    #[error(
        "migration {0} got no lock in time and was rolled back. It was not repeated, because it had \
         used the sequence {1}, and a rollback does not undo nextval or setval. Remove a setval that \
         has run, or take the locks first with LOCK TABLE, and then migrate again"
    )]
    UsedSequence(String, String),
    #[error(
        "migration {0} was not applied, because a string or routine body has `public` on line {1}, \
         and the dump's objects move to the schema {2}. Write `{2}` or `{2}.NAME` there. If the text \
         is data, put `U&` before its string, as in `U&'public'`"
    )]
    StaleReference(String, usize, String),
    #[error(
        "migration {0} is a dump that enables row level security on table {1}. The function's role owns \
         that table, so its policies do not apply. Add a migration with `ALTER TABLE {1} FORCE ROW LEVEL \
         SECURITY`, or with `NO FORCE` if the function must see every row"
    )]
    RowSecurity(String, String),
    #[error(
        "migration {0} was not applied, because it turns standard_conforming_strings off and has a \
         backslash before a quote; write that quote as ''"
    )]
    QuoteEscape(String),
    #[error(
        "the credential was revoked or has expired, so the migrations were stopped; those that had \
         finished stay applied"
    )]
    NotPermitted,
    #[error(
        "the function's cell was restored, and its schema still has only {0} of {1} migrations; use a \
         directory that has all of them. If files were merged, add empty ones to reach that number"
    )]
    IncompleteHistory(usize, usize),
    #[error(transparent)]
    Sql(#[from] SqlError),
}

/// Applies those of `migrations` that are new, in order and each in a transaction of its own.
/// `is_permitted` is called before and during each script, which is rolled back once it returns false.
pub async fn apply_migrations<Verdict: Future<Output = bool>>(
    database: &Database,
    ring: &KeyRing,
    function_name: &str,
    migrations: &[Migration],
    is_permitted: impl Fn() -> Verdict,
) -> Result<MigrationReport, MigrationError> {
    let scripts = sort_scripts(migrations);
    check_row_security(&scripts)?;
    create_role(database, ring, function_name).await?;
    let open_backend = || Backend::open(database, ring, function_name, MIGRATION_OPTIONS);
    let mut backend = open_backend().await?;
    let primary = backend.primary.clone();
    let required_count = backend.login.required_migration_count;
    let mut report = MigrationReport {
        schema_name: backend.login.role_name.clone(),
        applied_names: Vec::new(),
        migration_count: 0,
    };
    let wait_for_refusal = async {
        while is_permitted().await {
            sleep(PERMISSION_POLL_INTERVAL).await;
        }
    };
    let apply_scripts = async {
        let mut retry_deadline = Instant::now() + LOCK_RETRY_TIMEOUT;
        loop {
            if !is_permitted().await {
                return Err(MigrationError::NotPermitted);
            }
            match run_next_step(&mut backend, &scripts, &mut report.applied_names).await? {
                StepOutcome::NoStep { record_count } => {
                    report.migration_count = record_count;
                    break;
                }
                StepOutcome::Committed => retry_deadline = Instant::now() + LOCK_RETRY_TIMEOUT,
                StepOutcome::Repeatable(error) if Instant::now() > retry_deadline => {
                    return Err(error);
                }
                StepOutcome::Repeatable(_) => sleep(LOCK_RETRY_DELAY).await,
            }
            // A file gets a new session, as it does if it is the only new one. That has no temporary
            // table or prepared statement of the previous file, and has the role's current defaults.
            let previous_backend = std::mem::replace(&mut backend, open_backend().await?);
            previous_backend.close_connection(database).await;
        }
        // No invocation uses the new tables yet, so their locks delay none.
        if !report.applied_names.is_empty() {
            backend.run_query(TRIGGER_CREATION_SQL).await?;
        }
        Ok(())
    };
    let result = tokio::select! {
        result = apply_scripts => result,
        () = wait_for_refusal => Err(MigrationError::NotPermitted),
    };
    backend.close_connection(database).await;
    result?;
    // This write follows the scripts' commits, so it returns once those are replicated too.
    create_role(database, ring, function_name).await?;
    // On another primary, that write says nothing about the scripts.
    if primary.has_changed() {
        return Err(SqlError::PrimaryChanged.into());
    }
    match required_count.and_then(|count| usize::try_from(count).ok()) {
        Some(count) if report.migration_count < count => Err(MigrationError::IncompleteHistory(
            report.migration_count,
            count,
        )),
        _ => Ok(report),
    }
}

async fn create_role(
    database: &Database,
    ring: &KeyRing,
    function_name: &str,
) -> Result<(), MigrationError> {
    let mut role_name = format!("fn_{function_name}")
        .to_lowercase()
        .replace('-', "_");
    role_name.truncate(MAX_IDENTIFIER_BYTES);
    let call = database.create_function_role(ring, function_name, &role_name);
    match call.await {
        Ok(()) => Ok(()),
        Err(DatabaseError::Statement { message, .. }) => {
            Err(MigrationError::Role(role_name, message))
        }
        Err(error) => Err(SqlError::from(error).into()),
    }
}

enum StepOutcome {
    NoStep {
        record_count: usize,
    },
    Committed,
    /// The step was rolled back whole, because of a lock or a concurrent run.
    Repeatable(MigrationError),
}

async fn run_next_step(
    backend: &mut Backend,
    scripts: &[Script<'_>],
    applied_names: &mut Vec<String>,
) -> Result<StepOutcome, MigrationError> {
    let history = backend.run_query(HISTORY_SQL).await?;
    let mut steps = list_steps(scripts, &history)?;
    // A script can delete its own record.
    steps.retain(|step| {
        !matches!(step, Step::Apply(script) if applied_names.iter().any(|name| name == script.name))
    });
    let (name, transaction, new_script) = match steps.first() {
        None => {
            let record_count = history.len();
            return Ok(StepOutcome::NoStep { record_count });
        }
        Some(&Step::Rename { old_name, new_name }) => {
            let transaction = format_renaming(old_name, new_name, history.len());
            (new_name, transaction, None)
        }
        Some(&Step::Apply(script)) => {
            let text = adapt_script(script, &backend.login.role_name)?;
            backend.run_query(TRIGGER_CREATION_SQL).await?;
            let transaction = format_transaction(script, &text, history.len());
            (script.name, transaction, Some(script))
        }
    };
    let mut error = match backend.run_query(&transaction).await {
        Ok(_) => {
            applied_names.extend(new_script.map(|_| name.to_owned()));
            return Ok(StepOutcome::Committed);
        }
        Err(SqlError::Server(error)) if !error.is_fatal => error,
        Err(error) => return Err(error.into()),
    };
    if new_script.is_some_and(|script| is_dump(&script.text)) {
        error.message += DUMP_REMEDY;
    }
    let is_repeatable = error.code == RETRY_CODE;
    match describe_script_error(name.to_owned(), error) {
        error if is_repeatable => Ok(StepOutcome::Repeatable(error)),
        error => Err(error),
    }
}

fn adapt_script(script: &Script, schema_name: &str) -> Result<String, MigrationError> {
    if has_legacy_quote_escape(&script.text) {
        return Err(MigrationError::QuoteEscape(script.name.to_owned()));
    }
    if !is_dump(&script.text) {
        return Ok(script.text.clone());
    }
    adapt_dump(&script.text, schema_name).map_err(|line_number| {
        MigrationError::StaleReference(script.name.to_owned(), line_number, schema_name.to_owned())
    })
}

fn describe_script_error(name: String, error: ServerError) -> MigrationError {
    let ServerError {
        code,
        message,
        detail,
        ..
    } = error;
    if code == "0A000" && message.contains("transaction commands") {
        return MigrationError::TransactionCommand(name);
    }
    let code = match code.as_str() {
        DATA_LOSS_CODE => return MigrationError::DataLoss(name, message),
        USED_SEQUENCE_CODE => return MigrationError::UsedSequence(name, message),
        RETRY_CODE => detail,
        _ => code,
    };
    MigrationError::Script {
        name,
        code,
        message,
    }
}
