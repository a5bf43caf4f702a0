//! The part of a provider that answers devices' reads from its shard and its disk.

use std::collections::BTreeMap;

use bucketlog_proof::fresh::FreshnessProof;
use bucketlog_proof::{Frontier, ProgressQuery};
use bucketlog_protocol::api::{Refusal, read_range};
use bucketlog_protocol::device::{ReadRequest, ReadResponse};
use bucketlog_protocol::relay::RelayInput;
use bucketlog_protocol::{Input, LogReader, RequestToken};

use crate::disk::SharedDisk;
use crate::packet::{Packet, ReadMode};

const STORAGE_ERROR: &str = "the simulated disk returns no error";

#[derive(Default)]
pub(crate) struct ReadService {
    /// The reads that wait for the shard.
    running: BTreeMap<RequestToken, Box<ReadRequest>>,
    /// The pushes that wait for an entry.
    subscribed: BTreeMap<RequestToken, Box<ReadRequest>>,
}

impl ReadService {
    /// Returns the input that starts a read, unless it has to wait for an entry.
    pub fn start_read(&mut self, token: RequestToken, query: Box<ReadRequest>, mode: ReadMode) -> Option<Input> {
        let ReadRequest { bucket, min_round, .. } = *query;
        let (reads, input) = match mode {
            ReadMode::Push => (&mut self.subscribed, None),
            ReadMode::Plain => {
                (&mut self.running, Some(Input::AwaitRound { token, bucket, min_round, is_fresh: false }))
            }
            ReadMode::Fresh(nonce) => {
                let input = RelayInput::Start { token, query: ProgressQuery { nonce, bucket }, min_round };
                (&mut self.running, Some(Input::Relay(input)))
            }
        };
        reads.insert(token, query);
        input
    }

    /// Returns the inputs that start the pushes whose entries `disk` now has.
    pub fn start_pushes(&mut self, disk: &SharedDisk) -> Vec<Input> {
        let has_entry = |_: &RequestToken, query: &mut Box<ReadRequest>| query.first_sequence < get_size(disk, query);
        let due = Vec::from_iter(self.subscribed.extract_if(.., has_entry));
        due.into_iter().filter_map(|(token, query)| self.start_read(token, query, ReadMode::Plain)).collect()
    }

    /// Returns the reply to the read `token`, given the shard's result.
    pub fn finish_read(
        &mut self,
        token: RequestToken,
        result: Result<Option<Box<FreshnessProof>>, Refusal>,
        disk: &SharedDisk,
    ) -> Option<Packet> {
        let query = self.running.remove(&token)?;
        let result = result.and_then(|proof| {
            let fetched = read_range(disk, &query.bucket, query.first_sequence, query.max_count).expect(STORAGE_ERROR);
            let size = fetched.checkpoint.as_ref().map_or(0, |signed| signed.checkpoint.size);
            // A released provider may delete its copy in the step in which the read has settled.
            let rounds =
                proof.iter().flat_map(|proof| proof.statements()).map(|signed| signed.statement.checkpoint.round);
            if fetched.checkpoint.is_none() && rounds.fold(query.min_round, u64::max) > 0 {
                return Err(Refusal::Moved);
            }
            if fetched.range.is_none() && query.max_count > 0 && query.first_sequence < size {
                return Err(Refusal::CatchingUp);
            }
            let response = ReadResponse::load(disk, &query.bucket, fetched, &query.known_sizes, &Frontier::default());
            // A copy may have collapsed a known size before it stores a checkpoint that has the collapse entry.
            Ok((Box::new(response.map_err(|_| Refusal::CatchingUp)?), proof))
        });
        Some(Packet::ReadReply { request_id: token.request_id, result })
    }
}

pub(crate) fn get_size(disk: &SharedDisk, query: &ReadRequest) -> u64 {
    disk.get_checkpoint(&query.bucket).expect(STORAGE_ERROR).map_or(0, |signed| signed.checkpoint.size)
}
