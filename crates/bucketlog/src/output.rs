//! Writes to stdout and stderr. Text is escaped here, so no command can pass a control sequence to a terminal.

use std::io::{self, ErrorKind, IsTerminal, Write};

use anyhow::{Context, Result};

/// Writes `bytes` to stdout unchanged. A reader that has closed the pipe, as `head` does, is not an error.
pub fn write_stdout(bytes: &[u8]) -> Result<()> {
    match write_and_flush(bytes) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to stdout"),
    }
}

/// Prints serialized JSON or text that no command can print again, so a closed pipe is an error.
pub fn print_once(text: &str, is_json: bool) -> Result<()> {
    let escaped = if is_json { escape_json(text) } else { escape_text(text) };
    write_and_flush((escaped + "\n").as_bytes()).context("cannot write to stdout")
}

fn write_and_flush(bytes: &[u8]) -> io::Result<()> {
    let mut stdout = io::stdout().lock();
    stdout.write_all(bytes).and_then(|()| stdout.flush())
}

/// Writes user data to stdout: unchanged to a file or pipe, and escaped to a terminal.
pub fn write_data(bytes: &[u8]) -> Result<()> {
    if io::stdout().is_terminal() {
        return print_line(String::from_utf8_lossy(bytes).replace("\r\n", "\n").trim_end_matches('\n'));
    }
    write_stdout(bytes)
}

pub fn print_line(text: &str) -> Result<()> {
    write_stdout((escape_text(text) + "\n").as_bytes())
}

/// Prints serialized JSON. Only its strings can contain the characters that are escaped, so it stays valid.
pub fn print_json(json: &str) -> Result<()> {
    write_stdout((escape_json(json) + "\n").as_bytes())
}

/// Writes a line to stderr. A failure has nowhere to be reported.
pub fn print_diagnostic(text: &str) {
    writeln!(io::stderr(), "{}", escape_text(text.trim_end())).ok();
}

/// Returns `count` with `noun`, in the plural unless `count` is 1.
pub fn format_count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Aligns the columns of `rows` under `header`.
pub fn format_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let to_single_line = |cell: String| cell.replace(['\n', '\t'], " ");
    let rows: Vec<[String; N]> =
        std::iter::once(header.map(String::from)).chain(rows).map(|row| row.map(to_single_line)).collect();
    let widths: [usize; N] = std::array::from_fn(|index| rows.iter().map(|row| row[index].len()).max().unwrap_or(0));
    let format_row = |row: &[String; N]| {
        let cells: Vec<String> = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

fn escape_text(text: &str) -> String {
    escape_characters(text, |character| character.escape_default().to_string())
}

fn escape_json(json: &str) -> String {
    escape_characters(json, |character| format!("\\u{:04x}", u32::from(character)))
}

/// Escapes control characters other than line feed and tab, and the characters that override text direction.
fn escape_characters(text: &str, escape_character: impl Fn(char) -> String) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let is_direction_override = matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if is_direction_override || character.is_control() && !matches!(character, '\n' | '\t') {
            escaped += &escape_character(character);
        } else {
            escaped.push(character);
        }
    }
    escaped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_are_escaped() {
        assert_eq!(escape_text("é\t\x1b[2J\r\u{9b}\u{202e}\n"), "é\t\\u{1b}[2J\\r\\u{9b}\\u{202e}\n");
    }

    #[test]
    fn json_has_no_control_character_and_keeps_its_value() {
        let text = String::from_iter('\0'..'\u{2070}');
        let json = escape_json(&serde_json::to_string(&text).unwrap());
        assert_eq!(escape_text(&json), json);
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), text);
    }

    #[test]
    fn table_cell_cannot_add_a_row() {
        let rows = [["long".to_owned(), "a\nb".to_owned()]];
        assert_eq!(format_table(["A", "B"], rows), "A     B\nlong  a b");
    }
}
