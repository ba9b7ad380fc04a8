//! Exchanges statuses between members in authenticated UDP datagrams.
//!
//! A member requests each peer's status at a fixed rate, and a response repeats its request. So a
//! status has a known maximum age, a replayed datagram is useless, and no retransmission timer
//! delays the first exchange after a partition. A member whose state changes answers each peer's last
//! request again, so that an election's message takes half a round trip.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, MissedTickBehavior};

use super::config::{MemberConfig, ReplicationConfig, list_generations};
use super::proposal::{Precondition, list_peer_indexes};
use crate::election::{Generations, MEMBER_COUNT, Status, Statuses};
use crate::error::{IoContext, Result};

const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// The age at which a member counts as unreachable.
const MAX_STATUS_AGE: Duration = Duration::from_millis(1500);
/// For each response, so that the estimate follows the network's delay and not a peer's pause.
const MAX_ROUND_TRIP_INCREASE: Duration = Duration::from_millis(2);
const MAX_DATAGRAM_BYTES: usize = 4096;

/// A member's status, and the identity of its database.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Report {
    pub(super) status: Status,
    /// Differs between databases, and between the histories before and after an accepted loss.
    #[serde(rename = "system_id")]
    pub(super) database_id: Option<u64>,
    #[serde(default)]
    pub(super) has_had_data: bool,
    /// False for a member of release 0.2.0, which leaves that to Patroni.
    #[serde(default)]
    pub(super) controls_server: bool,
    /// Only members of release 0.2.0 read it.
    #[serde(default)]
    pub(super) etcd_epoch: u64,
    /// The member has fenced each machine of an earlier generation.
    #[serde(default)]
    pub(super) generations: Generations,
    #[serde(default)]
    pub(super) zone: Option<String>,
    /// Whether this member has a recent status of each other one. The heartbeat sets it in each response.
    #[serde(default)]
    pub(super) reachable_members: [bool; MEMBER_COUNT],
}

/// The recent report of each member that is reachable, by member index.
pub(super) type Reports = [Option<Report>; MEMBER_COUNT];

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Datagram {
    Message(Message),
    Replacement(Replacement),
}

/// Answers a message whose sender does not know of this machine, or with `precondition` proposes it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Replacement {
    pub(super) member_index: usize,
    pub(super) member: MemberConfig,
    /// Release 0.3.0 ignores it.
    #[serde(default)]
    pub(super) precondition: Option<Precondition>,
}

/// A request, or with `report` its response.
#[derive(Clone, Serialize, Deserialize)]
struct Message {
    session_id: u64,
    /// When the request was sent, from the start of its session.
    request_time: Duration,
    report: Option<Report>,
    /// Orders the responses to one request.
    #[serde(default)]
    response_index: u64,
    /// The newest generations of which the sender knows. `None` for release 0.2.0.
    #[serde(default)]
    generations: Option<Generations>,
}

/// A member's latest response.
#[derive(Clone)]
struct Response {
    request_time: Instant,
    response_index: u64,
    report: Report,
    round_trip: Duration,
}

pub(super) struct Heartbeat {
    socket: UdpSocket,
    key: [u8; blake3::KEY_LEN],
    own_address: SocketAddr,
    /// The newest machine of each member of which anyone has told.
    members: watch::Sender<[MemberConfig; MEMBER_COUNT]>,
    session_id: u64,
    session_start: Instant,
    responses: Mutex<[Option<Response>; MEMBER_COUNT]>,
    state_change: Notify,
}

impl Heartbeat {
    pub(super) async fn bind(config: &ReplicationConfig, address: SocketAddr) -> Result<Self> {
        Ok(Self {
            socket: UdpSocket::bind(address)
                .await
                .with_path("bind", address.to_string())?,
            key: blake3::derive_key("clonesafe heartbeat 1", config.heartbeat_secret.as_bytes()),
            own_address: address,
            members: watch::Sender::new(config.members.clone()),
            session_id: fastrand::u64(..),
            session_start: Instant::now(),
            responses: Mutex::default(),
            state_change: Notify::new(),
        })
    }

