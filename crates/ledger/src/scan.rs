//! Pages through the committed requests for the audit. Each page is a short statement of its own,
//! so a slow reader holds neither a connection nor a snapshot.

use std::time::{Duration, SystemTime};

use clonesafe_database::{Database, Keys, Row, parameters};
use clonesafe_protocol::keys::KeyRing;
use clonesafe_protocol::rpc::{
    CommittedEntry, CommittedRequest, ScanRequestsRequest, ScanRequestsResponse, StoredResponse,
};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tonic::Status;

const PAGE_ROW_COUNT: i32 = 2000;
const PAGE_BYTES: i64 = 2 * 1024 * 1024;
const PAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// Finding the bounds takes an index probe for each second outside the range.
const BOUNDS_TIMEOUT: Duration = Duration::from_secs(300);
/// Each of these queries takes a core of the primary, and a connection of the node's pool.
const CONCURRENT_PAGE_COUNT: usize = 3;

pub(crate) type Pages = BoxStream<'static, Result<ScanRequestsResponse, Status>>;

/// The retention tick and the commit time, by which an index orders the requests.
type Position = (i32, SystemTime);

#[derive(Clone)]
struct Scan {
    database: Database,
    keys: Keys,
    range: ScanRequestsRequest,
}

/// Returns, in no order, at least every request of `range` that was acknowledged before the call.
pub(crate) fn scan_requests(database: Database, keys: Keys, range: ScanRequestsRequest) -> Pages {
    let scan = Scan {
        database,
        keys,
        range,
    };
    let segments = stream::try_unfold((scan, None), |(scan, remainder)| async move {
        let remainder = match remainder {
            None => scan.find_bounds().await?,
            remainder => remainder,
        };
        let Some([after, until]) = remainder.filter(|[after, until]| after < until) else {
            return Ok::<_, Status>(None);
        };
        let end = scan.find_segment_end(after).await?;
        let end = end.map_or(until, |end| end.min(until));
        let pages = scan.clone().read_segment(after, end);
        Ok(Some((pages, (scan, Some([end, until])))))
    });
    segments
        .try_flatten_unordered(CONCURRENT_PAGE_COUNT)
        .boxed()
}

impl Scan {
    /// Returns the position before the first request of the range, and that of its last.
    async fn find_bounds(&self) -> Result<Option<[Position; 2]>, Status> {
        let sql =
            "SELECT * FROM clonesafe.find_scan_bounds($1, $2) AS bounds WHERE bounds IS NOT NULL";
        let [start_time, end_time] = self.range.get_start_and_end_time();
        let parameters = parameters![start_time, end_time];
        let query = self.database.query_rows(sql, parameters, BOUNDS_TIMEOUT);
        let get_bounds = |row: &Row| [0, 2].map(|index| (row.get(index), row.get(index + 1)));
        Ok(query.await?.first().map(get_bounds))
    }

    /// Reads only the index.
    async fn find_segment_end(&self, after: Position) -> Result<Option<Position>, Status> {
        let sql = "SELECT retention_tick, committed_at FROM clonesafe.requests
            WHERE (retention_tick, committed_at) > ($1, $2) ORDER BY 1, 2 OFFSET $3::integer LIMIT 1";
        let parameters = parameters![after.0, after.1, PAGE_ROW_COUNT - 1];
        let query = self.database.query_rows(sql, parameters, PAGE_TIMEOUT);
        Ok(query.await?.first().map(get_position))
    }

    /// A segment is one page, unless its responses exceed `PAGE_BYTES`.
    fn read_segment(self, after: Position, until: Position) -> Pages {
        let pages = stream::try_unfold((self, after), move |(scan, after)| async move {
            if after == until {
                return Ok(None);
            }
            let sql = "SELECT * FROM clonesafe.scan_requests($1, $2, $3, $4, $5, $6)";
            let parameters = parameters![
                after.0,
                after.1,
                until.0,
                until.1,
                PAGE_ROW_COUNT,
                PAGE_BYTES
            ];
            let query = scan.database.query_rows(sql, parameters, PAGE_TIMEOUT);
            let rows = query.await?;
            let end = rows.last().map_or(until, get_position);
            let (keys, range) = (scan.keys.get_ring(), scan.range);
            let page = tokio::task::spawn_blocking(move || decode_page(&keys, range, &rows)).await;
            let page = page.map_err(|error| Status::internal(error.to_string()))??;
            Ok(Some((page, (scan, end))))
        });
        pages.boxed()
    }
}

/// After a jump of the database's clock, `rows` can have times outside `range`.
fn decode_page(
    keys: &KeyRing,
    range: ScanRequestsRequest,
    rows: &[Row],
) -> Result<ScanRequestsResponse, Status> {
    let [start_time, end_time] = range.get_start_and_end_time();
    let rows = rows.iter().filter(|row| {
        let commit_time = Some(get_position(row).1);
        start_time <= commit_time && (end_time.is_none() || commit_time < end_time)
    });
    let requests = rows.map(|row| decode_request(keys, row));
    Ok(ScanRequestsResponse {
        requests: requests.collect::<Result<_, _>>()?,
    })
}

fn get_position(row: &Row) -> Position {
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
        entry_count: row.get::<_, i32>("entry_count").cast_unsigned(),
        entries: entry_indexes
            .into_iter()
            .zip(entry_generations)
            .map(build_entry)
            .collect(),
    })
}
