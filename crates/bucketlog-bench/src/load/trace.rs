//! Trace and placement files.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use bucketlog_proof::limits::MAX_BLOB_BYTES;

use super::workload::Arrival;
use crate::history::OperationKind;
use crate::options::MAX_DURATION;
use crate::table::{Columns, Row, read_table};

const TRACE_COLUMNS: Columns =
    Columns { required: &["time_us", "op", "bucket", "device", "size"], optional: &["providers"] };
const PLACEMENT_COLUMNS: Columns = Columns { required: &["bucket", "providers"], optional: &[] };

/// Provider indexes by bucket number.
pub type Placement = BTreeMap<u64, [u16; 3]>;

/// Returns each row's bucket number and arrival, in order of time. The caller assigns `bucket_index`.
pub fn read_trace(path: &Path, provider_count: usize) -> Result<Vec<(u64, Arrival)>> {
    let mut rows = read_table(path, &TRACE_COLUMNS, |row| parse_arrival(row, provider_count))?;
    rows.sort_by_key(|(_, arrival)| arrival.time_us);
    Ok(rows)
}

fn parse_arrival(row: &Row, provider_count: usize) -> Result<(u64, Arrival)> {
    let time_us = row.parse_field("time_us")?;
    let max_time_us = MAX_DURATION.as_micros() as u64;
    ensure!(time_us <= max_time_us, "time_us {time_us} exceeds the limit of {max_time_us}; times count from the start");
    let kind = match row.parse_field::<String>("op")?.as_str() {
        "append" => OperationKind::Append,
        "read_latest" => OperationKind::ReadLatest,
        "read_random" => OperationKind::ReadRandom,
        "read_fresh" => OperationKind::ReadFresh,
        "migrate" => OperationKind::Migrate,
        "audit" => OperationKind::Audit,
        name => bail!("unknown op {name:?}: expected append, read_latest, read_random, read_fresh, migrate or audit"),
    };
    let blob_length: u32 = if kind == OperationKind::Append { row.parse_field("size")? } else { 0 };
    ensure!(blob_length as usize <= MAX_BLOB_BYTES, "size {blob_length} exceeds the limit of {MAX_BLOB_BYTES}");
    let device = row.parse_optional_field("device")?.unwrap_or(0);
    let providers = Some(row.get_text("providers")).filter(|text| kind == OperationKind::Migrate && !text.is_empty());
    let destination = providers.map(|text| parse_providers(text, provider_count)).transpose()?;
    Ok((row.parse_field("bucket")?, Arrival { time_us, kind, bucket_index: 0, device, blob_length, destination }))
}

/// Reads a placement whose provider indexes are below `provider_count`.
pub fn read_placement(path: &Path, provider_count: usize) -> Result<Placement> {
    let mut placement = Placement::new();
    read_table(path, &PLACEMENT_COLUMNS, |row| {
        let bucket = row.parse_field("bucket")?;
        let providers = parse_providers(row.get_text("providers"), provider_count)?;
        let previous = placement.insert(bucket, providers);
        ensure!(previous.is_none_or(|previous| previous == providers), "bucket {bucket} already has other providers");
        Ok(())
    })?;
    Ok(placement)
}

fn parse_providers(text: &str, provider_count: usize) -> Result<[u16; 3]> {
    let indexes: Option<Vec<u16>> = text.split(';').map(|index| index.trim().parse().ok()).collect();
    let indexes: Option<[u16; 3]> = indexes.and_then(|indexes| indexes.try_into().ok());
    let indexes = indexes.filter(|[first, second, third]| first != second && first != third && second != third);
    let indexes =
        indexes.with_context(|| format!("invalid providers {text:?}: expected 3 different indexes, as in 4;9;17"))?;
    if let Some(index) = indexes.iter().find(|index| usize::from(**index) >= provider_count) {
        bail!("provider {index} does not exist: there are {provider_count}, numbered from 0");
    }
    Ok(indexes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::parse_table;

    #[test]
    fn trace_rows_are_validated() {
        let parse = |row: &str| {
            parse_table(row, &TRACE_COLUMNS, |row| parse_arrival(row, 6)).map_err(|error| format!("{error:#}"))
        };
        let read = Arrival {
            time_us: 5,
            kind: OperationKind::ReadLatest,
            bucket_index: 0,
            device: 2,
            blob_length: 0,
            destination: None,
        };
        assert_eq!(parse("5,READ_LATEST,900,2,"), Ok(vec![(900, read)]));
        assert_eq!(parse("5,migrate,1,0,0,1;2;3").unwrap()[0].1.destination, Some([1, 2, 3]));
        for (row, expected) in [
            ("5,append,1,0,", "line 1: size is empty"),
            ("5,append,1,0,9999999", "line 1: size 9999999 exceeds"),
            ("5,append,-1,0,9", "line 1: invalid bucket"),
            ("5,migrate,1,0,0,1;2;6", "line 1: provider 6 does not exist"),
            ("1700000000000000,append,1,0,9", "line 1: time_us 1700000000000000 exceeds"),
        ] {
            assert!(parse(row).unwrap_err().starts_with(expected), "{row}");
        }
    }

    #[test]
    fn providers_are_three_different_existing_indexes() {
        assert_eq!(parse_providers("4; 0 ;5", 6).unwrap(), [4, 0, 5]);
        for text in ["", "1;2", "1;2;3;4", "1;2;1", "1;2;6", "1;2;x"] {
            assert!(parse_providers(text, 6).is_err(), "{text}");
        }
    }
}
