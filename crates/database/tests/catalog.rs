//! Migrations, startup checks and the gateway's statements.

use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, OrphanEntries, parameters};
use clonesafe_postgres::TemporaryServer;
use clonesafe_protocol::rpc::FunctionVersion;

const TIMEOUT: Duration = Duration::from_secs(30);

#[tokio::test]
async fn concurrent_first_connections_migrate_once() {
    let server = TemporaryServer::start().await.unwrap();
    let connections = (0..6).map(|_| Database::connect(server.get_url()));
    for database in futures::future::try_join_all(connections).await.unwrap() {
        assert_eq!(database.load_catalog().await.unwrap(), Default::default());
    }
}

#[tokio::test]
async fn entry_without_a_request_is_an_orphan() {
    let server = TemporaryServer::start().await.unwrap();
    let database = Database::connect(server.get_url()).await.unwrap();
    assert_eq!(
        database
            .find_orphan_entries(Default::default(), 10)
            .await
            .unwrap()
            .request_count,
        0
    );
    let sql = "INSERT INTO clonesafe.ledger_entries VALUES ('f', 'r', 0, 1, '{}', now())";
    database
        .query_rows(sql, parameters![], TIMEOUT)
        .await
        .unwrap();
    let expected = OrphanEntries {
        request_count: 1,
        examples: vec![("f".into(), "r".into())],
    };
    assert_eq!(
        database
            .find_orphan_entries(Default::default(), 10)
            .await
            .unwrap(),
        expected
    );
}

#[tokio::test]
async fn text_formats_do_not_depend_on_the_server() {
    let server = TemporaryServer::start().await.unwrap();
    let options = [
        "standard_conforming_strings=off",
        "quote_all_identifiers=on",
        "bytea_output=escape",
        "DateStyle=German",
    ];
    let options = options.join("%20-c").replace('=', "%3D");
    let url = format!("{}?options=-c{options}", server.get_url());
    let database = Database::connect(&url).await.unwrap();
    let sql = r"SELECT format('%s %I %s %s', $$a$$::bytea, 'b', date '2027-01-02',
        current_setting('standard_conforming_strings'))";
    let rows = database.query_rows(sql, parameters![], TIMEOUT).await;
    assert_eq!(rows.unwrap()[0].get::<_, &str>(0), r"\x61 b 2027-01-02 on");
}

#[tokio::test]
async fn unsafe_setting_is_refused_by_name() {
    let mut server = TemporaryServer::start().await.unwrap();
    let administrator = Database::connect(server.get_url()).await.unwrap();
    let get_refused_setting = async |url: &str| match Database::connect(url).await {
        Err(DatabaseError::UnsafeSetting { name, .. }) => name,
        other => panic!("expected a refusal, got {:?}", other.err()),
    };

    for value in ["off", "local", "remote_write"] {
        let url = format!(
            "{}?options=-csynchronous_commit%3D{value}",
            server.get_url()
        );
        assert_eq!(get_refused_setting(&url).await, "synchronous_commit");
    }
    let address = server.get_url().split(['@', '/']).nth(3).unwrap();
    let url = server
        .get_url()
        .replace(address, &format!("{address},{address}"));
    assert_eq!(get_refused_setting(&url).await, "synchronous_standby_names");

    let sql = "ALTER SYSTEM SET fsync = off";
    administrator
        .query_rows(sql, parameters![], TIMEOUT)
        .await
        .unwrap();
    server.restart_server().await.unwrap();
    assert_eq!(get_refused_setting(server.get_url()).await, "fsync");
}

#[tokio::test]
async fn wrong_password_fails_without_appearing_in_the_error() {
    let server = TemporaryServer::start().await.unwrap();
    let url = server.get_url().replace('@', "wrong-suffix@");
    let message = Database::connect(&url).await.err().unwrap().to_string();
    assert!(
        message.contains("password authentication failed"),
        "{message}"
    );
    assert!(!message.contains("wrong-suffix"));
}

#[tokio::test]
async fn owning_the_schemas_is_the_only_privilege_needed() {
    let server = TemporaryServer::start().await.unwrap();
    let (client, connection) = tokio_postgres::connect(server.get_url(), tokio_postgres::NoTls)
        .await
        .unwrap();
    tokio::spawn(connection);
    client
        .batch_execute("CREATE ROLE runner LOGIN PASSWORD 'test'")
        .await
        .unwrap();
    let url = format!(
        "postgresql://runner:test@{}",
        server.get_url().split_once('@').unwrap().1
    );
    let message = Database::connect(&url).await.err().unwrap().to_string();
    assert!(message.contains("permission denied"), "{message}");

    client
        .batch_execute(
            "CREATE SCHEMA clonesafe AUTHORIZATION runner;
            CREATE SCHEMA clonesafe_api AUTHORIZATION runner",
        )
        .await
        .unwrap();
    let database = Database::connect(&url).await.unwrap();
    assert_eq!(database.reserve_version_id().await.unwrap(), 1);
}

