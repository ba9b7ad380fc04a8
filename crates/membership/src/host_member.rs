//! The membership of a host: joining, and following the cluster afterwards.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use clonesafe_protocol::rpc::membership_client::MembershipClient;
use clonesafe_protocol::rpc::{
    JoinClusterRequest, MembershipSummary, MembershipUpdate, NodeCertificate, SavedHostIdentity,
    Service, SyncMembershipRequest,
};
use clonesafe_protocol::time::{convert_from_unix_ms, get_unix_time_ms};
use clonesafe_transport::{
    Backoff, NodeIdentity, PrivateKey, RepeatFilter, ReplicaSet, Role, check_address,
    is_untrusted_server,
};
use tokio::sync::watch;
use tonic::{Code, Status};

use crate::authority::is_renewal_due;
use crate::identity_file::{check_binding, open_file, record_join_addresses, save_file};
use crate::view::list_addresses;
use crate::{ClusterView, JoinToken, MembershipError};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A gateway can queue a whole fleet's calls for the database, and a hedge would double them.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The first calls are more frequent, because the services may be starting too.
const MIN_CALL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_CALL_INTERVAL: Duration = Duration::from_secs(2);
/// Longer than the time between two lease renewals. A host that gets no summary polls.
const SUMMARY_TIMEOUT: Duration = Duration::from_millis(1500);
/// Limits the delay of each restart of a host whose `join_addresses` are out of date.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

pub struct HostMemberConfig {
    /// The HOST:PORT of the Membership service of one or more gateways.
    pub join_addresses: Vec<String>,
    /// Needed only while the host has no valid certificate.
    pub join_token: Option<JoinToken>,
    pub identity_path: PathBuf,
    pub name: Option<String>,
    /// The name of a new host that has no `name`.
    pub default_name: String,
}

pub struct HostMember {
    pub view: ClusterView,
    pub is_drained: watch::Sender<bool>,
    /// Receives the summary in each lease renewal.
    pub summaries: watch::Sender<MembershipSummary>,
    config: HostMemberConfig,
    saved: SavedHostIdentity,
    is_saved: bool,
    is_certificate_new: bool,
}

impl HostMember {
    /// Returns once the host has a certificate. With a saved, valid one it needs no answer, so a
    /// host restarts while no gateway is reachable.
    pub async fn start(config: HostMemberConfig) -> Result<Self, MembershipError> {
        for address in &config.join_addresses {
            check_address(address)?;
        }
        let (mut saved, key) = open_file(&config.identity_path).await?;
        check_binding(&config.identity_path, &saved)?;
        let name = config.name.as_ref();
        if saved.certificate.is_none() {
            saved.host_id = name.unwrap_or(&config.default_name).clone();
        } else if let Some(name) = name.filter(|name| **name != saved.host_id) {
            return Err(MembershipError::NameMismatch {
                name: name.clone(),
                saved_name: saved.host_id,
                path: config.identity_path,
            });
        }
        // A file of an earlier release does not tell whether `join_addresses` have changed.
        let confirmation_timeout = match saved.join_addresses.is_empty() {
            true => CALL_TIMEOUT,
            false => CONFIRMATION_TIMEOUT,
        };
        let is_saved = !record_join_addresses(&mut saved, &config.join_addresses);
        let mut member = Self {
            view: ClusterView::new(NodeIdentity::new(Role::Host, &saved.host_id, key)?),
            is_drained: watch::Sender::new(false),
            summaries: watch::Sender::default(),
            config,
            saved,
            is_saved,
            is_certificate_new: true,
        };
        match member.describe_invalid_certificate() {
            Some(cause) => {
                member.join_cluster(cause).await?;
                member.save_identity().await?;
            }
            None => {
                member.apply_saved_state()?;
                member.confirm_saved_addresses(confirmation_timeout).await?;
            }
        }
        Ok(member)
    }

