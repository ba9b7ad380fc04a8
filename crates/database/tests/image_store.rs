//! The races between uploads, deploys and the image store's collector.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use clonesafe_database::{Database, IndexChange, Row, parameters};
use clonesafe_postgres::TemporaryServer;
use clonesafe_protocol::rpc::FunctionVersion;

struct Index(Database);

impl Index {
    async fn start_database() -> (TemporaryServer, Self) {
        let server = TemporaryServer::start().await.unwrap();
        let database = Database::connect(server.get_url()).await.unwrap();
        (server, Self(database))
    }

    async fn apply_change(&self, change: IndexChange) -> bool {
        self.0.change_image_index(vec![change]).await.unwrap()[0]
    }

    async fn store_object(&self, object_id: &str, name: &str) {
        let changes = vec![
            build_reservation(object_id, name),
            build_record(object_id, name, None),
        ];
        assert_eq!(
            self.0.change_image_index(changes).await.unwrap(),
            [true, true]
        );
    }

    async fn reserve_name(&self, object_id: &str, name: &str) {
        self.apply_change(build_reservation(object_id, name)).await;
    }

    async fn record_object(
        &self,
        object_id: &str,
        name: &str,
        expected_name: Option<&str>,
    ) -> bool {
        self.apply_change(build_record(object_id, name, expected_name))
            .await
    }

    async fn renew_object(&self, object_id: &str) -> bool {
        let object_id = object_id.to_owned();
        self.apply_change(IndexChange::Renew { object_id }).await
    }

    async fn run_statement(&self, sql: &str) -> Vec<Row> {
        let rows = self
            .0
            .query_rows(sql, parameters![], Duration::from_secs(30));
        rows.await.unwrap()
    }

    /// Removes a protection from the SQL function `name`.
    async fn mutate_function(&self, name: &str, original: &str, replacement: &str) {
        let sql = format!("SELECT pg_get_functiondef('clonesafe.{name}'::regproc)");
        let definition: String = self.run_statement(&sql).await[0].get(0);
        assert!(definition.contains(original), "{definition}");
        self.run_statement(&definition.replace(original, replacement))
            .await;
    }

    /// Returns whether a writer records a name that a collector has claimed and may be deleting.
    async fn race_writer_with_collector(&self, name: &str) -> bool {
        self.reserve_name(name, name).await;
        self.pass_grace_period().await;
        let work = self.0.collect_image_objects(1, Vec::new()).await.unwrap();
        assert!(work.unwrap().garbage_names.contains(&name.to_owned()));
        self.record_object(name, name, None).await
    }

    /// Returns whether a collector deletes an object that an upload has been told is present.
    async fn race_upload_with_collector(&self, name: &str) -> bool {
        self.store_object(name, name).await;
        self.pass_grace_period().await;
        assert!(self.renew_object(name).await);
        self.collect_names().await.contains(&name.to_owned())
    }

    async fn pin_objects(&self, version_id: u64, object_ids: &[&str]) -> bool {
        let object_ids = object_ids.iter().map(ToString::to_string).collect();
        self.0
            .pin_image_objects(version_id, object_ids)
            .await
            .unwrap()
    }

    async fn publish_version(&self, version_id: u64) -> bool {
        let version = FunctionVersion {
            function_name: "f".into(),
            version_id,
            ..Default::default()
        };
        self.0.publish_version(&version).await.is_ok()
    }

    async fn pass_grace_period(&self) {
        for (table, column) in [
            ("objects", "expires_at"),
            ("garbage", "delete_after"),
            ("pins", "pinned_at"),
        ] {
            let sql = format!(
                "UPDATE clonesafe.image_{table} SET {column} = {column} - interval '3 hours'"
            );
            self.run_statement(&sql).await;
        }
    }

    /// Returns the names that a collector deletes now or a day later.
    async fn collect_names(&self) -> Vec<String> {
        let mut names = self.collect_due_names().await;
        let sql = "UPDATE clonesafe.image_garbage SET delete_after = now() WHERE is_claimed";
        self.run_statement(sql).await;
        names.extend(self.collect_due_names().await);
        names.sort();
        names
    }

    async fn collect_due_names(&self) -> Vec<String> {
        let (mut all_names, mut names) = (Vec::new(), Vec::new());
        while let Some(work) = self.0.collect_image_objects(1, names).await.unwrap() {
            names = work.garbage_names;
            all_names.extend(names.clone());
        }
        all_names
    }
}

fn build_reservation(object_id: &str, name: &str) -> IndexChange {
    IndexChange::Reserve {
        object_id: object_id.to_owned(),
        store_name: name.to_owned(),
    }
}

fn build_record(object_id: &str, name: &str, expected_name: Option<&str>) -> IndexChange {
    IndexChange::Record {
        object_id: object_id.to_owned(),
        store_name: name.to_owned(),
        key_version: 1,
        expected_name: expected_name.map(Into::into),
    }
}

