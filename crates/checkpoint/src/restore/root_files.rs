//! Keeps the files of a loaded image from having the numbers of the build's other files.
//!
//! Libraries such as HDF5 recognize a file that they have open by its device and inode numbers. A
//! host's tmpfs can have the build's device number, and it numbers files in the order of their arrival.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Gives another inode to each file below `root` whose numbers belong to another path in `used_ids`.
pub(super) fn renumber_files(root: &Path, used_ids: &[([u64; 2], String)]) -> io::Result<()> {
    let device = fs::metadata(root)?.dev();
    let paths_by_inode: HashMap<_, _> = (used_ids.iter())
        .filter(|([used_device, _], _)| *used_device == device)
        .map(|([_, inode], path)| (*inode, root.join(path.trim_start_matches('/'))))
        .collect();
    let mut directories = Vec::from_iter((!paths_by_inode.is_empty()).then(|| root.to_owned()));
    while let Some(directory) = directories.pop() {
        for entry in fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()? {
            let (path, metadata) = (entry.path(), entry.metadata()?);
            let is_taken = |inode| {
                paths_by_inode
                    .get(&inode)
                    .is_some_and(|owner| *owner != path)
            };
            if metadata.is_dir() {
                directories.push(path);
            } else if metadata.is_file() && is_taken(metadata.ino()) {
                let mut copy = tempfile::NamedTempFile::new_in(root)?;
                while is_taken(copy.as_file().metadata()?.ino()) {
                    copy = tempfile::NamedTempFile::new_in(root)?;
                }
                io::copy(&mut File::open(&path)?, copy.as_file_mut())?;
                copy.as_file().set_permissions(metadata.permissions())?;
                copy.as_file().set_modified(metadata.modified()?)?;
                copy.persist(&path)?;
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_file_with_the_numbers_of_another_is_replaced() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join("fees")).unwrap();
        let paths = ["fees/first", "fees/second"].map(|path| root.path().join(path));
        let read_metadata = || paths.each_ref().map(|path| fs::metadata(path).unwrap());
        for path in &paths {
            fs::write(path, "fee").unwrap();
        }
        let old = read_metadata();
        // In the build, both inodes belonged to the first path.
        let used_ids = old
            .each_ref()
            .map(|file| ([file.dev(), file.ino()], "/fees/first".to_owned()));
        renumber_files(root.path(), &used_ids).unwrap();

        let new = read_metadata();
        assert_eq!(new[0].ino(), old[0].ino());
        assert!(
            old.iter().all(|file| file.ino() != new[1].ino()),
            "the second file has a used inode"
        );
        assert_eq!(
            (new[1].mode(), new[1].mtime_nsec()),
            (old[1].mode(), old[1].mtime_nsec())
        );
        assert_eq!(fs::read(&paths[1]).unwrap(), b"fee");
    }
}