    /// Returns the recent reports that were requested after `start_time`.
    pub(super) fn get_reports(&self, start_time: Instant) -> Reports {
        self.responses.lock().clone().map(|entry| {
            let Response {
                request_time,
                report,
                ..
            } = entry?;
            (request_time >= start_time && request_time.elapsed() < MAX_STATUS_AGE)
                .then_some(report)
        })
    }

    pub(super) fn get_members(&self) -> [MemberConfig; MEMBER_COUNT] {
        self.members.borrow().clone()
    }

    pub(super) fn get_generations(&self) -> Generations {
        list_generations(&self.members.borrow())
    }

    /// Completes once the member `member_index` has a later machine than that of `generation`.
    pub(super) async fn wait_for_replacement(&self, member_index: usize, generation: u64) {
        let mut members = self.members.subscribe();
        _ = members
            .wait_for(|members| members[member_index].generation > generation)
            .await;
    }

    /// Returns the zone that each peer has last reported, at any time, or an empty text.
    pub(super) fn get_zones(&self) -> [String; MEMBER_COUNT] {
        let get_zone = |response: &Option<Response>| response.as_ref()?.report.zone.clone();
        self.responses
            .lock()
            .each_ref()
            .map(|response| get_zone(response).unwrap_or_default())
    }

    fn list_peer_addresses(&self) -> Vec<SocketAddr> {
        let addresses = self
            .members
            .borrow()
            .each_ref()
            .map(|member| member.address.heartbeat);
        addresses
            .into_iter()
            .filter(|address| *address != self.own_address)
            .collect()
    }

    /// Adds to `report` what only the heartbeat knows.
    fn complete_report(&self, report: &Report) -> Report {
        Report {
            reachable_members: self
                .get_reports(self.session_start)
                .map(|report| report.is_some()),
            ..report.clone()
        }
    }

    /// Returns whether `replacement` is newer than the known machine and, if it is a proposal, is still safe.
    fn accepts_replacement(
        &self,
        replacement: &Replacement,
        own_report: Option<&watch::Receiver<Report>>,
    ) -> bool {
        let (generations, member_index) = (self.get_generations(), replacement.member_index);
        let is_satisfied = |precondition: &Precondition| {
            let mut reports = self.get_reports(self.session_start);
            if let Some(report) = own_report.map(|report| report.borrow().clone()) {
                let own_index = report.status.incarnation.member_index;
                reports[own_index] = Some(report);
            }
            precondition.generations == generations
                && precondition
                    .find_violation(member_index, &reports)
                    .is_none()
        };
        (generations.0.get(member_index))
            .is_some_and(|known| replacement.member.generation > *known)
            && replacement.precondition.as_ref().is_none_or(is_satisfied)
    }

    /// Exchanges newer machines with the sender at `address`. Returns the message, if it needs handling.
    /// A command has no `own_report`, and tells of no machine, because no member may have accepted its file's.
    fn receive_datagram(
        &self,
        bytes: &[u8],
        address: SocketAddr,
        own_report: Option<&watch::Receiver<Report>>,
    ) -> Option<Message> {
        match decode_datagram(&self.key, bytes)? {
            Datagram::Replacement(replacement) => {
                if self.accepts_replacement(&replacement, own_report) {
                    let Replacement {
                        member_index,
                        member,
                        ..
                    } = replacement;
                    self.responses.lock()[member_index] = None;
                    self.members
                        .send_modify(|members| members[member_index] = member);
                    self.state_change.notify_one();
                }
                None
            }
            Datagram::Message(message) => {
                let own_generations = self.get_generations();
                let Some(generations) = message.generations else {
                    return (own_generations == Generations::default()).then_some(message);
                };
                for member_index in (0..MEMBER_COUNT).filter(|index| {
                    own_report.is_some() && generations.0[*index] < own_generations.0[*index]
                }) {
                    let member = self.members.borrow()[member_index]
                        .clone()
                        .remove_private_key();
                    self.send_message(
                        &Replacement {
                            member_index,
                            member,
                            precondition: None,
                        },
                        address,
                    );
                }
                Some(Message {
                    generations: Some(own_generations),
                    ..message
                })
            }
        }
    }

