//! A backup of an earlier release, which has that release's `accept_restore`, gets the same checks.

use std::time::Duration;

use clonesafe_database::Database;
use clonesafe_postgres::{PrivateServer, ServerSize};
use clonesafe_transport::ReservedPort;
use rustix::process::{Pid, Signal, kill_process};

use super::{assert_start_is_refused, back_up_database, install_backup, restore_to_printed_end};
use crate::harness::{Binary, Cluster, wait_until};

#[tokio::test]
async fn backup_of_an_earlier_release_needs_an_end_and_repeats_no_sequence_value() {
    for binary in [Binary::FirstRelease, Binary::Released] {
        let builder = Cluster::create_builder().set_binary(binary);
        let mut cluster = builder.start_cluster().await;
        let script =
            "CALL clonesafe.create_sql_function(NULL, 'pay', 'fn_pay', NULL, '', 'password');
            SET ROLE fn_pay; CREATE TABLE fn_pay.invoices (id bigserial)";
        let client = cluster.connect_database().await;
        client.batch_execute(script).await.unwrap();
        back_up_database(&cluster).await;
        cluster.restart_with_binary(Binary::Current).await;
        let query = "SELECT nextval('fn_pay.invoices_id_seq')";
        let lost_value = cluster.query_count(query).await;

        install_backup(&mut cluster).await;
        assert_start_is_refused(&cluster, "run `clonesafe restore`").await;
        restore_to_printed_end(&cluster, "--data-dir data --live").await;
        cluster.restart_nodes().await;
        assert!(
            cluster.query_count(query).await > lost_value,
            "a sequence repeated a value"
        );
    }
}

#[tokio::test]
async fn accept_restore_of_an_earlier_release_does_not_replace_the_restore_command() {
    for binary in [Binary::FirstRelease, Binary::Released] {
        let builder = Cluster::create_builder().set_binary(binary);
        let mut cluster = builder.start_cluster().await;
        cluster.stop_nodes();
        let port = ReservedPort::pick().unwrap();
        let directory = cluster.get_data_directory().join("postgres");
        let server =
            PrivateServer::prepare(&directory, port.get_address().port(), ServerSize::Small);
        let server = server.unwrap();
        let mut postmaster = server.create_command().unwrap().spawn().unwrap();
        server
            .wait_until_ready(Duration::from_secs(120))
            .await
            .unwrap();
        server.get_url().clone_into(&mut cluster.database_url);
        let client = cluster.connect_database().await;
        client
            .batch_execute("CALL clonesafe.accept_restore()")
            .await
            .unwrap();

        let query = "SELECT count(*) FROM clonesafe.history WHERE is_lost";
        let is_refused = async || cluster.query_count(query).await == 1;
        tokio::select! {
            _ = Database::connect(server.get_url()) => panic!("a node has used the database"),
            () = wait_until("nodes refuse the database", is_refused) => {}
        }
        restore_to_printed_end(&cluster, "--online --live").await;
        Database::connect(server.get_url()).await.unwrap();
        kill_process(Pid::from_child(&postmaster), Signal::QUIT).unwrap();
        postmaster.wait().unwrap();
    }
}
