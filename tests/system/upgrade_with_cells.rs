//! The current version opens the cells, messages, feed and images of release 0.3.0, which can take them back.

use clonesafe_protocol::feed::FeedPage;
use reqwest::Method;
use serde_json::{Value, json};

use crate::cells::{count_entries, create_builder, create_request_ids};
use crate::harness::{Binary, Cluster, Response, wait_until};

const HOLD_OUTBOX_SQL: &str = "
    CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    CREATE TRIGGER skip_claim BEFORE UPDATE ON clonesafe.outbox FOR EACH ROW EXECUTE FUNCTION skip_row()";

struct Scenario {
    cluster: Cluster,
    /// The ID, the payload and the response of each synchronous request.
    commits: Vec<(String, Value, Response)>,
    /// The requests and the calls that must commit.
    expected_ids: Vec<String>,
    feed_ids: Vec<String>,
    feed_query: String,
}

impl Scenario {
    /// Commits a request in each cell that stages a call for the other, and returns the calls' IDs.
    async fn stage_calls(&mut self, prefix: &str, delay_s: u32) -> [String; 2] {
        let call_ids = create_request_ids::<2>("void", &format!("{prefix}-call"));
        let request_ids = create_request_ids::<2>("void", prefix);
        for (request_id, call_id) in request_ids.into_iter().zip(call_ids.iter().rev()) {
            let call = json!({"function_name": "void", "payload": {}, "request_id": call_id, "delay_seconds": delay_s});
            let payload = json!({"calls": [call]});
            let client = self.cluster.get_client();
            let response = client.invoke_until_acknowledged("void", &request_id, &payload);
            let response = response.await;
            self.expected_ids
                .extend([&request_id, call_id].map(String::clone));
            self.commits.push((request_id, payload, response));
        }
        call_ids
    }

    async fn execute_in_cells(&self, script: &str) {
        for cell_index in 0..2 {
            let database = self.cluster.connect_cell(cell_index).await;
            database.batch_execute(script).await.unwrap();
        }
    }

    async fn wait_for_message_count(&self, expected_count: usize) {
        wait_until("the messages are stored or delivered", async || {
            let messages: Vec<Value> = self.cluster.run_json_command("messages list void").await;
            messages.len() == expected_count
        })
        .await;
    }

    /// Continues from the cursor of the previous call.
    async fn read_feed(&mut self, total_count: usize) {
        wait_until("the feed has the entries", async || {
            let path = format!("/v1/functions/void/feed?{}", self.feed_query);
            let request = self.cluster.get_client().build_request(Method::GET, &path);
            let response = Response::send_request(request).await.unwrap();
            assert!([200, 503].contains(&response.status), "{response:?}");
            if let Ok(page) = serde_json::from_str::<FeedPage>(&response.body) {
                self.feed_query = format!("after={}", page.cursor);
                (self.feed_ids).extend(page.entries.into_iter().map(|entry| entry.request_id));
            }
            self.feed_ids.len() >= total_count
        })
        .await;
    }

    async fn assert_each_request_committed_once(&mut self) {
        self.read_feed(self.expected_ids.len()).await;
        self.wait_for_message_count(0).await;
        self.expected_ids.sort();
        self.feed_ids.sort();
        assert_eq!(self.feed_ids, self.expected_ids);
        for (request_id, payload, expected) in &self.commits {
            let client = self.cluster.get_client();
            let response = client.invoke_until_acknowledged("void", request_id, payload);
            let response = response.await;
            assert!(
                response.is_replayed() && response.body == expected.body,
                "{response:?}"
            );
        }
        let entry_count: i64 = count_entries(&self.cluster, "void").await.iter().sum();
        assert_eq!(usize::try_from(entry_count), Ok(self.expected_ids.len()));
        self.cluster.run_client(&["audit"]).await.assert_success();
    }
}

#[tokio::test]
async fn cells_and_messages_of_the_last_release_survive_an_upgrade_and_a_downgrade() {
    let builder = create_builder(2).set_binary(Binary::LastRelease);
    let cluster = builder.start_cluster().await;
    let source_path = Binary::LastRelease.find_source_path("tests/functions/messages/app.py");
    let source = std::fs::read_to_string(source_path).unwrap();
    let settings = "clone_check.enabled = false\ncalls = ['void']";
    let directory = cluster.write_python_function("void", &source, settings);
    cluster.deploy_directory(directory, &[]).await;
    (cluster.run_client(&["feed", "enable", "void"]).await).assert_success();
    let mut scenario = Scenario {
        cluster,
        commits: Vec::new(),
        expected_ids: Vec::new(),
        feed_ids: Vec::new(),
        feed_query: String::new(),
    };
    let [cancelled_id, _] = scenario.stage_calls("delayed", 3600).await;
    scenario.wait_for_message_count(2).await;
    let arguments = ["messages", "cancel", "void", &cancelled_id];
    (scenario.cluster.run_client(&arguments).await).assert_success();
    scenario.expected_ids.retain(|id| *id != cancelled_id);
    scenario.read_feed(2).await;
    scenario.execute_in_cells(HOLD_OUTBOX_SQL).await;
    scenario.stage_calls("unforwarded", 0).await;

    scenario
        .execute_in_cells(
            "CREATE TABLE old_routines AS SELECT oid, proname FROM pg_proc
        WHERE pronamespace = 'clonesafe'::regnamespace AND proname <> 'skip_row'",
        )
        .await;
    scenario.cluster.restart_with_binary(Binary::Current).await;
    let script = "DROP FUNCTION skip_row CASCADE;
        UPDATE clonesafe.messages SET due_at = now() WHERE state = 'pending'";
    scenario.execute_in_cells(script).await;
    scenario.stage_calls("upgraded", 0).await;
    scenario.assert_each_request_committed_once().await;
    // In a rolling upgrade, a call that waits for the migration's locks fails if its routine is dropped.
    let query = "SELECT proname::text FROM old_routines WHERE oid NOT IN (SELECT oid FROM pg_proc)";
    let database = scenario.cluster.connect_cell(0).await;
    let rows = database.query(query, &[]).await.unwrap();
    let dropped_names = Vec::from_iter(rows.iter().map(|row| row.get::<_, String>(0)));
    assert!(
        dropped_names.is_empty(),
        "the migrations dropped {dropped_names:?}"
    );

    for (binary, prefix) in [
        (Binary::LastRelease, "downgraded"),
        (Binary::Current, "upgraded-again"),
    ] {
        scenario.cluster.restart_with_binary(binary).await;
        scenario.stage_calls(prefix, 0).await;
        scenario.assert_each_request_committed_once().await;
    }
}
