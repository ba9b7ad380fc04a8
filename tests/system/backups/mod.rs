//! `clonesafe restore`, and the refusal of backups and copies that have not passed it.

mod archives;
mod copies;
mod earlier_releases;

use std::process::Command;

use clonesafe_postgres::find_postgres_directory;

use crate::harness::{Cluster, CommandOutput, create_command, run_command};

/// Runs `script` in the directory that contains the cluster's `data`.
pub async fn run_script(cluster: &Cluster, script: &str) {
    let mut command = Command::new("sh");
    command
        .args(["-ec", script])
        .current_dir(cluster.get_path());
    run_command(command).await.assert_success();
}

/// Writes a base backup of the running cluster to `backup`, beside its `data`.
pub async fn back_up_database(cluster: &Cluster) {
    back_up_url(cluster, &cluster.database_url, "backup").await;
}

pub async fn back_up_url(cluster: &Cluster, database_url: &str, directory_name: &str) {
    let client = Cluster::connect_url(database_url).await;
    let row = client.query_one("SHOW data_directory", &[]).await.unwrap();
    let data_path: &str = row.get(0);
    let program_directory = find_postgres_directory(data_path.as_ref()).unwrap();
    let script = format!(
        "{}/pg_basebackup --checkpoint=fast --no-sync --dbname '{database_url}' --pgdata {directory_name}
        chown -R --reference {data_path} {directory_name}",
        program_directory.display(),
    );
    run_script(cluster, &script).await;
}

/// Stops the cluster, and replaces its single server's data with the backup.
pub async fn install_backup(cluster: &mut Cluster) {
    cluster.stop_nodes();
    run_script(
        cluster,
        "rm -r data/postgres/data; cp -a backup data/postgres/data",
    )
    .await;
}

/// Runs this build's `clonesafe` beside the cluster's `data`. Spaces separate `arguments`.
pub async fn run_clonesafe(cluster: &Cluster, arguments: &str) -> CommandOutput {
    let mut command = create_command();
    command
        .args(arguments.split(' '))
        .current_dir(cluster.get_path());
    command.env("CLONESAFE_DATABASE_URL", &cluster.database_url);
    run_command(command).await
}

/// Runs `clonesafe restore`, and repeats it with the end that its refusal has printed.
pub async fn restore_to_printed_end(cluster: &Cluster, arguments: &str) {
    let refusal = run_clonesafe(cluster, &format!("restore {arguments}")).await;
    let refusal = refusal.assert_failure("pass --accept-end ");
    let end_time = refusal.stderr.split_whitespace().last().unwrap();
    let arguments = format!("restore {arguments} --accept-end {end_time}");
    run_clonesafe(cluster, &arguments).await.assert_success();
}

async fn assert_start_is_refused(cluster: &Cluster, expected_message: &str) {
    let output = run_command(cluster.create_up_command()).await;
    output.assert_failure(expected_message);
}

/// Commits a command through a gateway, and returns the ID of its event.
async fn commit_command(cluster: &Cluster) -> i64 {
    cluster.create_join_token().await;
    read_last_event_id(cluster).await
}

async fn read_last_event_id(cluster: &Cluster) -> i64 {
    let query = "SELECT max(event_id) FROM clonesafe.events WHERE event->>'outcome' = 'requested'";
    cluster.query_count(query).await
}
