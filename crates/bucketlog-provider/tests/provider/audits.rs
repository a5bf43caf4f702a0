//! Challenges, audits between primaries, the restriction of fetches, and scrubbing.

mod queue;
mod supplies;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bucketlog_proof::audit::*;
use bucketlog_proof::verdict::{Fault, Sanction, Verdict};
use bucketlog_proof::*;
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::{Input, LogReader, Message, Output};
use bucketlog_provider::{BlobHook, RepairMode, ShardHook};
use bucketlog_rpc::ledger::Outcome;
use bucketlog_rpc::provider::{ReadRequest, SampleRequest};

use crate::bucket::Bucket;
use crate::cluster::{Cluster, wait_until};
use crate::faults::damage_blob;

/// Longer than the age up to which a peer serves any entry, with the interval at which it measures ages.
pub const OLD_ENTRY_AGE: Duration = Duration::from_secs(13);

/// Once armed, lacks entry 0 of every bucket until a peer supplies it.
#[derive(Debug)]
pub struct Adversary {
    pub repair_mode: RepairMode,
    pub is_armed: AtomicBool,
    pub repair_count: AtomicU64,
}

impl BlobHook for Adversary {
    fn is_blob_available(&self, _: &Checkpoint, sequence: u64) -> bool {
        sequence > 0 || !self.is_armed.load(Ordering::Relaxed) || self.repair_count.load(Ordering::Relaxed) > 0
    }

    fn get_repair_mode(&self) -> RepairMode {
        self.repair_mode
    }

    fn handle_repair(&self, _: &BucketId, _: u64) {
        self.repair_count.fetch_add(1, Ordering::Relaxed);
    }
}

/// Starts a cluster whose providers do not audit each other or scrub.
pub async fn start_without_audits(configure: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::new();
    for config in &mut cluster.configs {
        (config.audit_samples_per_second, config.scrub_interval) = (0, Duration::ZERO);
    }
    // The network allows no late answer, so a slash comes at the challenge's deadline.
    (cluster.genesis.market.repair_delay_ms, cluster.genesis.market.unbonding_period_ms) = (CHALLENGE_DEADLINE_MS, 0);
    configure(&mut cluster);
    cluster.start_all().await;
    cluster
}

/// Returns a cluster in which provider 0 lacks an entry that is too old to be fetched freely.
pub async fn start_with_adversary(repair_mode: RepairMode, audit_rates: [u32; 2]) -> (Cluster, Bucket, Arc<Adversary>) {
    let adversary = Arc::new(Adversary { repair_mode, is_armed: false.into(), repair_count: 0.into() });
    let cluster = start_without_audits(|cluster| {
        cluster.configs[0].blob_hook = Some(adversary.clone());
        [cluster.configs[1].audit_samples_per_second, cluster.configs[2].audit_samples_per_second] = audit_rates;
    });
    let cluster = cluster.await;
    let bucket = Bucket::create(&cluster).await;
    for byte in 0..4 {
        bucket.append_blob(&cluster.connect_provider(1), vec![byte; 3000]).await;
    }
    tokio::time::sleep(OLD_ENTRY_AGE).await;
    let get_status = async || cluster.ledger.get_audit_status(cluster.keys[0].public_key(), None).await.ok();
    wait_until("no recovery period is open", async || get_status().await.filter(|status| status.recovery.is_none()))
        .await;
    adversary.is_armed.store(true, Ordering::Relaxed);
    (cluster, bucket, adversary)
}

pub async fn build_request(cluster: &Cluster, bucket: &Bucket, index: usize) -> ChallengeRequest {
    let read = ReadRequest { max_count: 0, is_fresh: true, ..bucket.build_read(0) };
    let checkpoint = cluster.connect_provider(1).read(read).await.unwrap().checkpoint.unwrap();
    let (provider, bytes) = (cluster.keys[index].public_key(), ByteRange::from_checkpoint(&checkpoint.checkpoint));
    ChallengeRequest { provider, checkpoint, bytes, sample_count: MAX_SAMPLE_COUNT, nonce: rand::random(), vote: None }
}

