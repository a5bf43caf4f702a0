//! The order in which a provider applies and stores the records of its ledger feed.

use bucketlog_proof::{BucketId, ProviderRecord, Record};
use foldhash::HashMap;

use crate::Input;

/// A driver completes each step before it starts the next.
#[derive(Debug)]
pub enum FeedStep {
    /// Has the shards handle these inputs.
    Apply(Vec<Input>),
    /// Journals the cursor and `providers`. The journal is ordered, so they survive a crash only together with what the
    /// shards wrote before.
    Save { next_index: u64, providers: Vec<ProviderRecord> },
    /// Waits until the latest `Save` is durable.
    Sync,
}

/// Returns the steps that apply `records`, each of which comes with its index in the ledger's history.
pub fn plan_steps(records: &[(u64, &Record)]) -> Vec<FeedStep> {
    let get_provider =
        |(_, record): &(u64, &Record)| if let Record::Provider(record) = record { Some(record.clone()) } else { None };
    let mut steps = Vec::new();
    for group in records.chunk_by(|first, second| get_provider(first).is_some() == get_provider(second).is_some()) {
        let providers: Vec<_> = group.iter().filter_map(get_provider).collect();
        let save = FeedStep::Save { next_index: group[group.len() - 1].0 + 1, providers: providers.clone() };
        if providers.is_empty() {
            let mut inputs: Vec<_> = group.iter().filter_map(|(_, record)| Some(to_bucket_input(record)?.1)).collect();
            add_first_limits(&mut inputs);
            steps.extend((!inputs.is_empty()).then_some(FeedStep::Apply(inputs)));
            steps.push(save);
        } else {
            // A shard promises its peers to refuse earlier incarnations, which must still hold after a crash.
            steps.extend([save, FeedStep::Sync, FeedStep::Apply(providers.into_iter().map(Input::Provider).collect())]);
        }
    }
    steps
}

/// Gives each new bucket among `inputs` the limits of its first agreement there, which then changes nothing.
fn add_first_limits(inputs: &mut [Input]) {
    let mut next_limits = HashMap::default();
    for input in inputs.iter_mut().rev() {
        match *input {
            Input::Agreement(record) => _ = next_limits.insert(record.bucket, record.limits),
            Input::Bucket(record) if let Some(limits) = next_limits.remove(&record.bucket) => {
                *input = Input::PaidBucket(record, limits);
            }
            _ => {}
        }
    }
}

/// Returns the bucket that `record` changes, and the input that does so.
pub fn to_bucket_input(record: &Record) -> Option<(BucketId, Input)> {
    match record {
        Record::Bucket(record) => Some((record.bucket, Input::Bucket(*record))),
        Record::Migration(record) => Some((record.bucket(), Input::Migration(record.clone()))),
        Record::Decision(value) => Some((value.bucket, Input::Decision(*value))),
        Record::Agreement(record) => Some((record.bucket, Input::Agreement(*record))),
        Record::Devices(record) => Some((record.bucket, Input::Devices(record.clone()))),
        _ => None,
    }
}
