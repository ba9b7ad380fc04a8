//! The gateway's copy of the credentials, which it polls from the database.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::{Database, DatabaseError, Keys};
use clonesafe_protocol::access::{CredentialStatus, Scope};
use clonesafe_protocol::keys::generate_random_bytes;
use clonesafe_protocol::time::get_unix_time_ms;
use clonesafe_transport::RepeatFilter;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

/// The principal of the cluster's API token, and its access key ID.
pub const API_TOKEN_NAME: &str = "api-token";
/// A change returns this long after its commit. A younger copy therefore has every creation and
/// revocation that has returned, and no request is checked against an older one.
pub const PROPAGATION_DELAY: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Bounds how long a stream continues on a gateway without the database. It outlasts a failover.
const MAX_COPY_AGE: Duration = Duration::from_secs(15);
const KEY_ID_PREFIX: &str = "CS";
const KEY_ID_BYTES: usize = 9;

pub struct Credential {
    pub status: CredentialStatus,
    pub secret: Vec<u8>,
    secret_digest: blake3::Hash,
}

impl Credential {
    fn new(status: CredentialStatus, secret: Vec<u8>) -> Arc<Self> {
        Arc::new(Self {
            status,
            secret_digest: blake3::hash(&secret),
            secret,
        })
    }

    /// Equality of `blake3::Hash` takes constant time, and hashing hides the secret's length.
    pub fn matches_secret(&self, secret: &str) -> bool {
        blake3::hash(secret.as_bytes()) == self.secret_digest
    }

    pub fn has_expired(&self) -> bool {
        self.status.expires_at_unix_ms <= get_unix_time_ms()
    }

    pub fn has_scope(&self, scope: Scope) -> bool {
        self.status
            .scopes
            .iter()
            .any(|held| held.includes_scope(scope))
    }

    pub fn covers_cluster(&self) -> bool {
        self.status.functions.is_none()
    }

    pub fn covers_function(&self, function_name: &str) -> bool {
        let names = self.status.functions.as_ref();
        names.is_none_or(|names| names.iter().any(|name| name == function_name))
    }
}

/// Returns an access key ID and its secret.
pub fn generate_key_pair() -> (String, String) {
    let digits = hex::encode_upper(generate_random_bytes::<KEY_ID_BYTES>());
    let secret = hex::encode(generate_random_bytes::<32>());
    (format!("{KEY_ID_PREFIX}{digits}"), secret)
}

/// The gateway cannot tell whether a credential is valid.
pub struct StaleCopy;

#[derive(Clone, Default)]
struct Snapshot {
    revision: String,
    catalog_revision: Vec<i64>,
    by_key_id: HashMap<String, Arc<Credential>>,
    /// The start of the last successful poll.
    polled_at: Option<Instant>,
}

/// A change returns only once every cell has it, so one recent poll is enough. But a cell that was down
/// lacks the changes that the others have applied, so this returns the newest copy.
fn find_recent(snapshots: &[Snapshot], time: Instant, max_age: Duration) -> Option<&Snapshot> {
    let is_recent = |polled_at| polled_at + max_age > time;
    let is_current = (snapshots.iter()).any(|snapshot| snapshot.polled_at.is_some_and(is_recent));
    // Of equal revisions, that of cell 0 can have later changes.
    let newest = (snapshots.iter().rev()).max_by_key(|snapshot| &snapshot.catalog_revision);
    newest.filter(|_| is_current)
}

pub struct CredentialDirectory {
    /// It comes from a file, so it works without the database.
    pub api_token: Arc<Credential>,
    /// By cell.
    snapshots: watch::Sender<Vec<Snapshot>>,
}

impl CredentialDirectory {
    pub fn new(api_token: &[u8], cell_count: usize) -> Self {
        let status = CredentialStatus {
            name: API_TOKEN_NAME.to_owned(),
            access_key_id: API_TOKEN_NAME.to_owned(),
            scopes: vec![Scope::Admin],
            functions: None,
            expires_at_unix_ms: u64::MAX,
            is_revoked: false,
            caller: None,
            trusts_invocation_ids: false,
        };
        Self {
            api_token: Credential::new(status, api_token.to_vec()),
            snapshots: watch::Sender::new(vec![Snapshot::default(); cell_count]),
        }
    }

