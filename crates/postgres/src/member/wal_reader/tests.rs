//! Reads generated WAL, in which the expected end is known.

use std::fs;

use tempfile::TempDir;

use super::*;

const PAGE: usize = 8192;
const SEGMENT: usize = 4 * PAGE;
const TIMELINE: u32 = 2;
const HEAP_RECORD_TYPE: [u8; 2] = [0, 10];

/// WAL from LSN 0.
#[derive(Clone)]
struct Wal {
    bytes: Vec<u8>,
    timeline: u32,
    /// The start and the end of each record.
    records: Vec<(usize, usize)>,
}

impl Wal {
    fn generate(random: &mut fastrand::Rng) -> Self {
        let mut wal = Self {
            bytes: Vec::new(),
            timeline: TIMELINE,
            records: Vec::new(),
        };
        wal.append_random_records(random);
        wal
    }

    fn append_random_records(&mut self, random: &mut fastrand::Rng) {
        for _ in 0..40 {
            let free_bytes = PAGE - self.bytes.len() % PAGE;
            let (record_type, length) = match random.u8(..20) {
                0 => (SWITCH_RECORD_TYPE, 0),
                1 => (HEAP_RECORD_TYPE, random.usize(..2 * SEGMENT)),
                // The next header starts on a new page, or is split.
                2..6 => (
                    HEAP_RECORD_TYPE,
                    free_bytes.saturating_sub(RECORD_HEADER_BYTES + random.usize(..24)),
                ),
                _ => (HEAP_RECORD_TYPE, random.usize(..300)),
            };
            self.append_record(record_type, &vec![random.u8(1..); length]);
        }
    }

    fn append_record(&mut self, record_type: [u8; 2], data: &[u8]) {
        let length = u32::try_from(RECORD_HEADER_BYTES + data.len()).unwrap();
        let previous_lsn = self.records.last().map_or(0, |record| record.0);
        let lengths = [length.to_ne_bytes(), [0; 4]].concat();
        let header = [
            &lengths[..],
            &previous_lsn.to_ne_bytes(),
            &record_type,
            &[0; 2],
        ]
        .concat();
        let checksum = crc_fast::crc32_iscsi(&[data, &header].concat());
        let record = [&header[..], &checksum.to_ne_bytes(), data].concat();
        let mut start_lsn = None;
        for (byte, remaining_bytes) in record.into_iter().zip((1..=length).rev()) {
            let lsn = self.bytes.len();
            if lsn.is_multiple_of(PAGE) {
                let flags =
                    u8::from(start_lsn.is_some()) | u8::from(lsn.is_multiple_of(SEGMENT)) << 1;
                self.bytes.extend([0, 0, flags, 0]);
                self.bytes.extend(self.timeline.to_ne_bytes());
                self.bytes.extend(lsn.to_ne_bytes());
                self.bytes.extend(remaining_bytes.to_ne_bytes());
                let header_bytes = if lsn.is_multiple_of(SEGMENT) { 40 } else { 24 };
                self.bytes.resize(lsn + header_bytes, 0);
            }
            start_lsn.get_or_insert(self.bytes.len());
            self.bytes.push(byte);
        }
        let alignment = if record_type == SWITCH_RECORD_TYPE {
            SEGMENT
        } else {
            8
        };
        (self.bytes).resize(self.bytes.len().next_multiple_of(alignment), 0);
        self.records.push((start_lsn.unwrap(), self.bytes.len()));
    }

    fn keep_records(&self, record_count: usize) -> Self {
        let mut wal = self.clone();
        wal.records.truncate(record_count);
        wal.bytes.truncate(wal.records[record_count - 1].1);
        wal
    }

    fn get_end(&self) -> WalEnd {
        WalEnd {
            timeline: self.timeline,
            lsn: self.records.last().unwrap().1 as u64,
        }
    }

    fn write_files(&self, files: &WalFiles, first_lsn: usize) {
        let segments = self.bytes.chunks(SEGMENT).enumerate();
        for (number, bytes) in segments.skip(first_lsn / SEGMENT) {
            let name = files.format_name(self.timeline, (number * SEGMENT) as u64);
            let padding = vec![0; SEGMENT - bytes.len()];
            fs::write(files.get_path(&name), [bytes, &padding].concat()).unwrap();
        }
    }
}

/// Calls `check` with generated WAL, its first records, and a directory without files.
fn check_with_seeds(check: fn(&mut fastrand::Rng, Wal, Wal, &WalFiles)) {
    for seed in 0..100 {
        println!("seed {seed}");
        let directory = TempDir::new().unwrap();
        let files = WalFiles::open_directory(directory.path().to_owned(), SEGMENT as u64);
        let mut random = fastrand::Rng::with_seed(seed);
        let wal = Wal::generate(&mut random);
        let prefix = wal.keep_records(random.usize(1..wal.records.len()));
        check(&mut random, wal, prefix, &files);
    }
}

