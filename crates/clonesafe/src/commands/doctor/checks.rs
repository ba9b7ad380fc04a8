//! What a node needs from its machine, and the remedy for each lack.

use std::fs;
use std::os::fd::AsRawFd;
use std::path::Path;

use clonesafe_host::SandboxFeatures;
use rustix::process::{
    PidfdFlags, PidfdGetfdFlags, Resource, getpid, getrlimit, pidfd_getfd, pidfd_open,
};

use super::{Check, Status};

const MIN_KERNEL_VERSION: (u32, u32) = (5, 14);
const MIN_DESCRIPTOR_COUNT: u64 = 65_536;
/// A slot and its worker have at least three threads, and a host has 1,000 workers by default.
const MIN_THREAD_COUNT: u64 = 16_384;
const MIN_NAMESPACE_COUNT: u64 = 4096;
const MIN_SETTINGS: [(&str, u64); 6] = [
    ("kernel.pid_max", MIN_THREAD_COUNT),
    ("kernel.threads-max", MIN_THREAD_COUNT),
    ("net.core.somaxconn", 4096),
    ("user.max_mnt_namespaces", MIN_NAMESPACE_COUNT),
    ("user.max_net_namespaces", MIN_NAMESPACE_COUNT),
    ("user.max_pid_namespaces", MIN_NAMESPACE_COUNT),
];

pub async fn run_checks(namespace_error: Option<String>) -> Vec<Check> {
    let mut checks = vec![
        check_kernel_version(),
        check_checkpoint_support(),
        check_ptrace_scope(),
        check_descriptor_access(),
    ];
    checks.extend(check_sandbox(namespace_error).await);
    checks.extend([
        check_huge_pages(),
        check_swap(),
        check_limit(
            "open files",
            Resource::Nofile,
            MIN_DESCRIPTOR_COUNT,
            "LimitNOFILE",
            "nofile",
        ),
        check_limit(
            "processes",
            Resource::Nproc,
            MIN_THREAD_COUNT,
            "LimitNPROC",
            "nproc",
        ),
    ]);
    checks.extend(MIN_SETTINGS.map(check_setting));
    checks.push(check_postgres());
    checks
}

/// Returns an empty text if the file cannot be read.
fn read_text(path: impl AsRef<Path>) -> String {
    fs::read_to_string(path)
        .unwrap_or_default()
        .trim()
        .to_owned()
}

fn require_condition(is_met: bool, detail: String) -> Result<String, String> {
    if is_met { Ok(detail) } else { Err(detail) }
}

fn check_kernel_version() -> Check {
    let release = read_text("/proc/sys/kernel/osrelease");
    let numbers = release.split(|character: char| !character.is_ascii_digit());
    let mut numbers = numbers.map(|text| text.parse().unwrap_or(0));
    let version = (numbers.next().unwrap_or(0), numbers.next().unwrap_or(0));
    let (major, minor) = MIN_KERNEL_VERSION;
    let result = require_condition(version >= MIN_KERNEL_VERSION, release);
    Check::new(
        "kernel",
        Status::Failure,
        result,
        format!("use Linux {major}.{minor} or later"),
    )
}

fn check_checkpoint_support() -> Check {
    let options = [
        ("CONFIG_CHECKPOINT_RESTORE", "/proc/sys/kernel/ns_last_pid"),
        ("CONFIG_TIME_NS", "/proc/self/ns/time"),
    ];
    let result = match options.iter().find(|(_, path)| !Path::new(path).exists()) {
        Some((option, _)) => Err(format!("the kernel lacks {option}")),
        None => Ok("available".to_owned()),
    };
    let remedy = "use a kernel with that option, as those of Debian and Ubuntu are";
    Check::new("checkpoint and restore", Status::Failure, result, remedy)
}

fn check_ptrace_scope() -> Check {
    let result = match read_text("/proc/sys/kernel/yama/ptrace_scope").as_str() {
        "3" => Err("kernel.yama.ptrace_scope is 3, so no image can be built".to_owned()),
        _ => Ok("allowed".to_owned()),
    };
    let remedy = "set kernel.yama.ptrace_scope=2 in /etc/sysctl.d and reboot";
    Check::new("ptrace", Status::Failure, result, remedy)
}

/// A checkpoint needs this system call, which the seccomp filters of some containers refuse.
fn check_descriptor_access() -> Check {
    let result = pidfd_open(getpid(), PidfdFlags::empty())
        .and_then(|pidfd| pidfd_getfd(&pidfd, pidfd.as_raw_fd(), PidfdGetfdFlags::empty()))
        .map(|_| "allowed".to_owned())
        .map_err(|error| format!("{error}, so no image can be built"));
    let remedy = "allow it in the container's seccomp filter; for systemd-nspawn, pass \
                  --system-call-filter=pidfd_getfd";
    Check::new("pidfd_getfd", Status::Failure, result, remedy)
}

