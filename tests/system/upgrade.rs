//! The current version opens what each released version stored, and the last one opens what it stores.
//! `make build-released-version` provides their binaries and source trees.

use std::collections::{BTreeMap, HashSet};
use std::fs;

use futures::future::join_all;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{
    Binary, Client, Cluster, Response, build_payment, find_repository_path, run_command,
    wait_for_value, wait_until,
};

const API_KEY: &str = "api-key-0b7e21";
const INIT_KEY: &str = "init-key-c94d58";
const CONCURRENT_REQUEST_COUNT: usize = 4;

/// A version of a function in the released source tree.
#[derive(Clone, Copy)]
struct Deployment {
    directory: &'static str,
    version: u32,
    options: &'static [&'static str],
}

impl Deployment {
    const fn new(directory: &'static str, version: u32, options: &'static [&'static str]) -> Self {
        Self {
            directory,
            version,
            options,
        }
    }

    fn get_function_name(self) -> &'static str {
        self.directory.rsplit_once('/').unwrap().1
    }

    fn build_payload(self, request_id: &str) -> Value {
        match self.get_function_name() {
            "aws-python" => json!({}),
            "secrets" => json!({"name": "API_KEY"}),
            "sql-python" => json!({"action": "use_pool", "name": request_id}),
            _ => build_payment(),
        }
    }

    async fn deploy_version(self, scenario: &Scenario) {
        // Every request is a resume.
        let common_options = ["--env=MODEL_MIB=8", "--max-invocations-per-worker=1"];
        let options = [&common_options, self.options].concat();
        let directory = scenario.release.find_source_path(self.directory);
        scenario.cluster.deploy_directory(directory, &options).await;
    }
}

const RUST_SQL: Deployment = Deployment::new("examples/tokenize-sql", 1, &[]);
const PYTHON_SECRETS: Deployment = Deployment::new("tests/functions/secrets", 1, &[]);

struct Request {
    deployment: Deployment,
    request_id: String,
}

impl Request {
    /// Retries refusals and unknown outcomes.
    async fn send_request(&self, client: &Client) -> Response {
        let (name, version) = (self.deployment.get_function_name(), self.deployment.version);
        let path = format!("/2015-03-31/functions/{name}/invocations?Qualifier={version}");
        // With whitespace, a fingerprint of the bytes differs from one of the JSON value.
        let payload = format!("{:#}", self.deployment.build_payload(&self.request_id));
        let description = format!("request {} has a final response", self.request_id);
        wait_for_value(&description, async || {
            let request = client.build_request(Method::POST, &path);
            let request = request.header("idempotency-key", &self.request_id);
            let response = Response::send_request(request.body(payload.clone())).await;
            Some(response.unwrap()).filter(|response| !matches!(response.status, 429 | 503 | 504))
        })
        .await
    }
}

/// A cluster that the released version created, and what it must still hold.
struct Scenario {
    cluster: Cluster,
    release: Binary,
    /// Of a credential that the released version created.
    bearer_token: String,
    commits: Vec<(Request, Response)>,
    expected_state: BTreeMap<String, Value>,
}

impl Scenario {
    async fn start_released_cluster(release: Binary, up_arguments: &[&str]) -> Self {
        let builder = Cluster::create_builder().set_binary(release);
        let cluster = builder.add_arguments(up_arguments).start_cluster().await;
        for (name, value) in [
            ("API_KEY", "replaced"),
            ("API_KEY", API_KEY),
            ("INIT_KEY", INIT_KEY),
        ] {
            let output = cluster.set_secret("secrets", name, value).await;
            output.assert_success();
        }
        let credential: Value = cluster
            .run_json_command("credentials create checkout --scope=invoke --all-functions")
            .await;
        Self {
            cluster,
            release,
            bearer_token: credential["token"].as_str().unwrap().to_owned(),
            commits: Vec::new(),
            expected_state: BTreeMap::new(),
        }
    }

