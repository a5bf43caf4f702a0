//! One connection's appends are saved in order, also while the primaries learn of a new bucket.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bucketlog_proof::BucketId;
use bucketlog_protocol::device::{Request, Response};
use bucketlog_protocol::{Input, LogReader, Message, Output};
use bucketlog_provider::{HookFactory, ShardHook};
use tokio::time::sleep;

use crate::bucket::Bucket;
use crate::cluster::{Cluster, wait_until};
use crate::device::Device;

/// Returns the sequence numbers of the appends with `request_ids`, or `None` if one is refused.
async fn receive_sequences(device: &mut Device, request_ids: &[u64]) -> Option<Vec<u64>> {
    let mut sequences = Vec::new();
    for id in request_ids {
        let Response::Saved { proof, .. } = device.receive_final_reply(*id).await else { return None };
        sequences.push(proof.sequence);
    }
    Some(sequences)
}

async fn send_append(device: &mut Device, bucket: &Bucket) -> u64 {
    let id = device.send_request(Request::Append(bucket.sign_blob("note"), Default::default())).await;
    sleep(Duration::from_millis(1)).await;
    id
}

#[tokio::test]
async fn appends_before_and_after_the_announcement_of_their_bucket_keep_their_order() {
    let cluster = Cluster::start().await;
    for index in 0..3 {
        let run_appends = async || {
            let (bucket, mut device) = (Bucket::new(&cluster), Device::connect(&cluster, index, 1).await);
            let mut ids = Vec::new();
            for _ in 0..20 {
                ids.push(send_append(&mut device, &bucket).await);
            }
            tokio::join!(Bucket::register_buckets(&cluster, std::slice::from_ref(&bucket)), async {
                for _ in 0..100 {
                    ids.push(send_append(&mut device, &bucket).await);
                }
            });
            receive_sequences(&mut device, &ids).await
        };
        assert_eq!(wait_until("no append is refused", run_appends).await, Vec::from_iter(0..120));
    }
}

/// Discards forwarded entries that are a bucket's first message, as a primary does that has yet to learn of the bucket.
/// One that has taken part in a round knows the bucket.
struct FirstForwardFilter {
    known_buckets: HashSet<BucketId>,
    discard_count: Arc<AtomicUsize>,
}

impl ShardHook for FirstForwardFilter {
    fn intercept_inputs(&mut self, inputs: &mut Vec<Input>, _: &dyn LogReader) {
        inputs.retain(|input| match input {
            Input::Message { message, .. } => {
                let is_discarded =
                    self.known_buckets.insert(message.bucket()) && matches!(message, Message::Forward { .. });
                self.discard_count.fetch_add(is_discarded.into(), Ordering::Relaxed);
                !is_discarded
            }
            _ => true,
        });
    }

    fn intercept_outputs(&mut self, _: &mut Vec<Output>, _: &dyn LogReader) {}
}

#[tokio::test]
async fn forwarded_appends_keep_their_order_if_the_leader_learns_of_the_bucket_last() {
    let (mut cluster, discard_count) = (Cluster::new(), Arc::<AtomicUsize>::default());
    let hook_count = discard_count.clone();
    let create_hook: HookFactory = Arc::new(move |_| {
        Box::new(FirstForwardFilter { known_buckets: HashSet::new(), discard_count: hook_count.clone() })
    });
    cluster.hooks.fill(Some(create_hook));
    cluster.start_all().await;
    for index in (0..3).cycle().take(9) {
        // Each run must keep the order, but one at the bucket's leader forwards nothing, and is repeated.
        let run_appends = async || {
            let previous_count = discard_count.load(Ordering::Relaxed);
            let (bucket, mut device) = (Bucket::create(&cluster).await, Device::connect(&cluster, index, 1).await);
            let mut ids = Vec::new();
            for _ in 0..20 {
                ids.push(send_append(&mut device, &bucket).await);
            }
            assert_eq!(receive_sequences(&mut device, &ids).await?, Vec::from_iter(0..20));
            (discard_count.load(Ordering::Relaxed) > previous_count).then_some(())
        };
        wait_until("a `Forward` is discarded, and no append is refused", run_appends).await;
    }
}
