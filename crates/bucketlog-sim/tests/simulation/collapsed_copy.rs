//! A primary copies a log that is being collapsed, from sources of different ages, and crashes at random.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bucketlog_proof::audit::{
    ByteRange, Challenge, ChallengeRequest, ENTRY_SAMPLING_FLAG, LEDGER_CHALLENGER, SignedVote,
};
use bucketlog_proof::*;
use bucketlog_protocol::api::{FetchRequest, FetchResponse, read_range};
use bucketlog_protocol::audit::{build_answer_with_entries, build_exoneration};
use bucketlog_protocol::collapse::CollapseRules;
use bucketlog_protocol::message::ProposeMessage;
use bucketlog_protocol::storage::{BucketInfo, BucketState, BucketUpdate, NewEntries};
use bucketlog_protocol::{Identity, Input, LogReader, Message, Now, Shard, ShardConfig, ShardGroup, Storage};
use bucketlog_sim::disk::{Disk, SharedDisk};
use bucketlog_sim::random::Random;
use bucketlog_sim::topology::Topology;

const SEED_COUNT: u64 = 40;
const UNIX_MS: u64 = 1_800_000_000_000;
const ROUND_COUNT: usize = 150;

/// The log as the other two primaries hold it.
struct Source {
    topology: Topology,
    record: BucketRecord,
    verifier: Arc<CachingVerifier>,
    disk: SharedDisk,
    /// The disk after each round.
    versions: Vec<SharedDisk>,
}

impl Source {
    fn get_state(&self) -> BucketState {
        let (info, checkpoint) = (BucketInfo::new(self.record, 1), Checkpoint::initial(self.record.bucket));
        let initial = BucketState { info, end: LogPosition::default(), checkpoint, pending: None };
        self.disk.load_bucket(&self.record.bucket).unwrap().unwrap_or(initial)
    }

    fn sign_statement(&self, index: usize, statement: Statement) -> StatementSignature {
        let (key, network) = (&self.topology.provider_keys[index], &self.topology.network);
        let position = BatchPosition { incarnation: 1, boot_id: 0, journal_sequence: 0 };
        StatementSignature::sign_statements([statement].iter(), key, network, position).remove(0)
    }

    fn draw_entries(&self, state: &BucketState, random: &mut Random) -> Vec<Entry> {
        let (BucketRecord { bucket, owner, .. }, size) = (self.record, state.checkpoint.size);
        let horizon = Horizon { write_time_us: size, collapse_count: state.info.horizon.collapse_count + 1 };
        let rules = CollapseRules { reader: &self.disk, checkpoint: &state.checkpoint, horizon, min_removed_count: 32 };
        if let Some((collapse, _)) = rules.plan_collapse(0, 0).unwrap() {
            assert!(rules.is_valid(&collapse).unwrap());
            return vec![collapse.to_entry(bucket, owner, horizon).unwrap()];
        }
        let create_entry = |sequence: u64| {
            let start = sequence.saturating_sub(random.draw_below(200));
            let (kind, blob) = match random.draw_bool(0.4) {
                true => (EntryKind::Delete, Deletion::split_ranges(Some(start..start + 5))[0].to_blob()),
                false => (EntryKind::Blob, vec![1; random.draw_index(50)].into()),
            };
            Entry::new(bucket, kind, WriteId::from_time(sequence + 1, [0; 5]), owner, blob).unwrap()
        };
        (size..size + 5).map(create_entry).collect()
    }

    fn save_round(&mut self, random: &mut Random) {
        self.save_entries(self.draw_entries(&self.get_state(), random));
    }