    /// Returns the round trip to the most distant peer.
    pub(super) fn get_round_trip(&self) -> Duration {
        let responses = self.responses.lock();
        let round_trips = responses
            .iter()
            .flatten()
            .map(|response| response.round_trip);
        round_trips.max().unwrap_or_default()
    }

    /// Completes once a peer's state has changed since the last completed call.
    pub(super) async fn wait_for_change(&self) {
        self.state_change.notified().await;
    }

    /// Sends requests, and answers the peers' with `own_report`. Never returns.
    pub(super) async fn exchange_reports(&self, own_report: Option<watch::Receiver<Report>>) {
        let mut interval = tokio::time::interval(REQUEST_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let mut last_responses = BTreeMap::<SocketAddr, Message>::new();
        let mut updates = own_report.clone();
        loop {
            let receive_update = async {
                let updates = updates.as_mut()?;
                updates.changed().await.ok()?;
                Some(self.complete_report(&updates.borrow()))
            };
            tokio::select! {
                _ = interval.tick() => {
                    let request_time = self.session_start.elapsed();
                    let request = Message { session_id: self.session_id, request_time, report: None, response_index: 0, generations: Some(self.get_generations()) };
                    self.list_peer_addresses().iter().for_each(|address| self.send_message(&request, *address));
                }
                Some(report) = receive_update => self.repeat_responses(&mut last_responses, &report),
                Ok((length, address)) = self.socket.recv_from(&mut buffer) => {
                    match (self.receive_datagram(&buffer[..length], address, own_report.as_ref()), &own_report) {
                        (Some(request @ Message { report: None, .. }), Some(own_report)) => {
                            let response = Message { report: Some(self.complete_report(&own_report.borrow())), ..request };
                            self.send_message(&response, address);
                            if self.list_peer_addresses().contains(&address) {
                                last_responses.insert(address, response);
                            }
                        }
                        (Some(response), _) => self.record_response(response),
                        (None, _) => {}
                    }
                }
            }
        }
    }

    /// Sends `report` to each peer whose last response had another state.
    fn repeat_responses(
        &self,
        last_responses: &mut BTreeMap<SocketAddr, Message>,
        report: &Report,
    ) {
        for (address, response) in last_responses {
            if !(response.report.as_ref())
                .is_some_and(|sent| sent.status.has_same_state(&report.status))
            {
                response.report = Some(report.clone());
                response.response_index += 1;
                self.send_message(response, *address);
            }
        }
    }

    /// A datagram that cannot be sent is as good as lost, and the next request replaces it.
    fn send_message(&self, message: &impl Serialize, address: SocketAddr) {
        let _ = self
            .socket
            .try_send_to(&encode_datagram(&self.key, message), address);
    }

    fn record_response(&self, response: Message) {
        let Some(report) = response
            .report
            .filter(|_| response.session_id == self.session_id)
        else {
            return;
        };
        let request_time = self.session_start + response.request_time;
        let mut responses = self.responses.lock();
        let member_index = report.status.incarnation.member_index;
        let Some(entry) = responses.get_mut(member_index) else {
            return;
        };
        if report.generations.0[member_index] != self.get_generations().0[member_index] {
            return;
        }
        let order = (request_time, response.response_index);
        if entry
            .as_ref()
            .is_some_and(|latest| (latest.request_time, latest.response_index) >= order)
        {
            return;
        }
        if entry
            .as_ref()
            .is_none_or(|latest| !latest.report.status.has_same_state(&report.status))
        {
            self.state_change.notify_one();
        }
        let round_trip = entry
            .as_ref()
            .map_or(Duration::ZERO, |latest| latest.round_trip);
        *entry = Some(Response {
            request_time,
            response_index: response.response_index,
            report,
            round_trip: request_time
                .elapsed()
                .min(round_trip + MAX_ROUND_TRIP_INCREASE),
        });
    }
}

/// Returns the status of each member that responds within `timeout`.
pub async fn fetch_statuses(config: &ReplicationConfig, timeout: Duration) -> Result<Statuses> {
    let mut config = config.clone();
    let reports = exchange_until(&mut config, None, timeout, |_, reports| {
        !reports.contains(&None)
    });
    Ok(reports.await?.map(|report| Some(report?.status)))
}

/// Requests reports until `is_complete` or the `timeout`. `config` gets each newer machine of which a member
/// tells. Only `proposal` changes a member.
pub(super) async fn exchange_until(
    config: &mut ReplicationConfig,
    proposal: Option<&Replacement>,
    timeout: Duration,
    is_complete: impl Fn(&ReplicationConfig, &Reports) -> bool,
) -> Result<Reports> {
    let ip_address = match config.members[0].address.heartbeat.ip() {
        address if address.is_loopback() => address,
        address if address.is_ipv4() => Ipv4Addr::UNSPECIFIED.into(),
        _ => Ipv6Addr::UNSPECIFIED.into(),
    };
    let heartbeat = Heartbeat::bind(config, SocketAddr::new(ip_address, 0)).await?;
    let wait_for_reports = async {
        loop {
            config.members = heartbeat.get_members();
            let reports = heartbeat.get_reports(heartbeat.session_start);
            if is_complete(config, &reports) || heartbeat.session_start.elapsed() >= timeout {
                return reports;
            }
            if let Some(proposal) = proposal {
                for index in list_peer_indexes(proposal.member_index) {
                    heartbeat.send_message(proposal, config.members[index].address.heartbeat);
                }
            }
            tokio::time::sleep(REQUEST_INTERVAL / 5).await;
        }
    };
    tokio::select! {
        () = heartbeat.exchange_reports(None) => unreachable!("the exchange never returns"),
        reports = wait_for_reports => Ok(reports),
    }
}

fn encode_datagram(key: &[u8; blake3::KEY_LEN], message: &impl Serialize) -> Vec<u8> {
    let body = serde_json::to_vec(message).expect("a message has only string keys");
    [blake3::keyed_hash(key, &body).as_bytes(), body.as_slice()].concat()
}

fn decode_datagram<T: DeserializeOwned>(key: &[u8; blake3::KEY_LEN], datagram: &[u8]) -> Option<T> {
    let (tag, body) = datagram.split_first_chunk::<{ blake3::OUT_LEN }>()?;
    // `Hash` compares in constant time.
    (blake3::keyed_hash(key, body) == *tag).then(|| serde_json::from_slice(body).ok())?
}

#[cfg(test)]
mod tests {
    use clonesafe_transport::ReservedPort;

