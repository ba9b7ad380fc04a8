//! Runs the operations of a server on real files, with damage and with simulated power losses.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tempfile::TempDir;

use crate::error::Result;
use crate::files::{decode_words, encode_words};
use crate::layout::CONTROL_FILE;
use crate::page::Page;
use crate::segment::Reader;
use crate::{GuardError, MAP_SUBDIRECTORIES, PAGE_BYTES, Segment, Store};

const TABLE_PATH: &str = "base/5/16384";
const COMMIT_LOG_PATH: &str = "pg_xact/0000";

struct Fixture {
    store: Store,
    segment: Segment,
    file: File,
    _directory: TempDir,
}

impl Fixture {
    /// Returns a synced segment with one page for each of `lsns`.
    fn new(path: &str, lsns: &[u64]) -> Self {
        let directory = TempDir::new().unwrap();
        let mut store = Store::new(directory.path().to_owned(), false);
        store.table = Some(create_table());
        let segment = store.locate_segment(path).unwrap();
        fs::create_dir_all(segment.data_path.parent().unwrap()).unwrap();
        for name in MAP_SUBDIRECTORIES {
            fs::create_dir_all(store.map_directory.join(name)).unwrap();
        }
        fs::write(directory.path().join("PG_VERSION"), "15").unwrap();
        fs::write(directory.path().join(CONTROL_FILE), [0; 512]).unwrap();
        let fixture = Self {
            file: File::create_new(&segment.data_path).unwrap(),
            store,
            segment,
            _directory: directory,
        };
        fixture.segment.record_presence().unwrap();
        (lsns.iter().enumerate()).for_each(|(index, lsn)| fixture.write_page(index, *lsn));
        fixture.sync_file();
        fixture.write_control_file(8);
        fixture
    }

    fn write_control_file(&self, redo_lsn: u64) {
        let (path, mut contents) = (self.store.data_directory.join(CONTROL_FILE), [0; 512]);
        contents[40..48].copy_from_slice(&redo_lsn.to_le_bytes());
        (self
            .store
            .stamp_contents(&File::open(&path).unwrap(), &mut contents))
        .unwrap();
        fs::write(path, contents).unwrap();
    }

    /// Replaces the table with one that is loaded from the disk.
    fn restart_server(&mut self, redo_lsn: u64, reads_pages: bool) -> Result<Option<u64>> {
        self.store.table = Some(create_table());
        self.segment = self.store.locate_segment(&self.segment.path).unwrap();
        self.store.load_manifest()?;
        (self.store.list_all_segments()?.iter()).try_fold(None, |highest_lsn, segment| {
            Ok(segment.recover_map(redo_lsn, reads_pages)?.max(highest_lsn))
        })
    }

    fn write_page(&self, index: usize, lsn: u64) {
        let result = (self.segment).write_pages(&self.file, &build_page(lsn), index * PAGE_BYTES);
        result.unwrap();
    }

    fn damage_page(&self, index: usize, lsn: u64) {
        let offset = (index * PAGE_BYTES) as u64;
        self.file.write_all_at(&build_page(lsn), offset).unwrap();
    }

    fn truncate_file(&self, page_count: usize) {
        let size = page_count * PAGE_BYTES;
        (self
            .segment
            .truncate_file(size, || self.file.set_len(size as u64)))
        .unwrap();
    }

    /// Extends the file with zeros up to `page_count` pages, as `posix_fallocate` does.
    fn allocate_pages(&self, page_count: usize) {
        let size = page_count * PAGE_BYTES;
        let extend = || self.file.set_len(size as u64);
        self.segment.extend_file(size, extend).unwrap();
    }

    fn read_all_pages_as(&self, reader: Reader) -> Result<usize> {
        let mut segment = self.segment.clone();
        segment.reader = reader;
        segment.read_pages(&self.file, &mut vec![0; 8 * PAGE_BYTES], 0)
    }

    fn sync_file(&self) {
        self.store.sync_segment(&self.segment, &self.file).unwrap();
    }

    fn read_all_pages(&self) -> Result<usize> {
        (self.segment).read_pages(&self.file, &mut vec![0; 8 * PAGE_BYTES], 0)
    }
}

