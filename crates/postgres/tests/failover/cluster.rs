//! Three members as real processes, and the faults that tests inject into them.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use clonesafe_postgres::{
    MEMBER_COUNT, MemberAddress, PostgresError, ReplicationConfig, Role, ServerSize, Status,
    fetch_statuses, read_postmaster_pid, replace_member,
};
use clonesafe_test_support::Poller;
use clonesafe_transport::ReservedPort;
use rustix::process::Signal;
use tempfile::TempDir;
use tokio_postgres::{Client, NoTls};

use crate::processes::{list_process_tree, release_shared_memory, send_signal, watch_processes};

/// `scripts/build-released-version.sh` provides it.
const RELEASED_PROGRAM: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../target/released/clonesafe"
);
/// The addresses that only the released version has in its configuration.
const RELEASED_ADDRESS_NAMES: [&str; 3] = ["patroni", "etcd_client", "etcd_peer"];
const TIMEOUT: Duration = Duration::from_secs(120);
pub const POLLER: Poller = Poller::new(TIMEOUT, Duration::from_millis(50));

/// Stands for a member index in the methods that signal, kill or inspect a replaced machine.
pub const OLD_MACHINE: usize = MEMBER_COUNT;

pub type Statuses = [Option<Status>; MEMBER_COUNT];

pub struct Cluster {
    pub config: ReplicationConfig,
    pub addresses: [MemberAddress; MEMBER_COUNT],
    /// Whether each member's next start runs the released version.
    pub is_released: [bool; MEMBER_COUNT],
    /// For each member's next start. Member N is then in the zone `zone-N`.
    pub preferred_zone: Option<String>,
    /// The last one runs on a machine that was replaced.
    agents: [Option<Child>; OLD_MACHINE + 1],
    replaced_indexes: Vec<usize>,
    pub fault_names: &'static str,
    directory: TempDir,
    ports: Vec<ReservedPort>,
}

impl Cluster {
    /// Starts a new database whose members have the faults `fault_names`.
    pub async fn start(fault_names: &'static str) -> Self {
        Self::new(fault_names).start_members().await
    }

    /// Starts a new database whose members run the released version.
    pub async fn start_released() -> Self {
        let mut cluster = Self::new("");
        cluster.is_released = [true; MEMBER_COUNT];
        let mut config = serde_json::to_value(&cluster.config).expect("encode");
        for index in 0..MEMBER_COUNT {
            for name in RELEASED_ADDRESS_NAMES {
                let port = ReservedPort::pick().expect("port");
                config["members"][index]["address"][name] = port.get_address().to_string().into();
                cluster.ports.push(port);
            }
        }
        fs::write(cluster.get_config_path(), config.to_string()).expect("save");
        cluster.start_members().await
    }

    fn new(fault_names: &'static str) -> Self {
        let ports = [[(); MemberAddress::PORT_COUNT]; MEMBER_COUNT]
            .map(|ports| ports.map(|()| ReservedPort::pick().expect("port")));
        let addresses = ports.each_ref().map(|ports| {
            MemberAddress::new(
                Ipv4Addr::LOCALHOST.into(),
                ports.each_ref().map(|port| port.get_address().port()),
            )
        });
        let config = ReplicationConfig::generate(addresses, ServerSize::Small).expect("generate");
        let directory = TempDir::new().expect("directory");
        let cluster = Self {
            config,
            addresses,
            is_released: [false; MEMBER_COUNT],
            preferred_zone: None,
            agents: Default::default(),
            replaced_indexes: Vec::new(),
            fault_names,
            directory,
            ports: ports.into_iter().flatten().collect(),
        };
        cluster
            .config
            .save_file(&cluster.get_config_path())
            .expect("save");
        cluster
    }

    async fn start_members(mut self) -> Self {
        (0..MEMBER_COUNT).for_each(|index| self.start_member(index));
        self.wait_until_healthy().await;
        self
    }