pub async fn open_challenges(cluster: &Cluster, requests: Vec<ChallengeRequest>) -> Vec<Digest> {
    let challenger = SigningKey::generate();
    let cases: Vec<_> = requests.iter().map(|request| request.get_case(&challenger.public_key())).collect();
    let operation = Operation::Audit(AuditOperation::OpenChallenges(requests));
    let transaction = Transaction::sign(operation, &challenger, &cluster.identity.network());
    assert_eq!(cluster.ledger.submit(&transaction).await, Ok(Outcome::Items(vec![Ok(()); cases.len()])));
    cases
}

async fn wait_until_passed(cluster: &Cluster, case: Digest) {
    let is_passed = async || match cluster.ledger.prove_case(case).await.unwrap()?.record {
        Record::Audit(AuditRecord::ChallengeStarted { .. }) => None,
        Record::Audit(AuditRecord::ChallengePassed { .. }) => Some(()),
        record => panic!("unexpected record {record:?}"),
    };
    wait_until("the challenge has passed", is_passed).await;
}

/// Returns how provider 0 failed the challenge that penalized it, after checking that it was slashed and evicted.
pub async fn wait_for_eviction(cluster: &Cluster) -> ChallengeFailure {
    let get_penalty = async || {
        cluster.ledger.list_verdicts(0).await.unwrap().into_iter().find_map(|item| match item.record {
            Record::Verdict(verdict) if verdict.is_penalty() => Some(verdict),
            _ => None,
        })
    };
    let verdict = wait_until("a verdict has a penalty", get_penalty).await;
    let Verdict { provider, fault: Fault::FailedChallenge(failed), amount, sanction, .. } = *verdict else {
        panic!("{verdict:?}")
    };
    assert_eq!((provider, sanction), (cluster.keys[0].public_key(), Sanction::Eviction));
    assert!(amount > Credits::ZERO);
    failed.failure
}

#[tokio::test]
async fn primaries_answer_challenges_on_live_empty_and_deleted_entries() {
    let cluster = start_without_audits(|_| ()).await;
    let (bucket, client) = (Bucket::create(&cluster).await, cluster.connect_provider(0));
    for length in [0, 1, 1024, 0, 0, 70_000, 1025, 30_000, 0] {
        bucket.append_blob(&client, (0..length).map(|_| rand::random()).collect::<Vec<u8>>()).await;
    }
    let mut requests = Vec::new();
    for index in 0..3 {
        requests.push(build_request(&cluster, &bucket, index).await);
    }
    let deletion = Deletion::split_ranges(std::iter::once(5..6)).remove(0);
    bucket.append_entry(&client, &bucket.sign_entry(&bucket.owner, EntryKind::Delete, deletion.to_blob())).await;
    for start in [0, 1, 1024, 1025, 71_025, 102_049] {
        requests.push(ChallengeRequest { bytes: ByteRange { start, end: start + 1 }, ..requests[0].clone() });
    }
    for case in open_challenges(&cluster, requests.clone()).await {
        wait_until_passed(&cluster, case).await;
    }

    let challenge =
        Challenge { request: requests.remove(0), primaries: cluster.get_primaries(), seed: Digest([1; 32]) };
    let request = SampleRequest { grant: bucket.sign_grant(&bucket.owner), challenge: challenge.clone() };
    let answer = client.sample(request.clone()).await.unwrap();
    let live_count = answer.verify(&challenge, &cluster.identity.network(), &DirectVerifier).unwrap();
    assert!(live_count > 0 && answer.samples.len() > live_count);
    let other_grant = bucket.sign_grant(&cluster.keys[1]);
    assert_eq!(client.sample(SampleRequest { grant: other_grant, ..request }).await, Err(Refusal::Unauthorized.into()));
}

#[tokio::test]
async fn restarted_primary_catches_up_on_old_entries_and_answers_without_a_declaration() {
    let mut cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    cluster.stop_provider(0);
    bucket.append_blob(&cluster.connect_provider(1), "missed").await;
    let case = open_challenges(&cluster, vec![build_request(&cluster, &bucket, 0).await]).await[0];
    tokio::time::sleep(OLD_ENTRY_AGE).await;
    cluster.start_provider(0).await;
    wait_until_passed(&cluster, case).await;
    let get_status = async || cluster.ledger.get_audit_status(cluster.keys[0].public_key(), None).await.ok();
    wait_until("the lag period has ended", async || get_status().await.filter(|status| status.recovery.is_none()))
        .await;
    assert_eq!(cluster.get_metric(0, "declared_losses_total").await, Some(0));
    assert_eq!(cluster.ledger.list_verdicts(0).await.unwrap(), []);
}

