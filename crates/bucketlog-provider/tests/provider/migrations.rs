//! The provider's part in migrations. A hook supplies the records and outputs for which the cluster has too few providers.

use std::sync::Arc;

use bucketlog_proof::audit::RecoveryKind;
use bucketlog_proof::market::ManagementOperation;
use bucketlog_proof::{
    BucketId, BucketRecord, MigrationOperation, MigrationRecord, MigrationStep, Operation, Record, RecordProof,
    Transaction,
};
use bucketlog_protocol::message::Report;
use bucketlog_protocol::{Input, LogReader, Message, Output};
use bucketlog_provider::ShardHook;
use bucketlog_rpc::LedgerError;

use crate::bucket::Bucket;
use crate::cluster::{Cluster, wait_until};

/// Withholds the first `Closed` record, which a former primary does not get, and looks the bucket up as that one does.
#[derive(Default)]
struct MissedClosure {
    has_missed_record: bool,
    lookup: Option<BucketId>,
}

impl ShardHook for MissedClosure {
    fn intercept_inputs(&mut self, inputs: &mut Vec<Input>, _: &dyn LogReader) {
        inputs.retain(|input| match input {
            Input::Migration(MigrationRecord::Closed { bucket }) if !self.has_missed_record => {
                (self.has_missed_record, self.lookup) = (true, Some(*bucket));
                false
            }
            _ => true,
        });
    }

    fn intercept_outputs(&mut self, outputs: &mut Vec<Output>, _: &dyn LogReader) {
        outputs.extend(self.lookup.take().map(Output::Locate));
    }
}

#[tokio::test]
async fn lookup_reveals_that_a_bucket_is_deleted() {
    let mut cluster = Cluster::new();
    cluster.hooks[0] = Some(Arc::new(|_| Box::new(MissedClosure::default())));
    cluster.start_all().await;
    let bucket = Bucket::create(&cluster).await;
    bucket.append_blob(&cluster.connect_provider(0), "entry").await;
    cluster.wait_for_metric(0, "entries", 1).await;
    let operation = Operation::Management(ManagementOperation::DeleteBucket(bucket.id));
    cluster.ledger.submit(&Transaction::sign(operation, &bucket.owner, &cluster.identity.network())).await.unwrap();
    cluster.wait_for_metric(0, "entries", 0).await;
}

/// Stalls every copy, and activates `target` as soon as a peer reports a checkpoint.
struct ActivationDuringCopy {
    target: BucketRecord,
}

impl ShardHook for ActivationDuringCopy {
    fn intercept_inputs(&mut self, inputs: &mut Vec<Input>, _: &dyn LogReader) {
        for input in inputs {
            if let Input::Message { message: Message::Report(Report { checkpoint: Some(signed), .. }), .. } = input {
                let (seal, mut first_checkpoint) = (Box::new(signed.clone()), Box::new(signed.clone()));
                (first_checkpoint.checkpoint.epoch, first_checkpoint.checkpoint.round) = (1, seal.checkpoint.round + 1);
                *input = Input::Migration(MigrationRecord::Activated { target: self.target, seal, first_checkpoint });
            }
        }
    }

    fn intercept_outputs(&mut self, outputs: &mut Vec<Output>, _: &dyn LogReader) {
        outputs.retain(|output| !matches!(output, Output::Fetch { .. }));
    }
}

#[tokio::test]
async fn activation_does_not_end_the_recovery_period_before_the_copy() {
    let mut cluster = Cluster::start().await;
    let bucket = Bucket::create(&cluster).await;
    bucket.append_blob(&cluster.connect_provider(0), "entry").await;
    // The hook needs a report with a checkpoint, which a follower gets later than the client.
    for index in [1, 2] {
        cluster.wait_for_metric(index, "entries", 1).await;
    }
    cluster.stop_provider(0);
    std::fs::remove_dir_all(&cluster.configs[0].data_directory).unwrap();
    cluster.waive_disk_consent(0);
    let (owner, primaries) = (bucket.owner.public_key(), cluster.get_primaries());
    let target = BucketRecord { bucket: bucket.id, owner, epoch: 1, primaries };
    cluster.hooks[0] = Some(Arc::new(move |_| Box::new(ActivationDuringCopy { target })));
    cluster.spawn_provider(0);
    cluster.wait_for_metric(0, "stuck_buckets", 1).await;
    let status = cluster.ledger.get_audit_status(primaries.0[0], None).await.unwrap();
    assert_eq!(status.recovery.map(|period| period.kind), Some(RecoveryKind::DiskLoss));
}

struct InjectedStep(Option<MigrationStep>);

impl ShardHook for InjectedStep {
    fn intercept_inputs(&mut self, _: &mut Vec<Input>, _: &dyn LogReader) {}

    fn intercept_outputs(&mut self, outputs: &mut Vec<Output>, _: &dyn LogReader) {
        outputs.extend(self.0.take().map(Output::Migrate));
    }
}

#[tokio::test]
async fn confirmation_of_a_copy_claims_an_empty_disk() {
    let mut cluster = Cluster::new();
    let step = MigrationStep::Confirm { bucket: BucketId([1; 32]), epoch: 1 };
    cluster.start_all().await;
    Bucket::create(&cluster).await.append_blob(&cluster.connect_provider(0), "entry").await;
    cluster.stop_provider(0);
    // Without peers, no recovery claims the disk.
    cluster.stop_provider(1);
    cluster.stop_provider(2);
    std::fs::remove_dir_all(&cluster.configs[0].data_directory).unwrap();
    cluster.waive_disk_consent(0);
    cluster.hooks[0] = Some(Arc::new(move |_| Box::new(InjectedStep(Some(step.clone())))));
    cluster.spawn_provider(0);
    let get_position = async || cluster.ledger.get_provider(cluster.keys[0].public_key()).await.ok()??.position;
    let is_claimed = async || get_position().await.filter(|item| item.incarnation == 2 && item.journal_sequence > 0);
    wait_until("the ledger has a position of the new disk", is_claimed).await;
}

#[tokio::test]
async fn restoration_needs_an_activation_that_the_ledger_signed() {
    let cluster = Cluster::start().await;
    let (bucket, client) = (Bucket::create(&cluster).await, cluster.connect_provider(0));
    bucket.append_blob(&client, "entry").await;
    let seal = Box::new(client.read(bucket.build_read(0)).await.unwrap().checkpoint.unwrap());
    let genuine = cluster.ledger.prove_bucket(bucket.id).await.unwrap().unwrap();
    let Record::Bucket(target) = genuine.record else { panic!("unexpected {genuine:?}") };
    let record = Record::Migration(MigrationRecord::Activated { target, first_checkpoint: seal.clone(), seal });
    for proof in [RecordProof { record, ..genuine.clone() }, genuine] {
        let operation = Operation::Migration(MigrationOperation::Restore(Box::new(proof)));
        let transaction = Transaction::sign(operation, &cluster.keys[0], &cluster.identity.network());
        let result = cluster.ledger.submit(&transaction).await;
        assert!(matches!(result, Err(LedgerError::Rejected(_))), "{result:?}");
    }
}