#[tokio::test]
async fn pruning_by_new_processes_is_not_mistaken_for_lost_history() {
    let mut server = TemporaryServer::start().await.unwrap();
    let database = Database::connect_pool(server.get_url(), 1).await.unwrap();
    database.reserve_version_id().await.unwrap();
    // A later marker of the same writer, as a commit whose answer was lost leaves it.
    let sql = "INSERT INTO clonesafe.commit_markers
        SELECT writer_id, 100, 100 FROM clonesafe.commit_markers LIMIT 1";
    database
        .query_rows(sql, parameters![], TIMEOUT)
        .await
        .unwrap();
    drop(Database::connect(server.get_url()).await.unwrap());
    server.restart_server().await.unwrap();
    let sql = "SELECT FROM clonesafe.commit_markers";
    assert_eq!(
        database
            .query_rows(sql, parameters![], TIMEOUT)
            .await
            .unwrap()
            .len(),
        2
    );
}

#[tokio::test]
async fn overlapping_builds_keep_their_numbers_and_a_failed_one_frees_its_own() {
    let server = TemporaryServer::start().await.unwrap();
    let database = Database::connect(server.get_url()).await.unwrap();
    let reserve_number = async |id| database.reserve_version_number(id, "f").await.unwrap();
    for (version_id, expected_number) in [(10, 1), (20, 2), (10, 1), (30, 3)] {
        assert_eq!(reserve_number(version_id).await, expected_number);
    }
    database.release_version_number(30).await.unwrap();
    assert_eq!(reserve_number(40).await, 3);
    for (version_id, expected_number) in [(20, 2), (10, 1), (20, 2)] {
        assert!(
            database
                .pin_image_objects(version_id, Vec::new())
                .await
                .unwrap()
        );
        let version = FunctionVersion {
            function_name: "f".into(),
            version_id,
            ..Default::default()
        };
        assert_eq!(
            database.publish_version(&version).await.unwrap(),
            Some(expected_number)
        );
    }
}

#[tokio::test]
async fn new_epoch_of_a_host_without_images_changes_its_route() {
    let server = TemporaryServer::start().await.unwrap();
    let database = Database::connect(server.get_url()).await.unwrap();
    let mut known_digests = Vec::new();
    for (epoch, address) in [(1_i64, "192.0.2.1:1"), (2, "192.0.2.2:1")] {
        let sql = "INSERT INTO clonesafe.hosts (host_id, address, epoch, expires_at)
            VALUES ('host', $1, $2, now() + '1 day')
            ON CONFLICT (host_id) DO UPDATE SET address = $1, epoch = $2";
        let upsert = database.query_rows(sql, parameters![address, epoch], TIMEOUT);
        upsert.await.unwrap();
        let routes = database
            .load_host_changes(known_digests)
            .await
            .unwrap()
            .added_routes;
        let addresses = Vec::from_iter(routes.iter().map(|route| &route.address));
        assert_eq!(addresses, [address], "epoch {epoch} was not noticed");
        known_digests = vec![routes[0].digest];
    }
}

#[tokio::test]
async fn cell_refuses_the_announcements_and_commits_of_release_0_2_0() {
    let server = TemporaryServer::start().await.unwrap();
    let database = Database::connect(server.get_url()).await.unwrap();
    let statements = [
        "CALL clonesafe.announce_service_with_keys(NULL, 1, 'address', 1, 1000, '{}')".to_owned(),
        format!(
            "CALL clonesafe.commit_requests_v2(NULL{})",
            ", '{}'".repeat(19)
        ),
    ];
    for statement in &statements {
        database
            .query_rows(statement, parameters![], TIMEOUT)
            .await
            .unwrap();
    }
    let formation = "CALL clonesafe.form_cell(NULL, 1, 0, 2)";
    database
        .query_rows(formation, parameters![], TIMEOUT)
        .await
        .unwrap();
    for statement in &statements {
        let result = database.query_rows(statement, parameters![], TIMEOUT).await;
        assert!(
            result
                .unwrap_err()
                .to_string()
                .contains("has several cells")
        );
    }
}