/// Only tmpfs has files of the table's size.
fn create_table() -> Arc<File> {
    Arc::new(tempfile::tempfile_in("/dev/shm").unwrap())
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
            let mut fixture = Fixture::new(path, &[8, 1 << 32]);
            assert_eq!(fixture.read_all_pages().unwrap(), 2 * PAGE_BYTES);
            fixture.damage_page(1, old_lsn);
            assert_damage(fixture.read_all_pages(), "page 1 of");
            for _ in 0..2 {
                assert_damage(fixture.restart_server(1 << 32, true), "page 1 of");
            }
            fixture.file.set_len(8192).unwrap();
            let expected_text = "8192 bytes instead of 16384";
            assert_damage(fixture.read_all_pages(), expected_text);
            assert_damage(fixture.restart_server(0, false), expected_text);
        }
    }
}

#[test]
fn page_that_replay_restores_is_no_damage_and_keeps_its_lsn() {
    let mut fixture = Fixture::new(TABLE_PATH, &[8, 32]);
    fixture.damage_page(1, 0);
    for reads_pages in [false, true, false] {
        let highest_lsn = fixture.restart_server(16, reads_pages).unwrap();
        assert_eq!(highest_lsn, Some(32));
    }
    fixture.write_page(1, 24);
    fixture.damage_page(1, 16);
    assert_damage(fixture.read_all_pages(), "page 1 of");
}

#[test]
fn page_whose_entry_a_power_loss_has_lost_shows_its_lsn_when_pages_are_read() {
    let mut fixture = Fixture::new(TABLE_PATH, &[8]);
    fixture.damage_page(0, 32);
    assert_eq!(fixture.restart_server(16, false).unwrap(), None);
    assert_eq!(fixture.restart_server(16, true).unwrap(), Some(32));
}

/// Each bit of a number selects one file.
#[test]
fn page_that_is_lost_with_any_subset_of_its_evidence_is_damage() {
    /// Takes a file's old and new contents. `None` removes the file.
    type DamageFunction = fn(&[u8], &[u8]) -> Option<Vec<u8>>;
    let damage_functions: [DamageFunction; 5] = [
        |_, _| None,
        |_, _| Some(Vec::new()),
        |_, new| Some(vec![0; new.len()]),
        |old, _| Some(old.to_vec()),
        |old, new| Some([&old[..8], &new[8..]].concat()),
    ];
    for path in [TABLE_PATH, COMMIT_LOG_PATH] {
        for (bits, damage_contents) in
            (0..8).flat_map(|bits| damage_functions.map(|function| (bits, function)))
        {
            let mut fixture = Fixture::new(path, &[8]);
            let Segment {
                data_path,
                map_path,
                lsn_path,
                ..
            } = fixture.segment.clone();
            let paths = [
                map_path,
                lsn_path,
                fixture.store.get_manifest_path(),
                data_path,
            ];
            let old_contents = paths.each_ref().map(|path| fs::read(path).unwrap());
            fixture.write_page(0, 16);
            fixture.sync_file();
            fixture.write_control_file(16);
            for index in (0..4).filter(|index| (bits | 8) >> index & 1 == 1) {
                match damage_contents(&old_contents[index], &fs::read(&paths[index]).unwrap()) {
                    Some(contents) => fs::write(&paths[index], contents).unwrap(),
                    None => fs::remove_file(&paths[index]).unwrap(),
                }
            }
            assert_damage(fixture.read_all_pages(), path);
            for _ in 0..2 {
                assert_damage(fixture.restart_server(16, true), "");
            }
        }
    }
}

#[test]
fn page_that_returns_after_a_synced_truncation_is_damage_before_and_after_a_restart() {
    for path in [TABLE_PATH, "base/5/16384_vm"] {
        for page_count in [0, 1] {
            let mut fixture = Fixture::new(path, &[8, 16]);
            let old_contents = fs::read(&fixture.segment.data_path).unwrap();
            fixture.truncate_file(page_count);
            fixture.sync_file();
            fixture.write_control_file(24);
            fixture.restart_server(24, false).unwrap();
            fs::write(&fixture.segment.data_path, old_contents).unwrap();
            let expected_text = "has returned after a truncation";
            assert_damage(fixture.segment.check_size(), expected_text);
            for _ in 0..2 {
                assert_damage(fixture.restart_server(24, false), expected_text);
            }
        }
    }
}

#[test]
fn unsynced_truncation_and_later_pages_are_no_damage() {
    let mut fixture = Fixture::new(TABLE_PATH, &[8, 16]);
    fixture.write_control_file(24);
    fixture.truncate_file(1);
    // A power loss undoes the truncation, and replay repeats it.
    fixture.damage_page(1, 16);
    for _ in 0..2 {
        fixture.restart_server(24, false).unwrap();
    }
    fixture.truncate_file(1);
    fixture.sync_file();
    // No checkpoint syncs the page of an index build.
    fixture.write_page(1, 32);
    fixture.segment.check_size().unwrap();
    fixture.write_control_file(40);
    fixture.restart_server(40, false).unwrap();
}