#[tokio::test]
async fn races_with_the_collector_lose_an_object_only_without_the_protections() {
    let (_server, index) = Index::start_database().await;
    assert!(!index.race_writer_with_collector("written").await);
    assert!(!index.race_upload_with_collector("reused").await);

    index
        .mutate_function("record_image_object", " AND NOT is_claimed", "")
        .await;
    assert!(index.race_writer_with_collector("written-control").await);
    index
        .mutate_function(
            "renew_image_object",
            "now() + clonesafe.get_image_grace_period()",
            "expires_at",
        )
        .await;
    assert!(index.race_upload_with_collector("reused-control").await);
}

#[tokio::test]
async fn the_collector_deletes_exactly_what_no_version_or_upload_needs() {
    let (_server, index) = Index::start_database().await;
    for object_id in [
        "shared",
        "first",
        "second",
        "reused",
        "unused",
        "unpublished",
    ] {
        index.store_object(object_id, object_id).await;
    }
    assert!(
        index.pin_objects(1, &["shared", "first", "reused"]).await
            && index.publish_version(1).await
    );
    assert!(index.pin_objects(2, &["shared", "second"]).await && index.publish_version(2).await);
    assert!(index.pin_objects(3, &["shared", "unpublished"]).await);
    index.reserve_name("interrupted", "interrupted").await;
    assert!(index.collect_names().await.is_empty());

    index.pass_grace_period().await;
    assert_eq!(
        index.collect_names().await,
        ["interrupted", "unpublished", "unused"]
    );
    // Each of these belongs to a process that was paused during the collection.
    assert!(
        !index
            .record_object("interrupted", "interrupted", None)
            .await
    );
    assert!(!index.pin_objects(4, &["shared", "unused"]).await);
    assert!(!index.publish_version(3).await);
    index.reserve_name("unused", "reencrypted").await;
    assert!(
        !index
            .record_object("unused", "reencrypted", Some("unused"))
            .await
    );
    // So do these repetitions, which change nothing.
    index.store_object("shared", "shared").await;
    assert_eq!(index.collect_names().await, ["interrupted", "reencrypted"]);

    // A deploy has found an object of the version that is then revoked.
    assert!(index.renew_object("reused").await);
    index.0.revoke_version(1).await.unwrap();
    assert_eq!(index.collect_names().await, ["first"]);
    assert!(index.pin_objects(5, &["reused"]).await && index.publish_version(5).await);

    index.store_object("second", "repaired").await;
    index.pass_grace_period().await;
    assert_eq!(index.collect_names().await, ["second"]);
}

#[tokio::test]
async fn revocation_leaves_the_objects_of_a_running_deploy_and_the_files_of_a_running_backup() {
    let (_server, index) = Index::start_database().await;
    index.store_object("shared", "shared").await;
    assert!(index.renew_object("shared").await);
    assert!(index.pin_objects(2, &["shared"]).await && index.publish_version(2).await);
    index.0.revoke_version(2).await.unwrap();
    assert!(
        index.collect_names().await.is_empty(),
        "an upload lost its grace period"
    );
    assert!(index.pin_objects(1, &["shared"]).await && index.publish_version(1).await);

    index.reserve_name("shared", "rotated").await;
    assert!(
        index
            .record_object("shared", "rotated", Some("shared"))
            .await
    );
    assert!(
        index.collect_due_names().await.is_empty(),
        "a file was deleted with its name"
    );
    let list_erasures = async || index.0.claim_image_erasures(Vec::new()).await.unwrap();
    assert!(list_erasures().await.is_empty(), "a rotation erased a file");

    index.0.revoke_version(1).await.unwrap();
    assert!(
        index.collect_due_names().await.is_empty(),
        "a file was deleted with its row"
    );
    let mut erased_names = list_erasures().await;
    erased_names.sort();
    assert_eq!(
        erased_names,
        ["rotated", "shared"],
        "a revoked object is not erased at once"
    );
    assert_eq!(index.collect_names().await, erased_names);
}

#[tokio::test]
async fn restore_keeps_the_objects_of_unfinished_deploys_for_a_day() {
    let (_server, index) = Index::start_database().await;
    index.store_object("uploaded", "uploaded").await;
    index.store_object("pinned", "pinned").await;
    assert!(index.pin_objects(1, &["pinned"]).await);
    index.reserve_name("reserved", "reserved").await;
    index.pass_grace_period().await;
    index
        .run_statement("CALL clonesafe.accept_restore(false)")
        .await;
    for _ in 0..7 {
        index.pass_grace_period().await;
    }
    assert_eq!(index.collect_names().await, [""; 0]);
    for _ in 0..2 {
        index.pass_grace_period().await;
    }
    assert_eq!(
        index.collect_names().await,
        ["pinned", "reserved", "uploaded"]
    );
}