#[tokio::test]
async fn empty_disk_recovers_old_entries_without_a_declaration_or_a_verdict() {
    let mut cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    bucket.append_blob(&cluster.connect_provider(1), "old").await;
    tokio::time::sleep(OLD_ENTRY_AGE).await;
    cluster.stop_provider(0);
    std::fs::remove_dir_all(&cluster.configs[0].data_directory).unwrap();
    cluster.waive_disk_consent(0);
    cluster.start_provider(0).await;
    let case = open_challenges(&cluster, vec![build_request(&cluster, &bucket, 0).await]).await[0];
    wait_until_passed(&cluster, case).await;
    assert_eq!(cluster.get_metric(0, "declared_losses_total").await, Some(0));
    assert_eq!(cluster.ledger.list_verdicts(0).await.unwrap(), []);
}

#[tokio::test]
async fn scrub_declares_and_repairs_old_damage_before_a_challenge() {
    let cluster = start_without_audits(|cluster| cluster.configs[0].scrub_interval = Duration::from_secs(2)).await;
    let bucket = Bucket::create(&cluster).await;
    bucket.append_blob(&cluster.connect_provider(0), vec![7; 1000]).await;
    tokio::time::sleep(OLD_ENTRY_AGE).await;
    damage_blob(&cluster, 0, &[7; 1000]).await;
    cluster.wait_for_metric(0, "repaired_entries_total", 1).await;
    assert_eq!(cluster.get_metric(0, "declared_losses_total").await, Some(1));
    wait_until_passed(&cluster, open_challenges(&cluster, vec![build_request(&cluster, &bucket, 0).await]).await[0])
        .await;
}

