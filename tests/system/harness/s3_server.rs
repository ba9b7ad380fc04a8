//! A SeaweedFS server on loopback, with one bucket and one pair of keys.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use clonesafe_transport::ReservedPort;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use serde_json::json;
use tempfile::TempDir;

use super::{find_repository_path, wait_until};

const BUCKET_NAME: &str = "images";
const ACCESS_KEY_ID: &str = "test-access-key";
pub const SECRET_ACCESS_KEY: &str = "test-secret-key";

const PORT_OPTIONS: [&str; 8] = [
    "s3.port",
    "s3.port.grpc",
    "master.port",
    "master.port.grpc",
    "volume.port",
    "volume.port.grpc",
    "filer.port",
    "filer.port.grpc",
];

/// Dropping it kills the server and removes its files.
pub struct S3Server {
    child: Child,
    ports: [ReservedPort; PORT_OPTIONS.len()],
    client: AmazonS3,
    directory: TempDir,
}

impl S3Server {
    pub async fn start_process() -> Self {
        let directory = TempDir::new().unwrap();
        let identities = json!({"identities": [{
            "name": "test",
            "credentials": [{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}],
            "actions": ["Admin", "Read", "Write", "List"],
        }]});
        fs::write(directory.path().join("s3.json"), identities.to_string()).unwrap();
        let ports = PORT_OPTIONS.map(|_| ReservedPort::pick().unwrap());
        let client = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", ports[0].get_address()))
            .with_allow_http(true)
            .with_bucket_name(BUCKET_NAME)
            .with_access_key_id(ACCESS_KEY_ID)
            .with_secret_access_key(SECRET_ACCESS_KEY)
            .build()
            .unwrap();
        let child = spawn_server(directory.path(), &ports);
        let server = Self {
            child,
            ports,
            client,
            directory,
        };
        server.write_credentials(SECRET_ACCESS_KEY);
        // The first write creates the bucket.
        wait_until("the S3 server accepts a write", async || {
            server
                .client
                .put(&"probe".into(), vec![0; 4096].into())
                .await
                .is_ok()
        })
        .await;
        server
    }

    /// Kills the server, and starts it on the same files.
    pub fn restart_process(&mut self) {
        self.kill_process();
        self.child = spawn_server(self.directory.path(), &self.ports);
    }

    pub fn kill_process(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    /// Replaces the file that [`Self::format_options`] names, and returns its path.
    pub fn write_credentials(&self, secret_access_key: &str) -> PathBuf {
        let path = self.get_path().join("credentials.toml");
        let text = format!(
            "access_key_id = '{ACCESS_KEY_ID}'\nsecret_access_key = '{secret_access_key}'\n"
        );
        fs::write(&path, text).unwrap();
        path
    }

    /// Returns the options of `clonesafe up` that select this server.
    pub fn format_options(&self) -> [String; 2] {
        [
            format!(
                "--store-s3-url=http://{}/{BUCKET_NAME}/cluster",
                self.ports[0].get_address()
            ),
            format!(
                "--store-s3-credentials={}",
                self.get_path().join("credentials.toml").display()
            ),
        ]
    }

    pub async fn list_objects(&self) -> Vec<ObjectMeta> {
        let objects = self.client.list(Some(&"cluster/objects".into()));
        objects.try_collect().await.unwrap()
    }

    /// Returns the first four bytes of an object, or `None` if it has been deleted.
    pub async fn read_key_version(&self, object: &ObjectMeta) -> Option<u32> {
        let bytes = self.client.get_range(&object.location, 0..4).await.ok()?;
        Some(u32::from_be_bytes(*bytes.first_chunk()?))
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        self.kill_process();
    }
}

fn spawn_server(directory: &Path, ports: &[ReservedPort]) -> Child {
    let mut command = Command::new(find_repository_path(".tools/weed"));
    command
        .current_dir(directory)
        .env_clear()
        .env("TMPDIR", directory);
    command.args([
        "server",
        "-dir=.",
        "-ip=127.0.0.1",
        "-s3",
        "-s3.config=s3.json",
    ]);
    command.args([
        "-master.telemetry=false",
        "-s3.port.iceberg=0",
        "-s3.iam=false",
    ]);
    command.args([
        "-master.volumeSizeLimitMB=256",
        "-volume.max=64",
        "-volume.minFreeSpace=0",
    ]);
    command.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
    for (option, port) in PORT_OPTIONS.iter().zip(ports) {
        command.arg(format!("-{option}={}", port.get_address().port()));
    }
    let log = File::create(directory.join("server.log")).unwrap();
    command.stdout(log.try_clone().unwrap()).stderr(log);
    command.spawn().expect("`make setup` installs .tools/weed")
}
