//! When the core repeats a request at another primary, on virtual time, against providers with scripted latencies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_client_core::*;
use bucketlog_proof::{
    BucketId, BucketRecord, CachingVerifier, Checkpoint, Genesis, Primaries, ProviderId, PublicKey, ReadNonce,
    SigningKey,
};
use bucketlog_protocol::device::{
    Decoded, FrameDecoder, FrameEncoder, MAX_REQUEST_BYTES, ReadResponse, Request, Response,
};

const MIN_TIMEOUT_MS: u64 = 180;
const MAX_TIMEOUT_MS: u64 = 4_000 + MIN_TIMEOUT_MS;
/// Covers the measured round trip and the resolution of the virtual clock.
const TOLERANCE_MS: u64 = 5;
const STALL_MS: u64 = 1_000_000;

/// A device that reads the checkpoint of an empty bucket, which needs no signature.
struct Device {
    core: ClientCore,
    bucket: Arc<BucketState>,
    key: SigningKey,
    time_ms: u64,
    connections: BTreeMap<ConnectionId, (ProviderId, FrameDecoder)>,
    /// Each response with the time of its arrival.
    responses: Vec<(u64, ConnectionId, Vec<u8>)>,
    started_count: u64,
    finished_count: u64,
}

struct Attempt {
    /// The time since the first read started.
    delay_ms: u64,
    provider: ProviderId,
}

impl Device {
    fn connect() -> Self {
        let config = CoreConfig {
            append_timeout: Duration::from_secs(15),
            read_timeout: Duration::from_secs(10),
            min_failover_timeout: Duration::from_millis(MIN_TIMEOUT_MS),
            subscription_check_interval: Duration::from_secs(60),
            max_resubscribe_delay: Duration::from_secs(15),
            is_following_leader: false,
        };
        let genesis = Genesis::default();
        let key = SigningKey::from_seed(&[1; 32]);
        let (owner, primaries) = (key.public_key(), Primaries([0, 1, 2].map(|index| PublicKey([index; 32]))));
        let record = BucketRecord { bucket: BucketId::derive(&owner, 0), owner, epoch: 0, primaries };
        let known = KnownCheckpoints::new(Checkpoint::initial(record.bucket));
        let mut device = Self {
            core: ClientCore::new(genesis.into(), config, Arc::new(CachingVerifier::new(16)), || ReadNonce([0; 16])),
            bucket: BucketState::new(record, known, None, false).into(),
            key,
            time_ms: 0,
            connections: BTreeMap::new(),
            responses: Vec::new(),
            started_count: 0,
            finished_count: 0,
        };
        device.run_reads(&[0], |_| 1);
        // The first answer must not count as recent in a later read.
        device.time_ms += 1_000;
        device
    }

    /// Starts a read after each of `start_delays_ms`. Request number `index` is answered after `get_latency_ms(index)`.
    fn run_reads(&mut self, start_delays_ms: &[u64], get_latency_ms: impl Fn(usize) -> u64) -> Vec<Attempt> {
        let (start_ms, final_count) = (self.time_ms, self.started_count + start_delays_ms.len() as u64);
        let mut attempts = Vec::new();
        while self.finished_count < final_count {
            let (now, delay_ms) =
                (Now { elapsed: Duration::from_millis(self.time_ms), ..Now::default() }, self.time_ms - start_ms);
            if start_delays_ms.contains(&delay_ms) {
                let (bucket, key, task) = (self.bucket.clone(), self.key.clone(), Task::Read(Query::default()));
                self.started_count += 1;
                let operation = Operation { bucket, key, target: Target::Primaries, task, is_uncached: false };
                self.core.start_operation(OperationId(self.started_count), operation, now);
            }
            for (_, connection, bytes) in self.responses.extract_if(.., |response| response.0 <= self.time_ms) {
                self.core.handle_bytes(connection, &bytes, now);
            }
            self.core.handle_timeout(now);
            while let Some(output) = self.core.poll_output() {
                self.handle_output(output, now, |provider| {
                    attempts.push(Attempt { delay_ms, provider });
                    get_latency_ms(attempts.len() - 1)
                });
            }
            self.time_ms += 1;
        }
        attempts
    }