    fn save_entries(&mut self, entries: Vec<Entry>) {
        let (mut state, bucket) = (self.get_state(), self.record.bucket);
        for bounds in Collapse::from_entry(&entries[0]).unwrap_or_default().runs {
            let get_node = |node| self.disk.get_node(&bucket, node);
            let frontier = Frontier::load(bounds.sequences.start, get_node).unwrap();
            let start = LogPosition { frontier, byte_count: bounds.bytes.start };
            let run = CollapsedRun::load(bounds, get_node).unwrap();
            self.disk.collapse_run(&bucket, &start, &run, state.checkpoint.size).unwrap();
            state.info.horizon = Horizon::from_header(&entries[0].header).unwrap();
        }
        let entries = NewEntries::Copied { entries: &entries, deleted_by: &vec![None; entries.len()], hashes: &[] };
        self.disk.write_update(BucketUpdate { entries, is_info_changed: true, ..state.to_update() }).unwrap();

        let state = self.get_state();
        let (size, byte_count, root) = (state.end.frontier.size(), state.end.byte_count, state.end.frontier.root());
        let (round, live_byte_count) =
            (state.checkpoint.round + 1, self.disk.count_live_bytes(&bucket, 0..size).unwrap());
        let checkpoint = Checkpoint { round, size, byte_count, live_byte_count, root, ..state.checkpoint };
        let signed = self.sign_checkpoint(checkpoint);
        self.disk.write_update(BucketUpdate { checkpoint: Some(&signed), ..state.to_update() }).unwrap();
        let mut version = Disk::default();
        version.current = self.disk.0.borrow().current.clone();
        self.versions.push(SharedDisk(Rc::new(RefCell::new(version))));
    }

    /// Checks that `disk` can answer a challenge on the checkpoint of `version`, or show that it need not.
    fn check_defense(&self, disk: &SharedDisk, version: &SharedDisk, seed: Digest) {
        let verifier = &*self.verifier;
        let (bucket, network) = (self.record.bucket, &self.topology.network);
        let checkpoint = version.get_checkpoint(&bucket).unwrap().unwrap();
        let (provider, bytes) = (self.topology.get_provider_id(0), ByteRange::from_checkpoint(&checkpoint.checkpoint));
        let round = disk.load_bucket(&bucket).unwrap().unwrap().checkpoint.round + 1;
        let value = RoundValue { bucket, epoch: 0, round, proposal: seed };
        let vote = Some(Box::new(SignedVote { value, signature: self.sign_statement(0, Statement::Vote(value)) }));
        let request =
            ChallengeRequest { provider, checkpoint, bytes, sample_count: 1, nonce: ENTRY_SAMPLING_FLAG, vote };
        let challenge = Challenge { request, primaries: self.record.primaries, seed };
        let read_position = |_: &Checkpoint, position: u64| {
            let entries = &disk.0.borrow().current.buckets[&bucket].entries;
            let index = entries.partition_point(|entry| entry.byte_offset <= position) - 1;
            Ok((index as u64, entries[index].clone()))
        };
        let read_entry =
            |_: &Checkpoint, sequence: u64| Ok(disk.read_entries(&bucket, sequence..sequence + 1, 0)?.remove(0));
        let positions = challenge.list_entry_positions(&challenge.request.get_case(&LEDGER_CHALLENGER));
        match build_answer_with_entries(disk, &challenge, &positions, read_position, read_entry) {
            Ok(answer) => _ = answer.verify_with_entries(&challenge, &positions, network, verifier).unwrap(),
            Err(_) => build_exoneration(disk, &challenge, read_position)
                .unwrap()
                .verify(&challenge, network, verifier)
                .unwrap(),
        }
    }
}

impl Source {
    fn new() -> Self {
        let topology = Topology::new(3, &[[0, 1, 2]], WindowConfig::default());
        let (layout, owner) = (topology.buckets[0], topology.owner_key.public_key());
        let record = BucketRecord { bucket: layout.id, owner, epoch: 0, primaries: layout.primaries };
        let verifier = Arc::new(CachingVerifier::new(4096));
        Self { topology, record, verifier, disk: SharedDisk::default(), versions: Vec::new() }
    }

    /// Passes the next range of `version` to a new shard on `disk`, so that all of its state comes from that disk.
    fn copy_range(&self, version: &SharedDisk, disk: &SharedDisk, max_count: u64) {
        let bucket = self.record.bucket;
        let first_sequence = disk.load_bucket(&bucket).unwrap().map_or(0, |state| state.end.frontier.size());
        let response = read_range(version, &bucket, first_sequence, max_count).unwrap();
        self.run_shard(disk, vec![self.build_fetched(FetchRequest { bucket, first_sequence, max_count }, response)]);
    }

    fn build_fetched(&self, request: FetchRequest, response: FetchResponse) -> Input {
        Input::Fetched {
            peer: self.topology.get_provider_id(1),
            request,
            response: Some(Box::new(response.convert_range())),
        }
    }

