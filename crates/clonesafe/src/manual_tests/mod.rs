//! Checks the manual without running it. `tests/system/manual` runs its examples.

mod command_lines;
mod links;
mod systemd_units;

use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, TextMergeStream};

fn find_repository_path(path: &str) -> PathBuf {
    let manifest_directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    manifest_directory.ancestors().nth(2).unwrap().join(path)
}

const PAGE_DIRECTORIES: [&str; 7] = [
    "",
    "contributing",
    "docs",
    "docs/evaluating",
    "docs/functions",
    "docs/operating",
    "docs/reference",
];

fn list_pages() -> Vec<PathBuf> {
    let directories =
        PAGE_DIRECTORIES.map(|path| fs::read_dir(find_repository_path(path)).unwrap());
    let entries = directories.into_iter().flatten();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter(|path| is_page(path)).collect()
}

fn is_page(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "md")
}

fn parse_page(path: &Path) -> Vec<Event<'static>> {
    parse_markdown(&fs::read_to_string(path).unwrap())
}

fn parse_markdown(text: &str) -> Vec<Event<'static>> {
    let parser = Parser::new_ext(text, Options::ENABLE_TABLES);
    // An indented code block has one text event for each line.
    TextMergeStream::new(parser)
        .map(Event::into_static)
        .collect()
}