    use super::*;
    use crate::election::create_standby_and_primary;
    use crate::{MemberAddress, ServerSize};

    fn generate_config() -> (ReplicationConfig, [ReservedPort; 2 * MEMBER_COUNT]) {
        let ports = [(); 2 * MEMBER_COUNT].map(|()| ReservedPort::pick().unwrap());
        let addresses = [0, 2, 4].map(|index| {
            let numbers = [index, index + 1].map(|index| ports[index].get_address().port());
            MemberAddress::new(Ipv4Addr::LOCALHOST.into(), numbers)
        });
        let config = ReplicationConfig::generate(addresses, ServerSize::Small).unwrap();
        (config, ports)
    }

    fn create_report() -> Report {
        Report {
            status: create_standby_and_primary(true).1,
            database_id: None,
            has_had_data: true,
            controls_server: true,
            etcd_epoch: 0,
            generations: Generations::default(),
            zone: None,
            reachable_members: Default::default(),
        }
    }

    /// Member 0 receives the proposal of a delayed command to replace member 2.
    #[tokio::test]
    async fn proposal_is_ignored_after_the_common_peer_has_changed() {
        type Change = fn(&mut Report);
        let cases: [(Change, bool); 4] = [
            (|_| {}, true),
            (|report| report.status.incarnation.id += 1, false),
            (|report| report.generations.0[0] = 1, false),
            (
                |report| (report.status.is_trusted, report.reachable_members[2]) = (false, true),
                false,
            ),
        ];
        for (index, (change_report, expects_adoption)) in cases.into_iter().enumerate() {
            let (config, _ports) = generate_config();
            let address = config.members[0].address.heartbeat;
            let heartbeat = Heartbeat::bind(&config, address).await.unwrap();
            let [own_report, mut peer_report] = [0, 1].map(|member_index| {
                let mut report = create_report();
                (report.database_id, report.status.is_trusted) = (Some(1), true);
                report.status.incarnation.member_index = member_index;
                report
            });
            let proposal = Replacement {
                member_index: 2,
                member: config
                    .generate_machine(2, config.members[2].address)
                    .unwrap(),
                precondition: Some(Precondition {
                    generations: Generations::default(),
                    peer_incarnations: vec![
                        own_report.status.incarnation,
                        peer_report.status.incarnation,
                    ],
                    is_old_machine_running: false,
                }),
            };
            change_report(&mut peer_report);
            // This request time lies in the future, so the report does not expire.
            heartbeat.record_response(Message {
                session_id: heartbeat.session_id,
                request_time: Duration::from_secs(3600),
                report: Some(peer_report),
                response_index: 0,
                generations: None,
            });
            let datagram = encode_datagram(&heartbeat.key, &proposal);
            heartbeat.receive_datagram(&datagram, address, Some(&watch::channel(own_report).1));
            assert_eq!(
                heartbeat.get_generations().0[2] != 0,
                expects_adoption,
                "case {index}"
            );
        }
    }