    /// Resumes each image for new requests, and then records the state.
    async fn commit_requests(&mut self, id_prefix: &str, deployments: &[Deployment]) {
        let client = self.create_client();
        for &deployment in deployments {
            let (name, version) = (deployment.get_function_name(), deployment.version);
            let requests = Vec::from_iter((0..CONCURRENT_REQUEST_COUNT).map(|index| Request {
                deployment,
                request_id: format!("{id_prefix}-{name}-{version}-{index}"),
            }));
            let responses = join_all(requests.iter().map(|item| item.send_request(&client))).await;
            for response in &responses {
                assert!(response.is_acknowledged(), "{name}: {response:?}");
                let executed_version = response.get_header("x-amz-executed-version");
                assert_eq!(executed_version, version.to_string());
                if name == "secrets" {
                    let expected = json!({"value": API_KEY, "version": 2, "init_key": INIT_KEY});
                    assert_eq!(response.parse_json(), expected);
                }
            }
            self.commits.extend(requests.into_iter().zip(responses));
        }
        let generations = self.commits.iter().map(|commit| commit.1.get_generation());
        let commit_count = self.commits.len();
        assert_eq!(generations.collect::<HashSet<_>>().len(), commit_count);
        let report: Value = self.cluster.run_json_command("audit").await;
        assert_eq!(report["violation_count"], 0, "{report}");
        assert_eq!(report["request_count"], commit_count, "{report}");
        self.expected_state = read_state(&self.cluster, self.release).await;
    }

    async fn restart_and_verify(&mut self, binary: Binary) {
        self.cluster.restart_with_binary(binary).await;
        let differences = self.find_differences().await;
        assert!(differences.is_empty(), "{binary:?}: {differences:#?}");
    }

    /// Describes each part of the state that has changed, and each request that does not replay.
    async fn find_differences(&self) -> BTreeMap<&str, String> {
        let mut differences = BTreeMap::new();
        let state = read_state(&self.cluster, self.release).await;
        for (name, expected) in &self.expected_state {
            let actual = state.get(name).unwrap_or(&Value::Null);
            if actual != expected {
                differences.insert(name.as_str(), format!("{actual}, expected {expected}"));
            }
        }
        let client = self.create_client();
        for (request, expected) in &self.commits {
            let actual = request.send_request(&client).await;
            let is_same_header = |name: &&str| actual.get_header(name) == expected.get_header(name);
            let is_replay = actual.is_acknowledged()
                && actual.is_replayed()
                && actual.body == expected.body
                && (["clonesafe-generation", "x-amz-executed-version"].iter()).all(is_same_header);
            if !is_replay {
                let description = format!("{actual:?}, expected {expected:?}");
                differences.insert(request.request_id.as_str(), description);
            }
        }
        differences
    }

    fn create_client(&self) -> Client {
        Client::new(&self.cluster.get_client().gateway_url, &self.bearer_token)
    }
}

/// Returns the rows of the tables that users read, and the output of the released client's commands.
async fn read_state(cluster: &Cluster, release: Binary) -> BTreeMap<String, Value> {
    let mut state = BTreeMap::new();
    for arguments in [
        "credentials list",
        "functions",
        "image inspect tokenize-sql",
        "retention",
        "secrets list secrets",
    ] {
        let mut command = release.create_command();
        command.env("CLONESAFE_CLUSTER", cluster.find_cluster_file());
        command.args(arguments.split(' ')).arg("--json");
        let output = run_command(command).await.assert_success().stdout;
        let mut document: Value = serde_json::from_str(&output).unwrap();
        // The hosts that hold an image are a gateway's momentary view, and not stored data.
        if let Some(fields) = document.as_object_mut() {
            fields.remove("host_ids");
        }
        state.insert(arguments.to_owned(), document);
    }
    let database = cluster.connect_database().await;
    let query = "SELECT table_name::text, format('%I.%I', table_schema, table_name)
        FROM information_schema.tables WHERE table_name IN ('ledger_entries', 'payments', 'items')";
    for table in database.query(query, &[]).await.unwrap() {
        let (name, qualified_name): (&str, &str) = (table.get(0), table.get(1));
        let columns = match name {
            "ledger_entries" => {
                "function_name, request_id, entry_index, generation, entry, committed_at"
            }
            _ => "source.*",
        };
        let query = format!("SELECT ROW({columns})::text FROM {qualified_name} source ORDER BY 1");
        let rows = database.query(&query, &[]).await.unwrap();
        assert!(!rows.is_empty(), "table {name} is empty");
        let rows = rows.iter().map(|row| row.get::<_, String>(0));
        state.insert(format!("table {name}"), rows.collect());
    }
    state
}

