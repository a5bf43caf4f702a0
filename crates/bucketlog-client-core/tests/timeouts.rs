//! The core's timers on virtual time, against providers that acknowledge bytes at a fixed rate and never answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_client_core::*;
use bucketlog_proof::{
    BucketId, BucketRecord, CachingVerifier, Checkpoint, Entry, EntryKind, Genesis, Primaries, PublicKey, ReadNonce,
    SignedEntry, SigningKey, WriteId,
};
use bucketlog_protocol::device::{FrameEncoder, Response};

const STEP: Duration = Duration::from_millis(50);
const CONFIG: CoreConfig = CoreConfig {
    append_timeout: Duration::from_secs(15),
    read_timeout: Duration::from_secs(10),
    min_failover_timeout: Duration::from_millis(180),
    subscription_check_interval: Duration::from_secs(60),
    max_resubscribe_delay: Duration::from_secs(15),
    is_following_leader: false,
};

#[derive(Debug, Default)]
struct History {
    connect_times: Vec<Duration>,
    ledger_times: Vec<Duration>,
    finished_at: Option<Duration>,
    /// When the core had no timer left.
    idle_at: Duration,
}

fn upload_one_megabyte(bytes_per_second: u64) -> History {
    upload_batch(&[1_000_000], bytes_per_second)
}

fn upload_batch(blob_lengths: &[usize], bytes_per_second: u64) -> History {
    let genesis = Genesis::default();
    let (key, network) = (SigningKey::from_seed(&[1; 32]), genesis.network_id());
    let (owner, primaries) = (key.public_key(), Primaries([2, 3, 4].map(|byte| PublicKey([byte; 32]))));
    let record = BucketRecord { bucket: BucketId::derive(&owner, 0), owner, epoch: 0, primaries };
    let bucket =
        BucketState::new(record, KnownCheckpoints::new(Checkpoint::initial(record.bucket)), None, false).into();
    let mut core = ClientCore::new(genesis.into(), CONFIG, Arc::new(CachingVerifier::new(16)), || ReadNonce([0; 16]));
    let (mut now, mut history, mut received_counts) = (Now::default(), History::default(), BTreeMap::new());
    for (id, length) in (1..).zip(blob_lengths) {
        let entry = Entry::new(record.bucket, EntryKind::Blob, WriteId([id; 16]), owner, vec![0; *length].into());
        let entry = SignedEntry::sign_entries(vec![entry.unwrap()], &key, &network).remove(0);
        let task = Task::Append { entry, predecessor: (id > 1).then(|| OperationId(u64::from(id) - 1)) };
        let (bucket, key) = (Arc::clone(&bucket), key.clone());
        let operation = Operation { bucket, key, target: Target::Primaries, task, is_uncached: false };
        core.start_operation(OperationId(id.into()), operation, now);
    }
    while core.get_next_timeout().is_some() {
        assert!(now.elapsed < Duration::from_secs(600), "the core never becomes idle: {history:?}");
        now.elapsed += STEP;
        for (connection, count) in &mut received_counts {
            if *count == 0 {
                core.handle_opened(*connection, [0; _], now);
            }
            *count += bytes_per_second * STEP.as_millis() as u64 / 1000;
            let (mut encoder, mut bytes) = (FrameEncoder::default(), Vec::new());
            encoder.push_message(0, &Response::Received { chunk_byte_count: *count });
            encoder.write_frames(&mut bytes, 0);
            core.handle_bytes(*connection, &bytes, now);
        }
        core.handle_timeout(now);
        while let Some(output) = core.poll_output() {
            match output {
                Output::Connect { connection, .. } => {
                    history.connect_times.push(now.elapsed);
                    received_counts.insert(connection, 0);
                }
                Output::Close { connection } => drop(received_counts.remove(&connection)),
                Output::LookUpBucket { .. } => history.ledger_times.push(now.elapsed),
                Output::Event { event: Event::Finished(result), .. } => {
                    assert!(matches!(result, Err(OperationError::Timeout(_))), "{result:?}");
                    history.finished_at.get_or_insert(now.elapsed);
                }
                _ => {}
            }
        }
    }
    assert!(received_counts.is_empty(), "a connection stays open without a timer");
    History { idle_at: now.elapsed, ..history }
}

#[test]
fn upload_above_the_minimum_rate_is_not_repeated_and_outlasts_the_append_timeout() {
    let (history, upload_time) = (upload_one_megabyte(16_000), Duration::from_secs(62));
    assert!(history.connect_times[1] > upload_time && history.ledger_times.iter().all(|time| *time > upload_time));
    // The provider then withholds its answer, so the entry goes to the next one.
    assert!(history.connect_times[1] < upload_time + Duration::from_secs(8), "{history:?}");
}

#[test]
fn small_entries_of_a_batch_neither_overtake_nor_time_out_behind_a_slow_upload() {
    let (history, upload_time) = (upload_batch(&[1_000_000, 10, 10], 16_000), Duration::from_secs(62));
    assert!(history.connect_times[1] > upload_time && history.finished_at > Some(upload_time), "{history:?}");
}

#[test]
fn later_uploads_do_not_postpone_the_failover_of_a_complete_one() {
    let (history, upload_time) = (upload_batch(&[1_000_000; 4], 100_000), Duration::from_secs(10));
    assert!((upload_time..2 * upload_time).contains(&history.connect_times[1]), "{history:?}");
}

#[test]
fn upload_below_the_minimum_rate_moves_and_ends_and_leaves_no_timer() {
    let history = upload_one_megabyte(2_000);
    assert!(history.connect_times[2] < Duration::from_secs(8), "{history:?}");
    let finished_at = history.finished_at.unwrap();
    assert!(finished_at < 4 * CONFIG.append_timeout, "{history:?}");
    assert!(history.idle_at <= finished_at + timing::IDLE_CONNECTION_TIMEOUT, "{history:?}");
}