/// Creates a real sandbox, since a container or a security module can forbid any of its steps.
async fn check_sandbox(namespace_error: Option<String>) -> Vec<Check> {
    let result = match (namespace_error, tempfile::tempdir()) {
        (Some(message), _) => Err(message),
        (None, Err(error)) => Err(format!("cannot create a temporary directory: {error}")),
        (None, Ok(directory)) => {
            let result = clonesafe_host::try_sandbox(directory.path()).await;
            result.map_err(|error| error.to_string())
        }
    };
    let remedy = if read_text("/proc/sys/kernel/apparmor_restrict_unprivileged_userns") == "1" {
        "run as root, or: sysctl kernel.apparmor_restrict_unprivileged_userns=0"
    } else {
        "run as root, or allow user namespaces (sysctl kernel.unprivileged_userns_clone=1, and \
         user.max_*_namespaces above 0); a container must be privileged"
    };
    let feature_checks = result.as_ref().ok().map(check_sandbox_features);
    let result = result.map(|_| "namespaces, mounts and seccomp work".to_owned());
    let mut checks = vec![Check::new("sandbox", Status::Failure, result, remedy)];
    checks.extend(feature_checks.into_iter().flatten());
    checks
}

fn check_sandbox_features(features: &SandboxFeatures) -> [Check; 2] {
    let cgroup_result = match features.uses_cgroups {
        true => Ok("writable".to_owned()),
        false => {
            Err("not usable from here, so memory limits are polled and CPU has no limit".to_owned())
        }
    };
    let cgroup_remedy = "in production, run each host through clonesafe-host.service; with cgroup \
                         v2, a host must be the only process of a unit with Delegate=yes";
    let user_result = match &features.shared_user_cause {
        None => Ok("one for each slot".to_owned()),
        Some(cause) => Err(format!("all share one user's kernel quotas: {cause}")),
    };
    let user_remedy = "apt-get install uidmap; if /etc/subuid has no range for your user, add an \
                       unused one: usermod --add-subuids 1000000-1065535 USER; or run as root \
                       outside a container";
    [
        Check::new("cgroups", Status::Warning, cgroup_result, cgroup_remedy),
        Check::new("worker users", Status::Warning, user_result, user_remedy),
    ]
}

/// A host's own mount option overrides every policy but `deny`.
fn check_huge_pages() -> Check {
    const PATH: &str = "/sys/kernel/mm/transparent_hugepage/shmem_enabled";
    let (policies, slower) = (read_text(PATH), "so resumes of large images are slower");
    let result = match policies.as_str() {
        "" => Err(format!(
            "the kernel has no transparent huge pages, {slower}"
        )),
        text if text.contains("[deny]") => Err(format!("denied for tmpfs, {slower}")),
        _ => Ok("available for images".to_owned()),
    };
    let remedy =
        format!("use a kernel with CONFIG_TRANSPARENT_HUGEPAGE, and: echo advise > {PATH}");
    Check::new("huge pages", Status::Warning, result, remedy)
}

fn check_swap() -> Check {
    let result = match read_text("/proc/swaps").lines().count() {
        0 | 1 => Ok("off".to_owned()),
        _ => Err("on, so card numbers and keys can reach the disk".to_owned()),
    };
    Check::new(
        "swap",
        Status::Warning,
        result,
        "swapoff --all, unless the swap is encrypted",
    )
}

fn check_limit(
    name: &'static str,
    resource: Resource,
    minimum: u64,
    systemd_name: &str,
    pam_name: &str,
) -> Check {
    let result = match getrlimit(resource).current {
        None => Ok("unlimited".to_owned()),
        Some(limit) => require_condition(limit >= minimum, format!("limited to {limit}")),
    };
    let remedy = format!(
        "a burst needs {minimum}: set {systemd_name} in the systemd unit, or {pam_name} in \
         /etc/security/limits.conf"
    );
    Check::new(name, Status::Warning, result, remedy)
}

fn check_setting((name, minimum): (&'static str, u64)) -> Check {
    let text = read_text(format!("/proc/sys/{}", name.replace('.', "/")));
    let result = match text.parse::<u64>() {
        Ok(value) => require_condition(value >= minimum, text),
        Err(_) => Err("cannot be read".to_owned()),
    };
    Check::new(
        name,
        Status::Warning,
        result,
        format!("a burst needs more: sysctl {name}={minimum}"),
    )
}

fn check_postgres() -> Check {
    let result = clonesafe_postgres::find_postgres_directory(Path::new("/nonexistent"))
        .map_err(|_| "not found; only `clonesafe up` or `clonesafe database` needs it".to_owned())
        .and_then(|path| match clonesafe_postgres::has_lz4_support(&path) {
            true => Ok(path.display().to_string()),
            false => Err("built without LZ4, which replicated members need".to_owned()),
        });
    Check::new(
        "PostgreSQL",
        Status::Warning,
        result,
        "apt-get install postgresql (version 15 or later)",
    )
}
