//! Runs the operations of a server on real files, with damage and with simulated power losses.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tempfile::TempDir;

use crate::error::Result;
use crate::page::Page;
use crate::{GuardError, PAGE_BYTES, Segment, Store};

const TABLE_PATH: &str = "base/5/16384";
const COMMIT_LOG_PATH: &str = "pg_xact/0000";

struct Fixture {
    segment: Segment,
    file: File,
    _directory: TempDir,
}

impl Fixture {
    /// Returns a synced segment with one page for each of `lsns`.
    fn new(path: &str, lsns: &[u64]) -> Self {
        let directory = TempDir::new().unwrap();
        let store = Store::new(directory.path().to_owned(), false);
        let segment = store.locate_segment(path).unwrap();
        fs::create_dir_all(segment.data_path.parent().unwrap()).unwrap();
        fs::create_dir_all(&store.map_directory).unwrap();
        let fixture = Self {
            file: File::create_new(&segment.data_path).unwrap(),
            segment,
            _directory: directory,
        };
        (lsns.iter().enumerate()).for_each(|(index, lsn)| fixture.write_page(index, *lsn));
        fixture.sync_file();
        fixture
    }

    fn write_page(&self, index: usize, lsn: u64) {
        let result = (self.segment).write_pages(&self.file, &build_page(lsn), index * PAGE_BYTES);
        result.unwrap();
    }

    fn damage_page(&self, index: usize, lsn: u64) {
        let offset = (index * PAGE_BYTES) as u64;
        self.file.write_all_at(&build_page(lsn), offset).unwrap();
    }

    fn sync_file(&self) {
        self.segment.sync_file(&self.file, true).unwrap();
    }

    fn read_all_pages(&self) -> Result<usize> {
        (self.segment).read_pages(&self.file, &mut vec![0; 8 * PAGE_BYTES], 0)
    }
}

fn build_page(lsn: u64) -> Page {
    let mut page = [0; PAGE_BYTES];
    page[..8].copy_from_slice(&lsn.rotate_left(32).to_le_bytes());
    // `pd_upper` is 0 only in a new page.
    page[14] = u8::from(lsn != 0);
    page
}

#[track_caller]
fn assert_damage<T: std::fmt::Debug>(result: Result<T>, expected_text: &str) {
    let is_expected = matches!(&result, Err(GuardError::Damage { description, .. }) if description.contains(expected_text));
    assert!(is_expected, "expected {expected_text:?}, got {result:?}");
}

#[test]
fn zeroed_old_and_missing_pages_are_damage_before_and_after_a_restart() {
    for path in [TABLE_PATH, COMMIT_LOG_PATH] {
        for old_lsn in [0, 16] {
            let fixture = Fixture::new(path, &[8, 1 << 32]);
            assert_eq!(fixture.read_all_pages().unwrap(), 2 * PAGE_BYTES);
            fixture.damage_page(1, old_lsn);
            assert_damage(fixture.read_all_pages(), "page 1 of");
            for _ in 0..2 {
                assert_damage(fixture.segment.recover_map(1 << 32, true), "page 1 of");
            }
            fixture.file.set_len(8192).unwrap();
            let expected_text = "8192 bytes instead of 16384";
            assert_damage(fixture.read_all_pages(), expected_text);
            assert_damage(fixture.segment.recover_map(0, false), expected_text);
        }
    }
}

#[test]
fn page_that_replay_restores_is_no_damage_and_keeps_its_lsn() {
    let fixture = Fixture::new(TABLE_PATH, &[8, 32]);
    fixture.damage_page(1, 0);
    for reads_pages in [false, true, false] {
        let highest_lsn = fixture.segment.recover_map(16, reads_pages).unwrap();
        assert_eq!(highest_lsn, Some(32));
    }
    fixture.write_page(1, 24);
    fixture.damage_page(1, 16);
    assert_damage(fixture.read_all_pages(), "page 1 of");
}

#[test]
fn page_whose_entry_a_power_loss_has_lost_shows_its_lsn_when_pages_are_read() {
    let fixture = Fixture::new(TABLE_PATH, &[8]);
    fixture.damage_page(0, 32);
    assert_eq!(fixture.segment.recover_map(16, false).unwrap(), None);
    assert_eq!(fixture.segment.recover_map(16, true).unwrap(), Some(32));
}

