//! Takes records from the [footers](crate::footers) in place of the journal.

use std::io;
use std::ops::Range;

use borsh::BorshDeserialize;
use bucketlog_protocol::StorageError;

use super::decode_record;
use super::frame::{HEADER_BYTES, Header, Location, RecordKind};
use super::scan::{ScanItem, scan_journal};
use super::segments::Segments;
use crate::footers::summary::{copy_record, expand_summary, get_copied_body};
use crate::footers::{FooterFile, FooterItem};
use crate::progress::is_device_error;

/// Decodes the record at `location` from the result of its read, its parity or its footer. Returns `None` if it is gone.
pub(crate) fn decode_or_restore<T: BorshDeserialize>(
    segments: &Segments,
    seed: u64,
    kind: RecordKind,
    location: Location,
    read_result: io::Result<Option<Vec<u8>>>,
) -> io::Result<Option<T>> {
    let decode_bytes = |bytes: &[u8]| decode_record(bytes, seed, location.position, kind);
    let read_result = match read_result {
        Ok(Some(bytes)) if let Some(record) = decode_bytes(&bytes) => return Ok(Some(record)),
        Err(error) if !is_device_error(&error) => return Err(error),
        result => result,
    };
    if segments.restore_blocks(location.position..location.get_end())?
        && let Some(record) = segments.read_bytes(location).ok().and_then(|bytes| decode_bytes(&bytes))
    {
        return Ok(Some(record));
    }
    let find_item = || segments.footers.find_item(kind, location.position);
    match read_result {
        Ok(_) if segments.is_removed(location) => Ok(None),
        Ok(_) => Ok(find_item()?.and_then(|item| borsh::from_slice(&expand_summary(&item.summary)?).ok())),
        // The signatures that a summary lacks may still be on the disk.
        Err(error) => {
            let copy = find_item()?.and_then(|item| borsh::from_slice(get_copied_body(&item.summary)?).ok());
            copy.map(Some).ok_or(error)
        }
    }
}

/// Visits the damaged or missing bytes at `range`: the records of their footers, and the rest as gaps.
pub(super) fn visit_damaged_range(
    segments: &Segments,
    Range { mut start, end }: Range<u64>,
    (is_missing, has_read_errors): (bool, bool),
    visit_item: &mut impl FnMut(ScanItem<'_>) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    while start < end {
        let Some((file, footer)) = segments.footers.load_footer(start)? else {
            let range = start..end.min(segments.footers.find_next_start(start));
            if has_read_errors {
                return Err(io::Error::other(format!("cannot read journal positions {range:?} or their footer")).into());
            }
            start = range.end;
            visit_item(ScanItem::Gap(range))?;
            continue;
        };
        let range = start..end.min(file.name.end);
        let items = footer.list_items(range.clone());
        let is_lost =
            |item: &FooterItem| item.kind.is_none() && item.positions.start <= start && item.positions.end >= range.end;
        if !items.iter().any(is_lost) {
            let may_be_intact = is_missing || has_read_errors;
            visit_item(ScanItem::Restored { range: range.clone(), may_be_intact, has_read_errors })?;
        }
        visit_items(items, &range, visit_item)?;
        start = range.end;
    }
    Ok(())
}

fn visit_items(
    items: &[FooterItem],
    range: &Range<u64>,
    visit_item: &mut impl FnMut(ScanItem<'_>) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    for FooterItem { kind, positions: Range { start, end }, summary } in items {
        match kind.zip(expand_summary(summary)) {
            Some(_) if *start < range.start => (),
            Some((kind, body)) => {
                let location = Location { position: *start, length: (end - start) as u32 };
                visit_item(ScanItem::Record { kind, location, body: &body })?;
            }
            None => visit_item(ScanItem::Gap(range.start.max(*start)..range.end.min(*end)))?,
        }
    }
    Ok(())
}

