//! Open-loop load on the lease and ledger services, from protocol-level hosts in this process.
//!
//! `cargo bench -p clonesafe-ledger -- DATABASE_URL COMMITS_PER_SECOND GRANTS_PER_SECOND SECONDS`
//!
//! Each host has its own certificate, connections and renewals, and each call carries one item.
//! Every commit has a random request ID, three random unique values and three SDK IDs, and is preceded
//! by a lookup, as behind a gateway. Latency counts from the scheduled send time.
//! Use a database that no cluster uses.

#![cfg(test)]

#[allow(dead_code, unused_imports)]
#[path = "../tests/services/harness/mod.rs"]
mod harness;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use clonesafe_protocol::rpc::ledger_client::LedgerClient;
use clonesafe_protocol::rpc::{
    CommitStatus, HostLease, LookupRequest, LookupResult, RenewHostRequest,
};
use clonesafe_test_support::raise_descriptor_limit;
use clonesafe_transport::Role;
use futures::{StreamExt, stream};
use hdrhistogram::Histogram;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};
use tonic::transport::Channel;

use harness::{Host, Services, Sql, Worker};

const HOST_COUNT: usize = 1000;
const GATEWAY_COUNT: usize = 16;
/// Each host has this many workers that commit, and as many slots again for new workers.
const WORKER_COUNT: u32 = 150;
const RESPONSE_BYTES: usize = 600;
const WINDOW: Duration = Duration::from_secs(10);

struct LoadHost {
    /// Replaced by each renewal, for its new credential key.
    host: watch::Receiver<Arc<Host>>,
    workers: Vec<Worker>,
    ledger_index: usize,
    grant_count: AtomicU64,
}

/// The scheduled send time of a call, and its latency.
type Sample = (Instant, Duration);

impl LoadHost {
    async fn start_host(services: &Services, index: usize, renewals: mpsc::Sender<Sample>) -> Self {
        let host = services.start_host(&format!("host-{index}")).await;
        let slots = Vec::from_iter((0..WORKER_COUNT).map(|slot_index| (slot_index, 1)));
        let workers = host.grant_slots(&slots, 0).await.unwrap();
        // Opens the connection.
        host.commit_batch(index % 2, Vec::new()).await.unwrap();
        let (sender, receiver) = watch::channel(Arc::new(host));
        tokio::spawn(renew_lease(sender, renewals));
        Self {
            host: receiver,
            workers,
            ledger_index: index % 2,
            grant_count: AtomicU64::new(0),
        }
    }

    async fn commit_request(&self, mut gateway: LedgerClient<Channel>) {
        let host = Arc::clone(&self.host.borrow());
        let request_id = format!("{:032x}", fastrand::u128(..));
        let worker = pick_unevenly(&self.workers);
        let mut item = host.build_item(worker, &request_id);
        let sdk_prefix = format!("{:016x}{:016x}", worker.claims.generation, fastrand::u8(..));
        let values = [0; 3].map(|_| {
            format!(
                r#""{:x}", "{sdk_prefix}{:016x}""#,
                fastrand::u128(..),
                fastrand::u64(..)
            )
        });
        let body = format!("[{:RESPONSE_BYTES$}]", values.join(", "));
        item.response.as_mut().unwrap().body = body.into();
        item.unique_fields = (0..6).map(|index| format!("/{index}")).collect();
        let keys = vec![item.key.clone().unwrap()];
        let lookups = gateway
            .lookup(LookupRequest {
                keys,
                defers_large_responses: true,
            })
            .await
            .unwrap();
        assert_eq!(lookups.into_inner().results, [LookupResult::default()]);
        let results = host.commit_batch(self.ledger_index, vec![item]).await;
        assert_eq!(results.unwrap()[0].status(), CommitStatus::Committed);
    }

    async fn grant_slot(&self) {
        let host = Arc::clone(&self.host.borrow());
        let sequence = self.grant_count.fetch_add(1, Ordering::Relaxed);
        let slot_index = WORKER_COUNT + u32::try_from(sequence).unwrap() % WORKER_COUNT;
        let worker = host.start_worker(slot_index, sequence).await;
        assert!(worker.claims.generation > 0);
    }
}

async fn renew_lease(hosts: watch::Sender<Arc<Host>>, samples: mpsc::Sender<Sample>) {
    let mut host = Host::clone(&hosts.borrow());
    let mut request = RenewHostRequest::default();
    sleep(Duration::from_millis(fastrand::u64(..1000))).await;
    while !hosts.is_closed() {
        let send_time = Instant::now();
        let lease = host.send_renewal(request.clone()).await.unwrap();
        let _ = samples.send((send_time, send_time.elapsed())).await;
        if let Some(update) = &lease.catalog_update {
            request.catalog_digest = update.digest.clone();
        }
        host.lease = HostLease {
            catalog_update: None,
            ..lease
        };
        hosts.send_replace(Arc::new(host.clone()));
        sleep_until(send_time + Duration::from_secs(1)).await;
    }
}

/// Squaring makes the first items far busier than the rest.
fn pick_unevenly<T>(items: &[T]) -> &T {
    &items[fastrand::usize(..items.len()).pow(2) / items.len()]
}

