//! Finds the end of the valid WAL records, as a server's replay would, but without a server.
//!
//! `pg_waldump` reads one timeline, and at the end of a segment waits 5 s and prints no LSN.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

use super::wal_files::{
    PAGE_ADDRESS_OFFSET, PAGE_BYTES, PAGE_TIMELINE_OFFSET, REMAINING_LENGTH_OFFSET, WalFiles,
};
use crate::election::WalEnd;

/// The offset of `xlp_info`, its flags `XLP_FIRST_IS_CONTRECORD` and `XLP_LONG_HEADER`, and all flags.
const PAGE_FLAGS_OFFSET: u64 = 2;
const CONTINUATION_FLAG: u16 = 1;
const LONG_HEADER_FLAG: u16 = 2;
const ALL_FLAGS: u16 = 0xf;
const RECORD_ALIGNMENT: u64 = 8;
/// The size of `XLogRecord`, and the offsets of `xl_prev`, `xl_info` with `xl_rmid`, and `xl_crc`.
const RECORD_HEADER_BYTES: usize = 24;
const PREVIOUS_LSN_OFFSET: u64 = 8;
const RECORD_TYPE_OFFSET: u64 = 16;
const CHECKSUM_OFFSET: u64 = 20;
/// `XLOG_CHECKPOINT_SHUTDOWN` and `XLOG_END_OF_RECOVERY`, which have their timeline at one offset.
const TIMELINE_RECORD_TYPES: [[u8; 2]; 2] = [[0x00, 0], [0x90, 0]];
const RECORD_TIMELINE_OFFSET: u64 = 34;
/// `XLOG_SWITCH`, which extends to the end of its segment.
const SWITCH_RECORD_TYPE: [u8; 2] = [0x40, 0];

pub(super) struct WalReader<'a> {
    files: &'a WalFiles,
    /// The timelines whose files may be read, newest first, each with the LSN at which it begins.
    timelines: &'a [(u32, u64)],
    /// The open segment's number, timeline and file.
    segment: Option<(u64, u32, File)>,
    /// The `xlp_magic` of the first valid page. Each major version has its own.
    magic: Option<[u8; 2]>,
    page: Vec<u8>,
    record: Vec<u8>,
}

impl<'a> WalReader<'a> {
    pub(super) fn new(files: &'a WalFiles, timelines: &'a [(u32, u64)]) -> Self {
        Self {
            files,
            timelines,
            segment: None,
            magic: None,
            page: vec![0; convert_size(PAGE_BYTES)],
            record: Vec::new(),
        }
    }

    /// Returns where the first record on the page at `page_lsn` starts, if one does and is valid.
    pub(super) fn find_first_record(&mut self, page_lsn: u64) -> io::Result<Option<u64>> {
        let Some(remaining_bytes) = self.load_page(page_lsn, 0)? else {
            return Ok(None);
        };
        let offset = self.files.get_header_bytes(page_lsn)
            + remaining_bytes.next_multiple_of(RECORD_ALIGNMENT);
        if offset >= PAGE_BYTES {
            return Ok(None);
        }
        // Only padding follows the rest of a switch record.
        Ok(self
            .load_record(page_lsn + offset, 0)?
            .map(|record| record.0))
    }

    /// Returns whether a valid record starts between `start_lsn` and the end of that segment, whatever
    /// holes precede it.
    pub(super) fn has_record_from(&mut self, start_lsn: u64) -> io::Result<bool> {
        let segment_bytes = self.files.segment_bytes;
        let page_end = (start_lsn + 1).next_multiple_of(PAGE_BYTES);
        let segment_end = (start_lsn + 1).next_multiple_of(segment_bytes);
        let mut lsn = start_lsn.next_multiple_of(RECORD_ALIGNMENT);
        while lsn < segment_end {
            let (record_lsn, step_bytes) = match lsn < page_end {
                true => (
                    self.load_record(lsn, 0)?.map(|record| record.0),
                    RECORD_ALIGNMENT,
                ),
                false => (self.find_first_record(lsn)?, PAGE_BYTES),
            };
            // An old record in a recycled file links to an LSN that is at least one segment earlier.
            if record_lsn.is_some_and(|record_lsn| {
                let linked_lsn = u64::from_ne_bytes(get_field(&self.record, PREVIOUS_LSN_OFFSET));
                record_lsn.saturating_sub(linked_lsn) < segment_bytes
            }) {
                return Ok(true);
            }
            lsn += step_bytes;
        }
        Ok(false)
    }

    /// Returns whether a valid record starts at `lsn`, and is followed by one that links to it.
    pub(super) fn has_next_record(&mut self, lsn: u64) -> io::Result<bool> {
        let Some((start_lsn, end_lsn)) = self.load_record(lsn, 0)? else {
            return Ok(false);
        };
        Ok(self.load_record(end_lsn, 0)?.is_some()
            && u64::from_ne_bytes(get_field(&self.record, PREVIOUS_LSN_OFFSET)) == start_lsn)
    }

    /// Returns the end and the timeline of the last of the consecutive valid records from `start`, or
    /// `start` if there is none. Their files are synced. Only a record changes the timeline, because no
    /// checksum covers a page's header.
    ///
    /// A record must have been written at `start`. A recycled segment has old records with valid
    /// checksums, which only their links to the preceding ones give away.
    pub(super) fn find_end(&mut self, start: WalEnd) -> io::Result<WalEnd> {
        let (mut end, mut previous_lsn, mut page_timeline) = (start, None, 0);
        while let Some((start_lsn, end_lsn)) = self.load_record(end.lsn, page_timeline)? {
            let linked_lsn = u64::from_ne_bytes(get_field(&self.record, PREVIOUS_LSN_OFFSET));
            if (previous_lsn.replace(start_lsn)).is_some_and(|lsn| lsn != linked_lsn) {
                break;
            }
            page_timeline = u32::from_ne_bytes(get_field(&self.page, PAGE_TIMELINE_OFFSET));
            end.lsn = end_lsn;
            let [info, resource_manager] = get_field(&self.record, RECORD_TYPE_OFFSET);
            let record_type = [info & 0xf0, resource_manager];
            if record_type == SWITCH_RECORD_TYPE {
                end.lsn = end_lsn.next_multiple_of(self.files.segment_bytes);
            } else if TIMELINE_RECORD_TYPES.contains(&record_type) {
                end.timeline = u32::from_ne_bytes(get_field(&self.record, RECORD_TIMELINE_OFFSET));
            }
        }
        Ok(end)
    }

