//! The core's choice among primaries on virtual time, against providers that refuse or drop appends and answer pings.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_client_core::*;
use bucketlog_proof::{
    BucketId, BucketRecord, CachingVerifier, Checkpoint, Entry, EntryKind, Genesis, Primaries, PublicKey, ReadNonce,
    SignedEntry, SigningKey, WriteId,
};
use bucketlog_protocol::api::{QueuedCause, Refusal};
use bucketlog_protocol::device::{
    Decoded, FrameDecoder, FrameEncoder, MAX_REQUEST_BYTES, Overload, OverloadCause, Request, Response,
};

const CONFIG: CoreConfig = CoreConfig {
    append_timeout: Duration::from_secs(15),
    read_timeout: Duration::from_secs(10),
    min_failover_timeout: Duration::from_millis(180),
    subscription_check_interval: Duration::from_secs(60),
    max_resubscribe_delay: Duration::from_secs(15),
    is_following_leader: false,
};

struct Load {
    append_count: u8,
    blob_length: usize,
    /// The time between the starts of two appends.
    interval: Duration,
    /// The time from the arrival of a request until its response. Chunks are acknowledged after a tenth of it.
    response_delay: Duration,
}

const ONE_APPEND: Load =
    Load { append_count: 1, blob_length: 1, interval: Duration::ZERO, response_delay: Duration::ZERO };

/// Primary `index` drops its first `drop_counts[index]` appends, and refuses the later ones as unauthorized.
fn run_unauthorized_append(mut drop_counts: [u32; 3]) -> Result<Answer, OperationError> {
    run_appends(1, |index, _| {
        let remaining_count = drop_counts[index].checked_sub(1);
        drop_counts[index] = remaining_count.unwrap_or(0);
        remaining_count.is_none().then_some(Refusal::Unauthorized)
    })
}

/// `answer_append` gets the index of a primary and the time, and returns `None` to drop the append.
/// Returns the first result.
fn run_appends(
    append_count: u8,
    answer_append: impl FnMut(usize, Duration) -> Option<Refusal>,
) -> Result<Answer, OperationError> {
    run_connections(Load { append_count, ..ONE_APPEND }, |_, _| true, answer_append)
}

