//! The connection to one host process, its load and its health.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use clonesafe_database::HostRoute;
use clonesafe_faults::is_injected;
use clonesafe_protocol::SPECULATION_METADATA_KEY;
use clonesafe_protocol::limits::MAX_RPC_MESSAGE_BYTES;
use clonesafe_protocol::rpc::host_client::HostClient;
use clonesafe_protocol::rpc::{
    InvokeCall, InvokeRequest, InvokeResponse, InvokeResult, PingRequest,
};
use clonesafe_transport::{Backoff, CallMessage, CallStream};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use tonic::transport::Channel;

/// A host that has calls in flight and sends no response for this long is pinged.
const SILENCE_INTERVAL: Duration = Duration::from_millis(50);
/// A host that then stays silent for this many more intervals is unresponsive. Counting intervals
/// instead of time keeps a stall of the gateway itself from being blamed on a host.
const PING_INTERVAL_COUNT: usize = 2;
/// A remote host gets twice its round-trip time in addition. A longer sample is a stall.
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_millis(300);
/// Pings that only measure a remote host's round-trip time. The first one includes the handshake.
const CALIBRATION_PING_COUNT: usize = 3;
const PING_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_PROBE_DELAY: Duration = Duration::from_millis(250);
/// After a shorter silence, a host still has its workers and needs no warm-up.
const MIN_OUTAGE: Duration = Duration::from_secs(1);
const STREAM_REOPEN_DELAY: Duration = Duration::from_secs(1);

pub type InvokeStream = CallStream<InvokeRequest, InvokeResponse>;

/// Identifies one epoch of one host within this process.
pub type HostKey = u64;

pub struct Host {
    key: HostKey,
    address: String,
    zone: String,
    channel: Channel,
    health: Arc<Health>,
    pub stream: Arc<InvokeStream>,
    _tasks: [AbortOnDropHandle<()>; 2],
}

#[derive(Default)]
struct Health {
    host_id: String,
    /// Whether the gateway has a zone, and the host is outside it.
    is_remote: bool,
    /// Of the fastest ping of a remote host.
    round_trip_time: Mutex<Option<Duration>>,
    /// As of the last response or ping.
    queue_delay_us: AtomicU32,
    call_count: AtomicUsize,
    has_responded: AtomicBool,
    /// As of the last answered ping.
    is_ledger_unreachable: AtomicBool,
    unresponsive_since: Mutex<Option<Instant>>,
    recovery_time: Mutex<Option<Instant>>,
    monitor_wakeup: Notify,
}

/// Counts as load on its host, and keeps the host monitored, until it is dropped.
pub struct HostCall(Arc<Host>);

impl Host {
    /// Connects in the background, so that the first dispatch finds an open connection.
    pub fn spawn_connection(record: &HostRoute, gateway_zone: &str, channel: Channel) -> Arc<Self> {
        static NEXT_KEY: AtomicU64 = AtomicU64::new(0);
        let health = Arc::new(Health {
            host_id: record.host_id.clone(),
            is_remote: !gateway_zone.is_empty() && record.zone != gateway_zone,
            ..Health::default()
        });
        let monitor = tokio::spawn(monitor_host(Arc::clone(&health), channel.clone()));
        let stream = Arc::<InvokeStream>::default();
        let stream_task = tokio::spawn(keep_stream_open(Arc::clone(&stream), channel.clone()));
        Arc::new(Self {
            key: NEXT_KEY.fetch_add(1, Relaxed),
            address: record.address.clone(),
            zone: record.zone.clone(),
            channel,
            health,
            stream,
            _tasks: [monitor, stream_task].map(AbortOnDropHandle::new),
        })
    }

    pub fn get_key(&self) -> HostKey {
        self.key
    }

    pub fn get_id(&self) -> &str {
        &self.health.host_id
    }

    pub fn get_address(&self) -> &str {
        &self.address
    }

    /// Returns an empty string for a host without a zone.
    pub fn get_zone(&self) -> &str {
        &self.zone
    }

    pub fn is_remote(&self) -> bool {
        self.health.is_remote
    }

    pub fn get_round_trip_time(&self) -> Duration {
        self.health.get_round_trip_time()
    }

    /// A report is stale once the host has none of this gateway's calls, because no ping renews it.
    pub fn get_queue_delay(&self) -> Duration {
        match self.get_call_count() {
            0 => Duration::ZERO,
            _ => Duration::from_micros(self.health.queue_delay_us.load(Relaxed).into()),
        }
    }

    pub fn record_queue_delay(&self, delay_us: u32) {
        self.health.queue_delay_us.store(delay_us, Relaxed);
    }

    pub fn get_channel(&self) -> &Channel {
        &self.channel
    }

    pub fn create_client(&self) -> HostClient<Channel> {
        create_client(self.channel.clone())
    }

    pub fn start_call(self: &Arc<Self>) -> HostCall {
        if self.health.call_count.fetch_add(1, Relaxed) == 0 {
            self.record_queue_delay(0);
            self.health.monitor_wakeup.notify_one();
        }
        HostCall(Arc::clone(self))
    }

    pub fn get_call_count(&self) -> usize {
        self.health.call_count.load(Relaxed)
    }

    pub fn is_responsive(&self) -> bool {
        self.health.is_responsive()
    }

    pub fn get_unresponsive_duration(&self) -> Option<Duration> {
        let since = *self.health.unresponsive_since.lock();
        since.map(|time| time.elapsed())
    }

    /// Returns when the host's last outage ended.
    pub fn get_recovery_time(&self) -> Option<Instant> {
        *self.health.recovery_time.lock()
    }

    pub fn record_response(&self) {
        self.health.record_response();
    }

