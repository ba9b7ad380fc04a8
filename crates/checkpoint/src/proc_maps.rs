//! The parser of `/proc/PID/maps` and `/proc/PID/smaps`.

use std::fs;

use clonesafe_sandbox::Context;

use crate::error::CheckpointError;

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

    /// Returns whether this is the vDSO or one of its data areas, whose number varies by kernel.
    pub(crate) fn belongs_to_vdso(&self) -> bool {
        self.name == "[vdso]" || self.name.starts_with("[vvar")
    }
}

pub(crate) fn read_areas(path: &str) -> Result<Vec<MemoryArea>, CheckpointError> {
    let bytes = fs::read(path).with_context(|| format!("read {path}"))?;
    parse_areas(&String::from_utf8_lossy(&bytes)).ok_or(CheckpointError::KernelFormat("memory map"))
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
