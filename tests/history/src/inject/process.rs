//! Runs tools, and signals the processes of a node.

use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;

/// Returns the standard output, or an error with the standard error.
pub async fn run_command(command: &mut Command) -> Result<String> {
    let output = command
        .stdin(Stdio::null())
        .kill_on_drop(true)
        .output()
        .await;
    let command = command.as_std();
    let output = output.with_context(|| format!("starting {command:?}"))?;
    let text = String::from_utf8_lossy(&output.stdout).into_owned();
    let error_text = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{command:?} failed: {text}{error_text}"
    );
    Ok(text)
}

/// `script` must contain only text of this crate's own.
pub async fn run_script(script: &str) -> Result<String> {
    run_command(Command::new("sh").args(["-ec", script])).await
}

/// Returns `root` and its descendants, each parent before its children.
pub fn list_process_tree(root: Pid) -> Vec<Pid> {
    let read_pid_and_parent = |entry: std::fs::DirEntry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let status = std::fs::read_to_string(entry.path().join("stat")).ok()?;
        let parent = status.rsplit_once(") ")?.1.split(' ').nth(1)?;
        Some((pid, Pid::from_raw(parent.parse().ok()?)?))
    };
    let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    let processes: Vec<(Pid, Pid)> = entries.filter_map(read_pid_and_parent).collect();
    let mut tree = vec![root];
    let mut index = 0;
    while let Some(&current) = tree.get(index) {
        let children = processes.iter().filter(|(_, parent)| *parent == current);
        tree.extend(children.map(|(pid, _)| *pid));
        index += 1;
    }
    tree
}

pub fn send_signal(pids: &[Pid], signal: Signal) {
    for &pid in pids {
        // The process may have exited since it was listed.
        let _ = kill_process(pid, signal);
    }
}

/// Stops `root` and its descendants, including those that they fork meanwhile, and returns them.
pub fn stop_process_tree(root: Pid) -> Vec<Pid> {
    let mut stopped = Vec::new();
    loop {
        let mut running = list_process_tree(root);
        running.retain(|pid| !stopped.contains(pid));
        if running.is_empty() {
            return stopped;
        }
        send_signal(&running, Signal::STOP);
        stopped.extend(running);
    }
}
