//! A page's version and checksum.

pub const PAGE_BYTES: usize = 8192;
pub(crate) type Page = [u8; PAGE_BYTES];

/// Marks a version that is a hash, and so must match exactly.
const HASH_FLAG: u64 = 1 << 63;
/// The version of an initialized page without an LSN. A GiST build's pages have the LSN 1.
pub(crate) const MINIMUM_VERSION: u64 = 1;
/// The version of a relation's page that is all zeros or unused. As an entry, it precedes every LSN, whereas
/// the entry 0 means that the page's version is unknown.
pub(crate) const EMPTY_VERSION: u64 = HASH_FLAG;
const HASH_PAGE_ID: u16 = 0xFF80;
/// The initial values of the 32 lanes of PostgreSQL's page checksum.
const CHECKSUM_SEEDS: [u32; 32] = [
    0x5B1F36E9, 0xB8525960, 0x02AB50AA, 0x1DE66D2A, 0x79FF467A, 0x9BB9F8A3, 0x217E7CD2, 0x83E13D2C,
    0xF8D4474F, 0xE39EB970, 0x42C6AE16, 0x993216FA, 0x7B093B5D, 0x98DAFF3C, 0xF718902A, 0x0B1C9CDB,
    0xE58F764B, 0x187636BC, 0x5D7B3BB1, 0xE73DE7DE, 0x92BEC979, 0xCCA6C0B2, 0x304A0979, 0x85AA43D4,
    0x783125BB, 0x6CA8EAA2, 0xE407EAC6, 0x4B5CFC3E, 0x9FBF8C76, 0x15CA20BE, 0xF2CA9FD3, 0x959BD756,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Versioning {
    /// A table or index page must have at least the LSN of its last write.
    Lsn,
    /// A commit log, multixact or visibility map page changes without a new LSN, and must have the
    /// hash of its last write.
    Hash,
}

impl Versioning {
    pub(crate) fn compute_version(self, page: &Page) -> u64 {
        match self {
            // A hash index writes an unused page at its new end before it flushes that WAL record.
            Self::Lsn if is_unused_hash_page(page) || is_marked_as_new(page) => EMPTY_VERSION,
            Self::Lsn => {
                let lsn = read_page_lsn(page) & !HASH_FLAG;
                (lsn.saturating_sub(2 * count_reserved_values(page))).max(MINIMUM_VERSION)
            }
            Self::Hash => hash_words(mix_lanes(page).map(u64::from)) | HASH_FLAG,
        }
    }

    /// Returns a map's entry for `version`. A relation's page without an LSN has its hash only in
    /// memory, because its writes are not synced.
    pub(crate) fn get_durable_version(self, version: u64) -> u64 {
        match self {
            Self::Lsn if is_hash(version) => MINIMUM_VERSION,
            _ => version,
        }
    }
}

/// Returns `pd_lsn`, whose upper half comes first.
pub(crate) fn read_page_lsn(page: &Page) -> u64 {
    u64::from_le_bytes(page.as_chunks().0[0]).rotate_left(32)
}

/// Returns whether a page with `version` satisfies `entry`.
pub(crate) fn is_acceptable(entry: u64, version: u64) -> bool {
    matches!(entry, 0 | EMPTY_VERSION) || entry == version || get_lsn(version) > entry
}

pub(crate) fn satisfies_entry(page: &Page, entry: u64) -> bool {
    let versioning = if is_hash(entry) {
        Versioning::Hash
    } else {
        Versioning::Lsn
    };
    is_acceptable(entry, versioning.compute_version(page))
}

/// Returns the LSN of `page` if `entry` is a lower LSN or [`EMPTY_VERSION`].
pub(crate) fn find_newer_lsn(page: &Page, entry: u64) -> Option<u64> {
    let is_ordered = entry == EMPTY_VERSION || get_lsn(entry) > MINIMUM_VERSION;
    (is_ordered.then(|| get_lsn(Versioning::Lsn.compute_version(page))))
        .filter(|lsn| *lsn > get_lsn(entry).max(MINIMUM_VERSION))
}

/// Returns 0 if `version` is a hash or [`EMPTY_VERSION`].
pub(crate) fn get_lsn(version: u64) -> u64 {
    if version < HASH_FLAG { version } else { 0 }
}

fn is_hash(version: u64) -> bool {
    version > HASH_FLAG
}

/// FNV-1a over words.
pub(crate) fn hash_words(words: impl IntoIterator<Item = u64>) -> u64 {
    let add_word = |hash: u64, word: u64| (hash ^ word).wrapping_mul(0x100_0000_01B3);
    words.into_iter().fold(0xCBF2_9CE4_8422_2325, add_word)
}

/// Returns whether `page` has the checksum for its relation's `block`.
pub(crate) fn has_valid_checksum(page: &Page, block: u64) -> bool {
    let mut bytes = *page;
    bytes[8..10].fill(0);
    let sum = (mix_lanes(&bytes).iter()).fold(block, |sum, lane| sum ^ u64::from(*lane));
    sum % 65_535 + 1 == u64::from(read_word(page, 8))
}

fn mix_lanes(page: &Page) -> [u32; 32] {
    let mut lanes = CHECKSUM_SEEDS;
    // Two rows of zeros spread the last row's bits.
    for row in page.as_chunks::<128>().0.iter().chain(&[[0; 128]; 2]) {
        for (lane, word) in lanes.iter_mut().zip(row.as_chunks().0) {
            let mixed = *lane ^ u32::from_le_bytes(*word);
            *lane = mixed.wrapping_mul(16_777_619) ^ (mixed >> 17);
        }
    }
    lanes
}

fn is_unused_hash_page(page: &Page) -> bool {
    // `pd_special`, and the special space's `hasho_flag` and `hasho_page_id`.
    [16, 8188, 8190].map(|offset| read_word(page, offset)) == [8176, 0, HASH_PAGE_ID]
}

/// Returns `log_cnt` for a sequence's page, and 0 for any other. `nextval` lowers it from at most 32
/// without a new LSN. That WAL record has over 64 bytes, so the page's version lies inside it.
fn count_reserved_values(page: &Page) -> u64 {
    // `pd_lower`, `pd_upper`, `pd_special`, the only row's `lp_len` after one bit, and `SEQ_MAGIC`.
    let words = [12, 14, 16, 26, 8184].map(|offset| read_word(page, offset));
    match words == [28, 8136, 8184, 41 << 1, 0x1717] {
        true => u64::from(read_word(page, 8168)),
        false => 0,
    }
}

/// Returns whether `pd_upper` is 0. A base backup verifies no checksum of such a page.
pub(crate) fn is_marked_as_new(page: &Page) -> bool {
    read_word(page, 14) == 0
}

fn read_word(page: &Page, offset: usize) -> u16 {
    u16::from_le_bytes([page[offset], page[offset + 1]])
}
