//! Names the Go programs whose generator a restore does not reseed.

use std::fs::File;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use elf::ElfStream;
use elf::endian::LittleEndian;

use crate::bundle::Bundle;

/// The minor versions whose generator the checkpoint is known to find.
const RESEEDED_VERSIONS: RangeInclusive<u32> = 22..=26;
/// Of the version in `.go.buildinfo`, after the header and the length.
const VERSION_OFFSET: usize = 33;

pub(crate) fn report_unsupported_versions(bundle: &Bundle, executables: &[PathBuf]) {
    for path in executables {
        if read_minor_version(path).is_some_and(|version| !RESEEDED_VERSIONS.contains(&version)) {
            let (first, last) = RESEEDED_VERSIONS.into_inner();
            bundle.report_notice(format!(
                "math/rand may repeat in the workers of {}; build it with Go 1.{first} to 1.{last}, or use crypto/rand",
                path.display()
            ));
        }
    }
}

/// Returns `None` unless `path` is a Go program, and 0 for one before Go 1.18.
fn read_minor_version(path: &Path) -> Option<u32> {
    let mut stream = ElfStream::<LittleEndian, _>::open_stream(File::open(path).ok()?).ok()?;
    let header = *stream.section_header_by_name(".go.buildinfo").ok()??;
    let (content, _) = stream.section_data(&header).ok()?;
    let parse_version = || {
        let version = content.get(VERSION_OFFSET..)?.strip_prefix(b"go1.")?;
        str::from_utf8(version.get(..2)?).ok()?.parse().ok()
    };
    Some(parse_version().unwrap_or(0))
}
