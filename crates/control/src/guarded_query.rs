//! Long queries of which only one may run at a time.

use clonesafe_database::DatabaseError;
use tokio::sync::OwnedMutexGuard;

/// Holds `guard` until `query` ends, also if the caller is dropped. The pool finishes a statement
/// whose caller has gone, so each cancelled call would otherwise occupy another connection.
pub async fn run_guarded_query<T: Send + 'static, Error: From<DatabaseError> + Send + 'static>(
    guard: OwnedMutexGuard<()>,
    query: impl Future<Output = Result<T, Error>> + Send + 'static,
) -> Result<T, Error> {
    let task = tokio::spawn(async move {
        let _guard = guard;
        query.await
    });
    // The task fails only when the runtime stops.
    task.await.unwrap_or(Err(DatabaseError::Timeout.into()))
}
