//! The environment variables of a function.

use std::collections::BTreeMap;

use clonesafe_faults::is_injected;

use super::Build;

/// The user's variables replace these.
const DEFAULT_ENVIRONMENT: [(&str, &str); 4] = [
    ("PATH", "/usr/local/bin:/usr/bin:/bin"),
    ("HOME", "/tmp"),
    ("LANG", "C.UTF-8"),
    // LLVM's and Intel's OpenMP then bind no thread to a CPU. With `disabled`, they abort after a fork.
    ("KMP_AFFINITY", "none"),
];

/// Each defaults to the CPU count of a worker's quota. Initialization sees only that many CPUs, but a
/// worker, in which a library may first create its pool, can see all of the host's.
///
/// OpenBLAS, MKL, BLIS, NumExpr and Arrow fall back to `OMP_NUM_THREADS`. Their own variables are
/// absent, because they would override the user's value of it.
const THREAD_COUNT_VARIABLES: [&str; 8] = [
    "GOMAXPROCS",
    "LOKY_MAX_CPU_COUNT",
    "NUMBA_NUM_THREADS",
    "OMP_NUM_THREADS",
    "POLARS_MAX_THREADS",
    "PYTHON_CPU_COUNT",
    "RAYON_NUM_THREADS",
    "TOKIO_WORKER_THREADS",
];

impl Build {
    /// Returns the number of CPUs that a worker's quota can keep busy.
    pub(super) fn get_cpu_count(&self) -> u32 {
        self.config.cpu_millicores.div_ceil(1000)
    }

    pub(super) fn create_environment(&self) -> Vec<(String, String)> {
        let (version, memory_size) = (
            self.version_number.to_string(),
            self.config.memory_mib.to_string(),
        );
        let protocol_variables = [
            ("AWS_LAMBDA_RUNTIME_API", "127.0.0.1:9001"),
            ("AWS_LAMBDA_INITIALIZATION_TYPE", "snap-start"),
            ("AWS_LAMBDA_FUNCTION_NAME", &self.function_name),
            ("AWS_LAMBDA_FUNCTION_VERSION", &version),
            ("AWS_LAMBDA_FUNCTION_MEMORY_SIZE", &memory_size),
            (
                "AWS_CONTAINER_CREDENTIALS_FULL_URI",
                "http://127.0.0.1:9001/2021-04-23/credentials",
            ),
            ("LAMBDA_TASK_ROOT", "/var/task"),
        ];
        let mut environment = BTreeMap::from(DEFAULT_ENVIRONMENT);
        let cpu_count = self.get_cpu_count().to_string();
        if !is_injected("show_all_cpus") {
            environment.extend(THREAD_COUNT_VARIABLES.map(|name| (name, cpu_count.as_str())));
        }
        if self.config.has_sql_endpoint {
            environment.extend(clonesafe_sql_endpoint::ENVIRONMENT);
        }
        let user_variables = self.settings.environment.iter();
        environment.extend(user_variables.map(|(name, value)| (name.as_str(), value.as_str())));
        environment.extend(protocol_variables);
        if self.config.has_sql_endpoint {
            // Unlike the drivers' variables, the manifest cannot replace it.
            environment.insert("_CLONESAFE_SQL", "1");
        }
        let variables = environment.into_iter();
        variables
            .map(|(name, value)| (name.to_owned(), value.to_owned()))
            .collect()
    }
}
