//! A restore refuses a base backup whose data differs from its manifest.

#![allow(clippy::unwrap_used)]

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use clonesafe_postgres::{
    RestoreServer, TemporaryServer, check_data_origin, find_postgres_directory,
};
use tempfile::TempDir;
use tokio_postgres::NoTls;

fn run_command(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?} failed");
}

fn create_parent_directory() -> TempDir {
    let parent = TempDir::new().unwrap();
    fs::set_permissions(parent.path(), Permissions::from_mode(0o755)).unwrap();
    parent
}

async fn recover_data(directory: &Path) -> Result<(), String> {
    let server = RestoreServer::recover_data(directory).await;
    server
        .map_err(|error| error.to_string())?
        .stop_server()
        .await
        .unwrap();
    Ok(())
}

async fn assert_refusal(directory: &Path, expected_text: &str) {
    let message = recover_data(directory)
        .await
        .expect_err("the backup was accepted");
    assert!(
        message.contains(expected_text),
        "the error lacks {expected_text:?}: {message}"
    );
}

/// Puts a base backup of a new server into `directory`, and returns the path of a table's file. The table
/// is in a new tablespace at `tablespace_path`, if there is one.
async fn restore_backup(
    directory: &Path,
    options: &[&str],
    tablespace_path: Option<&Path>,
) -> PathBuf {
    let server = TemporaryServer::start().await.unwrap();
    let (client, connection) = tokio_postgres::connect(server.get_url(), NoTls)
        .await
        .unwrap();
    tokio::spawn(connection);
    let row = client.query_one("SHOW data_directory", &[]).await.unwrap();
    let original_path = PathBuf::from(row.get::<_, &str>(0));
    let change_owner = |path: &Path| {
        run_command(
            Command::new("chown")
                .args(["-R", "--reference"])
                .args([&original_path, path]),
        );
    };
    if let Some(path) = tablespace_path {
        fs::create_dir(path).unwrap();
        change_owner(path);
        let statement = format!("CREATE TABLESPACE second LOCATION '{}'", path.display());
        client.batch_execute(&statement).await.unwrap();
        client
            .batch_execute("SET default_tablespace = second")
            .await
            .unwrap();
    }
    let script = "CREATE TABLE payments AS SELECT generate_series(1, 1000)";
    client.batch_execute(script).await.unwrap();
    let sql = "SELECT pg_relation_filepath('payments')";
    let row = client.query_one(sql, &[]).await.unwrap();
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
            .arg(directory.join("data"))
            .args(options),
    );
    fs::copy(
        original_path.with_file_name("password"),
        directory.join("password"),
    )
    .unwrap();
    change_owner(directory);
    directory.join("data").join(row.get::<_, &str>(0))
}

#[tokio::test]
async fn damaged_table_file_is_refused_and_edited_settings_are_not() {
    let parent = create_parent_directory();
    let directory = parent.path().join("postgres");
    let table_path = restore_backup(&directory, &[], None).await;

    let content = fs::read(&table_path).unwrap();
    for damaged_content in [&content[..8192], &vec![0; content.len()]] {
        fs::write(&table_path, damaged_content).unwrap();
        let file_name = table_path.file_name().unwrap().to_str().unwrap();
        for expected_text in ["does not match its manifest", file_name] {
            assert_refusal(&directory, expected_text).await;
        }
    }

    fs::write(&table_path, content).unwrap();
    let data_directory = directory.join("data");
    fs::write(data_directory.join("postgresql.conf"), "# edited").unwrap();
    fs::write(data_directory.join("notes.txt"), "added").unwrap();
    fs::remove_file(data_directory.join("pg_ident.conf")).unwrap();
    let settings_path = data_directory.join("postgresql.auto.conf");
    fs::write(&settings_path, "unknown_setting = on").unwrap();
    assert_refusal(&directory, "PostgreSQL ended with").await;
    fs::write(settings_path, "").unwrap();
    // An interrupted start can change files before it renames `backup_label`.
    fs::write(data_directory.join("global/pg_internal.init"), "").unwrap();
    recover_data(&directory)
        .await
        .expect("a verified backup was refused");
}

#[tokio::test]
async fn damaged_tablespace_of_a_backup_in_tar_format_is_refused() {
    let parent = create_parent_directory();
    let directory = parent.path().join("postgres");
    let tablespace_path = parent.path().join(r"table\ space");
    let options = ["--format=tar", "--manifest-force-encode"];
    let table_path = restore_backup(&directory, &options, Some(&tablespace_path)).await;
    // The tablespace's archive stays in its location, as a file that the manifest does not list.
    let script = r#"tar -xf base.tar && tar -xf pg_wal.tar -C pg_wal && mv [0-9]*.tar "$0" &&
        cd "$0" && rm -r PG_* && tar -xf *.tar"#;
    let mut command = Command::new("sh");
    command.args(["-c", script]).arg(&tablespace_path);
    run_command(command.current_dir(directory.join("data")));
    let relative_path = table_path.strip_prefix(directory.join("data/pg_tblspc"));
    let table_path =
        tablespace_path.join(PathBuf::from_iter(relative_path.unwrap().iter().skip(1)));

    let content = fs::read(&table_path).unwrap();
    fs::write(&table_path, &content[..8192]).unwrap();
    assert_refusal(
        &directory,
        table_path.file_name().unwrap().to_str().unwrap(),
    )
    .await;
    fs::write(&table_path, content).unwrap();
    recover_data(&directory)
        .await
        .expect("an intact backup was refused");
}

#[tokio::test]
async fn backup_without_its_manifest_is_refused_until_it_is_accepted() {
    let parent = create_parent_directory();
    let directory = parent.path().join("postgres");
    restore_backup(&directory, &[], None).await;
    fs::remove_file(directory.join("data/backup_manifest")).unwrap();
    let marker_name = "data/pgsql_tmp_backup_accepted";
    assert_refusal(&directory, marker_name).await;
    fs::write(directory.join(marker_name), "").unwrap();
    recover_data(&directory)
        .await
        .expect("an accepted backup was refused");
}

#[tokio::test]
async fn backup_with_another_label_and_no_manifest_is_refused() {
    let parent = create_parent_directory();
    let directory = parent.path().join("postgres");
    let table_path = restore_backup(&directory, &["--label=tool", "--no-manifest"], None).await;
    fs::write(table_path, "").unwrap();
    assert_refusal(&directory, "manifest").await;
}

#[tokio::test]
async fn backup_that_loses_its_label_before_or_after_its_check_is_refused() {
    let parent = create_parent_directory();
    let directory = parent.path().join("postgres");
    restore_backup(&directory, &["--wal-method=none"], None).await;
    let label_path = directory.join("data/backup_label");
    // The backup of a member has a file with this name.
    let used_label_path = label_path.with_extension("old");
    fs::rename(&label_path, &used_label_path).unwrap();
    check_data_origin(&directory).expect_err("a server may start on the backup");
    let expected_text = "backup_label, without which a recovery corrupts it";
    assert_refusal(&directory, expected_text).await;

    let mut command = Command::new("cp");
    run_command(command.arg("-a").args([&used_label_path, &label_path]));
    assert_refusal(&directory, "PostgreSQL ended with").await;
    fs::remove_file(label_path).unwrap();
    assert_refusal(&directory, expected_text).await;
}