    fn run_shard(&self, disk: &SharedDisk, mut inputs: Vec<Input>) {
        let (key, network) = (self.topology.provider_keys[0].clone(), self.topology.network);
        let identity = Identity { key, network, incarnation: 0, boot_id: 0, losses: Default::default() };
        let (config, verifier) = (ShardConfig::default(), self.verifier.clone());
        let mut shard = ShardGroup::from(Shard::with_shared_state(
            config,
            identity,
            disk.clone(),
            verifier,
            Default::default(),
            Default::default(),
        ));
        inputs.splice(0..0, [Input::LedgerLink { is_connected: true }, Input::Bucket(self.record)]);
        shard.step(&mut inputs, Now { monotonic_us: 0, unix_ms: UNIX_MS }).unwrap();
    }

    fn sign_checkpoint(&self, checkpoint: Checkpoint) -> SignedCheckpoint {
        let signatures = [1, 2].map(|index| self.sign_statement(index, Statement::Checkpoint(checkpoint)));
        SignedCheckpoint { checkpoint, signatures, lock_key: None }
    }

    /// Returns a log of one forged run of `size` entries and `byte_count` bytes, followed by its collapse entry.
    fn forge_run(&self, size: u64, byte_count: u64) -> FetchResponse {
        let BucketRecord { bucket, owner, .. } = self.record;
        let bounds = RunBounds { sequences: 0..size, bytes: 0..byte_count };
        let horizon = Horizon { write_time_us: 1, collapse_count: 1 };
        let entry = Collapse { runs: vec![bounds.clone()] }.to_entry(bucket, owner, horizon).unwrap();
        let run = CollapsedRun::load(bounds, |_| Ok::<_, ()>(Digest([1; 32]))).unwrap();
        let (mut end, mut nodes) = (LogPosition::default(), BTreeMap::new());
        end.append_run(&run, |node, hash| _ = nodes.insert(node, hash)).unwrap();
        end.append_entry(bucket, entry.header.id(), entry.header.blob_length, |node, hash| {
            _ = nodes.insert(node, hash)
        });
        let path = mmr::prove_inclusion(size, size + 1, |node| nodes.get(&node).copied().ok_or(node)).unwrap();
        let proof =
            DeletionProof { entry: entry.clone(), proof: EntryProof { sequence: size, byte_offset: byte_count, path } };
        let (byte_count, root) = (end.byte_count, end.frontier.root());
        let checkpoint = Checkpoint { round: 2, size: size + 1, byte_count, root, ..Checkpoint::initial(bucket) };
        let (start, entries, runs, deletions) = (LogPosition::default(), vec![entry], vec![run], vec![proof]);
        let range = LogRange { start, entries, runs, deletions, path: Vec::new() };
        FetchResponse { checkpoint: Some(self.sign_checkpoint(checkpoint)), range: Some(range) }
    }

    /// Copies until no range changes `disk`, and returns its state.
    fn copy_log(&self, disk: &SharedDisk) -> BucketState {
        loop {
            let previous = disk.load_bucket(&self.record.bucket).unwrap();
            self.copy_range(&self.disk, disk, 9);
            if previous == disk.load_bucket(&self.record.bucket).unwrap() {
                return previous.unwrap();
            }
        }
    }

    /// Saves the collapse of the first 100 blobs, and returns its value and its proposal.
    fn propose_collapse(&mut self) -> (RoundValue, Input) {
        self.propose_collapse_with_horizon(999)
    }

    fn propose_collapse_with_horizon(&mut self, write_time_us: u64) -> (RoundValue, Input) {
        let (parent, BucketRecord { bucket, .. }) = (self.get_state().checkpoint, self.record);
        let (key, proposer) = (self.topology.provider_keys[1].clone(), self.topology.get_provider_id(1));
        let collapse = Collapse { runs: vec![RunBounds { sequences: 0..100, bytes: 0..400 }] };
        let entry = collapse.to_entry(bucket, proposer, Horizon { write_time_us, collapse_count: 1 }).unwrap();
        self.save_entries(vec![entry.clone()]);
        let (entries_root, round) = (entry::build_entry_tree([entry.header.id()].into_iter()).root(), parent.round + 1);
        let proposal = Proposal {
            bucket,
            epoch: 0,
            round,
            proposer,
            parent: parent.digest(),
            entry_count: 1,
            entries_root,
            time_ms: UNIX_MS,
        };
        let support = Support {
            kind: SupportKind::Vote,
            signature: self.sign_statement(1, Statement::Vote(proposal.to_value())),
        };
        let entries = SignedEntry::sign_entries(vec![entry], &key, &self.topology.network).into();
        let message = Message::Propose(ProposeMessage {
            proposal,
            entries,
            support,
            third_vote: None,
            authenticators: Vec::new(),
        });
        (proposal.to_value(), Input::Message { sender: proposer, message })
    }

