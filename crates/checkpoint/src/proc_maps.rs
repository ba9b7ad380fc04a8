//! The parser of `/proc/PID/maps` and `/proc/PID/smaps`.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read};
use std::ops::Range;

use clonesafe_sandbox::{Context, query_next_area};
use rustix::io::Errno;

use crate::error::CheckpointError;

/// A guest chooses the number of its areas and the lengths of their paths. This allows 256 bytes for
/// each area of the default `vm.max_map_count`.
const MAX_GUEST_MAP_BYTES: u64 = 16 << 20;

#[derive(Debug, Default, PartialEq)]
pub(crate) struct MemoryArea {
    pub start: u64,
    pub end: u64,
    pub protection: u64,
    pub is_shared: bool,
    pub offset: u64,
    /// The device and the inode.
    pub file_id: (String, u64),
    pub name: String,
    /// From `smaps` only.
    pub has_private_pages: bool,
    /// The two-letter `VmFlags`, from `smaps` only.
    pub flags: Vec<String>,
}

impl MemoryArea {
    pub(crate) fn has_flag(&self, flag: &str) -> bool {
        self.flags.iter().any(|name| name == flag)
    }

    /// Returns the `st_dev` and `st_ino` of the mapped file.
    pub(crate) fn parse_file_id(&self) -> Option<[u64; 2]> {
        let (major, minor) = self.file_id.0.split_once(':')?;
        let [major, minor] = [major, minor].map(|text| u32::from_str_radix(text, 16).ok());
        Some([rustix::fs::makedev(major?, minor?), self.file_id.1])
    }

    /// Returns whether this is the vDSO or one of its data areas, whose number varies by kernel.
    pub(crate) fn belongs_to_vdso(&self) -> bool {
        self.name == "[vdso]" || self.name.starts_with("[vvar")
    }
}

pub(crate) fn read_areas(path: &str) -> Result<Vec<MemoryArea>, CheckpointError> {
    let bytes = fs::read(path).with_context(|| format!("read {path}"))?;
    parse_areas(&String::from_utf8_lossy(&bytes)).ok_or(CheckpointError::KernelFormat("memory map"))
}

/// Stops reading at the end of `range`, because the kernel formats each line on demand.
pub(crate) fn read_overlapping_areas(
    tid: u32,
    range: &Range<u64>,
) -> Result<Vec<MemoryArea>, CheckpointError> {
    let file = File::open(format!("/proc/{tid}/maps")).context("open a memory map")?;
    if let Some(areas) = query_areas(&file, range) {
        return Ok(areas);
    }
    let mut remaining_bytes = match clonesafe_faults::is_injected("skip_memory_map_limit") {
        true => u64::MAX,
        false => MAX_GUEST_MAP_BYTES,
    };
    let mut areas = Vec::new();
    for line in BufReader::new(file.take(remaining_bytes)).split(b'\n') {
        let line = line.context("read a memory map")?;
        remaining_bytes = remaining_bytes.saturating_sub(line.len() as u64 + 1);
        if remaining_bytes == 0 {
            Err(Errno::FBIG).context("read a memory map")?;
        }
        let area = (String::from_utf8_lossy(&line).split_once(' '))
            .and_then(|(addresses, rest)| parse_area(addresses, rest))
            .ok_or(CheckpointError::KernelFormat("memory map"))?;
        if area.start >= range.end {
            break;
        }
        if area.end > range.start {
            append_area(&mut areas, area);
        }
    }
    Ok(areas)
}

