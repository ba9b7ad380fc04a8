//! Crash-safe writes of files that hold secrets.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use tempfile::NamedTempFile;

use crate::read_file_binding;

/// Replaces `path` atomically and durably with mode 0600. Its directory is created with mode 0700,
/// and that directory's ancestors with the default mode.
pub fn write_private_file(path: &Path, content: &[u8]) -> io::Result<()> {
    replace_file(path, |file| file.write_all(content))
}

/// Like [`write_private_file`]. `build_content` gets the result of [`read_file_binding`] for the new file.
pub fn write_bound_file(
    path: &Path,
    build_content: impl FnOnce(String) -> Vec<u8>,
) -> io::Result<()> {
    replace_file(path, |file| {
        file.write_all(&build_content(read_file_binding(file.path())?))
    })
}

fn replace_file(
    path: &Path,
    write_content: impl FnOnce(&mut NamedTempFile) -> io::Result<()>,
) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
    directory.parent().map_or(Ok(()), fs::create_dir_all)?;
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)?;
    let mut file = NamedTempFile::new_in(directory)?;
    write_content(&mut file)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn only_the_file_and_its_directory_are_private() {
        let root = tempfile::tempdir().unwrap();
        write_private_file(&root.path().join("config/secrets/key"), b"key").unwrap();
        fs::create_dir(root.path().join("default")).unwrap();
        let read_mode = |path| fs::metadata(root.path().join(path)).unwrap().mode() & 0o777;
        assert_eq!(read_mode("config/secrets/key"), 0o600);
        assert_eq!(read_mode("config/secrets"), 0o700);
        assert_eq!(read_mode("config"), read_mode("default"));
    }
}
