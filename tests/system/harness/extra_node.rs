//! Nodes that a test starts by hand, next to those that `clonesafe up` supervises.

use std::process::{Child, Command};

use clonesafe_transport::ReservedPort;
use tokio::net::TcpStream;

use super::process::{list_workers, stop_child};
use super::{Cluster, Worker, create_command, logs, run_command, wait_until};

/// Nothing restarts it, and dropping it stops it. Its log is named `extra-NAME`.
pub struct ExtraNode {
    child: Child,
    port: ReservedPort,
}

impl ExtraNode {
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Returns its `--listen` address.
    pub fn address(&self) -> String {
        self.port.address().to_string()
    }

    pub fn list_workers(&self) -> Vec<Worker> {
        list_workers(self.pid())
    }
}

impl Drop for ExtraNode {
    fn drop(&mut self) {
        stop_child(&mut self.child);
    }
}

impl Cluster {
    /// Starts a node of `role` and waits until it listens. `name` may be that of another node.
    ///
    /// `configure` can add arguments and variables, such as `CLONESAFE_FAULTS`. The options
    /// `--lease`, `--ledger` and `--store` name the cluster's own nodes unless it sets them.
    pub async fn start_extra_node(
        &self,
        role: &str,
        name: &str,
        configure: impl FnOnce(&mut Command),
    ) -> ExtraNode {
        let port = ReservedPort::pick().unwrap();
        let directory = self.create_directory(&format!("extra-{}", port.address().port()));
        let mut issue = create_command();
        issue.args(["issue", "--role", role, "--name", name, "--secrets-dir"]);
        issue.arg(self.data_directory().join("secrets"));
        issue.arg("--output-dir").arg(directory.join("credentials"));
        run_command(issue).await.assert_success();

        let mut command = create_command();
        command.current_dir(directory);
        command.args([role, "--credentials-dir=credentials"]);
        command.arg(format!("--listen={}", port.address()));
        command.env("CLONESAFE_DATABASE_URL", &self.database_url);
        let peer_options: &[(&str, &str)] = match role {
            "host" => {
                command.args(["--state-dir=state", "--spare-slots=4"]);
                &[
                    ("--lease", "lease"),
                    ("--ledger", "ledger"),
                    ("--store", "gateway"),
                ]
            }
            "gateway" => {
                command.args(["--store-listen=127.0.0.1:0", "--store-dir"]);
                command.arg(self.data_directory().join("store"));
                &[("--ledger", "ledger")]
            }
            _ => &[],
        };
        configure(&mut command);
        for (option, peer_role) in peer_options {
            let is_option = |argument: &str| argument.split('=').next() == Some(option);
            if !command
                .get_args()
                .any(|argument| argument.to_str().is_some_and(is_option))
            {
                let peers = self.list_nodes(peer_role).into_iter();
                command.args(peers.map(|peer| format!("{option}={}", peer.address.unwrap())));
            }
        }
        logs::redirect_output(&mut command, &self.path().join(format!("extra-{name}.log")));

        let child = command.spawn().unwrap();
        let mut node = ExtraNode { child, port };
        wait_until("the extra node listens", async || {
            assert_eq!(node.child.try_wait().unwrap(), None, "{name} exited");
            TcpStream::connect(node.port.address()).await.is_ok()
        })
        .await;
        node
    }
}