    pub fn start_member(&mut self, index: usize) {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.get_log_path(index));
        let mut command = Command::new(env!("CARGO_BIN_EXE_test-member"));
        if self.is_released[index] {
            command = Command::new("setpriv");
            command.args(["--pdeathsig=KILL", RELEASED_PROGRAM, "database", "run"]);
        }
        let zone_arguments = (self.preferred_zone.iter()).flat_map(|zone| {
            ["--zone", &format!("zone-{index}"), "--preferred-zone", zone].map(str::to_owned)
        });
        let agent = command
            .arg("--config")
            .arg(self.get_config_path())
            .arg("--member-index")
            .arg(index.to_string())
            .arg("--data-dir")
            .arg(self.get_directory(index))
            .args(zone_arguments)
            .env("CLONESAFE_FAULTS", self.fault_names)
            .stderr(log.expect("log"))
            .spawn();
        self.agents[index] = Some(agent.expect("spawn"));
    }

    /// Has the other members fence the member `index`, whose processes become [`OLD_MACHINE`]'s. Its next
    /// start has new ports and an empty directory.
    pub async fn replace_machine(&mut self, index: usize) -> Result<(), PostgresError> {
        let ports = [(); MemberAddress::PORT_COUNT].map(|()| ReservedPort::pick().expect("port"));
        let numbers = ports.each_ref().map(|port| port.get_address().port());
        self.ports.extend(ports);
        replace_member(
            &self.get_config_path(),
            index,
            Ipv4Addr::LOCALHOST.into(),
            Some(numbers),
        )
        .await?;
        self.config = ReplicationConfig::load(&self.get_config_path())?;
        self.agents.swap(index, OLD_MACHINE);
        self.replaced_indexes.push(index);
        Ok(())
    }

    /// Kills every process of a member at one instant, as the loss of its machine would.
    pub fn kill_member(&mut self, index: usize) {
        self.signal_member(index, Signal::STOP);
        self.list_processes(index)
            .into_iter()
            .for_each(release_shared_memory);
        // Children first, so that none of them handles its parent's death.
        self.list_processes(index)
            .into_iter()
            .rev()
            .for_each(|pid| send_signal(pid, Signal::KILL));
        self.wait_for_exit(index);
    }

    /// Kills all members. The agents stop first, so that the last two hold no election meanwhile.
    pub fn kill_all_members(&mut self) {
        for agent in self.agents.iter().flatten() {
            send_signal(agent.id(), Signal::STOP);
        }
        (0..MEMBER_COUNT).for_each(|index| self.kill_member(index));
    }

    /// Waits for a member's agent to exit, and returns whether it succeeded.
    pub fn wait_for_exit(&mut self, index: usize) -> bool {
        self.agents[index]
            .take()
            .is_some_and(|mut agent| agent.wait().expect("wait").success())
    }

    /// Signals every process of a member, including those that start during the first pass.
    pub fn signal_member(&self, index: usize, signal: Signal) {
        for _ in 0..2 {
            self.list_processes(index)
                .into_iter()
                .for_each(|pid| send_signal(pid, signal));
        }
    }

    pub fn signal_agent(&self, index: usize, signal: Signal) {
        send_signal(self.agents[index].as_ref().expect("agent").id(), signal);
    }

    pub fn signal_postmaster(&self, index: usize, signal: Signal) {
        send_signal(
            read_postmaster_pid(&self.get_directory(index)).expect("PID"),
            signal,
        );
    }

    /// Signals the agent's child whose command line contains `argument`.
    pub fn signal_child(&self, index: usize, argument: &str, signal: Signal) {
        // The last match, because a process group's leader has its program's arguments too.
        let pid = self.list_processes(index).into_iter().rfind(|pid| {
            fs::read_to_string(format!("/proc/{pid}/cmdline"))
                .is_ok_and(|text| text.contains(argument))
        });
        send_signal(pid.expect("a matching process"), signal);
    }

    /// Returns a member's agent and its descendants, parents first.
    pub fn list_processes(&self, index: usize) -> Vec<u32> {
        let agent = self.agents[index].as_ref();
        agent.map_or_else(Vec::new, |agent| list_process_tree(agent.id()))
    }

    /// Copies a member's directory as a disk snapshot would. All members are stopped meanwhile, so
    /// that a slow copy causes no failover.
    pub fn take_snapshot(&self, index: usize) {
        let directory = self.get_directory(index);
        // Listing a member's processes can outlast the leader's timeout, so the agents stop first
        // and continue last.
        (0..MEMBER_COUNT).for_each(|index| self.signal_agent(index, Signal::STOP));
        (0..MEMBER_COUNT).for_each(|index| self.signal_member(index, Signal::STOP));
        let status = Command::new("cp")
            .arg("-a")
            .arg(&directory)
            .arg(directory.with_extension("old"))
            .status();
        let trees = (0..MEMBER_COUNT).map(|index| self.list_processes(index));
        let descendants = trees.flat_map(|pids| pids.into_iter().skip(1));
        descendants.for_each(|pid| send_signal(pid, Signal::CONT));
        (0..MEMBER_COUNT).for_each(|index| self.signal_agent(index, Signal::CONT));
        assert!(status.expect("cp").success());
    }

    /// Kills a member and starts it on its snapshot or, if it has none, on an empty disk.
    pub fn replace_disk(&mut self, index: usize) {
        self.kill_member(index);
        let directory = self.get_directory(index);
        fs::rename(&directory, directory.with_extension("lost")).expect("rename");
        if directory.with_extension("old").exists() {
            fs::rename(directory.with_extension("old"), directory).expect("rename");
        }
        self.start_member(index);
    }

    /// Stops a standby and ends its stream, so that it finds no further WAL in its socket.
    pub async fn isolate_standby(&self, index: usize, primary_index: usize) {
        self.signal_member(index, Signal::STOP);
        terminate_wal_senders(&self.connect_member(primary_index).await, index).await;
    }

    pub async fn connect_member(&self, index: usize) -> Client {
        connect_database(&self.config.format_member_url(index))
            .await
            .expect("connect")
    }

    /// Waits until all members are trusted, and returns the primary's index and the standbys'.
    pub async fn wait_until_healthy(&self) -> [usize; MEMBER_COUNT] {
        self.wait_for_statuses("a primary and two standbys", |statuses| {
            let primary_index = find_primary(statuses)?;
            let term = statuses[primary_index].as_ref()?.term;
            let is_standby = |status: &&Status| {
                status.term == term && status.role == Role::Standby { is_caught_up: true }
            };
            let indexes = [0, 1, 2].map(|offset| (primary_index + offset) % MEMBER_COUNT);
            (statuses.iter().flatten().filter(is_standby).count() == 2).then_some(indexes)
        })
        .await
    }

    /// Waits until the member `index` gives a reason that contains `text`.
    pub async fn wait_for_reason(&self, index: usize, text: &str) {
        self.wait_for_statuses(text, |statuses| {
            let reason = statuses[index].as_ref()?.waiting_reason.as_ref()?;
            reason.contains(text).then_some(())
        })
        .await;
    }

    pub async fn wait_for_statuses<T>(
        &self,
        description: &str,
        find: impl Fn(&Statuses) -> Option<T>,
    ) -> T {
        POLLER
            .wait_for_value(description, async || {
                find(
                    &fetch_statuses(&self.config, Duration::from_millis(200))
                        .await
                        .expect("fetch"),
                )
            })
            .await
    }

    pub fn get_directory(&self, index: usize) -> PathBuf {
        let suffix = if self.replaced_indexes.contains(&index) {
            "-new"
        } else {
            ""
        };
        self.directory
            .path()
            .join(format!("member-{index}{suffix}"))
    }

    pub fn read_log(&self, index: usize) -> String {
        fs::read_to_string(self.get_log_path(index)).expect("log")
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.directory.path().join("config.json")
    }

    fn get_log_path(&self, index: usize) -> PathBuf {
        self.get_directory(index).with_extension("log")
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill_member(OLD_MACHINE);
        for index in 0..MEMBER_COUNT {
            // An immediate shutdown releases the server's shared memory, which SIGKILL would leak.
            self.signal_member(index, Signal::CONT);
            let pids = self.list_processes(index);
            let is_any_running = watch_processes(&pids);
            pids.iter()
                .take(1)
                .for_each(|pid| send_signal(*pid, Signal::KILL));
            self.wait_for_exit(index);
            let deadline = Instant::now() + TIMEOUT;
            while is_any_running() && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(20));
            }
            if std::thread::panicking() {
                // A new machine has no log before its first start.
                let log = fs::read_to_string(self.get_log_path(index)).unwrap_or_default();
                println!("--- member {index}\n{log}");
            } else {
                assert!(
                    Instant::now() < deadline,
                    "a process outlived the agent of member {index}"
                );
            }
        }
    }
}