/// Like [`scan_journal`], but reads footers in place of the segments where that is less to read. It then skips entries, except
/// where `needs_entries` accepts a footer's positions.
pub(crate) fn scan_history(
    segments: &Segments,
    seed: u64,
    Range { start: mut position, end }: Range<u64>,
    needs_entries: impl Fn(Range<u64>) -> bool,
    mut visit_item: impl FnMut(ScanItem<'_>) -> Result<(), StorageError>,
) -> Result<u64, StorageError> {
    // Only the last segment shows where the journal ends.
    let (footers, max_end) = (&segments.footers, segments.find_start(u64::MAX - 1).unwrap_or(0).min(end));
    // Beside other disks, a compacted segment has few blobs and is on the fastest disk.
    let is_preferred = |FooterFile { name, disk_index, .. }: &FooterFile| {
        name.end <= max_end
            && !needs_entries(name.start..name.end)
            && !(*disk_index > 0 && segments.is_compacted(name.start))
    };
    let mut start = position;
    while start < max_end {
        let file = footers.find_file(start);
        let next_start = file.as_ref().map_or_else(|| footers.find_next_start(start), |file| file.name.end);
        if file.is_some_and(|file| file.name.start == start && is_preferred(&file))
            && let Ok(Some((_, footer))) = footers.load_footer(start)
            // Otherwise a replay would miss the loss of a pack, whose entries are no longer in the journal.
            && let Ok(items) = apply_compactions(segments, seed, &footer.items)
        {
            if position < start {
                scan_journal(segments, seed, position..start, &mut visit_item)?;
            }
            visit_item(ScanItem::Compacted)?;
            visit_items(&items, &(start..next_start), &mut visit_item)?;
            position = next_start;
        }
        start = next_start;
    }
    scan_journal(segments, seed, position..end, visit_item)
}

/// Returns `items` without those that compaction has removed, and with the current bodies of those that it has shortened.
pub(crate) fn apply_compactions(
    segments: &Segments,
    seed: u64,
    mut items: &[FooterItem],
) -> io::Result<Vec<FooterItem>> {
    let mut kept_items = Vec::new();
    while let Some(first) = items.first() {
        let (position, next_start) = (first.positions.start, segments.find_next_start(first.positions.start));
        let count = items.partition_point(|item| next_start.is_none_or(|start| item.positions.start < start));
        let group = items.split_off(..count).unwrap_or_default();
        let compacted = segments.open_reader(position).ok().filter(|(reader, _)| reader.is_compacted());
        let Some((reader, offset)) = compacted else {
            kept_items.extend_from_slice(group);
            continue;
        };
        let (start, length) = (position - offset, reader.get_length()?);
        let end_offset = group.last().map_or(0, |item| item.positions.end.saturating_sub(start));
        let extents =
            reader.list_extents(offset).take_while(|extent| !matches!(extent, Ok(extent) if extent.start > end_offset));
        let extents = extents.collect::<io::Result<Vec<_>>>()?;
        for item in group {
            let offset = item.positions.start - start;
            let extent = extents.get(extents.partition_point(|extent| extent.end <= offset));
            match extent.filter(|extent| extent.start <= offset) {
                // The next segment is missing.
                None if offset >= length || item.kind.is_none() => kept_items.push(item.clone()),
                None => (),
                Some(extent) => {
                    let is_shortened = start + extent.end < item.positions.end;
                    let current =
                        if is_shortened { read_shortened_item(segments, seed, item, start + extent.end) } else { None };
                    kept_items.push(current.unwrap_or_else(|| item.clone()));
                }
            }
        }
    }
    Ok(kept_items)
}

/// Returns the record that compaction has put in the place of `item`, if it is intact and ends at `end`.
fn read_shortened_item(segments: &Segments, seed: u64, item: &FooterItem, end: u64) -> Option<FooterItem> {
    let position = item.kind.filter(|kind| *kind != RecordKind::Entry).map(|_| item.positions.start)?;
    let bytes = segments.read_bytes(Location { position, length: (end - position) as u32 }).ok()?;
    let header = Header::parse(&bytes, seed, position)?;
    let body = header.verify_body(&bytes)?;
    let positions = position..position + (HEADER_BYTES + body.len()) as u64;
    Some(FooterItem { kind: Some(header.kind), positions, summary: copy_record(body) })
}