    /// Returns a source with `count` deleted blobs, and a copy of it.
    fn with_deleted_blobs(count: u64) -> (Self, SharedDisk) {
        let (mut source, disk) = (Self::new(), SharedDisk::default());
        let BucketRecord { bucket, owner, .. } = source.record;
        let create_entry =
            |kind, time_us, blob| Entry::new(bucket, kind, WriteId::from_time(time_us, [0; 5]), owner, blob).unwrap();
        source.save_entries((1..=count).map(|time_us| create_entry(EntryKind::Blob, time_us, "blob".into())).collect());
        source.save_entries(vec![create_entry(
            EntryKind::Delete,
            1,
            Deletion::split_ranges(Some(0..count))[0].to_blob(),
        )]);
        source.copy_log(&disk);
        (source, disk)
    }
}

#[test]
fn copy_that_misses_several_full_collapse_entries_catches_up() {
    let (mut source, disk) = Source::with_deleted_blobs(3000);
    let mut random = Random::from_seed(0);
    (0..3).for_each(|_| source.save_round(&mut random));
    assert_eq!(source.disk.list_runs(&source.record.bucket, 0..1).unwrap()[0].bounds.sequences, 0..3003);
    assert_eq!(source.copy_log(&disk).checkpoint, source.get_state().checkpoint);
}

#[test]
fn copy_refuses_a_collapse_entry_that_could_not_answer_a_challenge() {
    let (mut source, disk) = Source::with_deleted_blobs(100);
    let (expected, BucketRecord { bucket, owner, .. }) = (source.get_state().end, source.record);
    let collapse = Collapse { runs: vec![RunBounds { sequences: 0..100, bytes: 0..0 }] };
    source.save_entries(vec![
        collapse.to_entry(bucket, owner, Horizon { write_time_us: 999, collapse_count: 1 }).unwrap(),
    ]);
    assert_eq!(source.copy_log(&disk).end, expected);
    assert_eq!(disk.list_runs(&bucket, 0..100).unwrap(), []);
}

#[test]
fn copy_refuses_a_forged_run_whose_counts_could_overflow() {
    for (size, byte_count, expected_size) in [(99, 99, 100), (u64::MAX - 2, 99, 0), (99, u64::MAX - 40, 0)] {
        let (source, disk) = (Source::new(), SharedDisk::default());
        let bucket = source.record.bucket;
        // A plausible target lets the copy store runs, whatever checkpoint their range has.
        let target = Checkpoint { round: 1, size: 1, byte_count: 1, ..Checkpoint::initial(bucket) };
        let request = FetchRequest { bucket, first_sequence: 0, max_count: 9 };
        let fetched = source.build_fetched(request, source.forge_run(size, byte_count));
        source.run_shard(&disk, vec![Input::Checkpoint(source.sign_checkpoint(target).into())]);
        assert!(disk.load_bucket(&bucket).unwrap().unwrap().pending.is_some());
        source.run_shard(&disk, vec![fetched]);
        let state = disk.load_bucket(&bucket).unwrap().unwrap();
        assert_eq!((state.end.frontier.size(), state.checkpoint.size), (expected_size, expected_size));
    }
}

#[test]
fn collapse_gets_a_vote_only_if_the_clock_of_the_ledger_shows_its_age() {
    for (time_ms, expected) in [(Some(UNIX_MS), true), (Some(1000), false), (None, false)] {
        let (mut source, disk) = Source::with_deleted_blobs(100);
        let reading = time_ms.map(|time_ms| Input::LedgerTime { time_ms });
        let inputs = reading.into_iter().chain([source.propose_collapse().1]).collect();
        source.run_shard(&disk, inputs);
        let has_voted = !disk.0.borrow().current.list_candidates(&source.record.bucket).is_empty();
        assert_eq!(has_voted, expected, "ledger time {time_ms:?}");
    }
}

