//! One stream to each ledger node, shared by all workers of a host and opened once it has an image with SQL.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use clonesafe_protocol::limits::MAX_RPC_MESSAGE_BYTES;
use clonesafe_protocol::rpc::sql_client::SqlClient as RpcClient;
use clonesafe_protocol::rpc::{SqlCall, SqlReply, SqlRequest, SqlResponse};
use clonesafe_transport::{CallMessage, CallStream, ReplicaSet};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tonic::Status;
use tonic::transport::Channel;

use crate::image_sessions::{ImageSessions, SavedSession};
use crate::startup::LEDGER_TIMEOUT;
use crate::transaction::descriptions::Descriptions;
use crate::transaction::session_code::SessionCodeScans;

const PING_INTERVAL: Duration = Duration::from_millis(100);
/// One in this many pings names the host's functions.
const PINGS_PER_FUNCTION_LIST: u64 = 5;
const MAX_LISTED_FUNCTION_COUNT: usize = 32;
/// The time to the next attempt when a stream is not open.
const REOPEN_DELAY: Duration = Duration::from_millis(100);
const OPEN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MEMBERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(250);
const SLOW_PING_DURATION: Duration = Duration::from_millis(100);
const STALLED_PING_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Health {
    /// Its transactions are given up if another node is responsive.
    Stalled,
    /// It lacks `keeps_settings_at_commit`, so its transactions are aborted.
    Outdated,
    ShuttingDown,
    /// It answers pings, but its disk or its primary does not answer.
    Degraded,
    /// New transactions prefer other nodes.
    Slow,
    Responsive,
}

type SqlStream = CallStream<SqlRequest, SqlResponse>;

/// The stream to one ledger node. It stays open while a transaction has a route over it.
struct Link {
    address: String,
    stream: Arc<SqlStream>,
    _tasks: JoinSet<()>,
}

#[derive(Default)]
struct Links {
    current: watch::Sender<Vec<(Arc<Link>, Health)>>,
    server_version: OnceLock<String>,
    /// The function of each image, oldest first. The sessions are dropped with their image.
    images: Mutex<Vec<(String, Weak<Vec<SavedSession>>)>>,
}

pub struct SqlClient {
    service: ReplicaSet,
    started: OnceLock<(Arc<Links>, JoinSet<()>)>,
    last_transaction_id: AtomicU64,
    pub(crate) descriptions: Descriptions,
    pub(crate) session_code_scans: SessionCodeScans,
}

/// A transaction lives on one ledger node.
#[derive(Clone)]
pub(crate) struct Route {
    link: Arc<Link>,
    transaction_id: u64,
}

impl SqlClient {
    pub fn new(ledger_service: ReplicaSet) -> Arc<Self> {
        Arc::new(Self {
            service: ledger_service,
            started: OnceLock::new(),
            last_transaction_id: AtomicU64::new(0),
            descriptions: Descriptions::default(),
            session_code_scans: SessionCodeScans::default(),
        })
    }

    fn get_links(&self) -> &Links {
        let start_links = || {
            // Large results must not delay the staged commits of other functions.
            let service = self.service.clone_with_new_connections();
            let (links, mut task) = (Arc::<Links>::default(), JoinSet::new());
            task.spawn(links.clone().follow_members(service));
            (links, task)
        };
        &self.started.get_or_init(start_links).0
    }

    /// Makes the ledger nodes keep backends open for the function, as long as the image has `sessions`.
    pub fn register_image(&self, function_name: &str, sessions: &ImageSessions) {
        let image = (function_name.to_owned(), Arc::downgrade(&sessions.0));
        self.get_links().images.lock().push(image);
    }

    /// Waits as long as a handshake would for a ledger node's first answer. After that answer, no handshake waits.
    pub async fn wait_for_ledger(&self) {
        let _ = timeout(LEDGER_TIMEOUT, self.get_server_version()).await;
    }

    /// Waits only until the first ledger node has answered once.
    pub(crate) async fn get_server_version(&self) -> &str {
        let links = self.get_links();
        if links.server_version.get().is_none() {
            let mut receiver = links.current.subscribe();
            let _ = receiver
                .wait_for(|_| links.server_version.get().is_some())
                .await;
        }
        links.server_version.get().map_or("", String::as_str)
    }

    /// Waits for a ledger node that is not stalled, and picks one of the most responsive, in this
    /// host's zone if possible. All of those get a share, because each has its own limit of connections.
    pub(crate) async fn choose_route(&self) -> Option<Route> {
        let mut receiver = self.get_links().current.subscribe();
        let links = receiver.wait_for(|links| links.iter().any(|link| link.1 > Health::Stalled));
        let links = links.await.ok()?;
        let replicas = self.service.list_replicas();
        let get_preference = |link: &Link| {
            let replica = (replicas.iter()).find(|item| item.location.address == link.address);
            replica.map(|replica| Reverse(replica.rank.is_in_other_zone))
        };
        let (link, _) = links
            .iter()
            .max_by_key(|link| (link.1, get_preference(&link.0), fastrand::u32(..)))?;
        Some(Route {
            link: link.clone(),
            transaction_id: 1 + self.last_transaction_id.fetch_add(1, Ordering::Relaxed),
        })
    }