#[tokio::test]
async fn damage_is_repaired_while_the_ledger_is_down() {
    let (mut cluster, bucket, adversary) = start_with_adversary(RepairMode::DeclareAndFetch, [0, 0]).await;
    cluster.stop_ledger();
    assert_eq!(bucket.read_blobs(&cluster.connect_provider(0), 4).await[0], vec![0; 3000]);
    assert_eq!(adversary.repair_count.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn peer_audit_makes_an_honest_primary_repair_and_is_not_escalated() {
    let (cluster, _, adversary) = start_with_adversary(RepairMode::DeclareAndFetch, [20, 0]).await;
    wait_until("the entry is repaired", async || (adversary.repair_count.load(Ordering::Relaxed) > 0).then_some(()))
        .await;
    let count_samples = async || cluster.get_metric(1, "audit_passed_samples_total").await;
    let previous_count = count_samples().await.unwrap();
    wait_until("later audits pass", async || count_samples().await.filter(|count| *count > previous_count + 50)).await;
    assert_eq!(cluster.get_metric(0, "declared_losses_total").await, Some(1));
    assert_eq!(cluster.ledger.list_verdicts(0).await.unwrap(), []);
}

#[tokio::test]
#[ignore = "takes 7 minutes at the ledger's rate limit"]
async fn schedule_12_primary_answers_100_000_open_challenges_while_it_saves_writes() {
    let cluster = Cluster::start().await;
    let (bucket, client) = (Bucket::create(&cluster).await, cluster.connect_provider(0));
    bucket.append_blob(&client, vec![1; 100_000]).await;
    let (template, start_time) = (build_request(&cluster, &bucket, 0).await, std::time::Instant::now());
    let mut last_case = None;
    for first_nonce in (0..100_000).step_by(250) {
        let build = |nonce| ChallengeRequest { nonce, sample_count: 1, ..template.clone() };
        last_case = open_challenges(&cluster, (first_nonce..first_nonce + 250).map(build).collect()).await.pop();
    }
    println!("opened after {:?}", start_time.elapsed());
    while cluster.ledger.get_audit_status(template.provider, None).await.unwrap().queued_count > 0 {
        bucket.append_blob(&client, "during the flood").await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    wait_until_passed(&cluster, last_case.unwrap()).await;
    println!("answered after {:?}", start_time.elapsed());
    assert_eq!(cluster.ledger.list_verdicts(0).await.unwrap(), []);
}

#[tokio::test]
async fn schedule_14_adversary_that_fetches_on_demand_is_refused_and_evicted_by_its_peers() {
    let (cluster, _, adversary) = start_with_adversary(RepairMode::FetchOnly, [4, 4]).await;
    assert_eq!(wait_for_eviction(&cluster).await, ChallengeFailure::Unanswered);
    assert_eq!(adversary.repair_count.load(Ordering::Relaxed), 0);
    for index in [1, 2] {
        assert!(cluster.get_metric(index, "refused_fetches_total").await > Some(0));
    }
}

#[tokio::test]
async fn schedule_14_primary_that_declares_one_challenged_loss_gets_a_verdict_and_keeps_its_stake() {
    let (cluster, bucket, _) = start_with_adversary(RepairMode::DeclareAndFetch, [0, 0]).await;
    let mut request = build_request(&cluster, &bucket, 0).await;
    // The adversary's vote makes it liable, whichever two primaries have co-signed the checkpoint.
    let Checkpoint { bucket, epoch, round, root, .. } = request.checkpoint.checkpoint;
    let value = RoundValue { bucket, epoch, round, proposal: root };
    let position = cluster.ledger.get_provider(request.provider).await.unwrap().unwrap().position.unwrap();
    let (statements, network) = ([Statement::Vote(value)], cluster.identity.network());
    let signature =
        StatementSignature::sign_statements(statements.iter(), &cluster.keys[0], &network, position).remove(0);
    (request.bytes.end, request.vote) = (3000, Some(Box::new(SignedVote { value, signature })));
    let provider = request.provider;
    let case = open_challenges(&cluster, vec![request]).await[0];
    cluster.wait_for_metric(0, "answered_challenges_total", 1).await;
    assert_eq!(cluster.ledger.get_audit_status(provider, None).await.unwrap().challenges, []);
    let record = cluster.ledger.prove_case(case).await.unwrap().unwrap().record;
    let Record::Verdict(verdict) = record else { panic!("unexpected record {record:?}") };
    assert_eq!((verdict.get_cause(), verdict.is_penalty()), (Some(market::Cause::DeclaredLoss), false));
}

/// Discards each input by which one peer could disclose its co-signature.
struct CosignatureFilter(ProviderId);

impl ShardHook for CosignatureFilter {
    fn intercept_inputs(&mut self, inputs: &mut Vec<Input>, _: &dyn LogReader) {
        inputs.retain(|input| match input {
            Input::Message { sender, message: Message::Cosign { .. } | Message::Checkpoint(_) }
            | Input::Fetched { peer: sender, .. } => *sender != self.0,
            _ => true,
        });
    }

    fn intercept_outputs(&mut self, _: &mut Vec<Output>, _: &dyn LogReader) {}
}

#[tokio::test]
async fn signer_answers_a_challenge_on_a_checkpoint_that_the_other_signer_withheld() {
    let mut cluster = start_without_audits(|cluster| {
        let adversary = cluster.keys[1].public_key();
        cluster.hooks[0] = Some(Arc::new(move |_| Box::new(CosignatureFilter(adversary))));
    })
    .await;
    let bucket = Bucket::create(&cluster).await;
    cluster.stop_provider(2);
    bucket.append_blob(&cluster.connect_provider(1), "co-signed by providers 0 and 1").await;
    let request = build_request(&cluster, &bucket, 0).await;
    wait_until_passed(&cluster, open_challenges(&cluster, vec![request]).await[0]).await;
}

/// While set, fetches ask for no entries, so each response looks like that of a peer that withholds them.
pub struct EmptyFetches(pub Arc<AtomicBool>);

impl ShardHook for EmptyFetches {
    fn intercept_inputs(&mut self, _: &mut Vec<Input>, _: &dyn LogReader) {}

    fn intercept_outputs(&mut self, outputs: &mut Vec<Output>, _: &dyn LogReader) {
        for output in outputs.iter_mut().filter(|_| self.0.load(Ordering::Relaxed)) {
            if let Output::Fetch { request, .. } = output {
                request.max_count = 0;
            }
        }
    }
}

#[tokio::test]
async fn lagging_primary_does_not_declare_a_challenged_range_that_a_peer_withholds() {
    let is_withheld = Arc::new(AtomicBool::new(true));
    let hook_flag = is_withheld.clone();
    let mut cluster = start_without_audits(|cluster| {
        cluster.hooks[0] = Some(Arc::new(move |_| Box::new(EmptyFetches(hook_flag.clone()))));
    })
    .await;
    let bucket = Bucket::create(&cluster).await;
    cluster.stop_provider(0);
    bucket.append_blob(&cluster.connect_provider(1), "missed").await;
    let case = open_challenges(&cluster, vec![build_request(&cluster, &bucket, 0).await]).await[0];
    cluster.stop_provider(2);
    cluster.start_provider(0).await;
    // Over twice the duration after which a refused range is declared.
    tokio::time::sleep(Duration::from_secs(8)).await;
    is_withheld.store(false, Ordering::Relaxed);
    wait_until_passed(&cluster, case).await;
}

/// Drops the peers' recovery reports while the flag is set, and every entry of one bucket.
struct LaggingBucket(BucketId, Arc<AtomicBool>);

impl ShardHook for LaggingBucket {
    fn intercept_inputs(&mut self, inputs: &mut Vec<Input>, _: &dyn LogReader) {
        inputs.retain(|input| match input {
            Input::Message { message: Message::Report(_), .. } => !self.1.load(Ordering::Relaxed),
            Input::Message { message: message @ (Message::Propose(_) | Message::Forward { .. }), .. } => {
                message.bucket() != self.0
            }
            Input::Fetched { request, .. } => request.bucket != self.0,
            _ => true,
        });
    }

    fn intercept_outputs(&mut self, _: &mut Vec<Output>, _: &dyn LogReader) {}
}

#[tokio::test]
async fn recovery_from_a_disk_loss_ends_while_a_later_bucket_lags() {
    let mut cluster = start_without_audits(|_| ()).await;
    let (bucket, lagging) = (Bucket::create(&cluster).await, Bucket::new(&cluster));
    bucket.append_blob(&cluster.connect_provider(1), "old").await;
    cluster.stop_provider(0);
    std::fs::remove_dir_all(&cluster.configs[0].data_directory).unwrap();
    cluster.waive_disk_consent(0);
    let is_delayed = Arc::new(AtomicBool::new(true));
    let (lagging_id, hook_flag) = (lagging.id, is_delayed.clone());
    cluster.hooks[0] = Some(Arc::new(move |_| Box::new(LaggingBucket(lagging_id, hook_flag.clone()))));
    cluster.start_provider(0).await;
    Bucket::register_buckets(&cluster, std::slice::from_ref(&lagging)).await;
    // It learns of a checkpoint only once it has the bucket's record and its peers' links.
    let append_blob = async || {
        lagging.append_blob(&cluster.connect_provider(1), "missed").await;
        cluster.get_metric(0, "lagging_buckets").await.filter(|count| *count == 2)
    };
    wait_until("both buckets lag", append_blob).await;
    is_delayed.store(false, Ordering::Relaxed);
    let case = open_challenges(&cluster, vec![build_request(&cluster, &bucket, 0).await]).await[0];
    wait_until_passed(&cluster, case).await;
    assert_eq!(cluster.get_metric(0, "lagging_buckets").await, Some(1));
}

#[tokio::test]
async fn declared_lag_does_not_excuse_a_dropped_entry_that_the_provider_has_cosigned() {
    let adversary =
        Arc::new(Adversary { repair_mode: RepairMode::None, is_armed: false.into(), repair_count: 0.into() });
    let mut cluster = start_without_audits(|cluster| {
        cluster.configs[0].blob_hook = Some(adversary.clone());
        cluster.configs[1].audit_samples_per_second = 50;
    })
    .await;
    let bucket = Bucket::create(&cluster).await;
    cluster.stop_provider(2);
    for byte in 0..2 {
        bucket.append_blob(&cluster.connect_provider(1), vec![byte; 3000]).await;
    }
    let declaration = Transaction::sign(
        Operation::Audit(AuditOperation::DeclareLag),
        &cluster.keys[0],
        &cluster.genesis.network_id(),
    );
    cluster.ledger.submit(&declaration).await.unwrap();
    adversary.is_armed.store(true, Ordering::Relaxed);
    let is_challenged = async || {
        cluster.ledger.submit(&declaration).await.unwrap();
        cluster.get_metric(1, "audit_escalations_total").await.filter(|count| *count > 0)
    };
    wait_until("the peer challenges the provider", is_challenged).await;
}

#[tokio::test]
async fn restarted_primary_still_refuses_old_entries() {
    let (mut cluster, bucket, adversary) = start_with_adversary(RepairMode::FetchOnly, [0, 0]).await;
    // The ages are saved every 6 s.
    tokio::time::sleep(Duration::from_secs(10)).await;
    cluster.stop_provider(1);
    cluster.start_provider(1).await;
    open_challenges(&cluster, vec![build_request(&cluster, &bucket, 0).await]).await;
    let has_fetched = async || {
        let is_refused = cluster.get_metric(1, "refused_fetches_total").await > Some(0);
        (is_refused || adversary.repair_count.load(Ordering::Relaxed) > 0).then_some(())
    };
    wait_until("the adversary has asked the restarted primary", has_fetched).await;
    assert_eq!(adversary.repair_count.load(Ordering::Relaxed), 0);
}

#[tokio::test]
async fn auditor_that_lacks_a_deletion_challenges_nobody() {
    let mut cluster = start_without_audits(|cluster| cluster.configs[0].audit_samples_per_second = 20).await;
    let (bucket, client) = (Bucket::create(&cluster).await, cluster.connect_provider(1));
    bucket.append_blob(&client, vec![1; 3000]).await;
    cluster.wait_for_metric(0, "entries", 1).await;
    cluster.stop_provider(0);
    cluster.configs[0].min_free_bytes = Some(1 << 60);
    cluster.start_provider(0).await;
    let deletion = Deletion::split_ranges(std::iter::once(0..1)).remove(0);
    bucket.append_entry(&client, &bucket.sign_entry(&bucket.owner, EntryKind::Delete, deletion.to_blob())).await;
    let count_failures = async || cluster.get_metric(0, "audit_failures_total").await.filter(|count| *count > 0);
    wait_until("an audit has failed", count_failures).await;
    // Two retries precede a challenge, after 2 s each.
    tokio::time::sleep(Duration::from_secs(8)).await;
    assert_eq!(cluster.get_metric(0, "audit_escalations_total").await, Some(0));
}

/// Blocks each read of a blob while the lock is held for writing.
#[derive(Debug, Default)]
struct BlockedReads(tokio::sync::RwLock<()>);

impl BlobHook for BlockedReads {
    fn is_blob_available(&self, _: &Checkpoint, _: u64) -> bool {
        drop(self.0.blocking_read());
        true
    }

    fn get_repair_mode(&self) -> RepairMode {
        RepairMode::None
    }

    fn handle_repair(&self, _: &BucketId, _: u64) {}
}

#[tokio::test]
async fn peer_whose_audit_answers_are_delayed_is_not_challenged() {
    let hook = Arc::new(BlockedReads::default());
    let cluster = start_without_audits(|cluster| {
        cluster.configs[0].blob_hook = Some(hook.clone());
        cluster.configs[1].audit_samples_per_second = 4;
    })
    .await;
    Bucket::create(&cluster).await.append_blob(&cluster.connect_provider(1), "entry").await;
    let wait_for_count = async |name, min_count| {
        wait_until(name, async || cluster.get_metric(1, name).await.filter(|count| *count >= min_count)).await
    };
    wait_for_count("audit_passed_samples_total", 1).await;
    let guard = hook.0.write().await;
    wait_for_count("audit_failures_total", 1).await;
    // Longer than two retries with the first audit's timeout, and far below the timeout of the last retry.
    tokio::time::sleep(Duration::from_secs(22)).await;
    drop(guard);
    assert_eq!(cluster.get_metric(1, "audit_escalations_total").await, Some(0));
}

#[tokio::test]
async fn peer_is_challenged_on_the_first_checkpoint_with_the_entry_that_it_fails() {
    let hook = Arc::new(Adversary { repair_mode: RepairMode::None, is_armed: true.into(), repair_count: 0.into() });
    let mut cluster = start_without_audits(|cluster| {
        cluster.configs[0].blob_hook = Some(hook);
        cluster.configs[1].audit_samples_per_second = 4;
    })
    .await;
    let (bucket, provider) = (Bucket::create(&cluster).await, cluster.keys[0].public_key());
    cluster.stop_provider(0);
    for byte in 0..2 {
        bucket.append_blob(&cluster.connect_provider(1), vec![byte; 3000 * usize::from(1 - byte)]).await;
    }
    cluster.start_provider(0).await;
    let get_challenge = async || cluster.ledger.get_audit_status(provider, None).await.ok()?.challenges.pop();
    let (_, challenge) = wait_until("the peer is challenged", get_challenge).await;
    assert_eq!(challenge.request.checkpoint.checkpoint.size, 1);
}
