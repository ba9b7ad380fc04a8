//! Confines a run to user, network, mount and PID namespaces of its own.
//!
//! It needs no privilege outside them, and the kernel removes every node, rule and disk at its end.

use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Holds the namespaces of the process that created the run's own.
const OUTER_NAMESPACES_VARIABLE: &str = "CLONESAFE_HISTORY_OUTER_NAMESPACES";

fn list_namespaces() -> Result<Vec<String>> {
    let read_namespace = |kind| -> Result<String> {
        let target = std::fs::read_link(format!("/proc/self/ns/{kind}"))?;
        Ok(target.display().to_string())
    };
    ["net", "mnt", "pid"]
        .into_iter()
        .map(read_namespace)
        .collect()
}

pub fn is_in_private_namespaces() -> Result<bool> {
    let Ok(outer_namespaces) = std::env::var(OUTER_NAMESPACES_VARIABLE) else {
        return Ok(false);
    };
    let namespaces = list_namespaces()?;
    Ok(namespaces
        .iter()
        .all(|name| !outer_namespaces.contains(name)))
}

fn create_unshare_command() -> Result<Command> {
    let path = std::env::var("PATH").context("reading PATH")?;
    let mut command = Command::new("unshare");
    command
        .args([
            "--map-root-user",
            "--net",
            "--mount",
            "--pid",
            "--mount-proc",
            "--kill-child",
        ])
        // An ordinary user's PATH lacks nft.
        .env("PATH", format!("{path}:/usr/sbin:/sbin"))
        .env(OUTER_NAMESPACES_VARIABLE, list_namespaces()?.join(" "));
    Ok(command)
}

/// Executes this program again in new namespaces. Returns only if that fails.
pub fn execute_in_private_namespaces() -> Result<()> {
    let probe = create_unshare_command()?
        .args([
            "sh",
            "-c",
            "ip link add name probe type veth && nft add table ip probe",
        ])
        .stdin(Stdio::null())
        .output()
        .context("running unshare, from the package util-linux")?;
    ensure!(
        probe.status.success(),
        "a run needs user namespaces, veth, and the packages iproute2 and nftables (`make setup`): {}",
        String::from_utf8_lossy(&probe.stderr).trim()
    );
    let error = create_unshare_command()?
        // The shell is PID 1, and reaps the orphans of killed nodes.
        .args(["sh", "-c", r#""$@"; exit $?"#, "sh"])
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .exec();
    Err(error).context("executing unshare")
}