/// The negative control: the comparison reports each loss that a defective migration could cause.
async fn assert_data_loss_is_detected(scenario: &Scenario) {
    let script = "
        DELETE FROM clonesafe.legacy_requests WHERE request_id = 'released-aws-python-1-0';
        UPDATE clonesafe.legacy_requests SET canonical_fingerprint = '', fingerprint = (
            SELECT fingerprint FROM clonesafe.requests WHERE request_id = 'released-secrets-1-0')
            WHERE request_id = 'released-tokenize-1-0';
        DELETE FROM clonesafe.ledger_entries WHERE request_id = 'released-tokenize-2-0';
        DELETE FROM clonesafe.secrets WHERE secret_name = 'INIT_KEY'";
    let database = scenario.cluster.connect_database().await;
    database.batch_execute(script).await.unwrap();
    let differences = scenario.find_differences().await;
    let expected = [
        "released-aws-python-1-0",
        "released-tokenize-1-0",
        "secrets list secrets",
        "table ledger_entries",
    ];
    assert!(differences.keys().eq(&expected), "{differences:#?}");
}

#[tokio::test]
async fn released_data_survives_an_upgrade_and_a_downgrade() {
    let first_versions = [
        RUST_SQL,
        PYTHON_SECRETS,
        Deployment::new("examples/tokenize", 1, &[]),
        Deployment::new("tests/functions/aws-python", 1, &[]),
        Deployment::new("tests/functions/sql-python", 1, &[]),
    ];
    let later_versions = [
        Deployment::new("examples/tokenize", 2, &["--canary=25"]),
        Deployment::new("examples/tokenize", 3, &["--no-traffic"]),
    ];
    let deployments = [&first_versions[..], &later_versions].concat();
    let mut scenario = Scenario::start_released_cluster(Binary::Released, &[]).await;
    join_all(first_versions.map(|item| item.deploy_version(&scenario))).await;
    for deployment in later_versions {
        deployment.deploy_version(&scenario).await;
    }
    scenario.commit_requests("released", &deployments).await;

    scenario.restart_and_verify(Binary::Current).await;
    // The released source still deploys, over its own SQL migrations.
    let new_image = Deployment::new(RUST_SQL.directory, 2, &[]);
    new_image.deploy_version(&scenario).await;
    scenario.commit_requests("upgraded", &[new_image]).await;
    let output = scenario.cluster.run_client(&["rollback", "tokenize-sql"]);
    output.await.assert_success();
    scenario.commit_requests("upgraded", &deployments).await;

    scenario.restart_and_verify(Binary::Released).await;
    scenario.commit_requests("downgraded", &deployments).await;

    scenario.restart_and_verify(Binary::Current).await;
    scenario
        .commit_requests("upgraded-again", &deployments)
        .await;
    assert_data_loss_is_detected(&scenario).await;
}

#[tokio::test]
async fn released_ha_cluster_survives_an_upgrade_and_a_downgrade() {
    check_replicated_upgrade(Binary::Released).await;
}

#[tokio::test]
async fn last_release_ha_cluster_survives_an_upgrade_and_a_downgrade() {
    check_replicated_upgrade(Binary::LastRelease).await;
}

