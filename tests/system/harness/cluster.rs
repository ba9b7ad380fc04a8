//! A cluster under `clonesafe up`, in a temporary directory.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Mutex;

use clonesafe_transport::ReservedPort;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tempfile::TempDir;

use super::command::create_unprivileged_command;
use super::process::{
    describe_threads, list_descendants_by_depth, list_workers, read_start_time, stop_child,
    wait_for_log_writer,
};
use super::{
    Binary, Client, CommandOutput, POLLER, Signal, Worker, list_descendants, logs, run_command,
    send_signal, wait_until,
};

#[derive(Deserialize)]
pub struct ClusterFile {
    pub gateway_urls: Vec<String>,
    pub api_token: String,
    pub database_url: String,
    #[serde(default)]
    pub cell_database_urls: Vec<String>,
    pub nodes: Vec<Node>,
}

#[derive(Clone, Debug, Deserialize, PartialEq)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub pid: u32,
    pub address: Option<String>,
}

/// The default is one node of each role.
#[derive(Default)]
pub struct ClusterBuilder {
    binary: Binary,
    program_path: Option<PathBuf>,
    host_count: Option<usize>,
    arguments: Vec<String>,
    /// The value of `CLONESAFE_FAULTS`.
    faults: String,
    variables: Vec<(String, String)>,
    is_unprivileged: bool,
}

impl ClusterBuilder {
    /// Selects the version of `clonesafe up` and of the client commands.
    pub fn set_binary(mut self, binary: Binary) -> Self {
        self.binary = binary;
        self
    }

    /// Runs `clonesafe up` from `path`. It restarts each node with the file that is then there.
    pub fn set_program_path(mut self, path: &Path) -> Self {
        self.program_path = Some(path.to_owned());
        self
    }

    pub fn set_host_count(mut self, host_count: usize) -> Self {
        self.host_count = Some(host_count);
        self
    }

    /// Sets an environment variable for the nodes.
    pub fn set_variable(mut self, name: &str, value: &str) -> Self {
        self.variables.push((name.to_owned(), value.to_owned()));
        self
    }

    /// Adds arguments of `clonesafe up`, such as `--ha`, `--no-cgroups` or `--max-workers=2`.
    pub fn add_arguments(mut self, arguments: &[&str]) -> Self {
        self.arguments
            .extend(arguments.iter().map(ToString::to_string));
        self
    }

    /// Injects these faults into every node.
    pub fn inject_faults(mut self, fault_names: &[&str]) -> Self {
        self.faults = fault_names.join(",");
        self
    }

    /// Runs the cluster as an ordinary user, even if the test runs as root.
    pub fn drop_privileges(mut self) -> Self {
        self.is_unprivileged = true;
        self
    }

    pub async fn start_cluster(self) -> Cluster {
        let mut cluster = Cluster {
            directory: tempfile::Builder::new()
                .prefix("clonesafe-test-")
                .permissions(fs::Permissions::from_mode(0o700))
                .tempdir()
                .unwrap(),
            options: self,
            supervisor: None,
            reserved_ports: Vec::new(),
            clients: Vec::new(),
            database_url: String::new(),
            allowed_errors: Mutex::default(),
        };
        cluster.restart_nodes().await;
        cluster
    }
}

pub struct Cluster {
    directory: TempDir,
    options: ClusterBuilder,
    supervisor: Option<Child>,
    /// Keeps other tests from taking the ports while the cluster is stopped.
    reserved_ports: Vec<ReservedPort>,
    /// One for each gateway.
    pub clients: Vec<Client>,
    pub database_url: String,
    allowed_errors: Mutex<Vec<String>>,
}

impl Cluster {
    pub fn create_builder() -> ClusterBuilder {
        ClusterBuilder::default()
    }

    pub async fn start_default() -> Self {
        Self::create_builder().start_cluster().await
    }

    pub async fn start_with_faults(fault_names: &[&str]) -> Self {
        Self::create_builder()
            .inject_faults(fault_names)
            .start_cluster()
            .await
    }

