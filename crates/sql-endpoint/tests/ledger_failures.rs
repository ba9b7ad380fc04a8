//! Failures of a ledger node or its primary after which no answer of the handler may be final.

#![allow(clippy::unwrap_used)]

mod harness;

use std::time::Duration;

use bytes::BytesMut;
use clonesafe_protocol::postgres::{write_message, write_report};
use clonesafe_protocol::rpc::sql_request::End;
use clonesafe_protocol::rpc::sql_server::Sql;
use clonesafe_protocol::rpc::{RequestKey, SqlCall, SqlFailure, SqlReply, SqlRequest, SqlResponse};
use clonesafe_sql_endpoint::TransactionOutcome;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tonic::{Request, Response, Status, Streaming};

use crate::harness::{start_endpoint, start_ledger};

#[derive(Clone, Copy, PartialEq)]
enum TestLedger {
    Paused,
    /// Reports a violated constraint. A deposed primary cannot confirm that, but a later transaction reaches its successor.
    Violating {
        is_deposed: bool,
    },
}

impl TestLedger {
    fn answer_request(self, request: SqlRequest) -> SqlResponse {
        let mut response = SqlResponse {
            keeps_settings_at_commit: true,
            ..SqlResponse::default()
        };
        if !request.statements.is_empty() {
            let mut output = BytesMut::new();
            write_report(&mut output, "ERROR", "23503", "");
            (response.outputs, response.has_error) = (vec![output.freeze()], true);
        }
        let has_barrier =
            matches!(request.end, Some(End::Rollback(rollback)) if rollback.key.is_some());
        if has_barrier && request.begin.is_none() && self == (Self::Violating { is_deposed: true })
        {
            response.failure = Some(SqlFailure::default());
        }
        response
    }
}

#[tonic::async_trait]
impl Sql for TestLedger {
    type ExchangeStream = BoxStream<'static, Result<SqlReply, Status>>;

    async fn exchange(
        &self,
        calls: Request<Streaming<SqlCall>>,
    ) -> Result<Response<Self::ExchangeStream>, Status> {
        let ledger = *self;
        if ledger == Self::Paused {
            return std::future::pending().await;
        }
        let replies = calls.into_inner().map_ok(move |call| SqlReply {
            call_id: call.call_id,
            response: call.request.map(|request| ledger.answer_request(request)),
        });
        Ok(Response::new(replies.boxed()))
    }
}

/// Runs a handler that connects, sends a query and catches its error. Returns the invocation's failure.
async fn run_handler(ledger: TestLedger) -> Option<SqlFailure> {
    let (endpoint, address) = start_endpoint(&start_ledger(ledger).await).await;
    let deadline = Instant::now() + Duration::from_secs(600);
    endpoint.begin_invocation("request", false, deadline, deadline);
    let mut request = BytesMut::from(&[0, 0, 0, 9, 0, 3, 0, 0, 0][..]);
    if ledger != TestLedger::Paused {
        write_message(&mut request, b'Q', &[b"SELECT 1\0"]);
        write_message(&mut request, b'X', &[]);
    }
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(&request).await.unwrap();
    stream.read_to_end(&mut Vec::new()).await.unwrap();
    endpoint.record_handler_return();
    let transaction = endpoint.end_invocation().await?;
    match transaction.roll_back(Some(RequestKey::default())).await {
        TransactionOutcome::Failed(failure) => Some(failure),
        _ => None,
    }
}

#[tokio::test]
async fn handshake_without_a_ledger_node_aborts_the_invocation() {
    let failure = run_handler(TestLedger::Paused).await;
    assert!(
        !failure
            .expect("the handler's answer is final")
            .is_function_fault
    );
}

#[tokio::test]
async fn violation_is_final_only_if_its_own_primary_confirms_it() {
    for is_deposed in [false, true] {
        let failure = run_handler(TestLedger::Violating { is_deposed })
            .await
            .unwrap();
        assert_eq!(failure.is_function_fault, !is_deposed, "{failure:?}");
    }
}
