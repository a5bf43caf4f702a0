//! The store's background work, for a platform without threads.

use bucketlog_protocol::StorageError;

use crate::Store;

/// What one of the store's threads does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackgroundTask {
    /// Checks the disks, and writes and syncs one batch.
    SyncJournal,
    FlushIndex,
    MergeFirstTier,
    MergeLaterTiers,
    /// One step of the journal's compaction, or of its checks and expiry.
    CompactJournal,
    /// Plans or finishes the move of a window, or counts a bulk segment's live bytes.
    PlanMoves,
    /// One step for each bulk disk: a check, a move, a removal or a compaction.
    WriteBulkDisks,
}

impl BackgroundTask {
    pub const ALL: [Self; 7] = [
        Self::SyncJournal,
        Self::FlushIndex,
        Self::MergeFirstTier,
        Self::MergeLaterTiers,
        Self::CompactJournal,
        Self::PlanMoves,
        Self::WriteBulkDisks,
    ];
}

impl Store {
    /// Performs one step of `task`, and returns false if none was due. A step that finds a disk full can be repeated.
    ///
    /// Requires a platform without [threads](crate::platform::Platform::has_threads).
    pub fn run_task(&self, task: BackgroundTask) -> Result<bool, StorageError> {
        let shared = &*self.shared;
        assert!(!shared.config.platform.has_threads(), "the store's threads run {task:?}");
        shared.journal.check_active()?;
        match task {
            BackgroundTask::SyncJournal => shared.journal.run_sync_step(),
            BackgroundTask::FlushIndex => shared.flush_memtables(),
            BackgroundTask::MergeFirstTier => shared.merge_first_tier(),
            BackgroundTask::MergeLaterTiers => shared.merge_later_tiers(),
            BackgroundTask::CompactJournal => shared.run_compaction_step(),
            BackgroundTask::PlanMoves => shared.run_move_step(),
            BackgroundTask::WriteBulkDisks => shared.run_disk_steps(),
        }
    }

    /// Calls [`Self::run_task`] until no task is due.
    pub fn finish_tasks(&self) -> Result<(), StorageError> {
        while BackgroundTask::ALL
            .into_iter()
            .try_fold(false, |has_run, task| self.run_task(task).map(|ran| ran || has_run))?
        {}
        Ok(())
    }
}
