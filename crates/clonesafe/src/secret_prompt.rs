//! Reads one line from the terminal without an echo.

use std::io::stdin;

use anyhow::{Context, Result, ensure};
use rustix::termios::{LocalModes, OptionalActions, SpecialCodeIndex, tcgetattr, tcsetattr};

/// The longest pause within one paste, in tenths of a second.
const PASTE_TIMEOUT_DECISECONDS: u8 = 3;

/// Refuses a paste with several lines, and discards its rest, which the shell would run.
pub fn prompt_for_line(prompt: &str) -> Result<String> {
    let line = rpassword::prompt_password(prompt).context("cannot read the value")?;
    let remainder = read_pending_input().context("cannot read the terminal")?;
    ensure!(
        remainder.trim_ascii().is_empty(),
        "the value has several lines, so nothing was stored; redirect standard input from a file"
    );
    Ok(line)
}

/// Canonical mode would hide a last line that has no line break.
fn read_pending_input() -> std::io::Result<Vec<u8>> {
    let original_settings = tcgetattr(stdin())?;
    let mut settings = original_settings.clone();
    settings.local_modes -= LocalModes::ICANON | LocalModes::ECHO | LocalModes::ISIG;
    settings.special_codes[SpecialCodeIndex::VMIN] = 0;
    settings.special_codes[SpecialCodeIndex::VTIME] = PASTE_TIMEOUT_DECISECONDS;
    tcsetattr(stdin(), OptionalActions::Now, &settings)?;
    let mut input = Vec::new();
    let result = std::io::Read::read_to_end(&mut stdin(), &mut input);
    tcsetattr(stdin(), OptionalActions::Now, &original_settings)?;
    result.map(|_| input)
}
