//! CSV input as spreadsheets and editors save it.

use std::fmt::Display;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail, ensure};

/// The most rows in one file.
const MAX_ROW_COUNT: usize = 100_000_000;

/// The columns of a file. Column names ignore case and order, and other columns are ignored.
pub struct Columns {
    pub required: &'static [&'static str],
    pub optional: &'static [&'static str],
}

pub struct Row<'a> {
    header: &'a [String],
    record: &'a csv::StringRecord,
}

impl Row<'_> {
    /// Returns the trimmed field, which is empty if the row or the file lacks it.
    pub fn get_text(&self, column: &str) -> &str {
        let index = self.header.iter().position(|name| name == column);
        index.and_then(|index| self.record.get(index)).unwrap_or("").trim_matches('"')
    }

    pub fn parse_field<T: FromStr<Err: Display>>(&self, column: &str) -> Result<T> {
        self.parse_optional_field(column)?.with_context(|| format!("{column} is empty"))
    }

    pub fn parse_optional_field<T: FromStr<Err: Display>>(&self, column: &str) -> Result<Option<T>> {
        let text = self.get_text(column);
        let parse = || text.to_ascii_lowercase().parse().map_err(|error| anyhow!("invalid {column} {text:?}: {error}"));
        (!text.is_empty()).then(parse).transpose()
    }
}

/// Parses each row of the file at `path`. An error names the file and the line.
pub fn read_table<T>(path: &Path, columns: &Columns, parse_row: impl FnMut(&Row) -> Result<T>) -> Result<Vec<T>> {
    let read = || parse_table(&std::fs::read_to_string(path)?, columns, parse_row);
    read().with_context(|| format!("cannot read {path:?}"))
}

pub fn parse_table<T>(text: &str, columns: &Columns, mut parse_row: impl FnMut(&Row) -> Result<T>) -> Result<Vec<T>> {
    // The reader's line numbers count neither a lone CR nor the empty lines before a record.
    let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
    let get_line_number = |record: &csv::StringRecord| {
        let position = record.position().expect("the reader sets positions");
        let empty_line_count = text.bytes().skip(position.byte() as usize).take_while(|byte| *byte == b'\n').count();
        position.line() + empty_line_count as u64
    };
    let mut builder = csv::ReaderBuilder::new();
    let mut reader = builder.has_headers(false).flexible(true).trim(csv::Trim::All).from_reader(text.as_bytes());
    let mut record = csv::StringRecord::new();
    let mut header = Vec::new();
    let mut rows = Vec::new();
    while reader.read_record(&mut record)? {
        if record.iter().all(str::is_empty) || record[0].starts_with('#') {
            continue;
        }
        let mut parse_record = || {
            if header.is_empty() {
                let is_data = record[0].parse::<f64>().is_ok();
                header = if is_data { list_default_header(columns) } else { parse_header(&record, columns)? };
                if !is_data {
                    return Ok(());
                }
            }
            if let Some(field) = record.iter().skip(header.len()).find(|field| !field.is_empty()) {
                bail!("field {field:?} is beyond the {} columns {}", header.len(), header.join(","));
            }
            ensure!(rows.len() < MAX_ROW_COUNT, "the file has more than {MAX_ROW_COUNT} rows");
            rows.push(parse_row(&Row { header: &header, record: &record })?);
            Ok(())
        };
        parse_record().with_context(|| format!("line {}", get_line_number(&record)))?;
    }
    Ok(rows)
}

fn list_default_header(columns: &Columns) -> Vec<String> {
    columns.required.iter().chain(columns.optional).map(ToString::to_string).collect()
}

fn parse_header(record: &csv::StringRecord, columns: &Columns) -> Result<Vec<String>> {
    let header: Vec<String> = record.iter().map(|name| name.trim_matches('"').to_ascii_lowercase()).collect();
    for column in columns.required.iter().chain(columns.optional) {
        let count = header.iter().filter(|name| name == column).count();
        ensure!(count <= 1, "the header has {count} columns named {column}");
        ensure!(
            count == 1 || !columns.required.contains(column),
            "the header has no column {column}: expected the comma-separated columns {}",
            columns.required.join(",")
        );
    }
    Ok(header)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_pairs(text: &str) -> Result<Vec<(u32, String)>, String> {
        let columns = Columns { required: &["time", "op"], optional: &["size"] };
        parse_table(text, &columns, |row| Ok((row.parse_field("time")?, row.parse_field("op")?)))
            .map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn formatting_does_not_change_the_result() {
        let expected = Ok(vec![(1, "append".to_owned()), (2, "read".to_owned())]);
        for text in [
            "time,op\n1,append\n2,read\n",
            "\u{feff}Time , OP\r\n\r\n 1 , Append \r\n  \r\n,\r\n2,\"READ\"",
            "op,note,time\rappend,x,1\rread,,2,,\r",
            "# comment\n1,append\n2,read,7\n",
        ] {
            assert_eq!(parse_pairs(text), expected, "{text:?}");
        }
    }

    #[test]
    fn errors_name_the_line_and_the_cause() {
        for (text, expected) in [
            ("time,op\r\n\r\n1,a\r\n\r\n\r\nx,a\r\n", "line 6: invalid time \"x\""),
            ("time,op\n1\n", "line 2: op is empty"),
            ("\ntime;op\n1;a\n", "line 2: the header has no column time"),
            ("time,op,op\n", "line 1: the header has 2 columns named op"),
            ("time,op\n1,a,b\n", "line 2: field \"b\" is beyond"),
        ] {
            let error = parse_pairs(text).unwrap_err();
            assert!(error.starts_with(expected), "{error}");
        }
    }
}
