//! A revocation reaches every cell.

use super::{create_builder, deploy_function, run_client};
use crate::harness::{Cluster, Pause, Signal, wait_until};

async fn wait_for_revocation(cluster: &Cluster) {
    let sql =
        "SELECT FROM clonesafe.revoked_versions, clonesafe.cell WHERE unfenced_version_ids = '{}'";
    let database = cluster.connect_cell(1).await;
    wait_until("cell 1 has the revocation", async || {
        !database.query(sql, &[]).await.unwrap().is_empty()
    })
    .await;
}

/// Cell 1 returns when the result is dropped.
async fn revoke_during_outage(cluster: &Cluster) -> Pause {
    deploy_function(cluster, "pay", "").await;
    // `up` cannot restart the database while it is stopped itself.
    let supervisor_pause = Pause::stop_process(cluster.get_supervisor_pid());
    cluster.signal_node("cell-1-database-0", Signal::INT);
    let url = &cluster.read_cluster_file().cell_database_urls[1];
    wait_until("the database is down", async || {
        tokio_postgres::connect(url, tokio_postgres::NoTls)
            .await
            .is_err()
    })
    .await;
    run_client(cluster, "revoke pay 1")
        .await
        .assert_failure("cell 1");
    supervisor_pause
}

#[tokio::test]
async fn missed_revocation_outlasts_the_gateways_restart() {
    let cluster = create_builder(2).start_cluster().await;
    let supervisor_pause = revoke_during_outage(&cluster).await;
    // The command has waited 15 s for cell 1, and the gateway saves each change within a second.
    let path = (cluster.get_data_directory()).join("state/gateway-0/catalog-export");
    wait_until("the gateway has saved the export", async || path.exists()).await;
    let catalog_pause = Pause::stop_process_tree(cluster.get_node("database-0").pid);
    cluster.signal_node("gateway-0", Signal::KILL);
    drop(supervisor_pause);
    wait_for_revocation(&cluster).await;
    drop(catalog_pause);
    wait_until("the gateway has removed the export", async || {
        !path.exists()
    })
    .await;
}

#[tokio::test]
async fn missed_revocation_reaches_a_cell_that_returns_while_the_catalog_is_down() {
    let cluster = create_builder(2).start_cluster().await;
    let supervisor_pause = revoke_during_outage(&cluster).await;
    let _catalog_pause = Pause::stop_process_tree(cluster.get_node("database-0").pid);
    drop(supervisor_pause);
    wait_for_revocation(&cluster).await;
}

#[tokio::test]
async fn catalog_is_copied_whatever_the_servers_output_settings() {
    let mut cluster = create_builder(2).start_cluster().await;
    for cell_index in 0..2 {
        let database = cluster.connect_cell(cell_index).await;
        for setting in [
            "bytea_output = escape",
            "standard_conforming_strings = off",
            "quote_all_identifiers = on",
            "array_nulls = off",
            "extra_float_digits = -15",
        ] {
            database
                .batch_execute(&format!("ALTER SYSTEM SET {setting}"))
                .await
                .unwrap();
        }
    }
    cluster.restart_nodes().await;
    cluster
        .set_secret("pay", "KEY", "value")
        .await
        .assert_success();
    deploy_function(&cluster, "pay", "").await;
    run_client(&cluster, "revoke pay 1").await.assert_success();
    wait_for_revocation(&cluster).await;
}
