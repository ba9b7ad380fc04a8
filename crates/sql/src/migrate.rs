//! Creates a function's role and schema, and applies its migrations as that role.

use std::time::Duration;

use clonesafe_database::{Database, DatabaseError};
use clonesafe_faults::is_injected;
use clonesafe_protocol::api::{Migration, MigrationReport};
use clonesafe_protocol::keys::KeyRing;
use postgres_protocol::escape::escape_literal;
use tokio::time::{Instant, sleep};

use crate::backend::Backend;
use crate::migration_order::{Script, list_new_scripts};
use crate::pg_dump::{DUMP_REMEDY, adapt_dump, is_dump};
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

const DATA_LOSS_CHECK_SQL: &str = include_str!("check_data_loss.sql");
const TRIGGER_CREATION_SQL: &str = include_str!("create_truncate_triggers.sql");
const MIGRATION_SQL: &str = include_str!("run_migration.sql");
const DATA_LOSS_CODE: &str = "CSDL0";
/// A lock failure whose rollback has undone the whole script. The detail is the original SQLSTATE.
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
         is data, start a string with it, in the form `U&'public'`"
    )]
    StaleReference(String, usize, String),
    #[error(
        "the credential was revoked or has expired, so the migrations were stopped; those that had \
         finished stay applied"
    )]
    NotPermitted,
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
    create_role(database, ring, function_name).await?;
    let mut backend = Backend::open(database, ring, function_name, MIGRATION_OPTIONS).await?;
    let mut report = MigrationReport {
        schema_name: backend.login.role_name.clone(),
        applied_names: Vec::new(),
    };
    let wait_for_refusal = async {
        while is_permitted().await {
            sleep(PERMISSION_POLL_INTERVAL).await;
        }
    };
    let result = tokio::select! {
        result = apply_scripts(&mut backend, migrations, &is_permitted, &mut report.applied_names) => result,
        () = wait_for_refusal => Err(MigrationError::NotPermitted),
    };
    backend.close_connection(database).await;
    result?;
    // This write follows the scripts' commits, so it returns once those are replicated too.
    create_role(database, ring, function_name).await?;
    Ok(report)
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

async fn apply_scripts<Verdict: Future<Output = bool>>(
    backend: &mut Backend,
    migrations: &[Migration],
    is_permitted: &impl Fn() -> Verdict,
    applied_names: &mut Vec<String>,
) -> Result<(), MigrationError> {
    let mut history = backend.run_query(HISTORY_SQL).await?;
    for mut script in list_new_scripts(migrations, &history)? {
        let is_dump = is_dump(&script.text);
        if is_dump {
            let schema_name = &backend.login.role_name;
            script.text = adapt_dump(&script.text, schema_name).map_err(|line_number| {
                MigrationError::StaleReference(
                    script.name.to_owned(),
                    line_number,
                    schema_name.clone(),
                )
            })?;
        }
        let retry_deadline = Instant::now() + LOCK_RETRY_TIMEOUT;
        while !history.contains(&script.format_record()) {
            if !is_permitted().await {
                return Err(MigrationError::NotPermitted);
            }
            backend.run_query(TRIGGER_CREATION_SQL).await?;
            let mut error = match backend.run_query(&format_transaction(&script)).await {
                Ok(_) => {
                    applied_names.push(script.name.to_owned());
                    backend.run_query("RESET ALL").await?;
                    break;
                }
                Err(SqlError::Server(error)) if !error.is_fatal => error,
                Err(error) => return Err(error.into()),
            };
            // A rollback keeps prepared statements and the session's advisory locks.
            backend.run_query("DISCARD ALL").await?;
            history = backend.run_query(HISTORY_SQL).await?;
            // A concurrent run may have applied this script, or one with its name and another text.
            list_new_scripts(migrations, &history)?;
            if error.code == "23505" && history.contains(&script.format_record()) {
                break;
            }
            if error.code != RETRY_CODE || Instant::now() > retry_deadline {
                if is_dump {
                    error.message += DUMP_REMEDY;
                }
                return Err(describe_script_error(script.name.to_owned(), error));
            }
            sleep(LOCK_RETRY_DELAY).await;
        }
    }
    // No invocation uses the new tables yet, so their locks delay none.
    if !applied_names.is_empty() {
        backend.run_query(TRIGGER_CREATION_SQL).await?;
    }
    Ok(())
}

/// One message is one transaction, which holds no lock while this node is paused. The row comes
/// first and so excludes a concurrent run.
///
/// `EXECUTE` refuses transaction commands. A `COMMIT` would store the row with only a part of the
/// script, and the remainder would never run. It also refuses `SELECT INTO` as the last statement.
fn format_transaction(script: &Script) -> String {
    let (name, Script { checksum, text, .. }) = (escape_literal(script.name), script);
    let insert = format!("INSERT INTO clonesafe_migrations VALUES ({name}, '{checksum}')");
    if is_injected("allow_migration_commit") {
        return format!("{insert}; {text}");
    }
    // A deferred trigger can delete rows and wait for locks too.
    let mut statements = format!("{text}\n; SET CONSTRAINTS ALL IMMEDIATE");
    if !script.allows_data_loss {
        statements = format_block(DATA_LOSS_CHECK_SQL, &statements);
    }
    format_block(MIGRATION_SQL, &format!("{insert}; {statements}"))
}

/// Returns a `DO` statement whose body is `template`, with `statements` as its literal `:script`.
fn format_block(template: &str, statements: &str) -> String {
    let body = template.replace(":script", &quote_with_dollars(statements));
    format!("DO {}", quote_with_dollars(&body))
}

/// Escaping would double each quote at each level of nesting. `text` cannot contain its own hash.
fn quote_with_dollars(text: &str) -> String {
    let hash = blake3::hash(text.as_bytes());
    format!("$_{hash}${text}$_{hash}$")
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