/// Returns a segment whose page 1 had the LSN 16, was removed by a synced truncation, and is below the redo LSN 24.
fn create_truncated_fixture() -> Fixture {
    let fixture = Fixture::new(TABLE_PATH, &[8, 16]);
    fixture.truncate_file(1);
    fixture.sync_file();
    fixture.write_control_file(24);
    fixture
}

#[test]
fn removed_page_in_place_of_zeros_is_damage_before_and_after_a_restart() {
    let extend_functions: [fn(&mut Fixture); 3] = [
        |fixture| fixture.write_page(1, 0),
        |fixture| fixture.allocate_pages(2),
        // The map lacks the page at the next start.
        |fixture| {
            fixture.allocate_pages(2);
            fixture.restart_server(24, false).unwrap();
        },
    ];
    for extend_file in extend_functions {
        let mut fixture = create_truncated_fixture();
        extend_file(&mut fixture);
        fixture.sync_file();
        fixture.read_all_pages().unwrap();
        fixture.damage_page(1, 16);
        assert_damage(fixture.read_all_pages(), "page 1 of");
        assert_damage(fixture.restart_server(24, true), "page 1 of");
        fixture.restart_server(24, false).unwrap();
        assert_damage(fixture.read_all_pages_as(Reader::CopySource), "page 1 of");
    }
}

#[test]
fn server_reads_no_removed_page_in_place_of_zeros_before_the_next_checkpoint() {
    let mut fixture = Fixture::new(TABLE_PATH, &[8]);
    fixture.write_page(1, 16);
    fixture.truncate_file(1);
    fixture.write_page(1, 0);
    fixture.damage_page(1, 16);
    assert_damage(fixture.read_all_pages_as(Reader::BufferPool), "page 1 of");
    // Replay repeats the truncation.
    fixture.restart_server(8, true).unwrap();
}

#[test]
fn removed_page_in_place_of_zeros_is_damage_in_an_unlogged_or_hashed_file() {
    for path in [TABLE_PATH, "base/5/t3_16385", "base/5/16385_vm"] {
        for is_allocated in [false, true] {
            let fixture = Fixture::new(path, &[]);
            fs::write(fixture.segment.data_path.with_file_name("16384_init"), "").unwrap();
            fixture.write_page(0, 1);
            fixture.truncate_file(0);
            match is_allocated {
                true => fixture.allocate_pages(1),
                false => fixture.write_page(0, 0),
            }
            fixture.read_all_pages().unwrap();
            fixture.damage_page(0, 1);
            assert_damage(fixture.read_all_pages(), "page 0 of");
            fixture.write_page(0, 16);
            fixture.read_all_pages().unwrap();
        }
    }
}

#[test]
fn page_from_before_a_rewind_in_place_of_zeros_is_damage() {
    let mut fixture = Fixture::new(TABLE_PATH, &[32]);
    fixture.segment.is_staged = true;
    fixture.write_page(0, 0);
    fixture.segment.complete_staged_map().unwrap();
    fixture.write_control_file(24);
    fixture.damage_page(0, 32);
    fixture.restart_server(24, true).unwrap();
    assert_damage(fixture.read_all_pages_as(Reader::BufferPool), "page 0 of");
    fixture.write_control_file(40);
    assert_damage(fixture.restart_server(40, true), "page 0 of");
}

#[test]
fn zeros_are_no_damage_after_a_rewind_that_removes_the_init_fork() {
    let mut fixture = Fixture::new(TABLE_PATH, &[]);
    let fork_path = fixture.segment.data_path.with_file_name("16384_init");
    fs::write(&fork_path, "").unwrap();
    fixture.segment.is_staged = true;
    fixture.write_page(0, 0);
    fs::remove_file(fork_path).unwrap();
    fixture.segment.complete_staged_map().unwrap();
    fixture.restart_server(8, true).unwrap();
}

#[test]
fn page_that_a_crashed_server_wrote_over_zeros_is_no_damage() {
    for reads_pages in [false, true] {
        let mut fixture = Fixture::new(TABLE_PATH, &[8, 0]);
        fixture.write_page(1, 16);
        fixture.write_page(2, 24);
        fixture.truncate_file(2);
        for _ in 0..2 {
            fixture.restart_server(8, reads_pages).unwrap();
            // Replay restores page 1 in the buffer pool, and writes it later.
            fixture.read_all_pages_as(Reader::Agent).unwrap();
            fixture.read_all_pages_as(Reader::CopySource).unwrap();
        }
        fixture.write_page(1, 16);
        fixture.read_all_pages_as(Reader::BufferPool).unwrap();
    }
}

