//! A restore refuses a base backup whose data differs from its manifest.

#![allow(clippy::unwrap_used)]

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use clonesafe_postgres::{
    PrivateServer, ServerSize, TemporaryServer, accept_data_loss, find_postgres_directory,
};
use tempfile::TempDir;
use tokio_postgres::NoTls;

fn run_command(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?} failed");
}

/// Puts a base backup of a new server into `directory`, and returns the path of a table's file.
async fn restore_backup(directory: &Path) -> PathBuf {
    let server = TemporaryServer::start().await.unwrap();
    let (client, connection) = tokio_postgres::connect(server.get_url(), NoTls)
        .await
        .unwrap();
    tokio::spawn(connection);
    let script = "CREATE TABLE payments AS SELECT generate_series(1, 1000)";
    client.batch_execute(script).await.unwrap();
    let sql = "SELECT current_setting('data_directory'), pg_relation_filepath('payments')";
    let row = client.query_one(sql, &[]).await.unwrap();
    let original_path = PathBuf::from(row.get::<_, &str>(0));
    let program_directory = find_postgres_directory(&original_path).unwrap();
    run_command(
        Command::new(program_directory.join("pg_basebackup"))
            .args([
                "--checkpoint=fast",
                "--no-sync",
                "--dbname",
                server.get_url(),
                "--pgdata",
            ])
            .arg(directory.join("data")),
    );
    fs::copy(
        original_path.with_file_name("password"),
        directory.join("password"),
    )
    .unwrap();
    run_command(
        Command::new("chown")
            .args(["-R", "--reference"])
            .args([&original_path, directory]),
    );
    directory.join("data").join(row.get::<_, &str>(1))
}

#[tokio::test]
async fn damaged_table_file_is_refused_and_edited_settings_are_not() {
    let parent = TempDir::new().unwrap();
    fs::set_permissions(parent.path(), Permissions::from_mode(0o755)).unwrap();
    let directory = parent.path().join("postgres");
    let table_path = restore_backup(&directory).await;
    let prepare_server = || PrivateServer::prepare(&directory, 5432, ServerSize::Small).map(drop);

    let content = fs::read(&table_path).unwrap();
    for damaged_content in [&content[..8192], &vec![0; content.len()]] {
        fs::write(&table_path, damaged_content).unwrap();
        for result in [prepare_server(), accept_data_loss(&directory)] {
            let message = result
                .expect_err("a damaged backup was accepted")
                .to_string();
            let file_name = table_path.file_name().unwrap().to_str().unwrap();
            assert!(
                message.contains("does not match its manifest") && message.contains(file_name),
                "the error does not name the damaged file: {message}"
            );
        }
    }

    fs::write(&table_path, content).unwrap();
    let data_directory = directory.join("data");
    fs::write(data_directory.join("postgresql.conf"), "# edited").unwrap();
    fs::write(data_directory.join("notes.txt"), "added").unwrap();
    fs::remove_file(data_directory.join("pg_ident.conf")).unwrap();
    prepare_server().expect("an intact backup was refused");
    // An interrupted start can change files before it renames `backup_label`.
    fs::write(data_directory.join("global/pg_internal.init"), "").unwrap();
    prepare_server().expect("a verified backup was refused");
}
