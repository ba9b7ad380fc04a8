//! Finds a piece of JavaScript by its tokens, whatever a bundler has done to its names and layout.
//!
//! A pattern is JavaScript with these additions:
//!
//! | Syntax | Matches |
//! |---|---|
//! | `$name` | A variable or a property path, the same one at each occurrence |
//! | `a\|b` | Either word |
//! | `...` | Up to [`MAX_GAP_LENGTH`] tokens |
//! | `..` | The same, without an assignment |
//! | `~text` | Nothing, if the source has `text` anywhere. A bundler renames the uses of an import. |
//! | `@` | Nothing. It marks the offset that a match reports. |

use std::cmp::Reverse;
use std::collections::BTreeMap;

const MAX_GAP_LENGTH: usize = 200;
/// Of a comment that a bundler inserts, such as `/* @__PURE__ */`.
const MAX_ANNOTATION_LENGTH: usize = 64;
/// Minifiers add, remove and exchange these.
const IGNORED_TOKENS: [&str; 10] = ["(", ")", "{", "}", ",", ";", "?", "const", "let", "var"];

pub(super) struct Token<'a> {
    offset: usize,
    text: &'a str,
}

fn is_word_character(character: char) -> bool {
    character.is_alphanumeric() || matches!(character, '_' | '$' | '#')
}

/// Splits strings and trailing comments like code, so that no syntax can hide the rest of `source`.
pub(super) fn split_tokens(source: &str) -> Vec<Token<'_>> {
    let mut tokens = Vec::new();
    let mut line_end = 0;
    for line in source.split_inclusive('\n') {
        line_end += line.len();
        let mut rest = line.trim_start();
        if rest.starts_with("//") {
            continue;
        }
        while let Some(first) = rest.chars().next() {
            if rest.starts_with("/*")
                && let Some(index) =
                    rest[..rest.floor_char_boundary(MAX_ANNOTATION_LENGTH)].find("*/")
            {
                rest = rest[index + 2..].trim_start();
                continue;
            }
            let tail = rest[first.len_utf8()..].trim_start_matches(|next| match first {
                '=' | '!' | '<' | '>' => matches!(next, '=' | '>'),
                _ => is_word_character(first) && is_word_character(next),
            });
            let text = match first {
                '\'' | '`' => "\"",
                _ => &rest[..rest.len() - tail.len()],
            };
            if !IGNORED_TOKENS.contains(&text) {
                let offset = line_end - rest.len();
                tokens.push(Token { offset, text });
            }
            rest = tail.trim_start();
        }
    }
    tokens
}

/// Accepts the notations `255`, `0xff` and `1e3`.
fn parse_integer(text: &str) -> Option<u64> {
    if !text.starts_with(|first: char| first.is_ascii_digit()) {
        return None;
    }
    if let Some(digits) = text.strip_prefix("0x") {
        return u64::from_str_radix(digits, 16).ok();
    }
    let (mantissa, exponent) = text.split_once('e').unwrap_or((text, "0"));
    (10_u64.checked_pow(exponent.parse().ok()?)?).checked_mul(mantissa.parse().ok()?)
}

enum Element {
    Literal(Vec<&'static str>),
    Variable(&'static str),
    Gap { allows_assignment: bool },
    Marker,
}

/// The tokens that each `$name` has matched.
#[derive(Clone, Default)]
pub(super) struct Bindings<'a>(Vec<(&'static str, &'a [Token<'a>])>);

impl Bindings<'_> {
    /// Replaces each `$name` in `template`.
    pub fn expand_template(&self, template: &str) -> String {
        let mut code = String::new();
        for piece in template.split_inclusive(|character| !is_word_character(character)) {
            let word = piece.trim_end_matches(|character| !is_word_character(character));
            match self.0.iter().find(|(name, _)| *name == word) {
                Some((_, path)) => code.extend(path.iter().map(|token| token.text)),
                None => code.push_str(word),
            }
            code.push_str(&piece[word.len()..]);
        }
        code
    }
}

pub(super) struct Pattern {
    elements: Vec<Element>,
    /// The words that each match contains, longest first.
    keywords: Vec<&'static str>,
}

impl Pattern {
    pub fn new(pattern: &'static str) -> Self {
        let (mut elements, mut keywords) = (Vec::new(), Vec::new());
        for word in pattern.split_whitespace() {
            if matches!(word, "..." | "..") {
                let allows_assignment = word == "...";
                elements.push(Element::Gap { allows_assignment });
            } else if let Some(keyword) = word.strip_prefix('~') {
                keywords.push(keyword);
            } else if word.contains('|') && !word.starts_with('|') {
                elements.push(Element::Literal(word.split('|').collect()));
            } else {
                for Token { text, .. } in split_tokens(word) {
                    keywords.extend(text.starts_with(char::is_alphabetic).then_some(text));
                    elements.push(match text {
                        "@" => Element::Marker,
                        _ if text.starts_with('$') => Element::Variable(text),
                        _ => Element::Literal(vec![text]),
                    });
                }
            }
        }
        keywords.sort_by_key(|keyword| Reverse(keyword.len()));
        Self { elements, keywords }
    }

