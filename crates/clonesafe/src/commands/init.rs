//! `clonesafe init`

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clonesafe_package::{FunctionName, Language, write_template};

use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to write the function into; it is created if needed
    directory: PathBuf,
    #[arg(long, ignore_case = true)]
    language: LanguageOption,
    /// The function's name [default: derived from the directory's name]
    #[arg(long)]
    name: Option<FunctionName>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LanguageOption {
    Rust,
    Python,
    Java,
    Node,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let Arguments {
        directory,
        language,
        name,
    } = arguments;
    let language = match language {
        LanguageOption::Node => Language::Node,
        LanguageOption::Rust => Language::Rust,
        LanguageOption::Java => Language::Java,
        LanguageOption::Python => Language::Python,
    };
    let name = name
        .or_else(|| derive_function_name(&directory))
        .with_context(|| {
            format!("cannot derive a function name from {directory:?}; pass --name")
        })?;
    write_template(&directory, language, &name)?;
    print_line!("Wrote the function {name}. Next:");
    print_line!("  clonesafe deploy {}", directory.display());
    print_line!("  clonesafe invoke {name} --payload '{{}}'");
    Ok(())
}

fn derive_function_name(directory: &Path) -> Option<FunctionName> {
    let directory = std::path::absolute(directory).ok()?;
    let name = directory.file_name()?.to_string_lossy();
    let name = name.replace(
        |character: char| !character.is_ascii_alphanumeric() && character != '_',
        "-",
    );
    name.trim_matches('-').parse().ok()
}
