//! An archive file: JSON lines, compressed with gzip and then encrypted with its cell's `response` key.

use std::io::Read;
use std::time::SystemTime;

use aws_lc_rs::digest::{SHA256, digest};
use clonesafe_database::{Database, DatabaseError, Keys};
use clonesafe_image::{StoreError, run_blocking};
use clonesafe_invoke::ApiError;
use clonesafe_protocol::archive::ArchivedEntry;
use clonesafe_protocol::keys::{KeyPurpose, KeyRing};
use flate2::Compression;
use flate2::bufread::{GzDecoder, GzEncoder};

use crate::cells::{ControlCell, call_cells};
use crate::image_store::{ARCHIVE_DIRECTORY, ImageStore};

/// Leads the context of the encryption. No function has this name.
const FORMAT_NAME: &[u8] = b"ledger archive 1";

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error(
        "the archive file {ARCHIVE_DIRECTORY}/{name} {problem}; restore it from a backup of the store"
    )]
    LostFile { name: String, problem: &'static str },
    #[error(
        "the new archive file {0} when it is read back, so its entries stay in the database; check the store"
    )]
    FailedReadBack(&'static str),
    #[error(
        "the database twice deleted other rows than it had returned, so they all stay; check the triggers of clonesafe.ledger_entries"
    )]
    Mismatch,
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Database(#[from] DatabaseError),
}

impl From<ArchiveError> for ApiError {
    fn from(error: ArchiveError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// The archive of one cell.
pub struct Archive {
    pub cell_index: usize,
    pub(super) store: ImageStore,
    pub(super) database: Database,
    keys: Keys,
}

pub struct FileContent {
    /// The SHA-256 of the lines.
    pub(super) digest: Vec<u8>,
    /// With their commit times. Each commit's entries are consecutive, and in one file.
    pub entries: Vec<(SystemTime, ArchivedEntry)>,
}

impl Archive {
    pub fn open_cell(store: &ImageStore, cell: &ControlCell) -> Result<Self, ApiError> {
        Ok(Self {
            cell_index: cell.index,
            store: store.clone(),
            database: cell.get_database()?,
            keys: cell.get_keys()?.clone(),
        })
    }

    pub async fn open_cells(
        store: &ImageStore,
        cells: &[ControlCell],
    ) -> Result<Vec<Self>, ApiError> {
        call_cells(cells, |cell| async move { Self::open_cell(store, cell) }).await
    }

    pub(super) async fn write_file(&self, name: &str, lines: Vec<u8>) -> Result<(), ArchiveError> {
        let (ring, owned_name) = (self.keys.get_ring(), name.to_owned());
        let stored = run_blocking(move || encode_file(&ring, &owned_name, &lines)).await;
        Ok(self.store.write_archive_file(name, stored).await?)
    }

    pub(super) async fn read_file(&self, name: &str) -> Result<FileContent, ArchiveError> {
        let create_error = |problem| ArchiveError::LostFile {
            name: name.to_owned(),
            problem,
        };
        let stored = self.store.read_archive_file(name).await?;
        let stored = stored.ok_or_else(|| create_error("is missing"))?;
        let (ring, name) = (self.keys.load_current_ring().await?, name.to_owned());
        let content = run_blocking(move || decode_file(&ring, &name, &stored)).await;
        content.ok_or_else(|| create_error("is damaged"))
    }
}

fn encode_file(ring: &KeyRing, name: &str, lines: &[u8]) -> Vec<u8> {
    let mut compressed = Vec::new();
    let result = GzEncoder::new(lines, Compression::fast()).read_to_end(&mut compressed);
    result.expect("the input is in memory");
    ring.encrypt_value(
        KeyPurpose::Response,
        &[FORMAT_NAME, name.as_bytes()],
        &compressed,
    )
}

fn decode_file(ring: &KeyRing, name: &str, stored: &[u8]) -> Option<FileContent> {
    let compressed = ring.decrypt_value(
        KeyPurpose::Response,
        &[FORMAT_NAME, name.as_bytes()],
        stored,
    );
    let lines = std::io::read_to_string(GzDecoder::new(compressed.ok()?.as_slice())).ok()?;
    let parse_line = |line| {
        let entry: ArchivedEntry = serde_json::from_str(line).ok()?;
        Some((humantime::parse_rfc3339(&entry.committed_at).ok()?, entry))
    };
    Some(FileContent {
        digest: digest(&SHA256, lines.as_bytes()).as_ref().to_vec(),
        entries: lines.lines().map(parse_line).collect::<Option<_>>()?,
    })
}

/// The database stores this for each request of a file, so a search reads hardly any other file.
pub(super) fn hash_request(function_name: &str, request_id: &str) -> i32 {
    let digest = blake3::hash(format!("{function_name} {request_id}").as_bytes());
    i32::from_be_bytes(
        *digest
            .as_bytes()
            .first_chunk()
            .expect("the digest has 32 bytes"),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_decodes_only_if_it_is_whole_and_has_its_own_name() {
        let entry = format!("{}1e400{}", "[".repeat(1000), "]".repeat(1000));
        let line = format!(
            r#"{{"function_name":"f","request_id":"r","entry_index":0,"generation":"1","committed_at":"2027-01-02T03:04:05.000006Z","entry":{entry}}}"#
        );
        let ring = KeyRing::generate();
        let stored = encode_file(&ring, "a", line.as_bytes());
        let content = decode_file(&ring, "a", &stored).unwrap();
        assert_eq!(content.entries[0].1.entry.get(), entry);
        assert!(decode_file(&ring, "b", &stored).is_none());
        for index in 0..stored.len() {
            let mut damaged = stored.clone();
            damaged[index] ^= 1;
            assert!(decode_file(&ring, "a", &damaged).is_none());
            assert!(decode_file(&ring, "a", &stored[..index]).is_none());
        }
    }
}