/// Returns the index of the primary with the newest term.
pub fn find_primary(statuses: &Statuses) -> Option<usize> {
    let get_term =
        |status: &Status| matches!(status.role, Role::Primary { .. }).then_some(status.term);
    let terms =
        (0..MEMBER_COUNT).filter_map(|index| Some((get_term(statuses[index].as_ref()?)?, index)));
    terms.max().map(|(_, index)| index)
}

/// Terminates the WAL senders of the member `standby_index` on the server of `client`, and waits for their exit.
pub async fn terminate_wal_senders(client: &Client, standby_index: usize) {
    // With a timeout, the server polls each PID, and fails if another user's process has reused one.
    let query = format!(
        "SELECT pid, pg_terminate_backend(pid) FROM pg_stat_replication \
         WHERE application_name = 'member_{standby_index}'"
    );
    let rows = client.query(&query, &[]).await.expect("terminate");
    let pids: Vec<i32> = rows.iter().map(|row| row.get(0)).collect();
    // Unlike pg_stat_activity, this function is not cached for the transaction.
    let query = "SELECT FROM pg_stat_get_wal_senders() WHERE pid = ANY ($1)";
    let have_exited = async || client.execute(query, &[&pids]).await.expect("query") == 0;
    POLLER.wait_until("the senders' exit", have_exited).await;
}

pub async fn connect_database(url: &str) -> Result<Client, tokio_postgres::Error> {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}