#[test]
fn collapse_gets_no_vote_unless_the_local_clock_also_shows_its_age() {
    const DAY_MS: u64 = 24 * 3_600_000;
    for (horizon_ms, expected) in [(UNIX_MS - 8 * DAY_MS, true), (UNIX_MS - DAY_MS, false), (UNIX_MS + DAY_MS, false)] {
        let (mut source, disk) = Source::with_deleted_blobs(100);
        let proposal = source.propose_collapse_with_horizon(horizon_ms * 1000).1;
        source.run_shard(&disk, vec![Input::LedgerTime { time_ms: UNIX_MS + 30 * DAY_MS }, proposal]);
        let has_voted = !disk.0.borrow().current.list_candidates(&source.record.bucket).is_empty();
        assert_eq!(has_voted, expected, "horizon_ms {horizon_ms}");
    }
}

#[test]
fn primary_serves_its_log_after_a_crash_at_each_record_of_a_collapse() {
    let mut sizes = Vec::new();
    for lost_count in 0..4 {
        let (mut source, disk) = Source::with_deleted_blobs(100);
        let ((value, proposal), bucket) = (source.propose_collapse(), source.record.bucket);
        let checkpoint = Input::Checkpoint(source.disk.get_checkpoint(&bucket).unwrap().unwrap().into());
        source.run_shard(&disk, vec![Input::Decision(value), proposal]);
        source.run_shard(&disk, vec![checkpoint]);
        let sequence = disk.0.borrow().current.sequence - lost_count;
        disk.0.borrow_mut().complete_sync(sequence);
        let image = disk.0.borrow().durable.clone();
        disk.0.borrow_mut().load_image(image);
        source.run_shard(&disk, vec![Input::Resume(bucket)]);
        let response = read_range(&disk, &bucket, 0, 1).unwrap();
        assert!(response.range.is_some(), "the last {lost_count} records were lost");
        sizes.push(response.checkpoint.unwrap().checkpoint.size);
    }
    assert_eq!(sizes, [102, 102, 102, 101]);
}

fn run_seed(seed: u64) {
    let (mut source, disk, mut random) = (Source::new(), SharedDisk::default(), Random::from_seed(seed));
    let copy_probability = [0.1, 0.3, 0.6][random.draw_index(3)];
    for _ in 0..ROUND_COUNT {
        source.save_round(&mut random);
        while random.draw_bool(copy_probability) {
            let age = if random.draw_bool(0.5) { 0 } else { random.draw_index(source.versions.len().min(40)) };
            source.copy_range(&source.versions[source.versions.len() - 1 - age], &disk, 1 + random.draw_below(9));
            let version = random.choose_item(&source.versions).unwrap();
            source.check_defense(&disk, version, Digest(random.draw_bytes()));
            let mut disk = disk.0.borrow_mut();
            let lost_count = if random.draw_bool(0.2) { random.draw_below(4) } else { 0 };
            let sequence = disk.current.sequence.saturating_sub(lost_count);
            disk.complete_sync(sequence);
            if lost_count > 0 {
                let image = disk.durable.clone();
                disk.load_image(image);
            }
        }
    }
    let expected = source.get_state().checkpoint;
    let (actual, bucket) = (source.copy_log(&disk), source.record.bucket);
    assert_eq!(
        (actual.checkpoint, actual.info.horizon, actual.pending),
        (expected, source.get_state().info.horizon, None)
    );
    assert!(actual.info.horizon.collapse_count > 5);
    for sequence in 0..expected.size {
        assert_eq!(
            read_range(&disk, &bucket, sequence, 1).unwrap(),
            read_range(&source.disk, &bucket, sequence, 1).unwrap()
        );
    }
}

#[test]
fn copy_ends_equal_to_its_source_and_can_answer_challenges_throughout() {
    for seed in 0..std::env::var("COPY_TEST_SEEDS").map_or(SEED_COUNT, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        run_seed(seed);
    }
}