async fn check_replicated_upgrade(release: Binary) {
    let deployments = [RUST_SQL, PYTHON_SECRETS];
    let mut scenario = Scenario::start_released_cluster(release, &["--ha"]).await;
    join_all(deployments.map(|item| item.deploy_version(&scenario))).await;
    scenario.commit_requests("released", &deployments).await;
    let config_path = (scenario.cluster.get_data_directory()).join("replication.json");
    let expected_config = fs::read(&config_path).unwrap();

    for (binary, id_prefix) in [(Binary::Current, "upgraded"), (release, "downgraded")] {
        scenario.restart_and_verify(binary).await;
        scenario.commit_requests(id_prefix, &deployments).await;
        let is_unchanged = fs::read(&config_path).unwrap() == expected_config;
        assert!(is_unchanged, "{binary:?} changed replication.json");
        let arguments = [
            "database",
            "status",
            "--config",
            config_path.to_str().unwrap(),
        ];
        wait_until("every database member is healthy", async || {
            scenario.cluster.run_client(&arguments).await.exit_code == Some(0)
        })
        .await;
    }
}

#[tokio::test]
async fn first_release_data_opens_replays_and_passes_the_audit() {
    check_first_release_upgrade(&[]).await;
}

#[tokio::test]
async fn first_release_ha_cluster_opens_replays_and_passes_the_audit() {
    check_first_release_upgrade(&["--ha"]).await;
}

async fn check_first_release_upgrade(up_arguments: &[&str]) {
    let deployments = [RUST_SQL, PYTHON_SECRETS];
    let mut scenario = Scenario::start_released_cluster(Binary::FirstRelease, up_arguments).await;
    join_all(deployments.map(|item| item.deploy_version(&scenario))).await;
    scenario.commit_requests("released", &deployments).await;

    scenario.cluster.allow_error("refused an image");
    scenario.restart_and_verify(Binary::Current).await;
    let deployments = deployments.map(|item| Deployment::new(item.directory, 2, &[]));
    join_all(deployments.map(|item| item.deploy_version(&scenario))).await;
    scenario.commit_requests("upgraded", &deployments).await;
}

#[tokio::test]
async fn running_first_release_nodes_change_nothing_after_the_migration() {
    let mut scenario = Scenario::start_released_cluster(Binary::FirstRelease, &[]).await;
    RUST_SQL.deploy_version(&scenario).await;
    scenario.commit_requests("released", &[RUST_SQL]).await;
    let cluster = &scenario.cluster;
    let refusal = "refusing database member";
    cluster.allow_error(refusal);
    let _current_node = cluster.start_extra_node("lease", "current", |_| {}).await;
    for name in ["gateway-0", "lease-0", "ledger-0"] {
        let is_refused = async || cluster.read_log(name).contains(refusal);
        wait_until("the old node stops using the database", is_refused).await;
    }

    let client = cluster.get_client();
    let response = client.invoke_function("tokenize-sql", "late", build_payment());
    let response = response.await;
    assert!(matches!(response.status, 429 | 503 | 504), "{response:?}");
    // A paused ledger node can still send this on a connection that it has opened before.
    let commit = format!(
        "CALL clonesafe.commit_requests(NULL{})",
        ", '{}'".repeat(15)
    );
    let database = cluster.connect_database().await;
    let error = database.batch_execute(&commit).await.unwrap_err();
    let message = error.as_db_error().unwrap().message();
    assert!(message.contains("0.1.0 cannot commit"), "{message}");

    let mut command = Binary::FirstRelease.create_command();
    command.args(["ledger", "--listen=127.0.0.1:0", "--secrets-dir"]);
    command.arg(cluster.get_data_directory().join("secrets"));
    command.env(
        "CLONESAFE_DATABASE_URL",
        cluster.read_cluster_file().database_url,
    );
    run_command(command)
        .await
        .assert_failure("refuses release 0.1.0");
}

#[test]
fn released_migrations_are_unchanged() {
    let directory = "crates/database/migrations";
    let entries =
        Vec::from_iter(fs::read_dir(Binary::LastRelease.find_source_path(directory)).unwrap());
    assert!(entries.len() >= 35, "{entries:?}");
    for entry in entries.into_iter().map(Result::unwrap) {
        let path = find_repository_path(directory).join(entry.file_name());
        assert!(
            fs::read(&path).ok() == Some(fs::read(entry.path()).unwrap()),
            "{} differs from the released migration; restore it and add a new one",
            path.display()
        );
    }
}
