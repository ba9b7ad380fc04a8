//! The private server, with real PostgreSQL processes.

use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use clonesafe_postgres::{
    PostgresError, PrivateServer, ServerSize, TemporaryServer, find_postgres_directory,
};
use clonesafe_transport::ReservedPort;
use rustix::process::{Pid, Signal, kill_process};
use tokio_postgres::{Client, NoTls};

const TIMEOUT: Duration = Duration::from_secs(60);

async fn connect_database(url: &str) -> Client {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await.expect("connect");
    tokio::spawn(connection);
    client
}

async fn start_postmaster(server: &PrivateServer) -> Child {
    let child = server
        .create_command()
        .expect("command")
        .spawn()
        .expect("spawn");
    server.wait_until_ready(TIMEOUT).await.expect("ready");
    child
}

#[tokio::test]
async fn server_is_durable_and_requires_the_password() {
    let server = TemporaryServer::start().await.unwrap();
    let client = connect_database(server.get_url()).await;
    for name in [
        "fsync",
        "data_checksums",
        "synchronous_commit",
        "full_page_writes",
    ] {
        let row = client
            .query_one("SELECT current_setting($1)", &[&name])
            .await
            .unwrap();
        assert_eq!(row.get::<_, &str>(0), "on", "{name}");
    }
    let wrong_url = server.get_url().replace('@', "0@");
    let error = tokio_postgres::connect(&wrong_url, NoTls)
        .await
        .err()
        .unwrap();
    assert_eq!(
        error.code(),
        Some(&tokio_postgres::error::SqlState::INVALID_PASSWORD)
    );
}

#[tokio::test]
async fn server_below_a_private_directory_restarts_despite_a_stopped_backend() {
    let parent = tempfile::tempdir().unwrap();
    fs::set_permissions(&parent, fs::Permissions::from_mode(0o700)).unwrap();
    let directory = parent.path().join("a \"quoted\" $name/postgres");
    // The remainder of an interrupted initialization.
    fs::create_dir_all(directory.join("data.incomplete/base")).unwrap();
    let reserved_port = ReservedPort::pick().unwrap();
    let port = reserved_port.get_address().port();
    let server = PrivateServer::prepare(&directory, port, ServerSize::Small).unwrap();
    let second_server = PrivateServer::prepare(&directory, port, ServerSize::Small);
    assert!(matches!(
        second_server,
        Err(PostgresError::DirectoryInUse { .. })
    ));

    let mut postmaster = start_postmaster(&server).await;
    let pid_file = fs::read_to_string(directory.join("data/postmaster.pid")).unwrap();
    assert_eq!(
        pid_file.lines().next().unwrap(),
        postmaster.id().to_string()
    );
    let client = connect_database(server.get_url()).await;
    client
        .batch_execute("CREATE TABLE saved AS SELECT 7 AS value")
        .await
        .unwrap();
    let backend_pid = client
        .query_one("SELECT pg_backend_pid()", &[])
        .await
        .unwrap()
        .get(0);
    kill_process(Pid::from_raw(backend_pid).unwrap(), Signal::STOP).unwrap();
    postmaster.kill().unwrap();
    postmaster.wait().unwrap();

    let mut postmaster = start_postmaster(&server).await;
    let client = connect_database(server.get_url()).await;
    let row = client
        .query_one("SELECT value FROM saved", &[])
        .await
        .unwrap();
    assert_eq!(row.get::<_, i32>(0), 7);
    assert_eq!(
        parent.path().metadata().unwrap().permissions().mode() & 0o777,
        0o700
    );
    kill_process(Pid::from_child(&postmaster), Signal::INT).unwrap();
    assert!(postmaster.wait().unwrap().success());
}

#[test]
fn postmaster_exits_with_its_supervisor() {
    let directory = tempfile::tempdir().unwrap();
    let reserved_port = ReservedPort::pick().unwrap();
    let port = reserved_port.get_address().port();
    let server = PrivateServer::prepare(directory.path(), port, ServerSize::Small).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut postmaster = std::thread::scope(|scope| {
        let supervisor = scope.spawn(|| runtime.block_on(start_postmaster(&server)));
        supervisor.join().unwrap()
    });
    assert!(postmaster.wait().unwrap().success());
}

fn prepare_protected_server(
    directory: &Path,
    port: &ReservedPort,
) -> Result<PrivateServer, PostgresError> {
    let mut server =
        PrivateServer::prepare(directory, port.get_address().port(), ServerSize::Small)?;
    server.protect_data().map(|()| server)
}

/// Creates the table `saved` with a synced row, stops the server with `signal`, and returns that table's path.
async fn save_row(server: &PrivateServer, signal: Signal) -> PathBuf {
    let postmaster = start_postmaster(server).await;
    let client = connect_database(server.get_url()).await;
    for statement in [
        "CREATE TABLE saved WITH (autovacuum_enabled = off) AS SELECT 7 AS value",
        "CHECKPOINT",
    ] {
        client.batch_execute(statement).await.expect("save");
    }
    let query = "SELECT current_setting('data_directory') || '/' || pg_relation_filepath('saved')";
    let path: String = client.query_one(query, &[]).await.expect("query").get(0);
    stop_postmaster(server, postmaster, signal).await;
    path.into()
}

#[tokio::test]
async fn stopped_server_with_a_zeroed_page_starts_only_after_the_loss_is_accepted() {
    let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::pick().unwrap());
    let server = prepare_protected_server(directory.path(), &port).unwrap();
    fs::write(save_row(&server, Signal::INT).await, [0; 8192]).unwrap();
    drop(server);
    let result = prepare_protected_server(directory.path(), &port);
    let Err(PostgresError::DamagedData { marker_path, .. }) = result else {
        panic!("the data was not refused as damaged");
    };
    fs::write(&marker_path, "").unwrap();
    prepare_protected_server(directory.path(), &port).unwrap();
    assert!(!marker_path.exists(), "the consent outlasts its start");
}

