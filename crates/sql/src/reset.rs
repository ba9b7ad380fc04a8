//! Removes the state that an invocation has left in a backend's session.

use clonesafe_faults::is_injected;
use clonesafe_protocol::keys::generate_random_bytes;

use crate::backend::Backend;

/// `DISCARD ALL`, but with `DISCARD PLANS` only if the function can use a routine. After that, the
/// next commit plans every statement of the fence again.
const RESET_SQL: &str = "RESET ALL; SET SESSION AUTHORIZATION DEFAULT; CLOSE ALL; DEALLOCATE ALL; \
    UNLISTEN *; DISCARD TEMP; DISCARD SEQUENCES; \
    SELECT clonesafe_api.discard_routine_plans(), pg_catalog.pg_advisory_unlock_all()";

pub(crate) fn format_reset_script() -> String {
    if is_injected("skip_session_reset") {
        return String::new();
    }
    // After a function's setseed(), the next worker would otherwise get predictable numbers.
    let seed = i64::from_le_bytes(generate_random_bytes()) as f64 / i64::MAX as f64;
    format!("{RESET_SQL}, pg_catalog.setseed('{seed}')")
}

/// Returns `None` if `backend` must be closed.
pub(crate) async fn reset_session(backend: &mut Backend) -> Option<()> {
    let rollback = match backend.status? {
        b'I' => "",
        _ => "ROLLBACK;",
    };
    let script = format!("{rollback}{}", format_reset_script());
    backend.run_query(&script).await.ok().map(drop)
}