#[test]
fn page_whose_replacement_by_zeros_a_power_loss_has_undone_is_no_damage() {
    let mut fixture = Fixture::new(TABLE_PATH, &[8, 0, 16]);
    fixture.truncate_file(2);
    fixture.sync_file();
    fixture.write_control_file(24);
    // A hash index frees an overflow page.
    fixture.write_page(0, 0);
    fixture.damage_page(0, 8);
    for reads_pages in [false, true] {
        fixture.restart_server(24, reads_pages).unwrap();
        fixture.read_all_pages_as(Reader::BufferPool).unwrap();
    }
}

#[test]
fn page_with_an_unknown_version_is_no_damage_beside_a_page_of_zeros() {
    let mut fixture = Fixture::new(TABLE_PATH, &[16, 0, 24]);
    fixture.restart_server(8, false).unwrap();
    // Page 0 is above the redo LSN, and is not restored yet.
    fixture.truncate_file(2);
    fixture.sync_file();
    fixture.restart_server(8, false).unwrap();
    fixture.read_all_pages_as(Reader::BufferPool).unwrap();
    fixture.write_control_file(32);
    fixture.restart_server(32, true).unwrap();
}

#[test]
fn page_of_zeros_has_the_word_of_release_0_3_0_and_is_guarded_after_an_upgrade() {
    let mut fixture = Fixture::new(TABLE_PATH, &[8, 0, 16]);
    let (generation, contents) = fixture.segment.get_map().read_contents().unwrap();
    assert_eq!(decode_words(&contents), [8, 0, 16]);
    // That release writes no trailer.
    let record = fixture.segment.get_map();
    (record.replace_contents(generation + 1, &encode_words(&[8, 0, 16]))).unwrap();
    fixture.restart_server(8, false).unwrap();
    fixture.truncate_file(2);
    fixture.write_page(2, 0);
    fixture.sync_file();
    fixture.write_control_file(24);
    fixture.restart_server(24, true).unwrap();
    fixture.damage_page(2, 16);
    assert_damage(fixture.restart_server(24, true), "page 2 of");
}

#[test]
fn lost_empty_file_stops_a_server_and_is_created_again_unless_it_was_removed() {
    let mut fixture = Fixture::new(TABLE_PATH, &[]);
    let path = fixture.segment.data_path.clone();
    for _ in 0..2 {
        fs::remove_file(&path).unwrap();
        assert_damage(fixture.store.check_sizes(""), "no longer exists");
        fixture.restart_server(8, false).unwrap();
        assert!(path.exists());
    }
    fixture.segment.remove_file().unwrap();
    // The checkpointer can still have the file open.
    fixture.sync_file();
    fixture.store.check_sizes("").unwrap();
    fixture.restart_server(8, false).unwrap();
    assert!(!path.exists());
}

#[test]
fn file_that_is_replaced_by_a_rename_stays_checked() {
    let mut fixture = Fixture::new(TABLE_PATH, &[8]);
    let path = fixture.segment.data_path.clone();
    fs::write(path.with_extension("copy"), build_page(8)).unwrap();
    fs::rename(path.with_extension("copy"), path).unwrap();
    assert_damage(fixture.segment.check_size(), "was replaced by");
    // A process that has the file open writes a page, which the checkpoint then does not find at its path.
    fixture.write_page(0, 16);
    fixture.sync_file();
    fixture.write_control_file(24);
    fixture.damage_page(0, 8);
    let result = (fixture.segment).read_pages(&fixture.file, &mut [0; PAGE_BYTES], 0);
    assert_damage(result, "page 0 of");
    assert_damage(fixture.restart_server(24, true), "page 0 of");
}

#[test]
fn page_from_before_a_rewind_is_damage_although_its_lsn_is_higher() {
    let mut fixture = Fixture::new(TABLE_PATH, &[32]);
    fixture.segment.is_staged = true;
    fixture.write_page(0, 16);
    fixture.segment.complete_staged_map().unwrap();
    fixture.write_control_file(24);
    fixture.damage_page(0, 32);
    // Until a checkpoint passes that LSN, only a read by the server shows that replay has not restored the page.
    fixture.restart_server(24, true).unwrap();
    fixture.store.is_server = true;
    fixture.segment = fixture.store.locate_segment(TABLE_PATH).unwrap();
    assert_damage(fixture.read_all_pages(), "page 0 of");
    fixture.store.is_server = false;
    fixture.write_control_file(40);
    assert_damage(fixture.restart_server(40, true), "page 0 of");
    fixture.damage_page(0, 48);
    fixture.restart_server(40, true).unwrap();
}