    /// Stops the cluster if it runs, starts it on the same data and waits until it is ready.
    pub async fn restart_nodes(&mut self) {
        self.stop_nodes();
        let mut command = self.create_up_command();
        logs::redirect_output(&mut command, &self.get_path().join("up.log"));
        // SIGKILL leaves the previous file.
        let path = self.find_cluster_file();
        let _ = fs::remove_file(&path);
        let supervisor = self.supervisor.insert(command.spawn().unwrap());
        wait_until("the cluster is ready", async || {
            assert_eq!(supervisor.try_wait().unwrap(), None, "`up` exited");
            path.exists()
        })
        .await;
        let file = self.read_cluster_file();
        let urls = file.gateway_urls.iter();
        self.clients = urls.map(|url| Client::new(url, &file.api_token)).collect();
        self.database_url = file.database_url;
    }

    /// Like [`Self::restart_nodes`], onto another version, which client commands then use too.
    pub async fn restart_with_binary(&mut self, binary: Binary) {
        self.options.binary = binary;
        self.restart_nodes().await;
    }

    /// Replaces the added arguments for the next [`Self::restart_nodes`].
    pub fn set_arguments(&mut self, arguments: &[&str]) {
        self.options.arguments = arguments.iter().map(ToString::to_string).collect();
    }

    /// Replaces the faults that the next [`Self::restart_nodes`] injects.
    pub fn set_faults(&mut self, fault_names: &[&str]) {
        self.options.faults = fault_names.join(",");
    }

    /// Sets an environment variable for the next [`Self::restart_nodes`].
    pub fn set_variable(&mut self, name: &str, value: &str) {
        self.options.variables.push((name.into(), value.into()));
    }

    /// Sends SIGTERM to `clonesafe up` and waits. Returns whether it exited with code 0.
    pub fn stop_nodes(&mut self) -> bool {
        let supervisor = self.supervisor.take();
        let is_success = supervisor.is_some_and(|mut child| stop_child(&mut child));
        let json = fs::read(self.get_data_directory().join("ports.json")).unwrap_or_default();
        let ports: BTreeMap<String, u16> = serde_json::from_slice(&json).unwrap_or_default();
        self.reserved_ports = ports
            .into_values()
            .flat_map(ReservedPort::reserve)
            .collect();
        is_success
    }

    pub fn create_up_command(&self) -> Command {
        let mut command = if self.options.is_unprivileged {
            create_unprivileged_command(self.get_path())
        } else if let Some(path) = &self.options.program_path {
            super::command::create_setpriv_command(&[], path)
        } else {
            self.options.binary.create_command()
        };
        command.current_dir(self.get_path());
        command.args(["up", "--data-dir=data", "--port=0", "--small-database"]);
        command.arg(format!("--hosts={}", self.options.host_count.unwrap_or(1)));
        // Many clusters share the machine.
        command.arg("--spare-slots=4");
        command.args(&self.options.arguments);
        command.env("CLONESAFE_FAULTS", &self.options.faults);
        command.envs(self.options.variables.clone());
        command
    }

    pub fn get_supervisor_pid(&self) -> u32 {
        self.supervisor.as_ref().unwrap().id()
    }

