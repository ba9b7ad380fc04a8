//! The host's handle to a transaction that a ledger node holds.

use std::sync::Arc;

use clonesafe_protocol::rpc::sql_request::End;
use clonesafe_protocol::rpc::{
    RequestKey, SqlBegin, SqlRequest, SqlResponse, SqlRollback, SqlStatement,
};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use crate::client::{Route, SqlClient};
use crate::endpoint::WorkerState;

/// The parameters of a transaction.
#[derive(Clone)]
pub(crate) struct Begin {
    /// `None` outside an invocation.
    pub(crate) request_id: Option<String>,
    pub(crate) is_read_only: bool,
    pub(crate) deadline: Instant,
    pub(crate) handler_deadline: Instant,
}

/// Its first request begins it. Dropping it rolls it back.
pub(crate) struct RemoteTransaction {
    pub(crate) client: Arc<SqlClient>,
    pub(crate) function_name: String,
    pub(crate) begin: Begin,
    /// Set while the ledger node has the transaction open.
    route: Option<Route>,
    /// The rollback that [`Self::roll_back_and_confirm_reads`] has started.
    confirmation: Option<JoinHandle<Option<SqlResponse>>>,
}

impl RemoteTransaction {
    pub(crate) fn new(worker: &WorkerState, begin: Begin) -> Self {
        Self {
            client: worker.client.clone(),
            function_name: worker.function_name.clone(),
            begin,
            route: None,
            confirmation: None,
        }
    }

    /// Returns `None` if the outcome is unknown.
    pub(crate) async fn send_request(
        &mut self,
        statements: Vec<SqlStatement>,
        end: Option<End>,
    ) -> Option<SqlResponse> {
        let (deadline, is_last) = (self.begin.deadline, end.is_some());
        let send = async {
            let (route, begin) = match self.route.clone() {
                Some(route) => (route, None),
                None => (
                    self.client.choose_route().await?,
                    Some(self.describe_begin()),
                ),
            };
            let request = SqlRequest {
                begin,
                statements,
                end,
                ..SqlRequest::default()
            };
            let route = self.route.insert(route);
            let response = self.client.send_request(route, request).await?;

            self.route
                .take_if(|_| is_last || response.failure.is_some());
            Some(response)
        };
        timeout_at(deadline, send).await.ok()?
    }

    fn describe_begin(&self) -> SqlBegin {
        let get_remaining_ms = |deadline: Instant| {
            let remaining = deadline.saturating_duration_since(Instant::now());
            u32::try_from(remaining.as_millis()).unwrap_or(u32::MAX)
        };
        SqlBegin {
            function_name: self.function_name.clone(),
            timeout_ms: get_remaining_ms(self.begin.deadline),
            handler_timeout_ms: get_remaining_ms(self.begin.handler_deadline),
            request_id: self.begin.request_id.clone().unwrap_or_default(),
            ignores_statistics: true,
        }
    }

    pub(crate) fn roll_back_in_background(&mut self) {
        self.spawn_rollback(None);
    }

    /// Also has the ledger node confirm that the transaction's primary has no successor. A later
    /// request could reach another primary.
    pub(crate) fn roll_back_and_confirm_reads(&mut self) {
        // The empty key is never committed, so its lookup is only a replication barrier.
        if let Some(task) = self.spawn_rollback(Some(RequestKey::default())) {
            self.confirmation = Some(task);
        }
    }

    /// Returns true if no confirmation was requested.
    pub(crate) async fn wait_for_read_confirmation(&mut self) -> bool {
        let Some(task) = self.confirmation.take() else {
            return true;
        };
        matches!(task.await, Ok(Some(response))
            if response.failure.is_none() && response.commit_result.is_none())
    }

    fn spawn_rollback(
        &mut self,
        key: Option<RequestKey>,
    ) -> Option<JoinHandle<Option<SqlResponse>>> {
        let route = self.route.take()?;
        let (client, deadline) = (self.client.clone(), self.begin.deadline);
        let request = SqlRequest {
            end: Some(End::Rollback(SqlRollback { key })),
            ..SqlRequest::default()
        };
        let send = async move {
            timeout_at(deadline, client.send_request(&route, request))
                .await
                .ok()?
        };
        Some(tokio::runtime::Handle::try_current().ok()?.spawn(send))
    }
}

impl Drop for RemoteTransaction {
    fn drop(&mut self) {
        self.roll_back_in_background();
    }
}
