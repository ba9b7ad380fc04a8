//! Nodes that a test starts by hand, next to those that `clonesafe up` supervises.

use std::ffi::OsStr;
use std::process::{Child, Command};

use clonesafe_transport::ReservedPort;
use tokio::net::TcpStream;

use super::process::{list_workers, stop_child};
use super::{Binary, Client, Cluster, Worker, logs, wait_until};

/// Nothing restarts it, and dropping it stops it. Its log is named `extra-NAME`.
pub struct ExtraNode {
    child: Child,
    port: ReservedPort,
}

impl ExtraNode {
    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    /// Returns its `--listen` address.
    pub fn get_address(&self) -> String {
        self.port.get_address().to_string()
    }

    /// Returns a client of this gateway.
    pub fn create_client(&self, api_token: &str) -> Client {
        Client::new(&format!("http://{}", self.get_address()), api_token)
    }

    pub fn list_workers(&self) -> Vec<Worker> {
        list_workers(self.get_pid())
    }
}

impl Drop for ExtraNode {
    fn drop(&mut self) {
        stop_child(&mut self.child);
    }
}

impl Cluster {
    /// Starts a node of `role` and waits until it listens. Hosts with the same `name` share
    /// one identity. `configure` can add arguments and variables, such as `CLONESAFE_FAULTS`.
    pub async fn start_extra_node(
        &self,
        role: &str,
        name: &str,
        configure: impl FnOnce(&mut Command),
    ) -> ExtraNode {
        self.start_node_with_binary(Binary::Current, role, name, configure)
            .await
    }

    pub async fn start_node_with_binary(
        &self,
        binary: Binary,
        role: &str,
        name: &str,
        configure: impl FnOnce(&mut Command),
    ) -> ExtraNode {
        let port = ReservedPort::pick().unwrap();
        let directory = self.create_directory(&format!("extra-{}", port.get_address().port()));
        let mut command = binary.create_command();
        command.current_dir(directory);
        command.args([role, &format!("--listen={}", port.get_address())]);
        if role == "host" {
            let token = self.create_join_token().await;
            command.env("CLONESAFE_JOIN_TOKEN", token.token);
            command.args(["--join", &token.join_addresses.join(","), "--name", name]);
            command.args(["--state-dir=state", "--spare-slots=4", "--identity-file"]);
            command.arg(self.find_identity_file(name));
        } else {
            command.env("CLONESAFE_DATABASE_URL", &self.database_url);
            command.arg("--secrets-dir");
            command.arg(self.get_data_directory().join("secrets"));
        }
        if role == "gateway" {
            command.args(["--store-listen=127.0.0.1:0", "--join-listen=127.0.0.1:0"]);
            command.arg("--store-dir");
            command.arg(self.get_data_directory().join("store"));
        }
        configure(&mut command);
        let is_drain_delay =
            |argument: &OsStr| argument.as_encoded_bytes().starts_with(b"--drain-delay");
        if role == "gateway" && !command.get_args().any(is_drain_delay) {
            command.arg("--drain-delay=0s");
        }
        logs::redirect_output(
            &mut command,
            &self.get_path().join(format!("extra-{name}.log")),
        );

        let child = command.spawn().unwrap();
        let mut node = ExtraNode { child, port };
        wait_until("the extra node listens", async || {
            assert_eq!(node.child.try_wait().unwrap(), None, "{name} exited");
            TcpStream::connect(node.port.get_address()).await.is_ok()
        })
        .await;
        node
    }
}
