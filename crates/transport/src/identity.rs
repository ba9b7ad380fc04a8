//! A node's key, its current certificate, and whom it trusts.

use std::collections::HashSet;
use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use rustls::client::Resumption;
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::sync::watch;

use crate::certificate::build_trust_anchor;
use crate::{PrivateKey, PublicKey, Role, TransportError, check_node_name};

/// A shared handle. New credentials apply to new connections, and a revocation to open ones too.
#[derive(Clone)]
pub struct NodeIdentity(Arc<State>);

struct State {
    role: Role,
    name: String,
    zone: OnceLock<String>,
    key: PrivateKey,
    tls: watch::Sender<Option<TlsConfigs>>,
    revoked_keys: RwLock<HashSet<PublicKey>>,
    /// The size of `revoked_keys`, which only grows. A connection checks its peer when it changes.
    revoked_count: AtomicUsize,
}

#[derive(Clone)]
pub(crate) struct TlsConfigs {
    pub(crate) client: Arc<ClientConfig>,
    /// Accepts clients without a certificate too, for the listener on which hosts join. `None`
    /// while this node has no certificate.
    pub(crate) open_server: Option<Arc<ServerConfig>>,
    pub(crate) server: Option<Arc<ServerConfig>>,
}

impl NodeIdentity {
    /// Its handshakes wait for [`Self::set_credentials`].
    pub fn new(role: Role, name: &str, key: PrivateKey) -> Result<Self, TransportError> {
        check_node_name(name)?;
        Ok(Self(Arc::new(State {
            role,
            name: name.to_owned(),
            zone: OnceLock::new(),
            key,
            tls: watch::Sender::new(None),
            revoked_keys: RwLock::default(),
            revoked_count: AtomicUsize::new(0),
        })))
    }

    pub fn get_role(&self) -> Role {
        self.0.role
    }

    pub fn get_name(&self) -> &str {
        &self.0.name
    }

    /// Only the first call has an effect. It must precede the first use of a replica set.
    pub fn set_zone(&self, zone: &str) {
        self.0.zone.get_or_init(|| zone.to_owned());
    }

    /// Returns an empty string for a node without a zone.
    pub fn get_zone(&self) -> &str {
        self.0.zone.get().map_or("", String::as_str)
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.0.key.derive_public_key()
    }

    /// Replaces the certificate and the trusted authorities. With an empty `chain`, the node is
    /// an anonymous client.
    pub fn set_credentials(
        &self,
        chain: &[impl AsRef<[u8]>],
        authority_keys: &[PublicKey],
    ) -> Result<(), TransportError> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let anchors = authority_keys.iter().map(build_trust_anchor);
        let roots = Arc::new(RootCertStore::from_iter(anchors));
        let chain = Vec::from_iter(chain.iter().map(|der| der.as_ref().to_vec().into()));
        let encode_key = || self.0.key.encode_pkcs8().into();

        let client = ClientConfig::builder_with_provider(Arc::clone(&provider))
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(Arc::clone(&roots));
        let mut client = if chain.is_empty() {
            client.with_no_client_auth()
        } else {
            client.with_client_auth_cert(chain.clone(), encode_key())?
        };
        // A resumed session skips the check of the certificate's expiry.
        client.resumption = Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, Arc::clone(&provider));
        let build_server = |verifier: rustls::server::ClientCertVerifierBuilder| {
            let mut server = ServerConfig::builder_with_provider(Arc::clone(&provider))
                .with_protocol_versions(&[&TLS13])?
                .with_client_cert_verifier(verifier.build()?)
                .with_single_cert(chain.clone(), encode_key())?;
            server.send_tls13_tickets = 0;
            Ok::<_, TransportError>(Arc::new(server))
        };
        let build_if_certified = |verifier| (!chain.is_empty()).then(|| build_server(verifier));
        self.0.tls.send_replace(Some(TlsConfigs {
            client: Arc::new(client),
            open_server: build_if_certified(verifier.clone().allow_unauthenticated())
                .transpose()?,
            server: build_if_certified(verifier).transpose()?,
        }));
        Ok(())
    }

    /// Refuses the nodes with these keys from now on. A delayed, shorter list restores none.
    pub fn revoke_keys(&self, keys: impl IntoIterator<Item = PublicKey>) {
        let mut revoked_keys = self.0.revoked_keys.write();
        revoked_keys.extend(keys);
        (self.0.revoked_count).store(revoked_keys.len(), Ordering::Release);
    }

    pub fn is_key_revoked(&self, key: &PublicKey) -> bool {
        self.0.revoked_keys.read().contains(key)
    }

    pub(crate) fn get_revoked_count(&self) -> usize {
        self.0.revoked_count.load(Ordering::Acquire)
    }

    pub(crate) async fn wait_for_tls_configs(&self) -> TlsConfigs {
        let mut receiver = self.0.tls.subscribe();
        loop {
            if let Some(configs) = receiver.borrow_and_update().clone() {
                return configs;
            }
            // `self` holds the sender, so this cannot fail.
            let _ = receiver.changed().await;
        }
    }
}

impl fmt::Debug for NodeIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("NodeIdentity")
            .field("role", &self.0.role)
            .field("name", &self.0.name)
            .finish_non_exhaustive()
    }
}
