//! The standard output of commands: lines, tables, JSON and times.

use std::io::{ErrorKind, Write, stdout};

use anyhow::{Result, bail};
use clonesafe_protocol::time::convert_from_unix_ms;
use serde::Serialize;

use crate::standard_error::print_diagnostic;

pub fn format_time(unix_time_ms: u64) -> String {
    let time = convert_from_unix_ms(unix_time_ms);
    humantime::format_rfc3339_seconds(time).to_string()
}

/// Includes the milliseconds.
pub fn format_precise_time(unix_time_ms: u64) -> String {
    let time = convert_from_unix_ms(unix_time_ms);
    humantime::format_rfc3339_millis(time).to_string()
}

/// Returns false if the reader has stopped early, as `head` does. That is no error, and the command
/// keeps its own exit code. After any other failure the output is incomplete, so the process exits.
pub fn write_output(bytes: &[u8]) -> bool {
    try_write_output(bytes).unwrap_or_else(|error| {
        print_diagnostic!("error: {error:#}");
        std::process::exit(1)
    })
}

/// [`write_output`] for a command that has more to report after a failure.
pub fn try_write_output(bytes: &[u8]) -> Result<bool> {
    match stdout().write_all(bytes) {
        Ok(()) => Ok(true),
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
        Err(error) => bail!("cannot write to standard output: {error}"),
    }
}

/// `println!` through [`write_output`].
macro_rules! print_line {
    ($($argument:tt)+) => {{
        $crate::output::write_output((format!($($argument)+) + "\n").as_bytes());
    }};
}
pub(crate) use print_line;

/// Prints `document` on one line.
pub fn print_json(document: &impl Serialize) -> Result<()> {
    print_line!("{}", serde_json::to_string(document)?);
    Ok(())
}

/// Prints left-aligned columns.
pub fn print_table<const COLUMN_COUNT: usize>(
    headers: [&str; COLUMN_COUNT],
    rows: impl IntoIterator<Item = [String; COLUMN_COUNT]>,
) {
    print_cell_table(headers, rows.into_iter().map(|row| (None, row)));
}

/// [`print_table`] with a first column for each row's cell, if the cluster has several.
pub fn print_cell_table<const COLUMN_COUNT: usize>(
    headers: [&str; COLUMN_COUNT],
    rows: impl IntoIterator<Item = (Option<usize>, [String; COLUMN_COUNT])>,
) {
    let prepend = |first: Option<String>, row| Vec::from_iter(first.into_iter().chain(row));
    let rows = rows.into_iter();
    let mut rows =
        Vec::from_iter(rows.map(|(cell, row)| prepend(cell.map(|index| index.to_string()), row)));
    let has_cells = rows.iter().any(|row| row.len() > COLUMN_COUNT);
    rows.insert(
        0,
        prepend(
            has_cells.then(|| "CELL".to_owned()),
            headers.map(str::to_owned),
        ),
    );
    let widths = Vec::from_iter((0..rows[0].len()).map(|index| {
        let lengths = rows.iter().filter_map(|row| Some(row.get(index)?.len()));
        lengths.max().unwrap_or(0)
    }));
    for row in &rows {
        let cells = row.iter().zip(&widths);
        let line: String = cells
            .map(|(cell, width)| format!("{cell:width$}  "))
            .collect();
        print_line!("{}", line.trim_end());
    }
}
