//! Server settings shared by the private server and by replicated members.

use std::collections::BTreeMap;

/// The superuser's name.
pub(crate) const USER_NAME: &str = "clonesafe";

pub(crate) const MAX_CONNECTIONS: &str = "300";

const FIXED_SETTINGS: [(&str, &str); 23] = [
    ("fsync", "on"),
    ("full_page_writes", "on"),
    ("synchronous_commit", "on"),
    ("password_encryption", "scram-sha-256"),
    ("unix_socket_directories", ""),
    ("max_connections", MAX_CONNECTIONS),
    // A shutdown waits this long for a client that is paused before its startup message.
    ("authentication_timeout", "5s"),
    ("timezone", "UTC"),
    // Compilation takes longer than any statement of the request path.
    ("jit", "off"),
    ("random_page_cost", "1.1"),
    // Dirty pages are written early and in small steps, so no large flush delays a WAL sync.
    ("bgwriter_delay", "20ms"),
    ("bgwriter_lru_maxpages", "1000"),
    ("backend_flush_after", "256kB"),
    // Slot rows are updated constantly, so their dead versions must be removed often.
    // Vacuum also rewrites the new rows of each interval at once, and commits queue behind that WAL.
    ("autovacuum_naptime", "2s"),
    ("autovacuum_vacuum_cost_limit", "2000"),
    // Each time that this fills with dead row IDs, vacuum reads every index of its table.
    ("autovacuum_work_mem", "1GB"),
    // Statement text, parameters and error details can contain payloads.
    ("log_min_error_statement", "panic"),
    ("log_error_verbosity", "terse"),
    ("log_parameter_max_length", "0"),
    ("log_checkpoints", "on"),
    ("log_autovacuum_min_duration", "5s"),
    ("log_timezone", "UTC"),
    ("log_line_prefix", "%m [%p] "),
];

/// Commits compress large entries, and pglz is several times slower.
const LZ4_SETTINGS: [(&str, &str); 2] = [
    ("wal_compression", "lz4"),
    ("default_toast_compression", "lz4"),
];

/// How much memory and disk a server uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ServerSize {
    /// For tests, where many servers share a machine.
    Small,
    /// An eighth of the machine's memory, at most 8 GiB, and up to 2 GiB of WAL between checkpoints.
    Machine,
}

/// Returns the settings for a server of `size`. Unless it `has_lz4`, it keeps PostgreSQL's default compression.
pub(crate) fn build_settings(size: ServerSize, has_lz4: bool) -> BTreeMap<&'static str, String> {
    let (buffer_mib, wal_buffer_mib, wal_mib) = match size {
        ServerSize::Small => (64, 4, 256),
        ServerSize::Machine => {
            let system = rustix::system::sysinfo();
            let memory_mib = (system.totalram * u64::from(system.mem_unit)) >> 20;
            ((memory_mib / 8).clamp(128, 8192), 64, 2048)
        }
    };
    let sizes = [
        ("shared_buffers", buffer_mib),
        ("wal_buffers", wal_buffer_mib),
        ("max_wal_size", wal_mib),
        // Recycled segments need not be filled with zeros while commits wait.
        ("min_wal_size", wal_mib / 2),
    ];
    let sizes = sizes.map(|(name, mib)| (name, format!("{mib}MB")));
    let compression = LZ4_SETTINGS.into_iter().filter(|_| has_lz4);
    let fixed = FIXED_SETTINGS.into_iter().chain(compression);
    let fixed = fixed.map(|(name, value)| (name, value.to_owned()));
    fixed.chain(sizes).collect()
}

/// Returns `settings` in the format of `postgresql.conf`.
pub(crate) fn format_settings(settings: &BTreeMap<&str, String>) -> String {
    let format_line = |(name, value)| format!("{name} = '{value}'\n");
    settings.iter().map(format_line).collect()
}
