//! Why a transaction ended. No message contains a value from the function's SQL.

use clonesafe_database::DatabaseError;
use clonesafe_protocol::rpc::SqlFailure;

use crate::ServerError;

#[derive(Debug, thiserror::Error)]
pub enum SqlError {
    #[error("the function has no database role; run `clonesafe migrate` in its directory")]
    NoRole,
    #[error("the function's cell was restored, and waits for the catalog")]
    OutdatedCell,
    #[error(
        "the function's cell was restored, and its schema has {applied_count} of {required_count} \
         migrations; run `clonesafe migrate` in its directory"
    )]
    MissingMigrations {
        applied_count: i32,
        required_count: i32,
    },
    #[error("the role {0} has access to the runner's tables; revoke that access")]
    PrivilegedRole(String),
    #[error(
        "the function's SQL is suspended for 30 s, because it took an advisory lock or a table \
         lock of the runner"
    )]
    Suspended,
    #[error("a statement ended the invocation's transaction, which only the runner may do")]
    EndedByStatement,
    #[error(
        "SQL rule 3: deferred triggers are nested over 1,000 deep, or one has run SET CONSTRAINTS ALL IMMEDIATE"
    )]
    NestedTriggers,
    #[error("the transaction failed with {0}")]
    Server(ServerError),
    #[error("the transaction could not begin: {0}")]
    Begin(ServerError),
    #[error("the transaction has waited for another execution of its request")]
    OtherExecution,
    #[error("the transaction passed its deadline")]
    Deadline,
    #[error("the transaction got no database connection in time")]
    QueueTimeout,
    #[error("too many transactions wait for a database connection")]
    QueueFull,
    #[error("the ledger node is shutting down")]
    ShuttingDown,
    #[error("the index of unique_fields does not have the values of all earlier requests yet")]
    IncompleteIndex,
    #[error("the database's primary has changed")]
    PrimaryChanged,
    #[error("no standby has confirmed that the database's primary has no successor")]
    UnconfirmedPrimary,
    #[error("the database connection failed: {0}")]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Database(#[from] DatabaseError),
}

impl From<SqlError> for SqlFailure {
    fn from(error: SqlError) -> Self {
        let is_function_fault = match &error {
            SqlError::NoRole
            | SqlError::Suspended
            | SqlError::PrivilegedRole(_)
            | SqlError::NestedTriggers
            | SqlError::EndedByStatement => true,
            SqlError::Server(error) => !error.is_transient(),
            _ => false,
        };
        Self {
            message: error.to_string(),
            is_function_fault,
        }
    }
}