/// Like [`run_appends`]. A primary refuses a handshake if `accept_connection` returns false.
fn run_connections(
    load: Load,
    mut accept_connection: impl FnMut(usize, Duration) -> bool,
    mut answer_append: impl FnMut(usize, Duration) -> Option<Refusal>,
) -> Result<Answer, OperationError> {
    let genesis = Genesis::default();
    let (key, network) = (SigningKey::from_seed(&[1; 32]), genesis.network_id());
    let (owner, primaries) = (key.public_key(), Primaries([0, 1, 2].map(|index| PublicKey([index; 32]))));
    let record = BucketRecord { bucket: BucketId::derive(&owner, 0), owner, epoch: 0, primaries };
    let bucket =
        BucketState::new(record, KnownCheckpoints::new(Checkpoint::initial(record.bucket)), None, false).into();
    let mut core = ClientCore::new(genesis.into(), CONFIG, Arc::new(CachingVerifier::new(16)), || ReadNonce([0; 16]));
    let (mut now, mut connections) = (Now::default(), BTreeMap::new());
    let mut delayed_responses = Vec::<(Duration, ConnectionId, u64, Response)>::new();
    let mut ids = (1..=load.append_count).peekable();
    loop {
        while let Some(id) = ids.next_if(|id| now.elapsed >= load.interval * u32::from(id - 1)) {
            let entry =
                Entry::new(record.bucket, EntryKind::Blob, WriteId([id; 16]), owner, vec![0; load.blob_length].into())
                    .unwrap();
            let task = Task::Append {
                entry: SignedEntry::sign_entries(vec![entry], &key, &network).remove(0),
                predecessor: None,
            };
            let (bucket, key) = (Arc::clone(&bucket), key.clone());
            let operation = Operation { bucket, key, target: Target::Primaries, task, is_uncached: false };
            core.start_operation(OperationId(id.into()), operation, now);
        }
        assert!(now.elapsed < 4 * CONFIG.append_timeout, "the append has no result after {:?}", now.elapsed);
        now.elapsed += Duration::from_millis(10);
        for (_, connection, id, response) in delayed_responses.extract_if(.., |(time, ..)| *time <= now.elapsed) {
            let (mut encoder, mut bytes) = (FrameEncoder::default(), Vec::new());
            encoder.push_message(id, &response);
            encoder.write_frames(&mut bytes, 0);
            core.handle_bytes(connection, &bytes, now);
        }
        core.handle_timeout(now);
        while let Some(output) = core.poll_output() {
            match output {
                Output::Connect { connection, provider, .. }
                    if !accept_connection(provider.0[0].into(), now.elapsed) =>
                {
                    core.handle_refused(connection, now);
                }
                Output::LookUpBucket { .. } => assert!(!connections.is_empty(), "overload causes a lookup"),
                Output::Connect { connection, provider, .. } => {
                    connections.insert(connection, (usize::from(provider.0[0]), FrameDecoder::new(MAX_REQUEST_BYTES)));
                    core.handle_opened(connection, [0; _], now);
                }
                Output::Transmit { connection, bytes } => {
                    let (index, decoder) = connections.get_mut(&connection).unwrap();
                    let (mut input, mut encoder) = (bytes.as_slice(), FrameEncoder::default());
                    let mut send_response = |id, response, delay: Duration| match delay.is_zero() {
                        true => _ = encoder.push_message(id, &response),
                        false => delayed_responses.push((now.elapsed + delay, connection, id, response)),
                    };
                    while let Some(decoded) = decoder.decode_next(&mut input).unwrap() {
                        send_response(
                            0,
                            Response::Received { chunk_byte_count: decoder.count_chunk_bytes() },
                            load.response_delay / 10,
                        );
                        let Decoded::Message { id, message } = decoded else { continue };
                        let response = match message {
                            Request::Append(..) => match answer_append(*index, now.elapsed) {
                                Some(Refusal::Overloaded) => Response::Overloaded(Overload {
                                    cause: OverloadCause::AppendQueue,
                                    retry_after_ms: 500,
                                }),
                                Some(refusal) => Response::Refused(refusal),
                                None => continue,
                            },
                            Request::Ping => Response::Pong,
                            _ => continue,
                        };
                        send_response(id, response, load.response_delay);
                    }
                    let mut response_bytes = Vec::new();
                    encoder.write_frames(&mut response_bytes, 0);
                    core.handle_bytes(connection, &response_bytes, now);
                }
                Output::Event { event: Event::Finished(result), .. } => return result,
                _ => {}
            }
        }
    }
}

#[test]
fn lost_request_is_repeated_while_another_primary_keeps_refusing() {
    // One primary refuses at once and one never answers, so the append ends only if the third repeats the refusal.
    for mut drop_counts in [[0, 1, u32::MAX], [1, 0, u32::MAX]] {
        for _ in 0..3 {
            let result = run_unauthorized_append(drop_counts);
            assert!(
                matches!(result, Err(OperationError::UnconfirmedRefusal { refusal: Refusal::Unauthorized, .. })),
                "drop_counts {drop_counts:?}: {result:?}"
            );
            drop_counts.rotate_left(1);
        }
    }
}

#[test]
fn refusal_is_unconfirmed_while_a_holder_of_the_entry_refuses_handshakes() {
    for holder_index in 0..3 {
        let holder = PublicKey([holder_index; 32]);
        let mut first_refusal = Some(Refusal::Queued { holders: vec![holder], cause: QueuedCause::NoQuorum });
        let answer_append = |_, _| first_refusal.take().or(Some(Refusal::Unauthorized));
        let result = run_connections(ONE_APPEND, |index, _| index != usize::from(holder_index), answer_append);
        assert!(
            matches!(result, Err(OperationError::UnconfirmedRefusal { provider, .. }) if provider == holder),
            "holder_index {holder_index}: {result:?}"
        );
    }
}