    /// Also returns expired and revoked credentials. It waits for a current copy until `deadline`.
    pub async fn find_credential(
        &self,
        key_id: &str,
        deadline: Instant,
    ) -> Result<Option<Arc<Credential>>, StaleCopy> {
        if key_id == API_TOKEN_NAME {
            return Ok(Some(Arc::clone(&self.api_token)));
        }
        if key_id.strip_prefix(KEY_ID_PREFIX).map(str::len) != Some(2 * KEY_ID_BYTES) {
            return Ok(None);
        }
        let now = Instant::now();
        let look_up = |snapshots: &[Snapshot]| {
            let newest = find_recent(snapshots, now, PROPAGATION_DELAY)?;
            match newest.by_key_id.get(key_id) {
                Some(credential) => Some(Some(Arc::clone(credential))),
                // A creation succeeds while another cell is down, so only cell 0 has every credential.
                None => find_recent(&snapshots[..1], now, PROPAGATION_DELAY).map(|_| None),
            }
        };
        if let Some(credential) = look_up(&self.snapshots.borrow()) {
            return Ok(credential);
        }
        let mut receiver = self.snapshots.subscribe();
        let refresh = receiver.wait_for(|snapshots| look_up(snapshots).is_some());
        let _ = timeout_at(deadline, refresh).await;
        look_up(&self.snapshots.borrow()).ok_or(StaleCopy)
    }

    /// Returns whether a stream of `credential` must end, because the credential has expired, is
    /// revoked or cannot be checked.
    pub fn has_ended(&self, credential: &Credential) -> bool {
        let key_id = &credential.status.access_key_id;
        let snapshots = self.snapshots.borrow();
        let is_valid = find_recent(&snapshots, Instant::now(), MAX_COPY_AGE)
            .and_then(|snapshot| snapshot.by_key_id.get(key_id))
            .is_some_and(|current| !current.status.is_revoked);
        key_id != API_TOKEN_NAME && (credential.has_expired() || !is_valid)
    }

    /// Returns the names of the valid credentials that expire within `duration`.
    pub fn list_expiring_names(&self, duration: Duration) -> Vec<String> {
        let end_time = Duration::from_millis(get_unix_time_ms()) + duration;
        self.list_valid_names(|item| {
            Duration::from_millis(item.status.expires_at_unix_ms) < end_time
        })
    }

    /// Returns the names of the valid credentials that can invoke and have no caller.
    pub fn list_names_without_caller(&self) -> Vec<String> {
        self.list_valid_names(|item| item.status.caller.is_none() && item.has_scope(Scope::Invoke))
    }

    fn list_valid_names(&self, predicate: impl Fn(&Credential) -> bool) -> Vec<String> {
        let snapshots = self.snapshots.borrow();
        (snapshots[0].by_key_id.values())
            .filter(|item| !item.status.is_revoked && !item.has_expired() && predicate(item))
            .map(|item| item.status.name.clone())
            .collect()
    }

