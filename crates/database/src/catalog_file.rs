//! Keeps an export of the catalog on a gateway's disk, for a cell that returns while cell 0 is down.

use std::io;
use std::path::{Path, PathBuf};

use clonesafe_protocol::keys::{KeyPurpose, KeyRing, RootKeys};
use clonesafe_transport::write_private_file;

use crate::CatalogExport;
use crate::ring_file::read_saved_ring;
use crate::state_directory::find_state_directory;

const FILE_NAME: &str = "catalog-export";
const CONTEXT: &[&[u8]] = &[FILE_NAME.as_bytes()];

/// It is encrypted with the key ring of cell 0, of which the same directory has a copy.
pub struct CatalogFile {
    directory: &'static Path,
    root_keys: RootKeys,
}

impl CatalogFile {
    /// `database_url` is that of cell 0. Returns `None` in a process that is no node.
    pub fn find_file(database_url: &str, root_keys: RootKeys) -> Option<Self> {
        let directory = &find_state_directory(database_url)?.path;
        Some(Self {
            directory,
            root_keys,
        })
    }

    /// Returns the export with the key ring of cell 0, or `None` if either is missing or damaged.
    pub fn read_export(&self) -> Option<(CatalogExport, KeyRing)> {
        let ciphertext = std::fs::read(self.get_path()).ok()?;
        let ring = read_saved_ring(self.directory, &self.root_keys)?;
        let plaintext = (ring.decrypt_value(KeyPurpose::Secret, CONTEXT, &ciphertext)).ok()?;
        Some((
            CatalogExport(serde_json::from_slice(&plaintext).ok()?),
            ring,
        ))
    }

    pub async fn save_export(&self, export: &CatalogExport, ring: &KeyRing) -> io::Result<()> {
        let (path, plaintext) = (self.get_path(), export.0.to_string());
        let ciphertext = ring.encrypt_value(KeyPurpose::Secret, CONTEXT, plaintext.as_bytes());
        tokio::task::spawn_blocking(move || write_private_file(&path, &ciphertext)).await?
    }

    pub async fn remove_export(&self) -> io::Result<()> {
        let path = self.get_path();
        match tokio::task::spawn_blocking(move || std::fs::remove_file(path)).await? {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn get_path(&self) -> PathBuf {
        self.directory.join(FILE_NAME)
    }
}