#[test]
fn scan_finds_a_lost_map() {
    let fixture = Fixture::new(TABLE_PATH, &[8]);
    fs::remove_file(&fixture.segment.map_path).unwrap();
    assert_damage(
        fixture.segment.scan_pages(0..1),
        "missing, corrupt or outdated",
    );
}

#[test]
fn page_from_before_a_checkpoint_that_is_synced_after_it_needs_its_map() {
    let mut fixture = Fixture::new(TABLE_PATH, &[]);
    fixture.write_page(0, 16);
    fixture.write_control_file(24);
    fixture.sync_file();
    fs::remove_file(&fixture.segment.map_path).unwrap();
    assert_damage(
        fixture.restart_server(24, false),
        "missing, corrupt or outdated",
    );
}

#[test]
fn unlogged_page_must_have_its_last_contents_until_a_restart() {
    for lsn in [1, 16] {
        let mut fixture = Fixture::new(TABLE_PATH, &[lsn]);
        fs::write(fixture.segment.data_path.with_file_name("16384_init"), "").unwrap();
        let mut page = build_page(lsn);
        page[8000] = 1;
        fixture
            .segment
            .write_pages(&fixture.file, &page, 0)
            .unwrap();
        fixture.read_all_pages().unwrap();
        for old_lsn in [lsn, 0] {
            fixture.damage_page(0, old_lsn);
            assert_damage(fixture.read_all_pages(), "page 0 of");
        }
        assert_eq!(fixture.restart_server(16, true).unwrap(), None);
    }
}

#[test]
fn map_of_a_removed_file_stays_until_the_next_checkpoint() {
    let mut fixture = Fixture::new(TABLE_PATH, &[8]);
    fixture.segment.remove_file().unwrap();
    fixture.restart_server(8, true).unwrap();
    fixture.write_control_file(16);
    assert!(!fixture.segment.map_path.exists());
    fixture.restart_server(16, true).unwrap();
}

#[test]
fn page_of_a_tablespace_that_is_copied_before_its_link_gets_its_version() {
    let mut fixture = Fixture::new(TABLE_PATH, &[]);
    let store = &mut fixture.store;
    store.is_staged = true;
    let [location, link_directory] =
        ["tablespace", "pg_tblspc"].map(|name| store.data_directory.join(name));
    let link = store.find_tablespace_link(&location).unwrap().unwrap();
    let segment = store
        .locate_segment(&format!("{link}/PG_15_1/5/9"))
        .unwrap();
    segment.record_copied_pages(0, &[build_page(8)]).unwrap();
    fs::create_dir_all(location.join("PG_15_1/5")).unwrap();
    fs::write(location.join("PG_15_1/5/9"), build_page(0)).unwrap();
    fs::create_dir(&link_directory).unwrap();
    std::os::unix::fs::symlink(location, link_directory.join("7")).unwrap();
    store.check_sizes("pg_tblspc/").unwrap();
    store.resolve_provisional_links().unwrap();
    for segment in store.list_all_segments().unwrap() {
        segment.complete_staged_map().unwrap();
    }
    assert_damage(fixture.restart_server(8, true), "page 0 of pg_tblspc/7/");
}

#[test]
fn report_replaces_no_other() {
    let Fixture { store, .. } = &Fixture::new(TABLE_PATH, &[]);
    let paths = [TABLE_PATH, COMMIT_LOG_PATH];
    paths
        .iter()
        .for_each(|path| store.write_report(path).unwrap());
    assert!(
        paths
            .iter()
            .all(|path| store.get_report_path(path).exists())
    );
}

#[test]
fn page_with_a_wrong_checksum_is_unreadable_and_no_damage() {
    let mut fixture = Fixture::new(TABLE_PATH, &[0, 16]);
    fixture.segment.first_checksummed_block = Some(0);
    fixture.damage_page(1, 8);
    assert_eq!(fixture.segment.scan_pages(0..2).unwrap(), Some(1));
    fixture.damage_page(1, 0);
    assert_damage(fixture.segment.scan_pages(0..2), "page 1 of");
}

