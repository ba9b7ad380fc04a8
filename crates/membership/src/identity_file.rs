//! The file in which a host keeps its key, its certificate and its last view of the cluster.

use std::io::{self, ErrorKind};
use std::path::Path;

use clonesafe_protocol::rpc::{SavedHostIdentity, Service};
use clonesafe_transport::{PrivateKey, read_file_binding, write_bound_file};
use prost::Message;

use crate::MembershipError;
use crate::view::list_addresses;

/// The magic number and format version. A BLAKE3 checksum of the message follows.
const HEADER: &[u8] = b"clonesafe host identity 1\n";

/// Loads the file, or creates it with a new key. The key is durable before the cluster learns of
/// it, so a host that crashes while it joins keeps its claim to its name.
pub(crate) async fn open_file(
    path: &Path,
) -> Result<(SavedHostIdentity, PrivateKey), MembershipError> {
    match tokio::fs::read(path).await {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let key = PrivateKey::generate();
            let saved = SavedHostIdentity {
                private_key: key.0.to_vec().into(),
                ..SavedHostIdentity::default()
            };
            save_file(path, &saved).await?;
            Ok((saved, key))
        }
        content => {
            let cause = "it is corrupt; delete it, remove the host and join again";
            content
                .and_then(|content| decode_file(&content).ok_or_else(|| io::Error::other(cause)))
                .map_err(|source| describe_error(path, source))
        }
    }
}

/// Refuses a copy of another file, with which this host would take that host's name, lease and nodes.
pub(crate) fn check_binding(path: &Path, saved: &SavedHostIdentity) -> Result<(), MembershipError> {
    let binding = read_file_binding(path).map_err(|source| describe_error(path, source))?;
    if saved.file_binding.is_empty() || saved.file_binding == binding {
        return Ok(());
    }
    Err(MembershipError::Refused(format!(
        "{0} is a copy of the identity of host {1}; delete it to join as a new host. If that host has \
         moved here, run `clonesafe accept-move {0}`",
        path.display(),
        saved.host_id
    )))
}

/// Returns whether `path` is a valid identity file of a host that a cluster has admitted.
pub fn has_joined_cluster(path: &Path) -> bool {
    let content = std::fs::read(path).unwrap_or_default();
    decode_file(&content).is_some_and(|(saved, _)| saved.certificate.is_some())
}

/// Declares that the copied identity file `path` replaces its original.
pub async fn accept_moved_identity(path: &Path) -> Result<(), MembershipError> {
    save_file(path, &open_file(path).await?.0).await
}

/// Makes the stopped host with the file `path` learn every address from the gateways that it joins.
/// It can then reach no node of another cluster, so a copied file is accepted too.
pub async fn forget_saved_addresses(path: &Path) -> Result<(), MembershipError> {
    let (mut saved, _) = open_file(path).await?;
    clear_addresses(&mut saved);
    save_file(path, &saved).await
}

/// Returns whether `saved` has changed. A host that is sent to other gateways can belong to a copy of the
/// cluster, which has the same certificate authority, so it forgets the nodes that it knew.
pub(crate) fn record_join_addresses(saved: &mut SavedHostIdentity, addresses: &[String]) -> bool {
    let previous_addresses = std::mem::replace(&mut saved.join_addresses, addresses.to_vec());
    let states = saved.state.iter();
    let gateways = states.flat_map(|state| list_addresses(state, Service::Membership));
    let mut known_addresses = gateways.chain(previous_addresses.clone());
    if !previous_addresses.is_empty() && !known_addresses.any(|known| addresses.contains(&known)) {
        clear_addresses(saved);
    }
    previous_addresses != addresses
}

fn clear_addresses(saved: &mut SavedHostIdentity) {
    if let Some(state) = &mut saved.state {
        state.addresses.clear();
        state.digest.clear();
    }
}

pub(crate) async fn save_file(
    path: &Path,
    saved: &SavedHostIdentity,
) -> Result<(), MembershipError> {
    let (owned_path, mut saved) = (path.to_owned(), saved.clone());
    let encode_file = move |file_binding| {
        saved.file_binding = file_binding;
        let message = saved.encode_to_vec();
        [HEADER, blake3::hash(&message).as_bytes(), &message].concat()
    };
    let result = tokio::task::spawn_blocking(move || write_bound_file(&owned_path, encode_file));
    let result = result.await.unwrap_or_else(|error| Err(error.into()));
    result.map_err(|source| describe_error(path, source))
}

fn decode_file(content: &[u8]) -> Option<(SavedHostIdentity, PrivateKey)> {
    let (checksum, message) = content.strip_prefix(HEADER)?.split_first_chunk::<32>()?;
    let saved = SavedHostIdentity::decode(message).ok()?;
    let key = PrivateKey(saved.private_key[..].try_into().ok()?);
    (blake3::hash(message) == *checksum).then_some((saved, key))
}

fn describe_error(path: &Path, source: io::Error) -> MembershipError {
    MembershipError::IdentityFile {
        path: path.to_owned(),
        source,
    }
}
