//! Which cell a request, a generation or a unique value belongs to.

use aws_lc_rs::digest::{Context, SHA256};

/// A gateway has six connections and several polls for each cell.
pub const MAX_CELL_COUNT: u8 = 64;
/// The bits above these hold the index of the cell that has issued a generation.
const GENERATION_COUNTER_BITS: u32 = 56;

/// Where a function's requests commit. It is set at the first deployment, and never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// Each request goes to the cell of its bucket.
    AllCells,
    OneCell(usize),
}

impl Placement {
    pub fn includes_cell(self, cell_index: usize) -> bool {
        self == Self::AllCells || self == Self::OneCell(cell_index)
    }
}

/// What the database of one of several cells knows about the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CellLayout {
    /// Equal in all cells of a cluster.
    pub catalog_id: i64,
    pub cell_index: usize,
    pub cell_count: usize,
    /// The owner of each of the 4,096 buckets.
    pub bucket_cells: Vec<usize>,
}

impl CellLayout {
    /// Returns the owner of the bucket of `key`, which is a request ID or the digest of a unique value.
    pub fn get_bucket_cell(&self, function_name: &str, key: &[u8]) -> usize {
        self.bucket_cells[compute_bucket(function_name, key)]
    }
}

/// Stored requests depend on it, so it must never change. `find_request_cells.sql` repeats it.
pub fn compute_bucket(function_name: &str, key: &[u8]) -> usize {
    let mut hasher = Context::new(&SHA256);
    for part in [function_name.as_bytes(), b"/", key] {
        hasher.update(part);
    }
    let digest = hasher.finish();
    usize::from(u16::from_be_bytes([digest.as_ref()[0], digest.as_ref()[1]]) >> 4)
}

/// Returns the index of the cell that has issued `generation`, and that cell's counter.
pub fn split_generation(generation: u64) -> (usize, u64) {
    let counter = generation % (1 << GENERATION_COUNTER_BITS);
    (generation.to_be_bytes()[0].into(), counter)
}

/// Returns the name of the subdirectory with the files of a cell. Those of cell 0 have none.
pub fn format_cell_directory(cell_index: usize) -> String {
    match cell_index {
        0 => String::new(),
        _ => format!("cell-{cell_index}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_is_the_first_twelve_bits_of_the_hash() {
        assert_eq!(compute_bucket("tokenize", b"order-1"), 0xa54);
    }
}