    #[tokio::test]
    async fn changed_state_is_sent_unrequested_and_outranks_the_first_response() {
        let (config, _ports) = generate_config();
        let addresses = config.members.each_ref().map(|member| member.address);
        let observer = Heartbeat::bind(&config, addresses[0].heartbeat)
            .await
            .unwrap();
        let responder = Heartbeat::bind(&config, addresses[1].heartbeat)
            .await
            .unwrap();
        let report = watch::Sender::new(create_report());
        let reports = report.subscribe();
        tokio::spawn(async move { responder.exchange_reports(Some(reports)).await });
        let receive_response = async || loop {
            let mut buffer = [0; MAX_DATAGRAM_BYTES];
            let length = observer.socket.recv(&mut buffer).await.unwrap();
            let message = decode_datagram::<Message>(&observer.key, &buffer[..length]).unwrap();
            if message.report.is_some() {
                break message;
            }
        };

        let request = Message {
            session_id: observer.session_id,
            request_time: Duration::ZERO,
            report: None,
            response_index: 0,
            generations: None,
        };
        let datagram = encode_datagram(&observer.key, &request);
        observer
            .socket
            .send_to(&datagram, addresses[1].heartbeat)
            .await
            .unwrap();
        let first_response = receive_response().await;
        report.send_modify(|report| report.status.term = 9);
        let second_response = tokio::time::timeout(Duration::from_secs(60), receive_response());
        for response in [
            first_response.clone(),
            second_response.await.unwrap(),
            first_response,
        ] {
            observer.record_response(response);
        }
        let response = observer.responses.lock()[1].clone();
        assert_eq!(response.unwrap().report.status.term, 9);
    }

    #[test]
    fn altered_or_foreign_datagram_is_rejected() {
        let message = Message {
            session_id: 7,
            request_time: Duration::ZERO,
            report: None,
            response_index: 0,
            generations: None,
        };
        let datagram = encode_datagram(&[1; 32], &message);
        assert_eq!(
            decode_datagram::<Message>(&[1; 32], &datagram)
                .unwrap()
                .session_id,
            7
        );
        assert!(decode_datagram::<Message>(&[2; 32], &datagram).is_none());
        for index in 0..datagram.len() {
            let mut altered = datagram.clone();
            altered[index] ^= 1;
            assert!(decode_datagram::<Message>(&[1; 32], &altered).is_none());
            assert!(decode_datagram::<Message>(&[1; 32], &datagram[..index]).is_none());
        }
    }
}