#[test]
fn lost_map_is_found_by_the_scan_and_restored_at_the_next_start() {
    for (path, is_removed) in [TABLE_PATH, COMMIT_LOG_PATH]
        .into_iter()
        .flat_map(|path| [(path, false), (path, true)])
    {
        let fixture = Fixture::new(path, &[8, 16]);
        fs::write(&fixture.segment.map_path, [0; 40]).unwrap();
        if is_removed {
            fs::remove_file(&fixture.segment.map_path).unwrap();
        }
        assert_damage(fixture.segment.scan_pages(0..2, 16), "lost entries");
        fixture.segment.recover_map(16, false).unwrap();
        fixture.segment.scan_pages(0..2, 16).unwrap();
        fixture.damage_page(1, 8);
        assert_damage(fixture.segment.recover_map(16, true), "page 1 of");
    }
}

#[test]
fn page_with_a_wrong_checksum_is_unreadable_and_no_damage() {
    let mut fixture = Fixture::new(TABLE_PATH, &[0, 16]);
    fixture.segment.first_checksummed_block = Some(0);
    fixture.damage_page(1, 8);
    assert_eq!(fixture.segment.scan_pages(0..2, 16).unwrap(), Some(1));
    fixture.damage_page(1, 0);
    assert_damage(fixture.segment.scan_pages(0..2, 16), "page 1 of");
}

#[derive(Clone, Debug)]
enum Operation {
    Write {
        index: usize,
    },
    /// Like an index build, it appends a page that no checkpoint syncs.
    AppendUnregistered,
    Truncate {
        page_count: usize,
    },
    Checkpoint,
    /// Each bit says whether an unsynced size or block of the segment or its map survives.
    LosePower {
        segment_bits: u16,
        map_bits: u16,
    },
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        3 => (0..4_usize).prop_map(|index| Operation::Write { index }),
        1 => Just(Operation::AppendUnregistered),
        1 => (0..4_usize).prop_map(|page_count| Operation::Truncate { page_count }),
        2 => Just(Operation::Checkpoint),
        2 => any::<(u16, u16)>()
            .prop_map(|(segment_bits, map_bits)| Operation::LosePower { segment_bits, map_bits }),
    ]
}

/// Takes the size, and then each block, from the one of `versions` that the next of `bits` selects.
fn mix_versions(versions: [&[u8]; 2], block_bytes: usize, bits: u16) -> Vec<u8> {
    let select_version = |index: usize| versions[usize::from(bits >> (index % 16) & 1)];
    let mut bytes = vec![0; select_version(0).len()];
    for (index, block) in bytes.chunks_mut(block_bytes).enumerate() {
        if let Some(source) = select_version(index + 1).chunks(block_bytes).nth(index) {
            block.copy_from_slice(source);
        }
    }
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn power_loss_is_no_damage(operations in prop::collection::vec(generate_operation(), 0..24)) {
        let fixture = Fixture::new(TABLE_PATH, &[8]);
        let Fixture { segment, file, .. } = &fixture;
        let read_data = || fs::read(&segment.data_path).unwrap();
        let read_map = || fs::read(&segment.map_path).unwrap_or_default();
        let (mut synced_data, mut synced_map) = (read_data(), read_map());
        let (mut redo_lsn, mut is_registered) = (8, false);
        for (lsn, operation) in (16..).step_by(8).zip(operations) {
            let old_count = segment.count_pages().unwrap();
            match operation {
                Operation::Write { index } => {
                    fixture.write_page(index, lsn);
                    is_registered = true;
                }
                Operation::AppendUnregistered => fixture.write_page(old_count, lsn),
                Operation::Truncate { page_count } if page_count < old_count => {
                    let size = page_count * PAGE_BYTES;
                    segment.truncate_file(size, || file.set_len(size as u64)).unwrap();
                    (synced_map, is_registered) = (read_map(), true);
                }
                Operation::Truncate { .. } => {}
                Operation::Checkpoint => {
                    if std::mem::take(&mut is_registered) {
                        fixture.sync_file();
                        (synced_data, synced_map) = (read_data(), read_map());
                    }
                    redo_lsn = lsn;
                }
                Operation::LosePower { segment_bits, map_bits } => {
                    synced_data = mix_versions([&synced_data, &read_data()], PAGE_BYTES, segment_bits);
                    fs::write(&segment.data_path, &synced_data).unwrap();
                    fs::write(&segment.map_path, mix_versions([&synced_map, &read_map()], 8, map_bits)).unwrap();
                    segment.recover_map(redo_lsn, false).unwrap();
                    synced_map = read_map();
                }
            }
            fixture.read_all_pages().unwrap();
        }
    }
}
