//! Sorts more records than fit into memory, through an unnamed temporary file.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::vec;

const WORD_BYTES: usize = size_of::<u64>();
/// The merge holds this many records of each run.
const READ_RECORD_COUNT: usize = 1024;

pub struct ExternalSorter<const WORD_COUNT: usize> {
    run_length: usize,
    records: Vec<[u64; WORD_COUNT]>,
    /// Holds `run_count` sorted runs of `run_length` records.
    file: Option<File>,
    run_count: usize,
}

struct Run<'a, const WORD_COUNT: usize> {
    buffer: vec::IntoIter<[u64; WORD_COUNT]>,
    file: Option<&'a File>,
    unread_indexes: Range<usize>,
}

impl<const WORD_COUNT: usize> ExternalSorter<WORD_COUNT> {
    pub fn new(memory_bytes: usize) -> Self {
        Self {
            run_length: memory_bytes / (WORD_COUNT * WORD_BYTES),
            records: Vec::new(),
            file: None,
            run_count: 0,
        }
    }

    pub fn add_records(&mut self, records: &[[u64; WORD_COUNT]]) -> io::Result<()> {
        for record in records {
            if self.records.len() == self.run_length {
                self.write_run()?;
            }
            self.records.push(*record);
        }
        Ok(())
    }

    fn write_run(&mut self) -> io::Result<()> {
        self.records.sort_unstable();
        let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
        let mut writer = BufWriter::new(self.file.insert(file));
        for word in self.records.drain(..).flatten() {
            writer.write_all(&word.to_le_bytes())?;
        }
        self.run_count += 1;
        writer.flush()
    }

    /// Calls `visit` with each record, in ascending order.
    pub fn visit_records(mut self, mut visit: impl FnMut([u64; WORD_COUNT])) -> io::Result<()> {
        self.records.sort_unstable();
        let mut runs = vec![Run {
            buffer: self.records.into_iter(),
            file: None,
            unread_indexes: 0..0,
        }];
        runs.extend((0..self.run_count).map(|index| Run {
            buffer: vec::IntoIter::default(),
            file: self.file.as_ref(),
            unread_indexes: index * self.run_length..(index + 1) * self.run_length,
        }));
        let mut heads = BinaryHeap::new();
        for (index, run) in runs.iter_mut().enumerate() {
            heads.extend(run.read_record()?.map(|record| Reverse((record, index))));
        }
        while let Some(Reverse((record, index))) = heads.pop() {
            visit(record);
            let next_record = runs[index].read_record()?;
            heads.extend(next_record.map(|record| Reverse((record, index))));
        }
        Ok(())
    }
}

impl<const WORD_COUNT: usize> Run<'_, WORD_COUNT> {
    fn read_record(&mut self) -> io::Result<Option<[u64; WORD_COUNT]>> {
        if let Some(file) = self.file.filter(|_| self.buffer.len() == 0) {
            let record_count = self.unread_indexes.len().min(READ_RECORD_COUNT);
            let mut encoded = vec![[[0; WORD_BYTES]; WORD_COUNT]; record_count];
            let offset = self.unread_indexes.start * WORD_COUNT * WORD_BYTES;
            file.read_exact_at(encoded.as_flattened_mut().as_flattened_mut(), offset as u64)?;
            self.unread_indexes.start += record_count;
            let records = encoded.iter().map(|words| words.map(u64::from_le_bytes));
            self.buffer = Vec::from_iter(records).into_iter();
        }
        Ok(self.buffer.next())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_are_sorted_within_the_memory_limit() {
        const RUN_LENGTH: usize = 2 * READ_RECORD_COUNT + 1;
        let mut random = fastrand::Rng::with_seed(1);
        for record_count in [0, 1, RUN_LENGTH, RUN_LENGTH + 1, 3 * RUN_LENGTH, 20_000] {
            let records = (0..record_count).map(|_| [random.u64(..500) << 50, random.u64(..4)]);
            let mut expected = Vec::from_iter(records);
            let mut sorter = ExternalSorter::new(RUN_LENGTH * 2 * WORD_BYTES);
            sorter.add_records(&expected).unwrap();
            assert!(sorter.records.len() <= RUN_LENGTH);
            let mut actual = Vec::new();
            sorter.visit_records(|record| actual.push(record)).unwrap();
            expected.sort_unstable();
            assert_eq!(actual, expected);
        }
    }
}
