//! Stores snapshots of the catalog, so that a new device's cost follows the current files and not their history.

use std::collections::HashMap;

use futures::StreamExt;
use rangemap::RangeSet;

use super::Vault;
use super::envelope::{BodyKind, MAX_KEY_ENTRIES, compress_bytes};
use super::error::{FileError, Result};
use super::record::{Compaction, Operation, PageReference, Snapshot, hash_chunk};
use super::source::collect_ranges;
use super::vault::Shared;
use super::window::run_transfers;

impl Vault {
    /// Stores a snapshot of the current files if one is due. A failure costs new devices time and nothing else.
    pub(super) async fn store_snapshot_if_due(&self) {
        let Ok(_guard) = self.0.snapshot_lock.try_lock() else { return };
        if !self.0.state.read().is_snapshot_due() {
            return;
        }
        let store_snapshot = async {
            let encode_state = |shared: &Shared| {
                let state = shared.state.read();
                (state.start_snapshot(), state.encode_outline_pages())
            };
            let ((mut snapshot, pages), outline_pages) = self.run_blocking(encode_state).await;
            self.complete_key_entries(&snapshot).await?;
            let page_count = pages.len();
            snapshot.pages = self.store_pages([pages, outline_pages].concat(), &[]).await?;
            snapshot.outline_pages.extend(snapshot.pages.drain(page_count..).map(|page| page.sequence));
            self.append_record(vec![Operation::Snapshot(snapshot), Operation::create_edit_table_marker()]).await
        };
        if let Err(error) = store_snapshot.await {
            tracing::warn!(%error, "cannot store a snapshot of the catalog");
        }
    }

    /// Stores a snapshot with the history, which closes all earlier records. It requires the history.
    pub(super) async fn store_compaction(&self) -> Result<()> {
        let _guard = self.0.snapshot_lock.lock().await;
        let encode_state = |shared: &Shared| {
            let state = shared.state.read();
            let obsolete: RangeSet<u64> = &state.record_entries | &state.page_entries;
            (
                state.start_snapshot(),
                state.catalog.encode_history_pages(),
                // Replay rejects a snapshot with a closed page.
                Vec::from_iter(
                    state
                        .compaction_pages
                        .iter()
                        .copied()
                        .filter(|page| !state.catalog.chunks.closed.contains(&page.sequence))
                        .filter(|page| !state.lost_entries.contains(&page.sequence)),
                ),
                state.record_entries.clone(),
                obsolete,
            )
        };
        let ((mut snapshot, pages), history_pages, reusable, records, mut obsolete) =
            self.run_blocking(encode_state).await;
        self.complete_key_entries(&snapshot).await?;
        let page_count = pages.len();
        snapshot.pages = self.store_pages([pages, history_pages].concat(), &reusable).await?;
        let history_pages = snapshot.pages.split_off(page_count);
        let used_pages = collect_ranges(snapshot.pages.iter().chain(&history_pages).map(|page| page.sequence));
        used_pages.into_iter().chain(records.clone()).for_each(|run| obsolete.remove(run));
        let [obsolete_records, obsolete_pages] = [records, obsolete].map(Vec::from_iter);
        snapshot.outline_pages.clear();
        snapshot.compaction = Some(Compaction { history_pages, obsolete_records, obsolete_pages });
        let (sequence, _) = self
            .append_freeing_record(vec![Operation::Snapshot(snapshot), Operation::create_edit_table_marker()])
            .await?;
        let is_latest = self.0.state.read().compaction.as_ref().is_some_and(|pointer| pointer.record == sequence);
        if is_latest { Ok(()) } else { Err(FileError::ConcurrentCollection) }
    }

    /// If the key entries of `snapshot` may be truncated, appends one with all keys, which its readers then replay.
    async fn complete_key_entries(&self, snapshot: &Snapshot) -> Result<()> {
        if snapshot.key_entries.len() + 1 >= MAX_KEY_ENTRIES {
            self.confirm_key().await?;
            let blob = self.0.encrypt_with(|state, link| state.keyring.encrypt_full_share(link))?;
            let sequence = self.detect_replacement(self.0.log.append_blob(blob)).await?;
            self.replay_log(sequence + 1).await?;
        }
        Ok(())
    }

    async fn store_pages(&self, pages: Vec<Vec<u8>>, reusable: &[PageReference]) -> Result<Vec<PageReference>> {
        let reusable: HashMap<_, _> = reusable.iter().map(|page| (page.hash, page.sequence)).collect();
        let store_page = |page: Vec<u8>| {
            let (vault, hash) = (self.clone(), hash_chunk(&page));
            let stored_sequence = reusable.get(&hash).copied();
            async move {
                let sequence = match stored_sequence {
                    Some(sequence) => sequence,
                    None => vault.append_cached_entry(BodyKind::Page, &compress_bytes(&page)).await?,
                };
                Ok(PageReference { sequence, hash })
            }
        };
        let results: Vec<Result<_>> = run_transfers(pages.into_iter().map(store_page)).collect().await;
        // No record lists the new pages yet, and they would take the room for a smaller snapshot.
        if results.iter().any(|result| result.as_ref().is_err_and(FileError::is_quota_exceeded)) && self.0.may_delete()
        {
            let new_pages = results.iter().flatten().filter(|page| !reusable.contains_key(&page.hash));
            let ranges = Vec::from_iter(collect_ranges(new_pages.map(|page| page.sequence)));
            self.delete_entries(ranges).await?;
        }
        results.into_iter().collect()
    }
}
