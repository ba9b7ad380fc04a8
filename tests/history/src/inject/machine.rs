//! A simulated machine: one node with its own network namespace, disk and clock.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal};

use super::cluster::split_name;
use super::process::{run_script, send_signal, stop_process_tree};

/// A tmpfs in the run's mount namespace.
pub const RUN_DIRECTORY: &str = "/run/history";
/// The run's own namespace: the clients, and the router between the machines.
pub const CLIENT_ADDRESS: &str = "10.0.0.1";
/// The default of systemd.
const STOP_TIMEOUT: Duration = Duration::from_secs(90);
const DISK_SIZE: &str = "32G";
/// Keeps the disk full for as long as the filler exists. A checkpoint frees space when it removes
/// old WAL. If the run is interrupted, its PID namespace ends the loop.
const REFILL_COMMAND: &str = "while [ -e disk/filler ]; do
        dd if=/dev/zero of=disk/filler bs=1M count=128 oflag=append conv=nocreat,notrunc || true
        sleep 0.1
    done </dev/null >/dev/null 2>&1 &";
/// Ignores the current options: their `uid` is invalid inside the user namespace.
const REMOUNT_COMMAND: &str = "mount --options-mode ignore -o remount";

/// Prepares the run's own namespaces for machines.
pub async fn prepare_environment() -> Result<()> {
    run_script(&format!(
        "mount -t tmpfs tmpfs /run; mkdir {RUN_DIRECTORY}
         ip link set lo up; ip address add {CLIENT_ADDRESS} dev lo
         echo 1 > /proc/sys/net/ipv4/ip_forward
         echo 1024 65535 > /proc/sys/net/ipv4/ip_local_port_range"
    ))
    .await?;
    let sources = [
        ("clock_offset", include_str!("clock_offset.c")),
        ("hung_disk", include_str!("hung_disk.c")),
    ];
    for (name, source) in sources {
        fs::write(format!("{RUN_DIRECTORY}/{name}.c"), source)?;
    }
    let script = format!("cd {RUN_DIRECTORY}; cc -O2 -shared -fPIC -o faults.so *.c");
    run_script(&script).await.map(drop)
}

/// Drops `loss_percent` of the packets from any of `sources` to any of `destinations`.
pub struct DropRule<'a> {
    pub sources: &'a [&'a str],
    pub destinations: &'a [&'a str],
    pub loss_percent: u8,
}

