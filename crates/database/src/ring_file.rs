//! Keeps the encrypted key ring on a node's disk, for the certificate authority's sake.
//!
//! Hosts stop trusting a replaced authority, so a backup from before a rotation would lock them out. A
//! node that starts on such a database adds the later versions of that one key.

use std::io;
use std::path::Path;

use clonesafe_protocol::keys::{KeyPurpose, KeyRing, RootKeys};
use clonesafe_transport::write_private_file;

const FILE_NAME: &str = "key-ring";

/// Returns `None` also if no root key of this node decrypts the file.
pub(crate) fn read_saved_ring(directory: &Path, root_keys: &RootKeys) -> Option<KeyRing> {
    let encrypted_ring = std::fs::read(directory.join(FILE_NAME)).ok()?;
    Some(root_keys.decrypt_ring(&encrypted_ring).ok()?.0)
}

pub(crate) async fn save_ring(directory: &'static Path, encrypted_ring: Vec<u8>) -> io::Result<()> {
    let write_file = move || write_private_file(&directory.join(FILE_NAME), &encrypted_ring);
    tokio::task::spawn_blocking(write_file).await?
}

/// Returns whether `ring` has changed. It stays as it is if its authority was rotated since the restore.
pub(crate) fn add_saved_authority(ring: &mut KeyRing, saved_ring: &KeyRing) -> bool {
    let original = ring.clone();
    ring.merge_key(saved_ring, KeyPurpose::Certificate).is_ok() && *ring != original
}