    /// A join address that the saved state does not list can lead to a copy of the cluster. So if it
    /// answers within `timeout`, its nodes replace the saved ones before the host has used any.
    async fn confirm_saved_addresses(&mut self, timeout: Duration) -> Result<(), MembershipError> {
        let join_addresses = &self.config.join_addresses;
        let Some(state) = (self.saved.state.as_ref()).filter(|state| !state.addresses.is_empty())
        else {
            return Ok(());
        };
        let saved_addresses = list_addresses(state, Service::Membership);
        if join_addresses.is_empty()
            || join_addresses
                .iter()
                .any(|address| saved_addresses.contains(address))
        {
            return Ok(());
        }
        let gateways = ReplicaSet::new(&self.view.identity, Role::Gateway, join_addresses)?;
        let gateways = gateways.with_hedge_delay(HEDGE_DELAY);
        let mut backoff = Backoff::new(MIN_CALL_INTERVAL, HEDGE_DELAY);
        let request = async {
            loop {
                match self.request_update(&gateways).await {
                    Ok(update) => return update,
                    Err(_) => backoff.wait_for_retry().await,
                }
            }
        };
        let Ok(update) = tokio::time::timeout(timeout, request).await else {
            tracing::warn!(
                ?timeout,
                "no gateway at --join has answered; using the saved addresses"
            );
            return Ok(());
        };
        self.apply_update(update)
    }

    /// Renews the certificate and follows the cluster, until the cluster refuses the host.
    pub async fn follow_cluster(&mut self) -> Result<Infallible, MembershipError> {
        let gateways = self.view.connect_service(Service::Membership, &[])?;
        let gateways = gateways.with_hedge_delay(HEDGE_DELAY);
        let mut interval = Backoff::new(MIN_CALL_INTERVAL, MAX_CALL_INTERVAL);
        let mut errors = RepeatFilter::default();
        loop {
            let failure = match self.request_update(&gateways).await {
                Ok(update) => {
                    self.is_certificate_new &= !self.is_saved;
                    self.apply_update(update)?;
                    let error = self.save_identity().await.err();
                    error.map(|error| describe_causes(&error))
                }
                Err(status) => self.handle_failure(status).await?,
            };
            if let Some(cause) = errors.filter_error(failure) {
                tracing::warn!(cause, "cannot refresh the host's membership");
            }
            let (mut summaries, mut delay) = (self.summaries.subscribe(), interval.take_delay());
            while tokio::time::timeout(delay, summaries.changed())
                .await
                .is_ok()
                && self.is_synchronized(&summaries.borrow_and_update())
            {
                delay = SUMMARY_TIMEOUT;
            }
        }
    }

    /// Returns whether a call would neither report nor receive anything.
    fn is_synchronized(&self, summary: &MembershipSummary) -> bool {
        let (Some(certificate), Some(state)) = (&self.saved.certificate, &self.saved.state) else {
            return false;
        };
        self.is_saved
            && !self.is_certificate_new
            && state.digest == summary.state_digest
            && *self.is_drained.borrow() == summary.is_drained
            && !is_renewal_due(certificate, summary.authority_version, summary.now_unix_ms)
    }

    async fn request_update(&self, gateways: &ReplicaSet) -> Result<MembershipUpdate, Status> {
        let state = self.saved.state.as_ref();
        let request = &SyncMembershipRequest {
            certificate: Some(NodeCertificate {
                chain: Vec::new(),
                ..self.saved.certificate.clone().unwrap_or_default()
            }),
            // Until the cluster has this report, it trusts the previous certificate's authority.
            is_certificate_new: self.is_certificate_new && self.is_saved,
            state_digest: state.map(|state| state.digest.clone()).unwrap_or_default(),
        };
        let call = gateways.call_any_replica(CALL_TIMEOUT, async |channel| {
            let mut client = MembershipClient::new(channel);
            client.sync_membership(request.clone()).await
        });
        Ok(call.await?.into_inner())
    }

    /// Returns the cause, unless joining again has removed it.
    async fn handle_failure(&mut self, status: Status) -> Result<Option<String>, MembershipError> {
        let cause = match status.code() {
            Code::PermissionDenied => {
                return Err(MembershipError::Refused(status.message().to_owned()));
            }
            Code::Unauthenticated => Some(status.message().to_owned()),
            _ if is_untrusted_server(&status) && self.has_token_of_unknown_authority() => {
                Some("the cluster's authority has changed".to_owned())
            }
            _ => self.describe_invalid_certificate(),
        };
        match cause {
            Some(cause) => self.join_cluster(cause).await.map(|()| None),
            None => Ok(Some(describe_status(&status))),
        }
    }

    fn has_token_of_unknown_authority(&self) -> bool {
        let state = self.saved.state.iter();
        let mut known_keys = state.flat_map(|state| &state.authority_keys);
        (self.config.join_token.as_ref())
            .is_some_and(|token| known_keys.all(|key| key[..] != token.authority_key))
    }

