//! Checks the manual without running it. `tests/system/manual` runs its examples.

mod command_lines;
mod links;

use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, TextMergeStream};

fn find_repository_path(path: &str) -> PathBuf {
    let manifest_directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    manifest_directory.ancestors().nth(2).unwrap().join(path)
}

/// Returns the Markdown files in the repository's root and under `docs/` and `contributing/`.
fn list_pages() -> Vec<PathBuf> {
    let mut paths = list_directory(&find_repository_path(""));
    let mut directories = Vec::from(["docs", "contributing"].map(find_repository_path));
    while let Some(directory) = directories.pop() {
        let children = list_directory(&directory);
        directories.extend(children.iter().filter(|path| path.is_dir()).cloned());
        paths.extend(children);
    }
    paths.retain(|path| is_page(path));
    paths
}

fn list_directory(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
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
