//! Audits the other primaries at a constant rate, with every live byte of this provider equally likely.
//!
//! Each tick reads one page of the store's bucket list, and places samples on its bytes at exponentially distributed
//! distances. The cost of a tick and the memory are therefore independent of the number of buckets.

use std::sync::Arc;

use bucketlog_proof::audit::MAX_SAMPLE_COUNT;
use bucketlog_proof::random::{create_generator, generate_bytes};
use bucketlog_proof::{BucketId, Checkpoint};
use bucketlog_protocol::LogReader;
use bucketlog_protocol::storage::BucketState;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::sync::Semaphore;

use super::create_ticker;
use super::escalation::{Escalations, investigate_failure};
use super::sample::{AUDIT_TIMEOUT, AuditFailure, PreparedAudit};
use crate::blocking::run_blocking;
use crate::error::SessionError;
use crate::reader::ReadError;
use crate::session::Session;

const PAGE_BUCKET_COUNT: usize = 512;
/// The most positions that are drawn to find one in a live blob.
const MAX_DRAW_COUNT: usize = 32;
/// If those are all deleted, up to this many pages of entries are scanned for live ones.
const MAX_SCANNED_PAGE_COUNT: usize = 256;
const PAGE_ENTRY_COUNT: u64 = 256;
/// Further audits are skipped. A silent peer holds a slot for [`AUDIT_TIMEOUT`].
const MAX_AUDITS_IN_PROGRESS: usize = 256;

pub(super) async fn audit_peers(session: Arc<Session>) -> Result<(), SessionError> {
    let samples_per_tick = f64::from(session.node.config.audit_samples_per_second);
    if samples_per_tick == 0.0 {
        return Ok(());
    }
    let (slots, escalations) = (Arc::new(Semaphore::new(MAX_AUDITS_IN_PROGRESS)), Arc::new(Escalations::default()));
    // A provider that restarts often would otherwise audit only the start of its list.
    let (mut ticker, mut cursor) = (create_ticker(), Some(BucketId(generate_bytes())));
    loop {
        ticker.tick().await;
        let store = session.store.clone();
        let page = run_blocking(move || store.list_live_bytes(cursor.as_ref(), PAGE_BUCKET_COUNT)).await?;
        cursor = page.get(PAGE_BUCKET_COUNT - 1).map(|(bucket, _)| *bucket);
        let statistics = session.store.get_statistics();
        let tick_count = statistics.bucket_count as usize / PAGE_BUCKET_COUNT + 1;
        let samples_per_byte = samples_per_tick * tick_count as f64 / statistics.live_blob_bytes.max(1) as f64;
        for (bucket, sample_count) in distribute_samples(&page, samples_per_byte) {
            let Ok(slot) = slots.clone().try_acquire_owned() else { break };
            let (task_session, escalations) = (session.clone(), escalations.clone());
            session.spawn_task("audit", async move {
                let failures = audit_bucket(&task_session, bucket, sample_count).await;
                drop(slot);
                let investigate = |failure| investigate_failure(&task_session, &escalations, failure);
                futures::future::join_all(failures.into_iter().map(investigate)).await;
                Ok(())
            });
        }
    }
}

/// Returns a Poisson-distributed number of samples for each bucket, in audits of at most [`MAX_SAMPLE_COUNT`].
fn distribute_samples(page: &[(BucketId, u64)], samples_per_byte: f64) -> Vec<(BucketId, usize)> {
    let draw_distance = || -(1.0 - create_generator().random::<f64>()).ln();
    let (mut audits, mut distance) = (Vec::new(), draw_distance());
    for &(bucket, live_bytes) in page {
        distance -= live_bytes as f64 * samples_per_byte;
        while distance < 0.0 && audits.len() < MAX_AUDITS_IN_PROGRESS {
            match audits.last_mut() {
                Some((last, count)) if *last == bucket && *count < MAX_SAMPLE_COUNT.into() => *count += 1,
                _ => audits.push((bucket, 1)),
            }
            distance += draw_distance();
        }
    }
    audits
}

async fn audit_bucket(session: &Arc<Session>, bucket: BucketId, sample_count: usize) -> Vec<AuditFailure> {
    let prepare = move |session: &Session, state: BucketState| {
        let mut sequences = Vec::new();
        for _ in 0..sample_count {
            sequences.extend(draw_live_entry(session, &state)?);
        }
        if sequences.len() < sample_count {
            let blobs = list_live_entries(session, &state.checkpoint)?;
            let draw_blob = |_| blobs.choose_weighted(&mut create_generator(), |(_, length)| *length).ok();
            sequences.extend((sequences.len()..sample_count).filter_map(draw_blob).map(|(sequence, _)| *sequence));
        }
        sequences.sort_unstable();
        sequences.dedup();
        PreparedAudit::new(session, &state, sequences)
    };
    let Ok(prepared) = session.reader.background_threads.read_with_repair(session, bucket, prepare).await else {
        return Vec::new();
    };
    let audits = prepared.expected_hashes.keys().map(|peer| prepared.audit_peer(session, *peer, AUDIT_TIMEOUT));
    futures::future::join_all(audits).await.into_iter().flatten().collect()
}

fn draw_live_entry(session: &Session, BucketState { checkpoint, .. }: &BucketState) -> Result<Option<u64>, ReadError> {
    for _ in 0..if checkpoint.byte_count > 0 { MAX_DRAW_COUNT } else { 0 } {
        let sequence = session
            .store
            .find_entry_at_offset(checkpoint, create_generator().random_range(0..checkpoint.byte_count))?;
        if !session.store.is_entry_deleted(&checkpoint.bucket, sequence)? {
            return Ok(Some(sequence));
        }
    }
    Ok(None)
}

/// Lists the sequence numbers and lengths of the live blobs. In a long log, it lists those that follow a random entry.
fn list_live_entries(session: &Session, checkpoint: &Checkpoint) -> Result<Vec<(u64, u64)>, ReadError> {
    let (store, Checkpoint { bucket, size, .. }) = (&session.store, *checkpoint);
    let first_sequence = create_generator().random_range(0..=size);
    let (mut blobs, mut page_count) = (Vec::new(), 0);
    for mut range in [first_sequence..size, 0..first_sequence] {
        while !range.is_empty() && page_count < MAX_SCANNED_PAGE_COUNT {
            let (start, end) = (range.start, range.end.min(range.start + PAGE_ENTRY_COUNT));
            for (sequence, _) in (start..).zip(store.list_live_blobs(&bucket, start..end)?).filter(|item| item.1) {
                blobs.push((sequence, store.get_entry_bytes(&bucket, sequence)?.get_length()));
            }
            range.start = store.list_runs(&bucket, end - 1..end)?.first().map_or(end, |run| run.bounds.sequences.end);
            page_count += 1;
        }
    }
    Ok(blobs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_are_proportional_to_live_bytes() {
        let page = [(BucketId([0; 32]), 0), (BucketId([1; 32]), 100), (BucketId([2; 32]), 900)];
        let mut counts = [0; 3];
        for (bucket, count) in (0..1000).flat_map(|_| distribute_samples(&page, 0.1)) {
            assert!(count <= MAX_SAMPLE_COUNT.into());
            counts[usize::from(bucket.0[0])] += count;
        }
        // Each bound is more than 6 standard deviations from the mean.
        assert!(
            counts[0] == 0 && (9_300..10_700).contains(&counts[1]) && (88_000..92_000).contains(&counts[2]),
            "{counts:?}"
        );
    }
}
