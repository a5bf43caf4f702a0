//! Brings every footer to a bulk disk, with the entries' headers, so that the *mirror* can replace the data directory.
//!
//! A footer is in the data directory if no bulk disk could take it. It lacks the entries if it was written without bulk disks,
//! and may lack them if release 0.4 wrote it.

use std::ops::Range;
use std::time::Instant;

use bucketlog_protocol::StorageError;

use super::writer::{FooterBuilder, FooterDraft, MAX_SCANNED_BYTES, SHORT_DELAY};
use super::{FooterFile, FooterName};
use crate::store::Shared;
use crate::{ScrubStep, Store};

#[derive(Default)]
pub(super) struct MirrorState {
    /// After an error, the time before which no footer is mirrored.
    pub retry_time: Option<Instant>,
    /// A footer whose records are being read again, and its replacement so far.
    replacement: Option<(FooterName, FooterDraft)>,
}

impl FooterFile {
    /// Returns true if [`super::restore::restore_journal`] can recover every record of its range from it.
    pub(super) fn is_mirrored(&self) -> bool {
        self.disk_index > 0 && self.name.has_entries
    }
}

impl Store {
    /// Moves one footer to a bulk disk, or reads a part of its records again. Returns `None` if nothing was due.
    pub(super) fn mirror_next_footer(&self) -> Result<Option<ScrubStep>, StorageError> {
        let (shared, platform) = (&*self.shared, &self.shared.config.platform);
        let mut state = shared.footer_writer.state.lock();
        if state.mirror.retry_time.is_some_and(|time| platform.get_monotonic_time() < time)
            || shared.bulk.disks.iter().all(|disk| disk.get_writable_bytes().is_none())
        {
            return Ok(None);
        }
        let is_due = |file: &FooterFile| {
            !file.is_mirrored() && !state.delayed_ranges.iter().any(|(delayed, _)| delayed.contains(&file.name.start))
        };
        let footers = &shared.journal.segments.footers;
        // A footer that is already on a bulk disk protects all but its entries.
        let file =
            footers.select_file(|file| file.disk_index == 0 && is_due(file)).or_else(|| footers.select_file(is_due));
        let Some(file) = file else { return Ok(None) };
        let replacement = state.mirror.replacement.take_if(|_| !file.name.has_entries);
        drop(state);
        let result = match file.name.has_entries {
            true => self.move_footer(&file).map(|()| ScrubStep::default()),
            false => {
                self.replace_footer(&file, replacement.filter(|(name, _)| *name == file.name).map(|(_, draft)| draft))
            }
        };
        if result.is_err() {
            shared.footer_writer.state.lock().mirror.retry_time = Some(platform.get_monotonic_time() + SHORT_DELAY);
        }
        result.map(Some)
    }

    fn move_footer(&self, file: &FooterFile) -> Result<(), StorageError> {
        let shared = &*self.shared;
        let result = shared.journal.segments.footers.load_footer(file.name.start);
        let loaded = result.inspect_err(|_| shared.delay_footer(file.name))?;
        let Some((FooterFile { name, .. }, footer)) = loaded else { return Ok(()) };
        let draft =
            FooterDraft { positions: name.start..name.end, items: footer.items.clone(), has_entries: name.has_entries };
        shared.write_footer(&draft, true, None)
    }

    /// Adds the next records to `draft`, and replaces `file` once that has all of them. So no position is ever without a footer.
    fn replace_footer(&self, file: &FooterFile, draft: Option<FooterDraft>) -> Result<ScrubStep, StorageError> {
        let (shared, name) = (&*self.shared, file.name);
        let mut draft =
            draft.unwrap_or(FooterDraft { positions: name.start..name.start, items: Vec::new(), has_entries: true });
        let mut builder = FooterBuilder::new(true);
        let check =
            self.check_and_record(draft.positions.end..name.end, MAX_SCANNED_BYTES, true, Some(&mut builder))?;
        if check.needs_rewrite || check.has_read_errors {
            // The journal must first be repaired from the footer.
            shared.delay_footer(name);
            return Ok(check.step);
        }
        builder.items.iter_mut().for_each(|item| item.positions.end = item.positions.end.min(check.end));
        draft.items.extend(builder.items);
        draft.positions.end = check.end;
        if check.end < name.end {
            shared.footer_writer.state.lock().mirror.replacement = Some((name, draft));
        } else if file.disk_index > 0 && shared.has_unmirrored_compaction(&draft.positions) {
            shared.delay_footer(name);
        } else if shared.journal.segments.footers.find_file(name.start).is_some_and(|current| current.name == name) {
            shared.write_footer(&draft, true, None)?;
        }
        Ok(check.step)
    }
}

impl Shared {
    /// Returns the first position outside `written_positions` that has no footer on a bulk disk.
    pub(super) fn find_mirror_end(&self, written_positions: Range<u64>) -> u64 {
        let holes = self.journal.segments.footers.list_holes(u64::MAX, |file| file.disk_index > 0);
        let get_start = |hole: Range<u64>| match written_positions.contains(&hole.start) {
            true => Some(written_positions.end).filter(|start| *start < hole.end),
            false => Some(hole.start),
        };
        holes.into_iter().find_map(get_start).unwrap_or(0)
    }

    /// Returns true if compaction may have removed records at `positions` for later ones that the mirror lacks.
    fn has_unmirrored_compaction(&self, positions: &Range<u64>) -> bool {
        let mirror_end = self.find_mirror_end(0..0);
        let is_overlapping = |stale: &Range<u64>| stale.start < positions.end && positions.start < stale.end;
        let state = self.footer_writer.state.lock();
        state.stale_ranges.iter().any(|(stale, journal_end)| *journal_end > mirror_end && is_overlapping(stale))
    }

    fn delay_footer(&self, name: FooterName) {
        self.footer_writer.delay_range(name.start..name.end, self.config.platform.get_monotonic_time());
    }
}
