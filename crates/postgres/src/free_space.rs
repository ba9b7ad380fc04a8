//! Tells SQL how much space the server's disk has. The routine `forecast_storage` reads the file.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;

/// Base backups and rewinds skip a name with this prefix.
const FILE_NAME: &str = "pgsql_tmp_free_bytes";

pub(crate) struct FreeSpaceFile {
    file: File,
    written_bytes: Option<u64>,
}

impl FreeSpaceFile {
    pub(crate) fn create_file(data_directory: &Path) -> io::Result<Self> {
        let path = data_directory.join(FILE_NAME);
        // The server's account owns the directory, so an existing path is never opened.
        let _ = fs::remove_file(&path);
        let file = File::create_new(path)?;
        file.set_permissions(Permissions::from_mode(0o644))?;
        Ok(Self {
            file,
            written_bytes: None,
        })
    }

    /// Writes `free_bytes` if it has changed by over 1%.
    pub(crate) fn update_file(&mut self, free_bytes: u64) {
        if (self.written_bytes).is_none_or(|written| written.abs_diff(free_bytes) > written / 100) {
            let result = self
                .file
                .write_all_at(format!("{free_bytes:18}").as_bytes(), 0);
            self.written_bytes = result.is_ok().then_some(free_bytes);
        }
    }
}
