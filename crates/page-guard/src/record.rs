//! A self-checking file that is only ever replaced as a whole: a segment's map, or the manifest.
//!
//! It has its contents, a generation that rises with each replacement, and a checksum. `pg_control` has the
//! manifest's generation, and the manifest each map's, so a missing, altered or old record is damage.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use crate::error::{GuardError, Result, is_unreadable, skip_missing};
use crate::files::{WORD_BYTES, decode_words, encode_words, open_file};
use crate::table::{Region, hash_path};

pub(crate) struct Record<'a> {
    /// The relative path of the file that the record describes.
    pub(crate) subject: &'a str,
    pub(crate) path: &'a Path,
    pub(crate) region: &'a Region,
}

impl Record<'_> {
    /// Returns the generation and the contents, which are 0 and empty if there is no record. Fails if that
    /// generation is lower than the region's.
    pub(crate) fn read_contents(&self) -> Result<(u64, Vec<u8>)> {
        let minimum_generation = self.region.read_generation()?;
        let mut bytes = Vec::new();
        let result = open_file(self.path, false).and_then(|mut file| file.read_to_end(&mut bytes));
        let trailer = bytes.split_off(bytes.len().saturating_sub(2 * WORD_BYTES));
        let generation = match (skip_missing(result), &decode_words(&trailer)[..]) {
            (Err(cause), _) if !is_unreadable(&cause) => return Err(cause.into()),
            (Ok(None), _) => Some(0),
            (Ok(_), &[generation, checksum]) => {
                (checksum == self.compute_checksum(generation, &bytes)).then_some(generation)
            }
            _ => None,
        };
        match generation {
            Some(generation) if generation >= minimum_generation => Ok((generation, bytes)),
            _ => Err(GuardError::Damage {
                path: self.subject.to_owned(),
                description: format!(
                    "the page guard's record for {} is missing, corrupt or outdated",
                    self.subject
                ),
            }),
        }
    }

    /// Replaces the record atomically. A power loss can undo that until its directory is synced.
    pub(crate) fn replace_contents(&self, generation: u64, contents: &[u8]) -> io::Result<()> {
        let directory = self.open_directory()?;
        // This excludes the removal of obsolete maps.
        directory.lock_shared()?;
        let temporary_path = self.path.with_added_extension("new");
        let mut file = open_file(&temporary_path, true)?;
        fchown(&file, Some(directory.metadata()?.uid()), None)?;
        let trailer = encode_words(&[generation, self.compute_checksum(generation, contents)]);
        file.set_len(0)?;
        file.write_all(&[contents, &trailer].concat())?;
        file.sync_all()?;
        fs::rename(temporary_path, self.path)?;
        self.region.write_generation(generation)
    }

    pub(crate) fn open_directory(&self) -> io::Result<File> {
        File::open(self.path.parent().expect("the map directory"))
    }

    fn compute_checksum(&self, generation: u64, contents: &[u8]) -> u64 {
        let (words, remainder) = contents.as_chunks();
        let words = words.iter().copied().map(u64::from_le_bytes);
        let words = words.chain(remainder.iter().copied().map(u64::from));
        // Each step is a bijection, so a change of one word always changes the result.
        let add_word = |sum: u64, word: u64| {
            (sum ^ word)
                .wrapping_mul(0x9E37_79B9_7F4A_7C15)
                .rotate_left(29)
        };
        (words.chain([generation, contents.len() as u64])).fold(hash_path(self.subject), add_word)
    }
}