    fn describe_invalid_certificate(&self) -> Option<String> {
        let Some(certificate) = &self.saved.certificate else {
            return Some("this host has not joined a cluster".to_owned());
        };
        (certificate.expires_at_unix_ms <= get_unix_time_ms()).then(|| {
            let time = convert_from_unix_ms(certificate.expires_at_unix_ms);
            let time = humantime::format_rfc3339_seconds(time);
            format!("this host's certificate expired at {time}")
        })
    }

    async fn join_cluster(&mut self, cause: String) -> Result<(), MembershipError> {
        let Some(token) = &self.config.join_token else {
            return Err(MembershipError::TokenRequired { cause });
        };
        tracing::info!(cause, name = self.saved.host_id, "joining the cluster");
        // The secret goes only to a gateway whose certificate leads to the token's authority.
        let client = NodeIdentity::new(Role::Host, &self.saved.host_id, PrivateKey::generate())?;
        client.set_credentials(&NodeCertificate::default().chain, &[token.authority_key])?;
        let gateways = ReplicaSet::new(&client, Role::Gateway, &self.config.join_addresses)?;
        let gateways = gateways.with_hedge_delay(HEDGE_DELAY);
        let request = &JoinClusterRequest {
            token_secret: token.secret.to_vec().into(),
            host_id: self.saved.host_id.clone(),
            public_key: self.view.identity.get_public_key().to_vec().into(),
        };
        let mut backoff = Backoff::new(MIN_CALL_INTERVAL, MAX_CALL_INTERVAL);
        let mut errors = RepeatFilter::default();
        loop {
            let call = gateways.call_any_replica(CALL_TIMEOUT, async |channel| {
                let mut client = MembershipClient::new(channel);
                client.join_cluster(request.clone()).await
            });
            let status = match call.await {
                Ok(update) => return self.apply_update(update.into_inner()),
                Err(status) => status,
            };
            let cause = describe_status(&status);
            if status.code() == Code::PermissionDenied {
                return Err(MembershipError::Refused(cause));
            } else if is_untrusted_server(&status) {
                let cause = format!(
                    "the join token does not authenticate a gateway at {} ({cause}): it is \
                     another cluster's, or the cluster's authority was rotated after it ended",
                    self.config.join_addresses.join(" or ")
                );
                return Err(MembershipError::TokenRequired { cause });
            } else if let Some(cause) = errors.filter_error(Some(cause)) {
                tracing::warn!(cause, "cannot join the cluster yet; retrying");
            }
            backoff.wait_for_retry().await;
        }
    }

    fn apply_update(&mut self, update: MembershipUpdate) -> Result<(), MembershipError> {
        (self.is_drained).send_if_modified(|is_drained| {
            std::mem::replace(is_drained, update.is_drained) != update.is_drained
        });
        if update.certificate.is_none() && update.state.is_none() {
            return Ok(());
        }
        if let Some(certificate) = update.certificate {
            let time = convert_from_unix_ms(certificate.expires_at_unix_ms);
            let expires_at = humantime::format_rfc3339_seconds(time);
            tracing::info!(%expires_at, "received a new certificate");
            self.saved.certificate = Some(certificate);
            self.is_certificate_new = true;
        }
        self.saved.state = update.state.or(self.saved.state.take());
        self.is_saved = false;
        self.apply_saved_state()
    }

    fn apply_saved_state(&self) -> Result<(), MembershipError> {
        if let (Some(certificate), Some(state)) = (&self.saved.certificate, &self.saved.state) {
            (self.view).apply_state(certificate, state, &self.config.join_addresses)?;
        }
        Ok(())
    }

    async fn save_identity(&mut self) -> Result<(), MembershipError> {
        if !self.is_saved {
            save_file(&self.config.identity_path, &self.saved).await?;
            self.is_saved = true;
        }
        Ok(())
    }
}

fn describe_status(status: &Status) -> String {
    std::error::Error::source(status).map_or_else(|| status.message().to_owned(), describe_causes)
}

fn describe_causes(error: &(dyn std::error::Error + 'static)) -> String {
    let causes = std::iter::successors(Some(error), |error| error.source());
    let mut messages = Vec::from_iter(causes.map(ToString::to_string));
    messages.dedup();
    messages.join(": ")
}
