//! The `clonesafe` command lines in shell blocks and in inline code.

use clap::error::{ContextKind, ErrorKind};
use pulldown_cmark::{CodeBlockKind, Event, Tag};

use super::{find_repository_path, list_pages, parse_markdown, parse_page};
use crate::build_parser;

const PROGRAM_NAME: &str = "clonesafe";

struct CommandLine {
    words: Vec<String>,
    /// Inline code may name a command without its required arguments.
    is_inline: bool,
}

fn list_command_lines(events: &[Event]) -> Vec<CommandLine> {
    let mut command_lines = Vec::new();
    for pair in events.windows(2) {
        let (script, is_inline) = match pair {
            [_, Event::Code(text)] if text.starts_with("clonesafe ") => (text.to_string(), true),
            [
                Event::Start(Tag::CodeBlock(CodeBlockKind::Fenced(info))),
                Event::Text(text),
            ] => match info.split(' ').next() {
                Some("sh") => (text.to_string(), false),
                Some("console") => {
                    let commands = text.lines().filter_map(|line| line.strip_prefix("$ "));
                    (Vec::from_iter(commands).join("\n"), false)
                }
                _ => continue,
            },
            _ => continue,
        };
        let commands = split_commands(&script).into_iter();
        let commands = commands.filter(|words| words[0] == PROGRAM_NAME);
        command_lines.extend(commands.map(|words| CommandLine { words, is_inline }));
    }
    command_lines
}

/// Splits a script into the words of its simple commands, including command substitutions.
fn split_commands(script: &str) -> Vec<Vec<String>> {
    let script = script.replace("\\\n", " ").replace("$(", " ; ");
    // The first line break ends a comment, and the semicolon the command.
    let words = shlex::split(&script.replace('\n', "\n ; "));
    let words = words.unwrap_or_else(|| panic!("unbalanced quotes in {script}"));
    let is_operator = |word: &String| word.starts_with([';', '|', '&', '<', '>']);
    let commands = words.split(is_operator).filter(|words| !words.is_empty());
    commands.map(<[String]>::to_vec).collect()
}

/// Returns whether `word` stands for a value, as `VERSION` and `...` do.
fn is_placeholder(word: &str) -> bool {
    let is_allowed =
        |character: char| character.is_ascii_uppercase() || "[]:._".contains(character);
    word.chars().all(is_allowed)
}

fn check_command_line(command_line: &CommandLine) -> Result<(), clap::Error> {
    let CommandLine { words, is_inline } = command_line;
    // The manual's variables for options have names that end in `_options`.
    let is_omitted = |word: &str| word == "..." || word.ends_with("_options");
    let arguments = words.iter().filter(|word| !is_omitted(word));
    let Err(error) = build_parser().try_get_matches_from(arguments) else {
        return Ok(());
    };
    let is_partial = *is_inline || words.iter().any(|word| word == "..." || word == "--config");
    let has_placeholder = |kind| {
        error
            .get(kind)
            .is_some_and(|word| is_placeholder(&word.to_string()))
    };
    let is_accepted = match error.kind() {
        ErrorKind::DisplayHelp => true,
        ErrorKind::MissingRequiredArgument
        | ErrorKind::MissingSubcommand
        | ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand => is_partial,
        ErrorKind::InvalidValue | ErrorKind::ValueValidation => {
            has_placeholder(ContextKind::InvalidValue)
        }
        ErrorKind::InvalidSubcommand => has_placeholder(ContextKind::InvalidSubcommand),
        _ => false,
    };
    if is_accepted { Ok(()) } else { Err(error) }
}

/// Returns `clonesafe up`, `clonesafe keys list` and every other command without subcommands.
fn list_command_names(command: &clap::Command, name: &str) -> Vec<String> {
    if !command.has_subcommands() {
        return vec![name.to_owned()];
    }
    let list_names = |child| list_command_names(child, &format!("{name} {}", child.get_name()));
    command.get_subcommands().flat_map(list_names).collect()
}

#[test]
fn every_command_line_parses() {
    let mut errors = Vec::new();
    for page in list_pages() {
        for command_line in list_command_lines(&parse_page(&page)) {
            if let Err(error) = check_command_line(&command_line) {
                let line = command_line.words.join(" ");
                errors.push(format!("{page:?}: {line}\n{error}"));
            }
        }
    }
    assert!(errors.is_empty(), "{}", errors.join("\n"));
}

#[test]
fn reference_lists_every_command() {
    let command_lines =
        list_command_lines(&parse_page(&find_repository_path("docs/reference/cli.md")));
    let lines = Vec::from_iter(command_lines.iter().map(|line| line.words.join(" ") + " "));
    let mut names = list_command_names(&build_parser(), PROGRAM_NAME);
    names.retain(|name| {
        !lines
            .iter()
            .any(|line| line.starts_with(&format!("{name} ")))
    });
    assert!(names.is_empty(), "docs/reference/cli.md lacks {names:?}");
}

#[test]
fn invalid_command_lines_are_detected() {
    for markdown in [
        "Run `clonesafe deploi`.",
        "Run `clonesafe keys rotate unknown`.",
        "```sh\ncd a  # comment\nclonesafe deploy\n```",
        "```sh no-run\nexport $(clonesafe status \\\n  --unknown | cat)\n```",
        "```console\n$ clonesafe status --wait soon\nThe cluster's output\n```",
    ] {
        let command_lines = list_command_lines(&parse_markdown(markdown));
        assert_eq!(command_lines.len(), 1, "{markdown}");
        assert!(check_command_line(&command_lines[0]).is_err(), "{markdown}");
    }
}
