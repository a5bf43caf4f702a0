//! The last applied commit of each editor, with which replay rejects a record that is repeated or late.

use std::collections::BTreeMap;

use crate::record::CommitId;

/// The most editors in an [`EditTable`]. The one with the oldest commit is dropped first.
const MAX_EDITOR_COUNT: usize = 4096;

/// An editor's last commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AppliedEdit {
    pub index: u64,
    /// The sequence number of its record.
    pub sequence: u64,
}

/// Its editors are results of [`crate::EditId::bind_signer`].
#[derive(Debug, Default, PartialEq, Eq)]
pub struct EditTable {
    edits: BTreeMap<u64, AppliedEdit>,
    editors_by_sequence: BTreeMap<u64, u64>,
    start: u64,
    /// The `start` that [`MAX_EDITOR_COUNT`] has caused since the last snapshot without a table.
    eviction_start: u64,
}

impl EditTable {
    pub fn get_last_edit(&self, editor: u64) -> Option<AppliedEdit> {
        self.edits.get(&editor).copied()
    }

    /// Returns the sequence number below which the table has dropped the commits.
    pub fn start(&self) -> u64 {
        self.start
    }

    /// Returns false if `commit` or a later one of its editor is applied, or may be among the evicted commits that its
    /// writer has not seen.
    pub(super) fn is_new(&self, commit: CommitId) -> bool {
        match self.get_last_edit(commit.edit.editor) {
            Some(last) => commit.edit.index > last.index,
            None => commit.log_size >= self.eviction_start,
        }
    }

    pub(super) fn insert_edit(&mut self, editor: u64, edit: AppliedEdit) {
        if let Some(previous) = self.edits.insert(editor, edit) {
            self.editors_by_sequence.remove(&previous.sequence);
        }
        self.editors_by_sequence.insert(edit.sequence, editor);
        if let Some((&oldest, _)) = self.editors_by_sequence.first_key_value()
            && self.edits.len() > MAX_EDITOR_COUNT
        {
            self.remove_below(oldest.saturating_add(1));
            self.eviction_start = self.start;
        }
    }

    /// Follows a snapshot without a table. Its writer applies every commit, so none is rejected for having missed it.
    pub(super) fn restart_at(&mut self, start: u64) {
        self.remove_below(start);
        self.eviction_start = 0;
    }

    fn remove_below(&mut self, start: u64) {
        let kept = self.editors_by_sequence.split_off(&start);
        for editor in std::mem::replace(&mut self.editors_by_sequence, kept).into_values() {
            self.edits.remove(&editor);
        }
        self.start = self.start.max(start);
    }

    /// Returns `start` and `eviction_start`, and then the editor, index and sequence number of each commit, oldest first.
    pub(super) fn encode_words(&self) -> impl Iterator<Item = u64> {
        let to_words = |(&sequence, &editor): (&u64, &u64)| [editor, self.edits[&editor].index, sequence];
        [self.start, self.eviction_start].into_iter().chain(self.editors_by_sequence.iter().flat_map(to_words))
    }

    /// Reverses [`Self::encode_words`], and ignores an incomplete last commit.
    pub(super) fn decode_words(words: &[u64]) -> Self {
        let Some((&[start, eviction_start], words)) = words.split_first_chunk() else { return Self::default() };
        let mut table = Self { start, eviction_start, ..Self::default() };
        for &[editor, index, sequence] in words.as_chunks().0 {
            table.insert_edit(editor, AppliedEdit { index, sequence });
        }
        table
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::EditId;

    #[test]
    fn late_commit_of_a_dropped_editor_is_not_new() {
        let mut table = EditTable::default();
        for editor in 0..=MAX_EDITOR_COUNT as u64 {
            table.insert_edit(editor, AppliedEdit { index: 1, sequence: 10 + editor });
        }
        assert_eq!((table.get_last_edit(0), table.start()), (None, 11));
        assert!(!table.is_new(CommitId { edit: EditId { editor: 0, index: 1 }, log_size: 10 }));
        assert!(table.is_new(CommitId { edit: EditId { editor: 0, index: 2 }, log_size: 11 }));
        assert_eq!(EditTable::decode_words(&Vec::from_iter(table.encode_words())), table);
    }
}
