//! The settings that size shared memory. A standby that accepts connections exits unless each is at
//! least as high as on the last primary whose WAL it has replayed.

use super::context::{Context, DATA_DIRECTORY};
use super::control_data::{parse_field, run_controldata};
use super::process_group::ProcessGroup;
use crate::error::Result;

/// Each setting's name, and its label in the output of `pg_controldata`.
const LIMITS: [(&str, &str); 5] = [
    ("max_connections", "max_connections setting:"),
    ("max_worker_processes", "max_worker_processes setting:"),
    ("max_wal_senders", "max_wal_senders setting:"),
    ("max_prepared_transactions", "max_prepared_xacts setting:"),
    ("max_locks_per_transaction", "max_locks_per_xact setting:"),
];

/// Returns the options that raise the limits of a server with `options` to those of its last primary.
pub(super) async fn list_raised_limits(
    context: &Context,
    options: &[String],
) -> Result<Vec<String>> {
    let control_data = run_controldata(context).await?;
    let mut raised_limits = Vec::new();
    for (name, label) in LIMITS {
        let required_value: u32 = parse_field(&control_data, label, |text| text.parse().ok())?;
        let mut command = context.create_command(context.program_directory.join("postgres"));
        command.args(["-C", name, "-D"]);
        command.arg(context.get_path(DATA_DIRECTORY)).args(options);
        // The server itself reports an invalid configuration.
        let Ok(output) = ProcessGroup::run_command("postgres", command).await else {
            break;
        };
        if (output.trim().parse()).is_ok_and(|value: u32| value < required_value) {
            tracing::warn!(
                name,
                required_value,
                "using the last primary's higher value"
            );
            raised_limits.push(format!("--{name}={required_value}"));
        }
    }
    Ok(raised_limits)
}
