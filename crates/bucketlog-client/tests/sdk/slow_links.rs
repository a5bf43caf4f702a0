//! The core on virtual time, with honest providers behind one lossless link that all connections share.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bucketlog_client::generate_write_id;
use bucketlog_client_core::*;
use bucketlog_proof::{BucketId, BucketRecord, CachingVerifier, Checkpoint, Entry, EntryKind, ReadNonce, SignedEntry};

use crate::mock::*;

const CONFIG: CoreConfig = CoreConfig {
    append_timeout: Duration::from_secs(15),
    read_timeout: Duration::from_secs(10),
    min_failover_timeout: Duration::from_millis(180),
    subscription_check_interval: Duration::from_secs(60),
    max_resubscribe_delay: Duration::from_secs(15),
    is_following_leader: false,
};
const STEP: Duration = Duration::from_millis(10);
const ONE_WAY_DELAY: Duration = Duration::from_millis(100);
const TLS_RECORD_BYTES: usize = 16 << 10;

/// One direction of a connection. The receiver gets a TLS record only when it is complete.
#[derive(Default)]
struct Pipe {
    records: VecDeque<Vec<u8>>,
    transmitted_bytes: usize,
    arrivals: VecDeque<(Duration, Vec<u8>)>,
}

impl Pipe {
    fn write_bytes(&mut self, bytes: &[u8]) {
        self.records.extend(bytes.chunks(TLS_RECORD_BYTES).map(Vec::from));
    }

    fn read_bytes(&mut self, now: Duration) -> Vec<u8> {
        std::iter::from_fn(|| self.arrivals.pop_front_if(|(time, _)| *time <= now)).flat_map(|item| item.1).collect()
    }

    fn transmit_bytes(&mut self, byte_count: usize, now: Duration) {
        self.transmitted_bytes += byte_count;
        while let Some(record) = self.records.pop_front_if(|record| record.len() <= self.transmitted_bytes) {
            self.transmitted_bytes -= record.len();
            self.arrivals.push_back((now + ONE_WAY_DELAY, record));
        }
        if self.records.is_empty() {
            self.transmitted_bytes = 0;
        }
    }
}

struct Socket {
    provider: MockConnection,
    open_at: Option<Duration>,
    /// From the device, and to it.
    pipes: [Pipe; 2],
}

struct Device {
    world: Arc<World>,
    core: ClientCore,
    bucket: Arc<BucketState>,
    now: Now,
    bytes_per_second: usize,
    sockets: BTreeMap<ConnectionId, Socket>,
    events: VecDeque<Event>,
}

impl Device {
    fn new(bytes_per_second: usize) -> Self {
        let world = World::start();
        let owner = world.owner.public_key();
        let record = BucketRecord { bucket: BucketId::derive(&owner, 0), owner, epoch: 0, primaries: world.primaries };
        let known = KnownCheckpoints::new(Checkpoint::initial(record.bucket));
        let cache = Arc::new(CachingVerifier::new(16));
        let core = ClientCore::new(world.genesis.clone().into(), CONFIG, cache, || ReadNonce([0; 16]));
        let (bucket, now) = (BucketState::new(record, known, None, false).into(), Now::default());
        Self { world, core, bucket, now, bytes_per_second, sockets: BTreeMap::new(), events: VecDeque::new() }
    }

    fn start_task(&mut self, id: u64, task: Task) {
        let (bucket, key) = (self.bucket.clone(), self.world.owner.clone());
        let operation = Operation { bucket, key, target: Target::Primaries, task, is_uncached: false };
        self.core.start_operation(OperationId(id), operation, self.now);
    }

    fn wait_for_event(&mut self) -> Event {
        loop {
            if let Some(event) = self.events.pop_front() {
                return event;
            }
            assert!(self.now.elapsed < Duration::from_secs(600), "no event");
            self.advance_time();
        }
    }

