//! Reads a recovery phrase or a recovery key from stdin.

use std::io::{self, BufRead, IsTerminal};

use anyhow::{Context as _, Result};
use bucketlog::files::read_bounded;
use bucketlog_vault::{PhraseError, RecoveryPhrase};

use crate::output::print_diagnostic;

pub const MAX_SECRET_BYTES: usize = 64 << 10;

pub fn read_phrase() -> Result<RecoveryPhrase> {
    if !io::stdin().is_terminal() {
        return Ok(read_secret("recovery phrase")?.parse()?);
    }
    print_diagnostic("Type the 24 words of the recovery phrase:");
    let mut text = String::new();
    loop {
        let byte_count = io::stdin().lock().read_line(&mut text).context("cannot read stdin")?;
        match text.parse() {
            // An empty line or the end of input ends an incomplete phrase.
            Err(PhraseError::WordCount { actual: ..24 }) if byte_count > 1 => {}
            result => return Ok(result?),
        }
    }
}

/// Reads all of stdin, or one line of a terminal. `name` says what is expected.
pub fn read_secret(name: &str) -> Result<String> {
    if io::stdin().is_terminal() {
        print_diagnostic(&format!("Paste the {name}:"));
        return io::stdin().lines().next().unwrap_or(Ok(String::new())).context("cannot read stdin");
    }
    let bytes = read_bounded(io::stdin().lock(), MAX_SECRET_BYTES).context("cannot read stdin")?;
    String::from_utf8(bytes).with_context(|| format!("the {name} is not UTF-8 text"))
}