    /// The host gets no dispatch until it answers a ping and reaches a ledger node.
    pub fn record_disconnection(&self) {
        self.health.record_failure();
        self.health.monitor_wakeup.notify_one();
    }
}

impl HostCall {
    pub fn get_host(&self) -> &Arc<Host> {
        &self.0
    }
}

impl Drop for HostCall {
    fn drop(&mut self) {
        self.0.health.call_count.fetch_sub(1, Relaxed);
    }
}

impl Health {
    fn get_round_trip_time(&self) -> Duration {
        self.round_trip_time.lock().unwrap_or_default()
    }

    fn record_round_trip(&self, duration: Duration) {
        if self.is_remote {
            let mut minimum = self.round_trip_time.lock();
            *minimum = Some(minimum.unwrap_or(MAX_ROUND_TRIP_TIME).min(duration));
        }
    }

    fn is_responsive(&self) -> bool {
        self.unresponsive_since.lock().is_none()
    }

    fn record_response(&self) {
        self.has_responded.store(true, Relaxed);
        let unresponsive_since = self.unresponsive_since.lock().take();
        if let Some(time) = unresponsive_since {
            if time.elapsed() >= MIN_OUTAGE {
                *self.recovery_time.lock() = Some(Instant::now());
            }
            tracing::info!(host_id = self.host_id, "host is responsive again");
        }
    }

    fn record_failure(&self) {
        let mut since = self.unresponsive_since.lock();
        if since.is_none() && !is_injected("ignore_host_failure") {
            *since = Some(Instant::now());
            drop(since);
            tracing::info!(host_id = self.host_id, "host is unresponsive");
        }
    }

    /// Sleeps for `interval_count` intervals, and returns whether no response arrived meanwhile.
    async fn detect_silence(&self, interval_count: usize) -> bool {
        self.has_responded.store(false, Relaxed);
        for _ in 0..interval_count {
            sleep(SILENCE_INTERVAL).await;
        }
        !self.has_responded.load(Relaxed)
    }
}

fn create_client(channel: Channel) -> HostClient<Channel> {
    HostClient::new(channel).max_decoding_message_size(MAX_RPC_MESSAGE_BYTES)
}

async fn keep_stream_open(stream: Arc<InvokeStream>, channel: Channel) {
    loop {
        let client = create_client(channel.clone());
        let open = |messages: BoxStream<'static, _>| {
            let calls = messages.map(encode_call);
            open_stream(client, calls.boxed())
        };
        stream.run_stream(open).await;
        sleep(STREAM_REOPEN_DELAY).await;
    }
}

fn encode_call((call_id, message): (u64, CallMessage<InvokeRequest>)) -> InvokeCall {
    let mut call = InvokeCall {
        call_id,
        ..InvokeCall::default()
    };
    match message {
        CallMessage::Start(request) => call.request = Some(request),
        CallMessage::Speculate(request) => call.speculative_request = Some(request),
        CallMessage::Confirm => call.is_confirmation = true,
        CallMessage::Cancel => {}
    }
    call
}

async fn open_stream(
    mut client: HostClient<Channel>,
    calls: BoxStream<'static, InvokeCall>,
) -> Result<
    (
        BoxStream<'static, Result<(u64, InvokeResponse), Status>>,
        bool,
    ),
    Status,
> {
    let response = client.invoke_many(calls).boxed().await?;
    let accepts_speculation = response.metadata().contains_key(SPECULATION_METADATA_KEY);
    let convert = |result: InvokeResult| (result.call_id, result.response.unwrap_or_default());
    Ok((
        response.into_inner().map_ok(convert).boxed(),
        accepts_speculation,
    ))
}

/// Sends nothing to a host that is idle or that answers its calls.
async fn monitor_host(health: Arc<Health>, channel: Channel) {
    let mut client = HostClient::new(channel);
    for _ in 0..CALIBRATION_PING_COUNT {
        if !health.is_remote || !ping_host(&health, &mut client).await {
            break;
        }
    }
    loop {
        let mut backoff = Backoff::new(SILENCE_INTERVAL, MAX_PROBE_DELAY);
        while !ping_host(&health, &mut client).await {
            health.record_failure();
            backoff.wait_for_retry().await;
        }
        health.record_response();
        while health.is_responsive() {
            if health.call_count.load(Relaxed) == 0 {
                health.monitor_wakeup.notified().await;
            } else if health.detect_silence(1).await && health.call_count.load(Relaxed) > 0 {
                break;
            }
        }
    }
}

async fn ping_host(health: &Health, client: &mut HostClient<Channel>) -> bool {
    let start_time = Instant::now();
    let distance_interval_count =
        (health.get_round_trip_time() * 2).as_millis() / SILENCE_INTERVAL.as_millis();
    let interval_count =
        PING_INTERVAL_COUNT + usize::try_from(distance_interval_count).unwrap_or(0);
    let mut ping = std::pin::pin!(timeout(PING_TIMEOUT, client.ping(PingRequest::default())));
    loop {
        tokio::select! {
            biased;
            result = &mut ping => {
                let Ok(Ok(response)) = result else { return false };
                health.record_round_trip(start_time.elapsed());
                health.queue_delay_us.store(response.get_ref().queue_delay_us, Relaxed);
                let is_ledger_unreachable = response.get_ref().is_ledger_unreachable;
                let was_unreachable = health.is_ledger_unreachable.swap(is_ledger_unreachable, Relaxed);
                if is_ledger_unreachable && !was_unreachable {
                    tracing::warn!(host_id = health.host_id, "host reaches no ledger node");
                }
                return !is_ledger_unreachable;
            }
            is_silent = health.detect_silence(interval_count) => {
                if is_silent {
                    health.record_failure();
                }
            }
        }
    }
}