    fn advance_time(&mut self) {
        self.now.elapsed += STEP;
        let now = self.now;
        for direction in 0..2 {
            let pipes = self.sockets.values_mut().map(|socket| &mut socket.pipes[direction]);
            let busy_pipes = Vec::from_iter(pipes.filter(|pipe| !pipe.records.is_empty()));
            let share = self.bytes_per_second * STEP.as_millis() as usize / 1000 / busy_pipes.len().max(1);
            busy_pipes.into_iter().for_each(|pipe| pipe.transmit_bytes(share, now.elapsed));
        }
        for (id, Socket { provider, open_at, pipes: [upload, download] }) in &mut self.sockets {
            if open_at.take_if(|time| *time <= now.elapsed).is_some() {
                self.core.handle_opened(*id, [0; _], now);
            }
            download.write_bytes(&self.world.exchange_bytes(provider, &upload.read_bytes(now.elapsed)).unwrap());
            let bytes = download.read_bytes(now.elapsed);
            if !bytes.is_empty() {
                self.core.handle_bytes(*id, &bytes, now);
            }
        }
        self.core.handle_timeout(now);
        while let Some(output) = self.core.poll_output() {
            match output {
                Output::Connect { connection, provider, .. } => {
                    let index = (0..3).find(|index| self.world.get_provider_id(*index) == provider).unwrap();
                    let (provider, open_at) = (MockConnection::new(index), Some(now.elapsed + 4 * ONE_WAY_DELAY));
                    self.sockets.insert(connection, Socket { provider, open_at, pipes: Default::default() });
                }
                Output::Transmit { connection, bytes } => {
                    self.sockets.get_mut(&connection).unwrap().pipes[0].write_bytes(&bytes)
                }
                Output::Close { connection } => drop(self.sockets.remove(&connection)),
                Output::Event { event: event @ (Event::Finished(_) | Event::Entries(_)), .. } => {
                    self.events.push_back(event)
                }
                _ => {}
            }
        }
    }
}

#[tokio::test]
async fn small_entries_are_sent_once_and_in_order_above_the_minimum_rate() {
    for (bytes_per_second, count, length) in
        [(9_000, 60, 7_000), (9_000, 100, 4_096), (9_000, 300, 100), (16_000, 100, 1_000)]
    {
        for is_batch in [true, false] {
            let mut device = Device::new(bytes_per_second);
            let (key, network) = (device.world.owner.clone(), device.world.genesis.network_id());
            let mut headers = Vec::new();
            for id in 1..=count {
                let blob = vec![0; length].into();
                let entry =
                    Entry::new(device.bucket.id(), EntryKind::Blob, generate_write_id(), key.public_key(), blob);
                let entry = SignedEntry::sign_entries(vec![entry.unwrap()], &key, &network).remove(0);
                headers.push(entry.entry.header.clone());
                let predecessor = (is_batch && id > 1).then(|| OperationId(id - 1));
                device.start_task(id, Task::Append { entry, predecessor });
            }
            let case = format!("{count} blobs of {length} bytes at {bytes_per_second} bytes/s, is_batch {is_batch}");
            for _ in 0..count {
                let event = device.wait_for_event();
                assert!(matches!(event, Event::Finished(Ok(_))), "{case}: {event:?}");
            }
            assert_eq!(device.core.take_statistics().retry_count, 0, "{case}");
            assert!(device.world.log.lock().entries.iter().map(|entry| &entry.header).eq(&headers), "{case}");
        }
    }
}

#[tokio::test]
async fn push_that_outlasts_the_check_interval_is_not_restarted() {
    let mut device = Device::new(9_000);
    device.world.append_entries(1);
    device.start_task(1, Task::Subscribe { next_sequence: 0 });
    assert!(matches!(device.wait_for_event(), Event::Entries(_)));
    device.world.append_blob(vec![0; 700_000].into());
    let event = device.wait_for_event();
    assert!(matches!(event, Event::Entries(_)), "{event:?}");
    assert_eq!(device.world.subscription_indexes.lock().len(), 1);
}