    /// Returns false for most sources without a match, and is much faster than [`split_tokens`].
    pub fn can_match(&self, source: &str) -> bool {
        self.keywords.iter().all(|keyword| source.contains(keyword))
    }

    /// Returns each match by the source offset of its `@`.
    pub fn find_matches<'a>(&self, tokens: &'a [Token<'a>]) -> BTreeMap<usize, Bindings<'a>> {
        let mut matches = BTreeMap::new();
        let mut matcher = Matcher {
            tokens,
            bindings: Bindings::default(),
            marker_index: 0,
        };
        for index in 0..tokens.len() {
            if matcher.match_elements(&self.elements, index) {
                let bindings = std::mem::take(&mut matcher.bindings);
                matches.insert(tokens[matcher.marker_index].offset, bindings);
            }
        }
        matches
    }
}

struct Matcher<'a> {
    tokens: &'a [Token<'a>],
    bindings: Bindings<'a>,
    marker_index: usize,
}

impl<'a> Matcher<'a> {
    fn get_text(&self, index: usize) -> &'a str {
        self.tokens.get(index).map_or("", |token| token.text)
    }

    /// Leaves `bindings` unchanged unless `elements` match the tokens from `index` on.
    fn match_elements(&mut self, elements: &[Element], index: usize) -> bool {
        let Some((element, rest)) = elements.split_first() else {
            return true;
        };
        match element {
            Element::Literal(alternatives) => {
                let text = self.get_text(index);
                let integer = parse_integer(text);
                let is_equal = |literal: &&str| {
                    *literal == text || (integer.is_some() && integer == parse_integer(literal))
                };
                alternatives.iter().any(is_equal) && self.match_elements(rest, index + 1)
            }
            Element::Variable(name) => self.match_variable(name, rest, index),
            Element::Gap { allows_assignment } => {
                for end in index..=index + MAX_GAP_LENGTH {
                    if self.match_elements(rest, end) {
                        return true;
                    }
                    if !allows_assignment && self.get_text(end) == "=" {
                        break;
                    }
                }
                false
            }
            Element::Marker => {
                self.marker_index = index;
                self.match_elements(rest, index)
            }
        }
    }

    fn match_variable(&mut self, name: &'static str, rest: &[Element], start: usize) -> bool {
        if self.get_text(start.wrapping_sub(1)) == "." {
            return false;
        }
        let starts_identifier = |first: char| is_word_character(first) && !first.is_ascii_digit();
        let list_texts = |path: &'a [Token<'a>]| path.iter().map(|token| token.text);
        let mut last = start;
        while self.get_text(last).starts_with(starts_identifier) {
            let path = &self.tokens[start..=last];
            let is_consistent = (self.bindings.0.iter())
                .all(|binding| binding.0 != name || list_texts(binding.1).eq(list_texts(path)));
            self.bindings.0.push((name, path));
            if is_consistent && self.match_elements(rest, last + 1) {
                return true;
            }
            self.bindings.0.pop();
            if self.get_text(last + 1) != "." {
                break;
            }
            last += 2;
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_matches(source: &str) -> Vec<(usize, String)> {
        let tokens = split_tokens(source);
        let pattern = Pattern::new("$pool = @ .. fill|refill (0x3e8); ... $pool.length");
        (pattern.find_matches(&tokens).into_iter())
            .map(|(offset, bindings)| (offset, bindings.expand_template("$pool = $pools")))
            .collect()
    }

    #[test]
    fn names_layout_and_notation_do_not_matter() {
        let source = "let é = (0, x.fill)(1000);\n// é = fill(1000)\nreturn é.length";
        assert_eq!(list_matches(source), [(10, "é = $pools".into())]);
        let source = "b=1,this.a=refill(1e3),b.length,this.a.length";
        assert_eq!(list_matches(source), [(11, "this.a = $pools".into())]);
    }

    #[test]
    fn other_variables_operators_and_values_do_not_match() {
        for source in [
            "a = fill(1000); b.length",
            "b.a = fill(1000); a.length",
            "f().a = fill(1000); a.length",
            "a == fill(1000); a.length",
            "a => fill(1000); a.length",
            "a = fill(1001); a.length",
            "a = fill(1000); a.",
        ] {
            assert_eq!(list_matches(source), [], "{source}");
        }
    }
}
