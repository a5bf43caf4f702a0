//! Collapse entries that may break any rule, and replays of collapsed entries.

use bucketlog_proof::deletion::merge_ranges;
use bucketlog_proof::{Collapse, Entry, EntryKind, Horizon, RunBounds, SignedEntry};

use super::Forger;
use crate::checker::{MAX_HORIZON_US, is_deleted};
use crate::random::Random;

/// Returns runs of `log` that are nearly valid: most dead entries are in them, and few others.
pub(crate) fn draw_collapse(log: &[&Entry], horizon_us: u64, random: &mut Random) -> Collapse {
    let is_removable = |index: usize| {
        let header = &log[index].header;
        (matches!(header.kind, EntryKind::Delete | EntryKind::Collapse) || is_deleted(log, index))
            && (1..=horizon_us).contains(&header.write_id.get_time_us())
    };
    let inverted_indexes = Vec::from_iter((0..random.draw_value(&[0, 1, 1, 3])).map(|_| random.draw_index(log.len())));
    let indexes = (0..log.len()).filter(|index| is_removable(*index) != inverted_indexes.contains(index));
    let get_offset = |end: u64| log[..end as usize].iter().map(|entry| entry.blob.len() as u64).sum::<u64>();
    let ranges = merge_ranges(indexes.map(|index| index as u64..index as u64 + 1)).into_iter();
    let mut runs = Vec::from_iter(
        ranges.map(|sequences| RunBounds { bytes: get_offset(sequences.start)..get_offset(sequences.end), sequences }),
    );
    match (random.draw_index(12), runs.last_mut()) {
        (0, Some(run)) => run.bytes.end += 1,
        (1, Some(run)) => run.sequences.end = log.len() as u64 + 1,
        _ => {}
    }
    Collapse { runs }
}

impl Forger<'_> {
    /// Returns a collapse entry, which is often invalid, or any entry that a client has ever sent.
    pub(super) fn create_collapse_or_replay(&mut self) -> Option<SignedEntry> {
        let (topology, random) = (self.env.topology.clone(), &mut self.env.random);
        if random.draw_bool(0.25) {
            return random.choose_item(&self.env.transcript.get_traffic(&self.bucket).entries).cloned();
        }
        let delay_ms = self.env.collapse_config.as_ref()?.collapse_delay.as_millis() as i64;
        let write_time_us = self.env.get_unix_ms(-2 * delay_ms) * 1000;
        let (history, random) = (self.env.checker.get_history(&self.bucket), &mut self.env.random);
        let mut horizon = Horizon { write_time_us, collapse_count: history.list_collapses().count() as u64 + 1 };
        let mut key = &topology.provider_keys[self.index];
        match random.draw_index(10) {
            0 => horizon.write_time_us = MAX_HORIZON_US,
            1 => horizon.write_time_us = history.list_collapses().last()?.header.write_id.get_time_us() - 1,
            2 => horizon.collapse_count -= 1,
            3 => key = &topology.owner_key,
            _ => {}
        }
        let collapse = draw_collapse(&Vec::from_iter(&history.entries), horizon.write_time_us, random);
        let entry = collapse.to_entry(self.bucket, key.public_key(), horizon).ok()?;
        self.env.checker.record_issued_entry(&entry);
        SignedEntry::sign_entries(vec![entry], key, &topology.network).pop()
    }
}