    fn handle_output(&mut self, output: Output, now: Now, mut get_latency_ms: impl FnMut(ProviderId) -> u64) {
        match output {
            Output::Connect { connection, provider, .. } => {
                self.connections.insert(connection, (provider, FrameDecoder::new(MAX_REQUEST_BYTES)));
                self.core.handle_opened(connection, [0; _], now);
            }
            Output::Transmit { connection, bytes } => {
                let ((provider, decoder), mut input) = (self.connections.get_mut(&connection).unwrap(), &bytes[..]);
                while let Some(Decoded::Message { id, message }) = decoder.decode_next(&mut input).unwrap() {
                    let (latency_ms, response) = match message {
                        Request::Read { query, .. } => {
                            let consistency_paths = vec![Vec::new(); query.known_sizes.len()];
                            let response = ReadResponse {
                                checkpoint: None,
                                range: None,
                                consistency_paths,
                                collapses: Vec::new(),
                                peaks: Vec::new(),
                            };
                            (get_latency_ms(*provider), Response::Read(response.into()))
                        }
                        Request::Ping => (1, Response::Pong),
                        _ => continue,
                    };
                    let (mut encoder, mut response_bytes) = (FrameEncoder::default(), Vec::new());
                    encoder.push_message(id, &response);
                    encoder.write_frames(&mut response_bytes, 0);
                    self.responses.push((self.time_ms + latency_ms, connection, response_bytes));
                }
            }
            Output::Event { event: Event::Finished(result), .. } => {
                result.unwrap();
                self.finished_count += 1;
            }
            _ => {}
        }
    }

    fn list_avoided_providers(&mut self) -> Vec<ProviderId> {
        let providers =
            self.core.check_providers(Now { elapsed: Duration::from_millis(self.time_ms), ..Now::default() });
        providers.into_iter().filter(|(_, health)| health.is_avoided).map(|(provider, _)| provider).collect()
    }
}

#[test]
fn stalled_provider_is_replaced_at_the_minimum_timeout() {
    let mut device = Device::connect();
    let attempts = device.run_reads(&[0], |index| [STALL_MS, 1][index]);
    assert!(
        (MIN_TIMEOUT_MS..=MIN_TIMEOUT_MS + TOLERANCE_MS).contains(&attempts[1].delay_ms),
        "{}",
        attempts[1].delay_ms
    );
    assert_ne!(attempts[0].provider, attempts[1].provider);
    assert_eq!(device.list_avoided_providers(), [attempts[0].provider]);
}

#[test]
fn one_late_request_does_not_degrade_its_provider() {
    let mut device = Device::connect();
    let attempts =
        device.run_reads(&Vec::from_iter((0..1_000).step_by(100)), |index| if index == 0 { STALL_MS } else { 1 });
    assert_eq!(attempts[0].provider, attempts[1].provider);
    assert_eq!(attempts.len(), 11);
    assert_ne!(attempts[0].provider, attempts[10].provider);
    assert_eq!(device.list_avoided_providers(), []);
}

#[test]
fn general_overload_causes_no_retry_before_the_maximum_timeout() {
    const LATENCY_MS: u64 = 3_000;
    let mut device = Device::connect();
    // The first slow read measures all three primaries, and those latencies count for 10 s.
    assert_eq!(device.run_reads(&[0], |_| LATENCY_MS).len(), 3);
    assert_eq!(device.run_reads(&[0], |_| LATENCY_MS).len(), 1);
    let attempts = device.run_reads(&[0], |index| if index == 0 { STALL_MS } else { LATENCY_MS });
    assert!((4_000..=MAX_TIMEOUT_MS + TOLERANCE_MS).contains(&attempts[1].delay_ms), "{}", attempts[1].delay_ms);
}
