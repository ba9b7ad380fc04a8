//! Binds the maps to the checkpoint from which replay starts.
//!
//! The *manifest* lists each map's generation, and is replaced before `pg_control` names another checkpoint.
//! The *stamp* is its own generation, in unused bytes of that file's first sector. So a disk cannot revert
//! the stamp without the checkpoint, and every program without the guard zeroes it before it changes a page.

use std::fmt::Write;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::error::Result;
use crate::files::{WORD_BYTES, decode_words, fill_buffer, open_file};
use crate::layout::CONTROL_FILE;
use crate::record::Record;
use crate::segment::Segment;
use crate::store::Store;
use crate::table::Region;

/// `checkPointCopy.redo`.
const REDO_LSN_RANGE: Range<usize> = 40..48;
/// No checksum covers these bytes, so they have eight copies, and the highest counts.
const STAMP_RANGE: Range<usize> = 448..512;

impl Store {
    /// Returns 0 unless the last program that wrote `pg_control` has maintained the maps.
    pub fn read_stamp(&self) -> io::Result<u64> {
        read_field(&self.open_control_file()?, STAMP_RANGE)
    }

    /// No server may be running.
    pub fn write_stamp(&self, generation: u64) -> io::Result<()> {
        write_stamp_to(&self.open_control_file()?, generation)
    }

    /// Loads the generation that each map must have into the table.
    pub fn load_manifest(&self) -> Result<()> {
        let stamp = self.read_stamp()?;
        let contents = self.use_manifest(|manifest| {
            manifest.region.write_generation(stamp)?;
            let (generation, contents) = manifest.read_contents()?;
            manifest.region.write_generation(generation)?;
            // A killed server can have lowered a map without syncing its name.
            manifest.open_directory()?.sync_all()?;
            Result::Ok(contents)
        })?;
        for line in String::from_utf8_lossy(&contents).lines() {
            let (path, generation) = line.split_once(' ').unwrap_or_default();
            let generation = generation.parse().map_err(io::Error::other)?;
            Region::new(self.table.clone(), path).write_generation(generation)?;
        }
        Ok(())
    }

    /// Durably lists the maps in the table, removes the others, and returns the stamp for `pg_control`.
    pub fn write_manifest(&self) -> io::Result<u64> {
        let (mut text, mut obsolete_paths) = (String::new(), self.list_mapped_paths()?);
        for segment in self.list_loaded_segments()? {
            if let generation @ 1.. = segment.region.read_generation()? {
                writeln!(text, "{} {generation}", segment.path).expect("a string accepts any text");
                obsolete_paths.remove(&segment.path);
            }
        }
        self.use_manifest(|manifest| {
            let (directory, stamp) = (
                manifest.open_directory()?,
                manifest.region.read_generation()? + 1,
            );
            directory.sync_all()?;
            manifest.replace_contents(stamp, text.as_bytes())?;
            directory.sync_all()?;
            directory.lock()?;
            for segment in self.locate_segments(obsolete_paths) {
                if segment.region.read_generation()? == 0 {
                    fs::remove_file(&segment.map_path)?;
                }
            }
            directory.unlock()?;
            directory.sync_all().map(|()| stamp)
        })
    }

    /// Adds the stamp to `contents`, which the server is about to write to `control_file`. That stays
    /// locked until the server has synced and closed it.
    pub(crate) fn stamp_contents(
        &self,
        control_file: &File,
        contents: &mut [u8],
    ) -> io::Result<()> {
        control_file.lock()?;
        let mut stamp = self.use_manifest(|manifest| manifest.region.read_generation())?;
        if decode_words(&contents[REDO_LSN_RANGE]) != [read_field(control_file, REDO_LSN_RANGE)?] {
            stamp = self.write_manifest()?;
        }
        contents[STAMP_RANGE].copy_from_slice(&encode_stamp(stamp));
        Ok(())
    }

    /// Syncs the `file` of `segment`, and lists its new map at once if replay would not restore one of its
    /// pages. An index build can write a page before a checkpoint, and sync it afterwards.
    pub(crate) fn sync_segment(&self, segment: &Segment, file: &File) -> Result<()> {
        let Some(lsn) = segment.sync_file(file)? else {
            return Ok(());
        };
        let control_file = self.open_control_file()?;
        control_file.lock()?;
        if lsn <= read_field(&control_file, REDO_LSN_RANGE)? {
            write_stamp_to(&control_file, self.write_manifest()?)?;
        }
        Ok(())
    }

    fn open_control_file(&self) -> io::Result<File> {
        open_file(&self.data_directory.join(CONTROL_FILE), false)
    }

    fn use_manifest<T>(&self, operation: impl FnOnce(Record) -> T) -> T {
        operation(Record {
            subject: CONTROL_FILE,
            path: &self.get_manifest_path(),
            region: &Region::new(self.table.clone(), CONTROL_FILE),
        })
    }
}

/// Returns the start of the last checkpoint in the control file at `path`.
pub(crate) fn read_redo_lsn(path: &Path) -> io::Result<u64> {
    read_field(&File::open(path)?, REDO_LSN_RANGE)
}

/// Returns the highest word in `range`.
fn read_field(control_file: &File, range: Range<usize>) -> io::Result<u64> {
    let mut bytes = vec![0; range.len()];
    fill_buffer(control_file, &mut bytes, range.start)?;
    Ok(decode_words(&bytes).into_iter().max().unwrap_or(0))
}

fn write_stamp_to(control_file: &File, stamp: u64) -> io::Result<()> {
    control_file.write_all_at(&encode_stamp(stamp), STAMP_RANGE.start as u64)?;
    control_file.sync_data()
}

fn encode_stamp(stamp: u64) -> Vec<u8> {
    stamp.to_le_bytes().repeat(STAMP_RANGE.len() / WORD_BYTES)
}
