//! Passes reservations of unique values between cells, whose nodes trust only their own cell's.

use std::sync::Arc;
use std::time::Duration;

use clonesafe_invoke::InvokePath;
use clonesafe_protocol::rpc::reservations_client::ReservationsClient;
use clonesafe_protocol::rpc::reservations_server::Reservations;
use clonesafe_protocol::rpc::{ReserveValuesRequest, ReserveValuesResponse};
use clonesafe_transport::{Role, authorize_peer};
use tonic::{Request, Response, Status};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

pub struct ReservationRelay(pub Arc<InvokePath>);

#[tonic::async_trait]
impl Reservations for ReservationRelay {
    async fn reserve_values(
        &self,
        request: Request<ReserveValuesRequest>,
    ) -> Result<Response<ReserveValuesResponse>, Status> {
        authorize_peer(&request, Role::Ledger)?;
        let request = request.into_inner();
        let cell = self.0.cells.get(request.cell_index as usize);
        let cell = cell.ok_or_else(|| Status::invalid_argument("cell_index names no cell"))?;
        let call = cell.ledger.call_any_replica(CALL_TIMEOUT, |channel| {
            let request = request.clone();
            async move {
                ReservationsClient::new(channel)
                    .reserve_values(request)
                    .await
            }
        });
        // After UNAVAILABLE, the caller would avoid this gateway, which is not at fault.
        let response = call
            .await
            .map_err(|status| Status::aborted(status.message()))?;
        Ok(Response::new(response.into_inner()))
    }
}
