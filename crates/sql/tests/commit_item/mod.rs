//! Commits a row of the table `items` through the fence.

use std::time::Duration;

use clonesafe_database::parameters;
use clonesafe_protocol::postgres::create_command;
use clonesafe_sql::{BackendPool, CommitAttempt};
use tokio::time::Instant;

pub const SLOT_SQL: &str = "
    INSERT INTO clonesafe.slots (host_id, slot_index, epoch, sequence, generation, version_id)
    VALUES ('host', 0, 1, 1, 1, 1)";

pub async fn commit_item(
    pool: &std::sync::Arc<BackendPool>,
    function_name: &str,
    request_id: &str,
) -> CommitAttempt {
    let deadline = Instant::now() + Duration::from_secs(60);
    let transaction = pool
        .begin_transaction(function_name, deadline, Duration::MAX)
        .await
        .unwrap();
    let (texts, bytes) = (|text: &str| vec![text.to_owned()], || vec![vec![0_u8]]);
    let arguments = parameters![
        texts("host"),
        vec![0_i32],
        vec![1_i64],
        vec![i64::MAX],
        vec![i64::MAX],
        texts(function_name),
        texts(request_id),
        vec![1_i64],
        vec![true],
        vec![1_i32],
        bytes(),
        bytes(),
        vec![1_i32],
        vec![0_i32],
        texts("{}"),
        vec![1_i64],
        bytes(),
        Vec::<i32>::new(),
        Vec::<uuid::Uuid>::new(),
        texts("caller"),
        None::<i64>,
        None::<uuid::Uuid>,
        None::<Vec<i32>>,
        None::<Vec<i64>>,
    ];
    transaction
        .commit_request(&[create_command("INSERT INTO items VALUES (1)")], arguments)
        .await
}