fn read_end(files: &WalFiles, timelines: &[(u32, u64)], lsn: u64) -> WalEnd {
    let start = WalEnd {
        timeline: TIMELINE,
        lsn,
    };
    WalReader::new(files, timelines).find_end(start).unwrap()
}

fn write_and_read(wal: &Wal, files: &WalFiles) -> WalEnd {
    wal.write_files(files, 0);
    read_end(files, &[(TIMELINE, 0)], 0)
}

#[test]
fn end_is_the_same_from_the_first_record_of_any_page() {
    check_with_seeds(|_, wal, _, files| {
        assert_eq!(write_and_read(&wal, files), wal.get_end());
        let timelines = [(TIMELINE, 0)];
        let mut reader = WalReader::new(files, &timelines);
        for page_lsn in (0..wal.records.last().unwrap().0).step_by(PAGE) {
            let mut starts = wal.records.iter().map(|record| record.0);
            let expected = starts.find(|lsn| lsn / PAGE == page_lsn / PAGE);
            let lsn = reader.find_first_record(page_lsn as u64).unwrap();
            assert_eq!(lsn, expected.map(|lsn| lsn as u64));
            assert_eq!(read_end(files, &timelines, lsn.unwrap_or(0)), wal.get_end());
        }
    });
}

#[test]
fn wal_ends_before_a_record_with_an_inverted_bit() {
    check_with_seeds(|random, mut wal, prefix, files| {
        let (start_lsn, _) = wal.records[prefix.records.len()];
        let length = u32::from_ne_bytes(get_field(&wal.bytes, start_lsn as u64)) as usize;
        let offset = random.usize(..length.min(PAGE - start_lsn % PAGE).min(40));
        wal.bytes[start_lsn + offset] ^= 1 << random.u8(..8);
        assert_eq!(write_and_read(&wal, files), prefix.get_end());
    });
}

#[test]
fn old_record_in_a_recycled_segment_does_not_continue_the_wal() {
    check_with_seeds(|_, _, prefix, files| {
        let mut wal = prefix.clone();
        wal.records.push((8, 0));
        wal.append_record(HEAP_RECORD_TYPE, &[1; 10]);
        assert_eq!(write_and_read(&wal, files), prefix.get_end());
    });
}

#[test]
fn partial_record_ends_the_wal_unless_another_one_replaces_its_rest() {
    check_with_seeds(|random, _, prefix, files| {
        let mut wal = prefix.clone();
        wal.append_record(HEAP_RECORD_TYPE, &vec![1; 2 * SEGMENT]);
        let (start_lsn, end_lsn) = wal.records.pop().unwrap();
        (wal.bytes).truncate(random.usize(start_lsn + PAGE..end_lsn) / PAGE * PAGE);
        assert_eq!(write_and_read(&wal, files), prefix.get_end());
        wal.append_random_records(random);
        assert_eq!(write_and_read(&wal, files), wal.get_end());
    });
}

#[test]
fn reader_follows_a_fork_instead_of_the_abandoned_records() {
    check_with_seeds(|random, abandoned, mut wal, files| {
        abandoned.write_files(files, 0);
        let fork_lsn = wal.bytes.len();
        wal.timeline = TIMELINE + 2;
        let data = [&[0; 10][..], &wal.timeline.to_ne_bytes()].concat();
        wal.append_record(TIMELINE_RECORD_TYPES[random.usize(..2)], &data);
        if random.bool() {
            wal.append_random_records(random);
        }
        wal.write_files(files, fork_lsn);
        let timelines = [(wal.timeline, fork_lsn as u64), (TIMELINE, 0)];
        assert_eq!(read_end(files, &timelines, 0), wal.get_end());
    });
}

#[test]
fn wal_ends_before_a_page_with_a_damaged_header() {
    check_with_seeds(|random, mut wal, prefix, files| {
        let page_lsn = prefix.bytes.len().next_multiple_of(PAGE);
        let record_count = wal.records.partition_point(|record| record.1 <= page_lsn);
        // The page can be beyond the end, or be the padding of a switch record.
        if wal
            .bytes
            .get(page_lsn + 4)
            .is_some_and(|timeline| *timeline != 0)
        {
            let expected = wal.keep_records(record_count).get_end();
            wal.bytes[page_lsn + random.usize(..16)] ^= 0xff;
            assert_eq!(write_and_read(&wal, files), expected);
        }
    });
}