async fn measure_calls<Call>(rate: u32, seconds: u32, start_call: impl Fn() -> Call) -> Vec<Sample>
where
    Call: Future<Output = ()> + Send + 'static,
{
    let start_time = Instant::now();
    let (sender, mut receiver) = mpsc::unbounded_channel();
    for call_index in 0..rate * seconds {
        let send_time = start_time + Duration::from_secs(1) * call_index / rate;
        if send_time > Instant::now() {
            sleep_until(send_time).await;
        }
        let (call, sender) = (start_call(), sender.clone());
        tokio::spawn(async move {
            call.await;
            sender.send((send_time, send_time.elapsed())).unwrap();
        });
    }
    drop(sender);
    let samples: Vec<_> = stream::poll_fn(|context| receiver.poll_recv(context))
        .collect()
        .await;
    assert_eq!(samples.len(), (rate * seconds) as usize, "calls failed");
    samples
}

fn print_latencies(name: &str, start_time: Instant, samples: &[Sample]) {
    let mut total = Histogram::<u64>::new(3).unwrap();
    let mut windows = Vec::new();
    for (send_time, latency) in samples.iter().filter(|sample| sample.0 >= start_time) {
        let window_index = (*send_time - start_time).as_secs() / WINDOW.as_secs();
        let window_index = usize::try_from(window_index).unwrap();
        if windows.len() <= window_index {
            windows.resize(window_index + 1, Histogram::new_from(&total));
        }
        let latency_us = latency.as_micros().try_into().unwrap();
        total.record(latency_us).unwrap();
        windows[window_index].record(latency_us).unwrap();
    }
    let get_ms = |histogram: &Histogram<u64>, rank| histogram.value_at_quantile(rank) as f64 / 1e3;
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|rank| get_ms(&total, rank));
    let window_p99s = Vec::from_iter(windows.iter().map(|window| get_ms(window, 0.99)));
    println!(
        "{name}: {} calls, p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms; \
         p99 of each {WINDOW:?}: {window_p99s:.0?}",
        total.len()
    );
}

#[tokio::main]
async fn main() {
    let arguments = std::env::args().skip(1);
    let arguments = Vec::from_iter(arguments.filter(|argument| argument != "--bench"));
    let [url, commit_rate, grant_rate, seconds] = arguments.as_slice() else {
        return eprintln!("arguments: DATABASE_URL COMMITS_PER_SECOND GRANTS_PER_SECOND SECONDS");
    };
    let [commit_rate, grant_rate, seconds] =
        [commit_rate, grant_rate, seconds].map(|number| number.parse::<u32>().unwrap());
    raise_descriptor_limit();

    let services = Services::start_nodes(url, clonesafe_lease::DEFAULT_LEASE_TTL).await;
    let (renewal_sender, mut renewal_receiver) = mpsc::channel(HOST_COUNT);
    let renewals = stream::poll_fn(move |context| renewal_receiver.poll_recv(context));
    let renewals = tokio::spawn(renewals.collect::<Vec<_>>());
    let hosts = stream::iter(0..HOST_COUNT)
        .map(|index| LoadHost::start_host(&services, index, renewal_sender.clone()));
    let hosts: Vec<_> = hosts.buffered(32).map(Arc::new).collect().await;
    let connect_gateway = |index| services.connect_ledger(Role::Gateway, "gateway", index % 2);
    let gateways = Vec::from_iter((0..GATEWAY_COUNT).map(connect_gateway));
    // A new session for each count, so that the run can span a failover.
    let count_rows = async |source| Sql::open_connection(url).await.count_rows(source).await;
    let initial_entry_count = count_rows("clonesafe.ledger_entries").await;
    let wal_query = "SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint";
    let get_wal_offset = async || {
        Sql::open_connection(url)
            .await
            .query_number(wal_query)
            .await
    };
    let initial_wal_offset = get_wal_offset().await;

    let start_time = Instant::now();
    let commits = measure_calls(commit_rate, seconds, || {
        let host = Arc::clone(pick_unevenly(&hosts));
        let gateway = gateways[fastrand::usize(..GATEWAY_COUNT)].clone();
        async move { host.commit_request(gateway).await }
    });
    let grants = measure_calls(grant_rate, seconds, || {
        let host = Arc::clone(pick_unevenly(&hosts));
        async move { host.grant_slot().await }
    });
    let (commits, grants) = tokio::join!(commits, grants);

    let live_count = count_rows("clonesafe.slots WHERE generation IS NOT NULL").await;
    let entry_count = count_rows("clonesafe.ledger_entries").await - initial_entry_count;
    assert_eq!(entry_count, 2 * i64::from(commit_rate * seconds));
    drop((hosts, renewal_sender));
    print_latencies("lookup and commit", start_time, &commits);
    print_latencies("grant", start_time, &grants);
    print_latencies("renewal", start_time, &renewals.await.unwrap());
    let wal_bytes = get_wal_offset().await - initial_wal_offset;
    println!(
        "{} bytes of WAL for each commit",
        wal_bytes / i64::from(commit_rate * seconds).max(1)
    );
    println!("{HOST_COUNT} hosts hold {live_count} generations");
}
