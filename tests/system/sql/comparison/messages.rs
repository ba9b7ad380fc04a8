//! The messages of failed statements, in each form of the protocol.

use super::*;

#[tokio::test]
async fn failed_statement_has_the_messages_of_a_server() {
    let cluster = start_program_cluster(Cluster::create_builder()).await;
    let mut comparison = Comparison::new(&cluster, "").await;
    for protocol in [
        Protocol::Simple,
        Protocol::Unnamed,
        Protocol::Suspended,
        Protocol::Prepared,
    ] {
        for statement in [
            "INSERT INTO accounts VALUES (1, 0)",
            "INSERT INTO accounts VALUES (1, 0) RETURNING id",
            "SELECT 1 / (id - 3) FROM generate_series(1, 3) AS id",
            "SELECT FROM absent",
            "SET lock_timeout = 'x'",
            "SAVEPOINT s",
            "LOCK items",
        ] {
            comparison.add_step(0, protocol, &[statement], false).await;
        }
        assert_eq!(comparison.finish_program(&[]).await, Ok(None));
    }
}