#[test]
fn append_waits_for_a_slow_lookup_only_once_two_primaries_report_that_its_bucket_has_moved() {
    let mut send_times = Vec::new();
    let result = run_appends(1, |_, time| {
        send_times.push(time);
        Some(Refusal::Moved)
    });
    assert!(matches!(result, Err(OperationError::Timeout(_))), "{result:?}");
    assert!(send_times[1] - send_times[0] <= CONFIG.min_failover_timeout, "{send_times:?}");
    assert!((3..=7).contains(&send_times.len()), "{send_times:?}");
}

#[test]
fn only_the_overload_of_two_primaries_extends_a_pause_beyond_one_second() {
    for overloaded_count in [1, 3] {
        let mut send_times = Vec::new();
        let result = run_appends(1, |index, time| {
            send_times.push(time);
            Some(if index < overloaded_count { Refusal::Overloaded } else { Refusal::CatchingUp })
        });
        assert!(matches!(result, Err(OperationError::Timeout(_))), "{result:?}");
        let max_pause = send_times.windows(2).map(|times| times[1] - times[0]).max().unwrap();
        match overloaded_count {
            1 => assert!(max_pause <= Duration::from_secs(1), "{send_times:?}"),
            _ => assert!(max_pause <= Duration::from_secs(4) && send_times.len() <= 7, "{send_times:?}"),
        }
    }
}

#[test]
fn unanswered_attempts_do_not_keep_other_appends_waiting_after_an_overload() {
    const APPEND_COUNT: u8 = 40;
    let (mut send_count, mut first_index) = (0, None);
    let result = run_appends(APPEND_COUNT, |index, time| {
        if *first_index.get_or_insert(index) != index {
            return Some(Refusal::CatchingUp);
        }
        let is_overloaded = time < Duration::from_millis(100);
        send_count += usize::from(!is_overloaded);
        is_overloaded.then_some(Refusal::Overloaded)
    });
    assert!(matches!(result, Err(OperationError::Timeout(_))), "{result:?}");
    assert!(send_count >= APPEND_COUNT.into(), "{send_count} requests");
}

#[test]
fn refused_connections_pause_all_appends_together() {
    let mut connect_times = Vec::new();
    let refuse_connection = |_, time| {
        connect_times.push(time);
        false
    };
    let error = run_connections(Load { append_count: 8, ..ONE_APPEND }, refuse_connection, |_, _| None).unwrap_err();
    assert!(error.to_string().contains("accepts few new devices"), "{error}");
    assert!((4..=5).contains(&connect_times.len()), "{connect_times:?}");
}

#[test]
fn only_two_refused_connections_delay_the_next_one() {
    for (refusal_count, expected_ms) in [(1, 0..50), (2, 1000..2050)] {
        let (mut connect_count, mut send_time) = (0, None);
        let accept_connection = |_, _| {
            connect_count += 1;
            connect_count > refusal_count
        };
        let answer_append = |_, time| {
            send_time.get_or_insert(time);
            Some(Refusal::Unauthorized)
        };
        run_connections(ONE_APPEND, accept_connection, answer_append).unwrap_err();
        assert!(expected_ms.contains(&send_time.unwrap().as_millis()), "{refusal_count} refusals: {send_time:?}");
    }
}

#[test]
fn appends_of_different_ages_share_one_handshake_after_refusals() {
    let mut connect_times = Vec::new();
    let refuse_connection = |_, time| {
        connect_times.push(time);
        false
    };
    let load = Load { append_count: 8, interval: Duration::from_secs(1), ..ONE_APPEND };
    run_connections(load, refuse_connection, |_, _| None).unwrap_err();
    assert!((4..=5).contains(&connect_times.len()), "{connect_times:?}");
}

#[test]
fn refused_uploads_do_not_restart_the_timeout() {
    let mut last_send_time = Duration::ZERO;
    let refuse_append = |_, time| {
        last_send_time = time;
        Some(Refusal::Overloaded)
    };
    let load = Load { blob_length: 20_000, response_delay: Duration::from_secs(1), ..ONE_APPEND };
    let result = run_connections(load, |_, _| true, refuse_append);
    assert!(matches!(result, Err(OperationError::Timeout(_))), "{result:?}");
    // Each of at most six uploads suspends it for 100 ms.
    assert!(
        last_send_time <= CONFIG.append_timeout + Duration::from_millis(600),
        "the last attempt was at {last_send_time:?}"
    );
}