#[tokio::test]
async fn crashed_server_starts_and_serves_no_zeroed_page() {
    let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::pick().unwrap());
    let server = prepare_protected_server(directory.path(), &port).unwrap();
    let path = save_row(&server, Signal::KILL).await;
    let mut postmaster = start_postmaster(&server).await;
    fs::write(path, [0; 8192]).unwrap();
    let client = connect_database(server.get_url()).await;
    let result = client.batch_execute("TABLE saved").await;
    assert!(result.is_err(), "the zeroed page was used");
    postmaster.wait().unwrap();
    let result = server.create_command();
    assert!(
        matches!(result, Err(PostgresError::DamagedData { .. })),
        "{result:?}"
    );
}

async fn stop_postmaster(server: &PrivateServer, mut postmaster: Child, signal: Signal) {
    kill_process(Pid::from_child(&postmaster), signal).expect("signal");
    postmaster.wait().expect("wait");
    server.finish_shutdown().expect("finish");
}

async fn count_rows(client: &Client, table_name: &str) -> i64 {
    let query = format!("SELECT count(*) FROM {table_name}");
    client.query_one(&query, &[]).await.expect("count").get(0)
}

/// A power loss after a shutdown can revert each file that the server has not synced.
#[tokio::test]
async fn server_starts_after_the_loss_of_unsynced_writes() {
    for signal in [Signal::INT, Signal::QUIT] {
        let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::pick().unwrap());
        let server = prepare_protected_server(directory.path(), &port).unwrap();
        let postmaster = start_postmaster(&server).await;
        let client = connect_database(server.get_url()).await;
        // The table exceeds the ring buffer of a bulk write, so its first pages are written without a sync.
        let statement = "CREATE TABLE saved AS SELECT generate_series(1, 500000)";
        client.batch_execute(statement).await.unwrap();
        let query = "SELECT pg_relation_filepath('saved')";
        let table_path: String = client.query_one(query, &[]).await.unwrap().get(0);
        stop_postmaster(&server, postmaster, signal).await;
        drop(server);
        let lost_path = match signal {
            Signal::INT => "pg_subtrans/0000",
            _ => &table_path,
        };
        fs::write(directory.path().join("data").join(lost_path), "").unwrap();

        let server = prepare_protected_server(directory.path(), &port).unwrap();
        let postmaster = start_postmaster(&server).await;
        let client = connect_database(server.get_url()).await;
        assert_eq!(count_rows(&client, "saved").await, 500_000);
        stop_postmaster(&server, postmaster, Signal::INT).await;
    }
}

/// Unlike a member, a single server keeps these rows across a clean restart.
#[tokio::test]
async fn unlogged_table_keeps_its_rows_across_clean_restarts() {
    let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::pick().unwrap());
    for start_count in 1..=3 {
        let server = prepare_protected_server(directory.path(), &port).unwrap();
        let postmaster = start_postmaster(&server).await;
        let client = connect_database(server.get_url()).await;
        for statement in [
            "CREATE UNLOGGED TABLE IF NOT EXISTS cached (id serial PRIMARY KEY, value int)",
            "INSERT INTO cached (value) SELECT generate_series(1, 2000)",
            "DELETE FROM cached WHERE value > 1000",
            "VACUUM cached",
        ] {
            client.batch_execute(statement).await.unwrap();
        }
        assert_eq!(count_rows(&client, "cached").await, start_count * 1000);
        stop_postmaster(&server, postmaster, Signal::INT).await;
    }
}

#[tokio::test]
async fn server_whose_control_file_has_reverted_keeps_its_later_commits() {
    for signal in [Signal::INT, Signal::QUIT] {
        let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::pick().unwrap());
        let server = prepare_protected_server(directory.path(), &port).unwrap();
        save_row(&server, Signal::INT).await;
        let control_path = directory.path().join("data/global/pg_control");
        let old_contents = fs::read(&control_path).unwrap();
        let postmaster = start_postmaster(&server).await;
        let client = connect_database(server.get_url()).await;
        let statement = "INSERT INTO saved VALUES (8)";
        client.batch_execute(statement).await.unwrap();
        stop_postmaster(&server, postmaster, signal).await;
        drop(server);
        fs::write(&control_path, old_contents).unwrap();

        let server = prepare_protected_server(directory.path(), &port).unwrap();
        let postmaster = start_postmaster(&server).await;
        let client = connect_database(server.get_url()).await;
        assert_eq!(count_rows(&client, "saved").await, 2, "a commit was lost");
        stop_postmaster(&server, postmaster, Signal::INT).await;
    }
}

#[tokio::test]
async fn base_backup_fails_on_a_page_whose_header_is_garbage() {
    let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::pick().unwrap());
    let server = prepare_protected_server(directory.path(), &port).unwrap();
    let table_path = save_row(&server, Signal::INT).await;
    let postmaster = start_postmaster(&server).await;
    let program_directory = find_postgres_directory(&directory.path().join("data")).unwrap();
    let mut command = Command::new(program_directory.join("pg_basebackup"));
    command.args(["--target=blackhole", "--wal-method=none"]);
    command.args(["--checkpoint=fast", "--dbname", server.get_url()]);
    assert!(command.status().unwrap().success());

    let table_file = fs::File::options().write(true).open(table_path).unwrap();
    table_file.write_all_at(&[0xa5; 512], 0).unwrap();
    let output = command.output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && message.contains("checksum verification failed"),
        "the backup has copied the damaged page: {message}"
    );
    stop_postmaster(&server, postmaster, Signal::INT).await;
}
