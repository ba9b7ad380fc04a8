//! Pages through the committed requests for the audit. Each page is a short statement of its own,
//! so a slow reader holds neither a connection nor a snapshot.

use std::time::{Duration, SystemTime};

use clonesafe_database::{Database, Keys, Row, parameters};
use clonesafe_protocol::keys::KeyRing;
use clonesafe_protocol::rpc::{
    CommittedEntry, CommittedRequest, ScanRequestsRequest, ScanRequestsResponse, StoredResponse,
};
use clonesafe_protocol::time::convert_to_unix_ms;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tonic::Status;

const PAGE_ROW_COUNT: i32 = 2000;
const PAGE_BYTES: i64 = 2 * 1024 * 1024;
const PAGE_TIMEOUT: Duration = Duration::from_secs(60);
const RANGE_TIMEOUT: Duration = Duration::from_secs(300);

pub(crate) type Pages = BoxStream<'static, Result<ScanRequestsResponse, Status>>;

/// Returns at least every request of `range` that was acknowledged before the call.
pub(crate) async fn scan_requests(
    database: Database,
    keys: Keys,
    range: ScanRequestsRequest,
) -> Result<Pages, Status> {
    let sql = "SELECT retention_tick, committed_at FROM clonesafe.unexpired_requests
        ORDER BY 1 DESC, 2 DESC LIMIT 1";
    let last_rows = database.query_rows(sql, parameters![], PAGE_TIMEOUT);
    let Some(last_position) = last_rows.await?.first().map(get_position) else {
        return Ok(stream::empty().boxed());
    };
    let find_pages = async move {
        let [start_time, end_time] = range.get_time_range();
        let sql = "SELECT * FROM clonesafe.find_tick_range($1, $2) WHERE last_tick IS NOT NULL";
        let rows = database.query_rows(sql, parameters![start_time, end_time], RANGE_TIMEOUT);
        Ok::<_, Status>(rows.await?.first().map_or(stream::empty().boxed(), |row| {
            let start = (row.get("first_tick"), SystemTime::UNIX_EPOCH);
            let until = last_position.min((row.get("last_tick"), end_time));
            read_pages(database, keys, [start, until], [start_time, end_time])
        }))
    };
    Ok(stream::once(find_pages).try_flatten().boxed())
}

fn read_pages(
    database: Database,
    keys: Keys,
    [start, until]: [(i32, SystemTime); 2],
    [start_time, end_time]: [SystemTime; 2],
) -> Pages {
    let pages = stream::try_unfold(start, move |after| {
        let (database, keys) = (database.clone(), keys.clone());
        async move {
            let sql = "SELECT * FROM clonesafe.scan_requests($1, $2, $3, $4, $5, $6)";
            let parameters = parameters![
                after.0,
                after.1,
                until.0,
                until.1,
                PAGE_ROW_COUNT,
                PAGE_BYTES
            ];
            let rows = database.query_rows(sql, parameters, PAGE_TIMEOUT).await?;
            let Some(last_row) = rows.last() else {
                return Ok(None);
            };
            let keys = keys.get_ring();
            let is_in_range = |row: &&Row| (start_time..end_time).contains(&get_position(row).1);
            let requests = rows
                .iter()
                .filter(is_in_range)
                .map(|row| decode_request(&keys, row));
            let page = ScanRequestsResponse {
                requests: requests.collect::<Result<_, _>>()?,
            };
            Ok(Some((page, get_position(last_row))))
        }
    });
    pages.boxed()
}

/// Returns the position of a request in the order of the scan.
fn get_position(row: &Row) -> (i32, SystemTime) {
    (row.get("retention_tick"), row.get("committed_at"))
}

fn decode_request(keys: &KeyRing, row: &Row) -> Result<CommittedRequest, Status> {
    let (function_name, request_id) = (row.get("function_name"), row.get("request_id"));
    let body = keys
        .decrypt_response(function_name, request_id, row.get("encrypted_response"))
        .map_err(|error| {
            Status::data_loss(format!("request {request_id} of {function_name}: {error}"))
        })?;
    let entry_indexes: Vec<i32> = row.get("entry_indexes");
    let entry_generations: Vec<i64> = row.get("entry_generations");
    let build_entry = |(index, generation): (i32, i64)| CommittedEntry {
        entry_index: index.cast_unsigned(),
        generation: generation.cast_unsigned(),
    };
    Ok(CommittedRequest {
        function_name: function_name.to_owned(),
        request_id: request_id.to_owned(),
        response: Some(StoredResponse {
            generation: row.get::<_, i64>("generation").cast_unsigned(),
            version_id: row.get::<_, i64>("version_id").cast_unsigned(),
            is_cold_start: row.get("is_cold_start"),
            body: body.into(),
            ..StoredResponse::default()
        }),
        committed_at_unix_ms: convert_to_unix_ms(row.get("committed_at")),
        entry_count: row.get::<_, i32>("entry_count").cast_unsigned(),
        entries: entry_indexes
            .into_iter()
            .zip(entry_generations)
            .map(build_entry)
            .collect(),
    })
}