    pub async fn follow_database(
        &self,
        cell_index: usize,
        database: &Database,
        keys: &Keys,
    ) -> Infallible {
        let mut errors = RepeatFilter::default();
        loop {
            let error = self
                .refresh_snapshot(cell_index, database, keys)
                .await
                .err();
            if let Some(error) = errors.filter_error(error) {
                tracing::warn!(%error, "cannot refresh the credentials");
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn refresh_snapshot(
        &self,
        cell_index: usize,
        database: &Database,
        keys: &Keys,
    ) -> Result<(), DatabaseError> {
        let polled_at = Some(Instant::now());
        let database = database.with_barrier().without_marker_sync();
        let Some((revision, catalog_revision)) = database.get_credential_revision().await? else {
            return Ok(());
        };
        if revision == self.snapshots.borrow()[cell_index].revision {
            (self.snapshots).send_modify(|snapshots| {
                snapshots[cell_index].polled_at = polled_at;
                snapshots[cell_index].catalog_revision = catalog_revision;
            });
            return Ok(());
        }
        let credentials = database.load_credentials(&keys.get_ring()).await?;
        let by_key_id = credentials.into_iter().map(|(status, secret)| {
            (
                status.access_key_id.clone(),
                Credential::new(status, secret),
            )
        });
        let snapshot = Snapshot {
            revision,
            catalog_revision,
            by_key_id: by_key_id.collect(),
            polled_at,
        };
        (self.snapshots).send_modify(|snapshots| snapshots[cell_index] = snapshot);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn old_copy_neither_accepts_nor_refuses_a_credential_and_ends_its_streams() {
        let directory = CredentialDirectory::new(b"token", 1);
        let (known_id, unknown_id) = (generate_key_pair().0, generate_key_pair().0);
        let is_known = async |key_id| {
            let credential = directory.find_credential(key_id, Instant::now()).await;
            Some(credential.ok()?.is_some())
        };
        assert_eq!(is_known(&known_id).await, None);
        let mut status = directory.api_token.status.clone();
        status.access_key_id.clone_from(&known_id);
        let credential = Credential::new(status, Vec::new());
        directory.snapshots.send_replace(vec![Snapshot {
            by_key_id: [(known_id.clone(), Arc::clone(&credential))].into(),
            polled_at: Some(Instant::now()),
            ..Snapshot::default()
        }]);
        assert_eq!(is_known(&unknown_id).await, Some(false));
        assert_eq!(is_known(&known_id).await, Some(true));
        sleep(PROPAGATION_DELAY).await;
        assert_eq!(is_known(&unknown_id).await, None);
        assert_eq!(is_known(&known_id).await, None);
        assert!(
            !directory.has_ended(&credential),
            "a failover ended a stream"
        );
        let end_outage = async {
            sleep(Duration::from_secs(4)).await;
            (directory.snapshots)
                .send_modify(|snapshots| snapshots[0].polled_at = Some(Instant::now()));
        };
        let deadline = Instant::now() + Duration::from_secs(5);
        let (found, ()) = tokio::join!(directory.find_credential(&known_id, deadline), end_outage);
        assert!(
            matches!(found, Ok(Some(_))),
            "a request did not wait through a short outage"
        );
        sleep(MAX_COPY_AGE).await;
        assert!(
            directory.has_ended(&credential),
            "a stream continues unchecked"
        );
        assert_eq!(is_known(API_TOKEN_NAME).await, Some(true));
        assert!(
            !directory.has_ended(&directory.api_token),
            "the API token needs the database"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn only_cell_0_shows_that_a_credential_is_unknown() {
        let (directory, key_id) = (CredentialDirectory::new(b"token", 2), generate_key_pair().0);
        for (cell_index, is_decided) in [(1, false), (0, true)] {
            (directory.snapshots)
                .send_modify(|snapshots| snapshots[cell_index].polled_at = Some(Instant::now()));
            let result = directory.find_credential(&key_id, Instant::now()).await;
            assert_eq!(matches!(result, Ok(None)), is_decided, "cell {cell_index}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn cell_that_returns_with_an_older_copy_undoes_no_change() {
        let create_snapshot = |revision: &str, export_number| Snapshot {
            revision: revision.to_owned(),
            catalog_revision: vec![0, export_number],
            polled_at: Some(Instant::now()),
            ..Snapshot::default()
        };
        let catalog = create_snapshot("revoked", 2);
        sleep(PROPAGATION_DELAY).await;
        for export_number in [1, 2] {
            let snapshots = [catalog.clone(), create_snapshot("valid", export_number)];
            let found = find_recent(&snapshots, Instant::now(), PROPAGATION_DELAY);
            assert_eq!(found.unwrap().revision, "revoked");
        }
    }
}