/// Asks for each area by its address, so that those below `range` cost nothing. Returns `None` before
/// Linux 6.11, and if the areas' paths are too long.
fn query_areas(maps: &File, range: &Range<u64>) -> Option<Vec<MemoryArea>> {
    let (mut areas, mut name, mut byte_count) = (Vec::new(), [0u8; 4096], 0);
    let mut address = range.start;
    while address < range.end {
        let Some(query) = query_next_area(maps, address, 0, &mut name).ok()? else {
            break;
        };
        byte_count += u64::from(query.vma_name_size);
        if byte_count > MAX_GUEST_MAP_BYTES {
            return None;
        }
        // The size includes a NUL.
        let name = &name[..query.vma_name_size.saturating_sub(1) as usize];
        let area = MemoryArea {
            start: query.vma_start,
            end: query.vma_end,
            // The first three flags equal the `PROT_` bits.
            protection: query.vma_flags & 0b111,
            is_shared: query.vma_flags & u64::from(libc::PROCMAP_QUERY_VMA_SHARED) != 0,
            offset: query.vma_offset,
            file_id: (
                format!("{:02x}:{:02x}", query.dev_major, query.dev_minor),
                query.inode,
            ),
            name: String::from_utf8_lossy(name).into_owned(),
            ..MemoryArea::default()
        };
        address = area.end;
        if area.start < range.end {
            append_area(&mut areas, area);
        }
    }
    Some(areas)
}

/// An area that another thread merges between two reads is listed again from its start.
fn append_area(areas: &mut Vec<MemoryArea>, area: MemoryArea) {
    while areas.pop_if(|last| last.start >= area.start).is_some() {}
    if let Some(last) = areas.last_mut() {
        last.end = last.end.min(area.start);
    }
    areas.push(area);
}

fn parse_areas(text: &str) -> Option<Vec<MemoryArea>> {
    let mut areas: Vec<MemoryArea> = Vec::new();
    for line in text.lines() {
        let (first_field, rest) = line.split_once(' ')?;
        match first_field {
            "Anonymous:" | "Swap:" => areas.last_mut()?.has_private_pages |= rest.trim() != "0 kB",
            "VmFlags:" => areas.last_mut()?.flags = rest.split(' ').map(str::to_owned).collect(),
            _ if first_field.ends_with(':') => {}
            _ => areas.push(parse_area(first_field, rest)?),
        }
    }
    Some(areas)
}

fn parse_area(range: &str, rest: &str) -> Option<MemoryArea> {
    let parse_hex = |text| u64::from_str_radix(text, 16).ok();
    let (start, end) = range.split_once('-')?;
    let mut fields = rest.splitn(5, ' ');
    let permissions = fields.next()?;
    let bits = [
        ('r', libc::PROT_READ),
        ('w', libc::PROT_WRITE),
        ('x', libc::PROT_EXEC),
    ];
    let granted_bits = bits
        .iter()
        .filter(|(letter, _)| permissions.contains(*letter));
    Some(MemoryArea {
        start: parse_hex(start)?,
        end: parse_hex(end)?,
        protection: granted_bits
            .map(|(_, bit)| u64::from(bit.cast_unsigned()))
            .sum(),
        is_shared: permissions.ends_with('s'),
        offset: parse_hex(fields.next()?)?,
        file_id: (fields.next()?.to_owned(), fields.next()?.parse().ok()?),
        name: fields.next().unwrap_or_default().trim_start().to_owned(),
        ..MemoryArea::default()
    })
}

#[cfg(test)]
mod tests {
    use clonesafe_test_support::create_proptest_config;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn own_smaps_has_a_stack_and_a_vdso() {
        let areas = read_areas("/proc/self/smaps").unwrap();
        let stack = areas.iter().find(|area| area.name == "[stack]").unwrap();
        assert!(stack.has_private_pages && stack.has_flag("gd") && !stack.is_shared);
        assert!(areas.iter().filter(|area| area.belongs_to_vdso()).count() >= 2);
    }

    proptest! {
        #![proptest_config(create_proptest_config(256))]

        #[test]
        fn path_with_any_characters_is_kept(start: u64, inode: u64, name in "/[ -~]{0,40}") {
            let text = format!("{start:x}-ff r-xs 1000 00:2a {inode}     {name}\nSwap:  4 kB\n");
            let area = parse_areas(&text).unwrap().remove(0);
            prop_assert_eq!((area.start, area.file_id.1, area.name), (start, inode, name));
            prop_assert!(area.is_shared && area.has_private_pages && area.protection == 5);
        }
    }
}
