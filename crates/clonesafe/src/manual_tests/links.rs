//! Relative links and their anchors.

use std::path::Path;

use pulldown_cmark::{Event, Tag, TagEnd};

use super::{find_repository_path, is_page, list_pages, parse_page};

/// Returns the anchors that GitHub gives to the page's headings.
fn list_anchors(page: &Path) -> Vec<String> {
    let mut anchors = Vec::new();
    let mut heading = String::new();
    for event in parse_page(page) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading.push_str(&text),
            Event::End(TagEnd::Heading(_)) => {
                heading
                    .retain(|character| character.is_alphanumeric() || " -_".contains(character));
                anchors.push(heading.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

fn list_relative_links(page: &Path) -> Vec<String> {
    let links = parse_page(page)
        .into_iter()
        .filter_map(|event| match event {
            Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                Some(dest_url)
            }
            _ => None,
        });
    let relative_links = links.filter(|link| !link.contains("://"));
    relative_links.map(String::from).collect()
}

fn is_resolvable(page: &Path, link: &str) -> bool {
    let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = match path {
        "" => page.to_owned(),
        _ => page.with_file_name(path),
    };
    let has_anchor = || is_page(&target) && list_anchors(&target).contains(&anchor.to_owned());
    target.exists() && (anchor.is_empty() || has_anchor())
}

#[test]
fn every_link_resolves() {
    let mut broken_links = Vec::new();
    for page in list_pages() {
        let mut links = list_relative_links(&page);
        links.retain(|link| !is_resolvable(&page, link));
        broken_links.extend(links.iter().map(|link| format!("{page:?}: {link}")));
    }
    assert!(broken_links.is_empty(), "{}", broken_links.join("\n"));
}

#[test]
fn readme_links_to_every_page() {
    let readme = find_repository_path("README.md");
    let links = list_relative_links(&readme);
    let mut pages = list_pages();
    pages.retain(|page| *page != readme && !links.iter().any(|link| page.ends_with(link)));
    assert!(pages.is_empty(), "README.md has no link to {pages:?}");
}

#[test]
fn missing_files_and_anchors_are_detected() {
    let readme = find_repository_path("README.md");
    assert!(is_resolvable(
        &readme,
        "docs/reference/cli.md#selecting-a-cluster"
    ));
    for link in [
        "docs/missing.md",
        "docs/reference/cli.md#missing",
        "#missing",
    ] {
        assert!(!is_resolvable(&readme, link), "{link}");
    }
}