pub async fn add_drop_rules(table_name: &str, rules: &[DropRule<'_>]) -> Result<()> {
    let format_rule = |rule: &DropRule| {
        format!(
            "ip saddr {{ {} }} ip daddr {{ {} }} numgen random mod 100 <= {} drop; ",
            rule.sources.join(","),
            rule.destinations.join(","),
            rule.loss_percent - 1
        )
    };
    let rules: String = rules.iter().map(format_rule).collect();
    let chains = ["prerouting", "output"]
        .map(|hook| format!("chain {hook} {{ type filter hook {hook} priority 0; {rules} }}; "));
    let script = format!("nft 'table ip {table_name} {{ {} }}'", chains.concat());
    run_script(&script).await.map(drop)
}

pub async fn remove_drop_rules(table_name: &str) -> Result<()> {
    run_script(&format!("nft delete table ip {table_name}"))
        .await
        .map(drop)
}

pub struct Machine {
    pub name: String,
    pub address: String,
    command: Mutex<Command>,
    /// `None` while the machine is meant to be down.
    child: Mutex<Option<Child>>,
    clock_file: File,
}

impl Machine {
    pub fn format_disk_path(name: &str) -> String {
        format!("{RUN_DIRECTORY}/{name}/disk")
    }

    /// Creates the machine, which runs `program` with `arguments` once it is started.
    pub async fn create_machine(
        name: &str,
        address: &str,
        program: &Path,
        arguments: &str,
        defects: &str,
        log_directory: &Path,
    ) -> Result<Self> {
        let (directory, disk) = (
            format!("{RUN_DIRECTORY}/{name}"),
            Self::format_disk_path(name),
        );
        let setpriv = run_script(&format!(
            "mkdir -p {disk}; mount -t tmpfs -o size={DISK_SIZE},mode=700 tmpfs {disk}
             ip netns add {name}
             ip link add name {name} type veth peer name uplink netns {name}
             ip link set dev {name} up; ip route add {address} dev {name} src {CLIENT_ADDRESS}
             nsenter --net=/run/netns/{name} sh -ec '
                 ip link set lo up; ip link set uplink up
                 ip address add {address} peer {CLIENT_ADDRESS} dev uplink
                 ip route add 10.0.0.0/24 via {CLIENT_ADDRESS}'
             command -v setpriv"
        ))
        .await?;
        let clock_file = File::create(format!("{directory}/clock-offset"))?;
        clock_file.set_len(8)?;
        // A database agent clears the environment of its children except for PATH, and starts them
        // through setpriv. This wrapper gives them the machine's clock and disk too, after the page guard.
        let wrapper = format!(
            "#!/bin/sh\nexport LD_PRELOAD=$LD_PRELOAD:{RUN_DIRECTORY}/faults.so \
             HUNG_DISK_FILE={directory}/hung-disk \
             CLOCK_OFFSET_FILE={directory}/clock-offset\nexec {} \"$@\"\n",
            setpriv.trim()
        );
        fs::write(format!("{directory}/setpriv"), wrapper)?;
        fs::set_permissions(
            format!("{directory}/setpriv"),
            fs::Permissions::from_mode(0o755),
        )?;

        std::os::unix::fs::symlink(program, format!("{directory}/clonesafe"))?;
        let log_file = File::create(log_directory.join(format!("{name}.log")))?;
        // As under a service manager, each machine has its own session, and so its own CPU weight.
        let mut command = Command::new("setsid");
        command
            .arg("nsenter")
            .arg(format!("--net=/run/netns/{name}"))
            // An ordinary user, since the namespace has no account for PostgreSQL to switch to.
            .args([
                "unshare",
                "--map-user=65534",
                "--map-group=65534",
                "setpriv",
            ])
            .arg(format!("{directory}/clonesafe"))
            .args(arguments.split_whitespace())
            .env("PATH", format!("{directory}:{}", std::env::var("PATH")?))
            .env("CLONESAFE_FAULTS", defects)
            .current_dir(RUN_DIRECTORY)
            .stdin(Stdio::null())
            .stdout(log_file.try_clone()?)
            .stderr(log_file);
        Ok(Self {
            name: name.to_owned(),
            address: address.to_owned(),
            command: Mutex::new(command),
            child: Mutex::new(None),
            clock_file,
        })
    }

    pub fn start_node(&self) -> Result<()> {
        *self.child.lock() = Some(self.command.lock().spawn().context("starting nsenter")?);
        Ok(())
    }

    /// Acts as the service manager. Returns the status of a node that had exited.
    pub fn restart_if_exited(&self) -> Result<Option<std::process::ExitStatus>> {
        let mut child = self.child.lock();
        let status = child.as_mut().map(Child::try_wait).transpose()?.flatten();
        if status.is_some() {
            *child = Some(self.command.lock().spawn().context("starting nsenter")?);
        }
        Ok(status)
    }

    pub fn get_pid(&self) -> Result<Pid> {
        let pid = self.child.lock().as_ref().map(Pid::from_child);
        pid.with_context(|| format!("{} is down", self.name))
    }

    /// Kills every process of the machine, and keeps it down until `start`.
    pub async fn kill_node(&self) -> Result<()> {
        let mut child =
            (self.child.lock().take()).with_context(|| format!("{} is down", self.name))?;
        let pid = Pid::from_child(&child);
        // A gateway has no child process, and stopping it first would delay its responses.
        let pids = match split_name(&self.name).0 {
            "gateway" => vec![pid],
            _ => stop_process_tree(pid),
        };
        send_signal(&pids, Signal::KILL);
        tokio::task::spawn_blocking(move || child.wait()).await??;
        Ok(())
    }

    /// Stops the node as a service manager does, and starts `program` in its place.
    pub async fn upgrade_program(&self, program: &Path) -> Result<()> {
        let mut child =
            (self.child.lock().take()).with_context(|| format!("{} is down", self.name))?;
        send_signal(&[Pid::from_child(&child)], Signal::TERM);
        let exit = tokio::task::spawn_blocking(move || child.wait());
        let status = (tokio::time::timeout(STOP_TIMEOUT, exit).await)
            .with_context(|| format!("{} did not exit after SIGTERM", self.name))???;
        ensure!(status.success(), "{} ended with {status}", self.name);
        let link = format!("{RUN_DIRECTORY}/{}/clonesafe", self.name);
        fs::remove_file(&link)?;
        std::os::unix::fs::symlink(program, link)?;
        self.start_node()
    }

    pub fn set_clock_offset(&self, offset_seconds: i64) -> Result<()> {
        Ok(self
            .clock_file
            .write_all_at(&offset_seconds.to_ne_bytes(), 0)?)
    }

    /// Runs `script` in the directory that contains `disk`.
    pub async fn run_disk_script(&self, script: &str) -> Result<()> {
        run_script(&format!("cd {RUN_DIRECTORY}/{}; {script}", self.name))
            .await
            .map(drop)
    }

    /// Shrinks the disk to about its used size, and fills the rest.
    pub async fn fill_disk(&self) -> Result<()> {
        // The remount fails if the disk has grown past the margin since df.
        for margin_kib in [1 << 12, 1 << 15, 1 << 18] {
            let script = format!(
                "{REMOUNT_COMMAND},size=$(($(df -k --output=used disk | tail -1) + {margin_kib}))k disk
                 if cat /dev/zero > disk/filler; then exit 1; fi
                 {REFILL_COMMAND}"
            );
            if self.run_disk_script(&script).await.is_ok() {
                return Ok(());
            }
        }
        bail!("the disk of {} could not be shrunk", self.name)
    }

    pub async fn free_disk(&self) -> Result<()> {
        let script = format!("rm disk/filler; {REMOUNT_COMMAND},size={DISK_SIZE} disk");
        self.run_disk_script(&script).await
    }

    /// Takes a crash-consistent snapshot, for which the machine is stopped.
    pub async fn save_disk(&self) -> Result<()> {
        let pids = stop_process_tree(self.get_pid()?);
        let result = self.run_disk_script("cp -a disk snapshot").await;
        send_signal(&pids, Signal::CONT);
        result
    }

    pub async fn erase_disk(&self) -> Result<()> {
        self.run_disk_script("find disk -mindepth 1 -delete").await
    }

    pub async fn restore_disk(&self) -> Result<()> {
        self.erase_disk().await?;
        self.run_disk_script("cp -a snapshot/. disk; rm -r snapshot")
            .await
    }
}