    /// Returns `None` if the outcome is unknown. Dropping the future cancels the call.
    pub(crate) async fn send_request(
        &self,
        route: &Route,
        mut request: SqlRequest,
    ) -> Option<SqlResponse> {
        request.transaction_id = route.transaction_id;
        let mut receiver = self.get_links().current.subscribe();
        let is_given_up = |links: &Vec<(Arc<Link>, Health)>| {
            let own = links
                .iter()
                .find(|link| link.0.address == route.link.address);
            own.is_some_and(|link| link.1 == Health::Stalled)
                && links.iter().any(|link| link.1 == Health::Responsive)
        };
        tokio::select! {
            biased;
            result = route.link.stream.send_call(request) => result.ok()?,
            _ = receiver.wait_for(is_given_up) => None,
        }
    }
}

type Replies = BoxStream<'static, Result<(u64, SqlResponse), Status>>;

async fn open_stream(
    channel: Channel,
    calls: BoxStream<'static, SqlCall>,
) -> Result<Replies, Status> {
    let mut client = RpcClient::new(channel).max_decoding_message_size(MAX_RPC_MESSAGE_BYTES);
    let replies = client.exchange(calls).boxed().await?.into_inner();
    let convert = |reply: SqlReply| (reply.call_id, reply.response.unwrap_or_default());
    Ok(replies.map_ok(convert).boxed())
}

impl Links {
    async fn follow_members(self: Arc<Self>, service: ReplicaSet) {
        loop {
            let mut members = service.list_channels();
            self.current.send_if_modified(|links| {
                let previous_count = links.len();
                links.retain(|link| members.iter().any(|member| member.0 == link.0.address));
                members.retain(|member| links.iter().all(|link| link.0.address != member.0));
                let has_lost_member = links.len() < previous_count;
                links.extend(
                    members
                        .into_iter()
                        .map(|member| (self.start_link(member), Health::Stalled)),
                );
                has_lost_member
            });
            sleep(MEMBERSHIP_POLL_INTERVAL).await;
        }
    }

    fn start_link(self: &Arc<Self>, (address, channel): (String, Channel)) -> Arc<Link> {
        let (stream, mut tasks) = (Arc::<SqlStream>::default(), JoinSet::new());
        tasks.spawn(
            self.clone()
                .keep_stream_open(address.clone(), stream.clone(), channel),
        );
        tasks.spawn(self.clone().monitor_health(address.clone(), stream.clone()));
        Arc::new(Link {
            address,
            stream,
            _tasks: tasks,
        })
    }

    async fn keep_stream_open(
        self: Arc<Self>,
        address: String,
        stream: Arc<SqlStream>,
        channel: Channel,
    ) {
        loop {
            let open = |messages: BoxStream<'static, (u64, CallMessage<_>)>| {
                let calls = messages.map(|(call_id, message)| SqlCall {
                    call_id,
                    request: message.into_request(),
                });
                open_stream(channel.clone(), calls.boxed()).map_ok(|responses| (responses, false))
            };
            stream.run_stream(open).await;
            self.set_health(&address, Health::Stalled);
            sleep(REOPEN_DELAY).await;
        }
    }

    async fn monitor_health(self: Arc<Self>, address: String, stream: Arc<SqlStream>) {
        for ping_index in 0_u64.. {
            let mut request = SqlRequest::default();
            if ping_index.is_multiple_of(PINGS_PER_FUNCTION_LIST) {
                request.loaded_function_names = self.list_function_names();
            }
            let mut ping = std::pin::pin!(stream.send_call(request));
            let mut result = timeout(SLOW_PING_DURATION, &mut ping).await;
            if result.is_err() {
                self.set_health(&address, Health::Slow);
                result = timeout(STALLED_PING_DURATION, &mut ping).await;
            }
            if result.is_err() {
                self.set_health(&address, Health::Stalled);
                result = Ok(ping.await);
            }
            if let Ok(Ok(Some(response))) = result {
                self.server_version.get_or_init(|| response.server_version);
                let health = match response.is_shutting_down {
                    _ if !response.keeps_settings_at_commit => Health::Outdated,
                    true => Health::ShuttingDown,
                    false if response.is_commit_path_stalled => Health::Degraded,
                    false => Health::Responsive,
                };
                self.set_health(&address, health);
                sleep(PING_INTERVAL).await;
            } else {
                sleep(OPEN_POLL_INTERVAL).await;
            }
        }
    }

    fn list_function_names(&self) -> Vec<String> {
        let mut images = self.images.lock();
        images.retain(|(_, sessions)| sessions.strong_count() > 0);
        let names = images.iter().rev().map(|(name, _)| name.clone());
        names.take(MAX_LISTED_FUNCTION_COUNT).collect()
    }

    fn set_health(&self, address: &str, health: Health) {
        self.current.send_if_modified(|links| {
            let link = links.iter_mut().find(|link| link.0.address == address);
            link.is_some_and(|link| std::mem::replace(&mut link.1, health) != health)
        });
    }
}
