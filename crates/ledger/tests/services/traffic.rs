//! Delayed and resent catalog changes cannot undo later ones.

use std::time::Duration;

use clonesafe_database::Database;
use clonesafe_protocol::rpc::{FunctionTraffic, FunctionVersion};

use crate::harness::start_all;

const COMMAND_COUNT: u64 = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Command {
    Deploy,
    /// Returns to the function's first version.
    Rollback,
    Delete,
    SetPaused(bool),
}

fn build_version(name: &str, version_id: u64) -> FunctionVersion {
    FunctionVersion {
        function_name: name.into(),
        version_id,
        ..FunctionVersion::default()
    }
}

async fn deploy_version(database: &Database, name: &str, ticket: u64) {
    let version = build_version(name, ticket);
    if database.publish_version(&version).await.unwrap().is_some() {
        database.set_traffic(ticket, &version, None).await.unwrap();
    }
}

/// Returns the function's traffic and the ID of its current version.
async fn find_function(database: &Database, name: &str) -> Option<(FunctionTraffic, Option<u64>)> {
    let catalog = database.load_catalog().await.unwrap();
    let function = catalog
        .functions
        .into_iter()
        .find(|item| item.name == name)?;
    let mut versions = catalog.versions.into_iter();
    let current = versions
        .find(|item| item.function_name == name && Some(item.number) == function.current_version);
    Some((function, current.map(|version| version.version_id)))
}

#[tokio::test]
async fn last_command_wins_in_any_order_of_delivery() {
    let (server, _services, _) = start_all().await;
    let database = Database::connect(server.get_url()).await.unwrap();
    for seed in 0..40 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (name, first_id) = (format!("function-{seed}"), seed * 100 + 1);
        deploy_version(&database, &name, first_id).await;
        // A rollback to a deleted version and a pause of a deleted function are refused.
        let choices: &[_] = match seed % 2 {
            0 => &[Command::Deploy, Command::Delete],
            _ => &[
                Command::Deploy,
                Command::Rollback,
                Command::SetPaused(true),
                Command::SetPaused(false),
            ],
        };
        let commands: Vec<_> = (first_id + 1..=first_id + COMMAND_COUNT)
            .map(|ticket| (ticket, *random.choice(choices).unwrap()))
            .collect();
        let mut deliveries = commands.repeat(2);
        random.shuffle(&mut deliveries);
        for &(ticket, command) in &deliveries {
            match command {
                Command::Deploy => deploy_version(&database, &name, ticket).await,
                Command::Rollback => {
                    let version = build_version(&name, first_id);
                    database.set_traffic(ticket, &version, None).await.unwrap();
                }
                Command::Delete => _ = database.delete_function(ticket, &name).await.unwrap(),
                Command::SetPaused(is_paused) => {
                    database.set_paused(ticket, &name, is_paused).await.unwrap();
                }
            }
        }

        let (mut current_id, mut is_paused) = (Some(first_id), false);
        for (ticket, command) in commands {
            match command {
                Command::Deploy => current_id = Some(ticket),
                Command::Rollback => current_id = Some(first_id),
                Command::Delete => current_id = None,
                Command::SetPaused(value) => is_paused = value,
            }
        }
        let actual = find_function(&database, &name).await;
        assert_eq!(
            actual.map(|(function, version_id)| (version_id, function.is_paused)),
            current_id.map(|version_id| (Some(version_id), is_paused)),
            "later command undone: {deliveries:?}"
        );
    }
}

#[tokio::test]
async fn resent_publication_keeps_its_number_and_the_later_version_current() {
    let (server, _services, _) = start_all().await;
    let database = Database::connect(server.get_url()).await.unwrap();
    for version_id in [1, 2, 1] {
        deploy_version(&database, "f", version_id).await;
    }
    assert_eq!(find_function(&database, "f").await.unwrap().1, Some(2));
    let versions = database.list_versions("f").await.unwrap();
    let versions = versions.iter().map(|stored| &stored.version);
    let numbers = Vec::from_iter(versions.map(|version| (version.version_id, version.number)));
    assert_eq!(numbers, [(1, 1), (2, 2)]);
}

#[tokio::test]
async fn unused_versions_leave_the_hosts_and_then_the_catalog() {
    let (server, _services, sql) = start_all().await;
    let database = Database::connect(server.get_url()).await.unwrap();
    for version_id in 1..=13 {
        deploy_version(&database, "f", version_id).await;
    }
    sql.execute_script(
        "UPDATE clonesafe.function_versions SET last_active_at = now() - interval '31 days'",
    )
    .await;
    for (version_id, seconds) in [(1, 3600), (12, 0)] {
        let retention = database.retain_version(version_id, Duration::from_secs(seconds));
        assert!(retention.await.unwrap());
    }
    database.release_versions().await.unwrap();
    deploy_version(&database, "f", 14).await;

    let active_versions = database.load_catalog().await.unwrap().versions;
    assert_eq!(
        Vec::from_iter(active_versions.iter().map(|item| item.number)),
        [1, 14]
    );
    let versions = database.list_versions("f").await.unwrap();
    let numbers = versions.iter().map(|stored| stored.version.number);
    assert_eq!(
        Vec::from_iter(numbers),
        [1, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14]
    );
}

#[tokio::test]
async fn catalog_without_functions_reports_its_cells() {
    let (mut servers, mut databases) = (Vec::new(), Vec::new());
    for _ in 0..2 {
        let server = clonesafe_postgres::TemporaryServer::start().await.unwrap();
        databases.push(Database::connect(server.get_url()).await.unwrap());
        servers.push(server);
    }
    clonesafe_database::form_cells(&databases).await.unwrap();
    let catalog = databases[0].load_traffic().await.unwrap();
    assert!(catalog.has_cells && catalog.functions.is_empty());
}