    /// Loads the record at `lsn`, and returns its start and its end if its checksum is valid.
    fn load_record(&mut self, mut lsn: u64, min_timeline: u32) -> io::Result<Option<(u64, u64)>> {
        let (mut start_lsn, mut missing_bytes) = (lsn, 0);
        let mut is_page_loaded = min_timeline > 0 && !lsn.is_multiple_of(PAGE_BYTES);
        loop {
            if !std::mem::take(&mut is_page_loaded) {
                let page_lsn = lsn - lsn % PAGE_BYTES;
                match self.load_page(page_lsn, min_timeline)? {
                    Some(_) if lsn > page_lsn => {}
                    // Crash recovery writes a new record in place of the lost rest of one.
                    Some(0) => missing_bytes = 0,
                    Some(remaining_bytes) if remaining_bytes == missing_bytes => {}
                    _ => return Ok(None),
                }
                lsn += self.files.get_header_bytes(lsn);
            }
            let offset = lsn % PAGE_BYTES;
            if missing_bytes == 0 {
                self.record.clear();
                start_lsn = lsn;
                missing_bytes = u32::from_ne_bytes(get_field(&self.page, offset)).into();
            }
            let length = missing_bytes.min(PAGE_BYTES - offset);
            (self.record)
                .extend_from_slice(&self.page[convert_size(offset)..][..convert_size(length)]);
            (lsn, missing_bytes) = (lsn + length, missing_bytes - length);
            if missing_bytes == 0 {
                let end_lsn = lsn.next_multiple_of(RECORD_ALIGNMENT);
                return Ok(self.verify_checksum().then_some((start_lsn, end_lsn)));
            }
        }
    }

    /// The checksum covers the record's data, and then its header up to the checksum.
    fn verify_checksum(&mut self) -> bool {
        if self.record.len() < RECORD_HEADER_BYTES {
            return false;
        }
        self.record
            .extend_from_within(..convert_size(CHECKSUM_OFFSET));
        crc_fast::crc32_iscsi(&self.record[RECORD_HEADER_BYTES..])
            == u32::from_ne_bytes(get_field(&self.record, CHECKSUM_OFFSET))
    }

    /// Loads a page, and returns how many bytes of an earlier record remain at its start. Returns
    /// `None` if the page is missing, has an invalid header, or is of a timeline before `min_timeline`.
    fn load_page(&mut self, page_lsn: u64, min_timeline: u32) -> io::Result<Option<u64>> {
        let segment_bytes = self.files.segment_bytes;
        let number = page_lsn / segment_bytes;
        if self.segment.as_ref().is_none_or(|entry| entry.0 != number) {
            self.segment = self.open_segment(number)?;
        }
        let Some((_, file_timeline, file)) = &self.segment else {
            return Ok(None);
        };
        match file.read_exact_at(&mut self.page, page_lsn % segment_bytes) {
            Err(cause) if cause.kind() == ErrorKind::UnexpectedEof => return Ok(None),
            result => result?,
        }
        let get_number = |offset| u32::from_ne_bytes(get_field(&self.page, offset));
        let timeline = get_number(PAGE_TIMELINE_OFFSET);
        let flags = u16::from_ne_bytes(get_field(&self.page, PAGE_FLAGS_OFFSET));
        let magic = get_field(&self.page, 0);
        let is_valid = u64::from_ne_bytes(get_field(&self.page, PAGE_ADDRESS_OFFSET)) == page_lsn
            && (min_timeline..=*file_timeline).contains(&timeline)
            && flags <= ALL_FLAGS
            && (flags & LONG_HEADER_FLAG != 0) == page_lsn.is_multiple_of(segment_bytes)
            && *self.magic.get_or_insert(magic) == magic;
        Ok(is_valid.then(|| match flags & CONTINUATION_FLAG {
            0 => 0,
            _ => get_number(REMAINING_LENGTH_OFFSET).into(),
        }))
    }

    /// Like the server, takes the newest timeline that has begun by that segment and has its file.
    fn open_segment(&self, number: u64) -> io::Result<Option<(u64, u32, File)>> {
        let segment_bytes = self.files.segment_bytes;
        let timelines = self.timelines.iter();
        for (timeline, _) in timelines.filter(|(_, begin_lsn)| begin_lsn / segment_bytes <= number)
        {
            let name = self.files.format_name(*timeline, number * segment_bytes);
            match File::open(self.files.get_path(&name)) {
                Err(cause) if cause.kind() == ErrorKind::NotFound => {}
                Err(cause) => return Err(cause),
                Ok(file) => return file.sync_data().map(|()| Some((number, *timeline, file))),
            }
        }
        Ok(None)
    }
}

fn get_field<const N: usize>(bytes: &[u8], offset: u64) -> [u8; N] {
    let field = bytes[convert_size(offset)..].first_chunk();
    *field.expect("a field inside the page or record")
}

pub(super) fn convert_size(size: u64) -> usize {
    usize::try_from(size).expect("a 64-bit machine")
}

#[cfg(test)]
mod tests;