    /// Returns the temporary directory, which contains the data directory.
    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.get_path().join("data")
    }

    /// Creates a directory for the test's own files.
    pub fn create_directory(&self, name: &str) -> PathBuf {
        let path = self.get_path().join(name);
        fs::create_dir_all(&path).unwrap();
        path
    }

    pub fn find_cluster_file(&self) -> PathBuf {
        self.get_data_directory().join("cluster.json")
    }

    pub fn read_cluster_file(&self) -> ClusterFile {
        serde_json::from_slice(&fs::read(self.find_cluster_file()).unwrap()).unwrap()
    }

    /// Returns the client of the first gateway.
    pub fn get_client(&self) -> &Client {
        &self.clients[0]
    }

    /// Returns a `clonesafe` command that finds this cluster.
    pub fn create_client_command(&self, arguments: &[&str]) -> Command {
        let mut command = self.options.binary.create_command();
        command.env("CLONESAFE_CLUSTER", self.find_cluster_file());
        command.args(arguments);
        command
    }

    /// Runs a client command, such as `["audit"]`.
    pub async fn run_client(&self, arguments: &[&str]) -> CommandOutput {
        run_command(self.create_client_command(arguments)).await
    }

    /// Runs a client command with `--json`, and parses its output. Spaces separate `arguments`.
    pub async fn run_json_command<T: DeserializeOwned>(&self, arguments: &str) -> T {
        let arguments = Vec::from_iter(arguments.split(' ').chain(["--json"]));
        let output = self.run_client(&arguments).await.assert_success();
        serde_json::from_str(&output.stdout).unwrap()
    }

    /// Runs `clonesafe secrets set` with `input` on standard input.
    pub async fn set_secret(
        &self,
        function_name: &str,
        secret_name: &str,
        input: impl AsRef<[u8]>,
    ) -> CommandOutput {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, input).unwrap();
        let mut command =
            self.create_client_command(&["secrets", "set", function_name, secret_name]);
        command.stdin(fs::File::open(&file).unwrap());
        run_command(command).await
    }

    pub fn list_nodes(&self, role: &str) -> Vec<Node> {
        let nodes = self.read_cluster_file().nodes.into_iter();
        nodes.filter(|node| node.role == role).collect()
    }

    /// Returns a node such as `host-0` or `database-0`.
    pub fn get_node(&self, name: &str) -> Node {
        let mut nodes = self.read_cluster_file().nodes.into_iter();
        let node = nodes.find(|node| node.name == name);
        node.unwrap_or_else(|| panic!("the cluster has no node {name}"))
    }

    pub fn signal_node(&self, name: &str, signal: Signal) {
        assert!(
            send_signal(self.get_node(name).pid, signal),
            "{name} is not running"
        );
    }

    /// Sends SIGKILL and waits until the node has a new process, which may not be ready yet.
    pub async fn kill_node(&self, name: &str) -> Node {
        let old_pid = self.get_node(name).pid;
        let old_start_time = read_start_time(old_pid);
        send_signal(old_pid, Signal::KILL);
        let result = POLLER.wait_for_success(async || {
            let node = self.get_node(name);
            let has_reused_pid = read_start_time(old_pid)
                .is_some_and(|time| Some(time) != old_start_time)
                && list_descendants(self.get_supervisor_pid()).contains(&old_pid);
            (node.pid != old_pid || has_reused_pid)
                .then_some(node)
                .ok_or(())
        });
        result.await.unwrap_or_else(|_| {
            let [node, supervisor] = [old_pid, self.get_supervisor_pid()].map(describe_threads);
            panic!("{name} was not restarted\nits threads: {node}\nthose of `up`: {supervisor}")
        })
    }

    /// Returns the workers of the hosts that `clonesafe up` supervises.
    pub fn list_workers(&self) -> Vec<Worker> {
        let hosts = self.list_nodes("host").into_iter();
        hosts.flat_map(|host| list_workers(host.pid)).collect()
    }

    pub async fn wait_until_no_worker_is_left(&self) {
        wait_until("no worker is left", async || self.list_workers().is_empty()).await;
    }

    /// Returns the whole log of a node, of `up` or of `extra-NAME`.
    pub fn read_log(&self, name: &str) -> String {
        let mut paths = self.list_logs().into_iter();
        let path = paths.find(|path| path.file_stem().is_some_and(|stem| stem == name));
        logs::read_log(&path.unwrap_or_else(|| panic!("{name} has no log")))
    }

    /// Returns all logs, concatenated.
    pub fn read_all_logs(&self) -> String {
        self.list_logs()
            .iter()
            .map(|path| logs::read_log(path))
            .collect()
    }

    /// Accepts error log lines that contain `text`.
    pub fn allow_error(&self, text: &str) {
        self.allowed_errors.lock().unwrap().push(text.to_owned());
    }

    /// Nodes write their logs asynchronously, so this first waits for the lines that they have queued.
    fn list_logs(&self) -> Vec<PathBuf> {
        let pids = list_descendants_by_depth(std::process::id());
        pids.into_iter()
            .take(2)
            .flatten()
            .for_each(wait_for_log_writer);
        logs::list_logs(&[
            self.get_path().to_owned(),
            self.get_data_directory().join("logs"),
        ])
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop_nodes();
        let paths = self.list_logs();
        let allowed_errors = self.allowed_errors.get_mut().unwrap();
        let find_errors = |path: &PathBuf| logs::find_errors(path, allowed_errors);
        let errors: Vec<String> = paths.iter().flat_map(find_errors).take(20).collect();
        if std::thread::panicking() || !errors.is_empty() {
            paths.iter().for_each(|path| logs::print_log_end(path));
            logs::keep_logs(&paths);
        }
        if !std::thread::panicking() {
            assert!(
                errors.is_empty(),
                "unexpected errors:\n{}",
                errors.join("\n")
            );
        }
    }
}