#[derive(Clone, Debug)]
enum Operation {
    Write {
        index: usize,
    },
    /// Like an index build, it appends a page that no checkpoint syncs.
    AppendUnregistered,
    /// Appends a page of zeros, with `posix_fallocate` if `is_allocated`.
    AppendZeros {
        is_allocated: bool,
    },
    Truncate {
        page_count: usize,
    },
    Checkpoint {
        is_completed: bool,
    },
    /// Each bit says whether an unsynced size or block of the segment or its LSN file survives.
    LosePower {
        segment_bits: u16,
        lsn_bits: u16,
        reverts_map: bool,
    },
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        3 => (0..4_usize).prop_map(|index| Operation::Write { index }),
        1 => Just(Operation::AppendUnregistered),
        1 => (0..4_usize).prop_map(|page_count| Operation::Truncate { page_count }),
        3 => any::<bool>().prop_map(|is_completed| Operation::Checkpoint { is_completed }),
        2 => any::<(u16, u16, bool)>()
            .prop_map(|(segment_bits, lsn_bits, reverts_map)| Operation::LosePower { segment_bits, lsn_bits, reverts_map }),
    ]
}

fn generate_operation_with_zeros() -> impl Strategy<Value = Operation> {
    prop_oneof![
        3 => generate_operation(),
        1 => any::<bool>().prop_map(|is_allocated| Operation::AppendZeros { is_allocated }),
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

/// Panics if a read or a restart reports damage.
fn run_operations(operations: Vec<Operation>) {
    let mut fixture = Fixture::new(TABLE_PATH, &[8]);
    let Segment {
        data_path,
        lsn_path,
        map_path,
        ..
    } = fixture.segment.clone();
    let read_file = |path| fs::read(path).unwrap_or_default();
    let (mut synced_data, mut synced_map, synced_lsns) = (
        read_file(&data_path),
        read_file(&map_path),
        read_file(&lsn_path),
    );
    let (mut redo_lsn, mut is_registered) = (8, false);
    for (lsn, operation) in (16..).step_by(8).zip(operations) {
        let old_count = fixture.segment.count_pages().unwrap();
        match operation {
            Operation::Write { index } => {
                fixture.write_page(index, lsn);
                is_registered = true;
            }
            Operation::AppendUnregistered => fixture.write_page(old_count, lsn),
            Operation::AppendZeros { is_allocated } => {
                match is_allocated {
                    true => fixture.allocate_pages(old_count + 1),
                    false => fixture.write_page(old_count, 0),
                }
                is_registered = true;
            }
            Operation::Truncate { page_count } if page_count < old_count => {
                let (size, old_map) = (page_count * PAGE_BYTES, read_file(&map_path));
                fixture
                    .segment
                    .truncate_file(size, || fixture.file.set_len(size as u64))
                    .unwrap();
                if read_file(&map_path) != old_map {
                    synced_map = read_file(&map_path);
                }
                is_registered = true;
            }
            Operation::Truncate { .. } => {}
            Operation::Checkpoint { is_completed } => {
                if std::mem::take(&mut is_registered) {
                    fixture.sync_file();
                    synced_data = read_file(&data_path);
                }
                if is_completed {
                    fixture.write_control_file(lsn);
                    (redo_lsn, synced_map) = (lsn, read_file(&map_path));
                }
            }
            Operation::LosePower {
                segment_bits,
                lsn_bits,
                reverts_map,
            } => {
                synced_data = mix_versions(
                    [&synced_data, &read_file(&data_path)],
                    PAGE_BYTES,
                    segment_bits,
                );
                fs::write(&data_path, &synced_data).unwrap();
                fs::write(
                    &lsn_path,
                    mix_versions([&synced_lsns, &read_file(&lsn_path)], 8, lsn_bits),
                )
                .unwrap();
                if !reverts_map {
                    synced_map = read_file(&map_path);
                }
                match synced_map.is_empty() {
                    true => drop(fs::remove_file(&map_path)),
                    false => fs::write(&map_path, &synced_map).unwrap(),
                }
                fixture.restart_server(redo_lsn, false).unwrap();
            }
        }
        fixture.read_all_pages().unwrap();
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn power_loss_is_no_damage(operations in prop::collection::vec(generate_operation(), 0..24)) {
        run_operations(operations);
    }

    #[test]
    fn power_loss_with_pages_of_zeros_is_no_damage(operations in prop::collection::vec(generate_operation_with_zeros(), 0..32)) {
        run_operations(operations);
    }
}
