//! Migrations and repairs, and the steps that their tests share.

mod activation;
mod byzantine;
mod devices;
mod failures;
mod missed_records;
mod receipts;
mod requests;
mod slow_copies;

use std::cell::Cell;
use std::rc::Rc;

use bucketlog_proof::MigrationStep;
use bucketlog_proof::migration::AbortReason;
use bucketlog_protocol::ShardConfig;
use bucketlog_sim::PROGRESS_TIMEOUT_US;
use bucketlog_sim::client::{Outcome, WriteOptions};
use bucketlog_sim::packet::{Envelope, Packet};

use crate::script::*;

const C: usize = 3;
const D: usize = 4;
const E: usize = 5;
const WRITE_INTERVAL_US: u64 = 100_000;

type PacketFilter = fn(&Envelope) -> bool;

impl Script {
    /// Returns six providers, and a bucket with 20 entries on the first three.
    fn start_for_migration() -> Self {
        let mut script = Self::start_with_providers(6, ShardConfig::default());
        script.run_with_writes(20 * WRITE_INTERVAL_US);
        script
    }

    /// Starts a write every `WRITE_INTERVAL_US`, from three clients in turn.
    fn run_with_writes(&mut self, duration_us: u64) {
        for _ in 0..duration_us / WRITE_INTERVAL_US {
            let (entry, client) = (self.create_entry(), self.clients.requests.len() % 3);
            self.start_write(entry, WriteOptions { client, ..WriteOptions::default() });
            self.run_for(WRITE_INTERVAL_US);
        }
    }

    fn start_migration(&mut self, members: [usize; 3]) -> u32 {
        let bucket = self.bucket;
        self.request_migration(bucket, members).expect("the ledger accepts the request")
    }

    /// Moves the bucket while it takes writes.
    fn migrate_to(&mut self, members: [usize; 3]) {
        self.start_migration(members);
        self.run_with_writes(SECOND_US);
        self.wait_for_members(members);
    }

    fn list_members(&self) -> [usize; 3] {
        self.env.checker.list_members(&self.bucket)
    }

    fn wait_for_members(&mut self, members: [usize; 3]) {
        let bucket = self.bucket;
        assert!(self.run_until(PROGRESS_TIMEOUT_US, |cluster| cluster.env.checker.list_members(&bucket) == members));
    }

    /// Returns the provider that replaces `X`, as soon as the ledger has chosen it.
    fn wait_for_repair(&mut self) -> usize {
        while self.get_history().target.is_none() {
            self.run_for(100);
        }
        self.env.topology.get_provider_index(&self.get_history().target.unwrap().primaries.0[0])
    }

    fn get_abort_reason(&self) -> Option<AbortReason> {
        self.ledger.get_bucket(&self.bucket).migration.last_abort.map(|(_, reason)| reason)
    }

    /// Runs until just after a packet that `is_match` accepts has been sent.
    fn run_until_sent(&mut self, is_match: PacketFilter) {
        let is_sent = Rc::new(Cell::new(false));
        let filter_flag = is_sent.clone();
        self.drop_packets(move |envelope| {
            filter_flag.set(filter_flag.get() || is_match(envelope));
            false
        });
        let end_us = self.env.now_us + PROGRESS_TIMEOUT_US;
        while !is_sent.get() {
            assert!(self.env.now_us < end_us, "the expected packet was never sent");
            self.run_for(40);
        }
        self.heal_network();
    }

    /// Requires that the log holds each requested write once, at the sequence number that its client was told.
    fn check_writes(&mut self) {
        self.check_progress();
        let writes = self.clients.requests.iter().filter_map(|request| Some((request.get_entry()?, request.outcome)));
        assert_eq!(self.get_history().entries.len(), writes.clone().count());
        for (signed, outcome) in writes {
            let sequence = self.get_history().find_entry(&signed.entry).expect("the write is in the log") as u64;
            assert!(outcome == Some(Outcome::Saved { sequence }) || outcome == Some(Outcome::Acknowledged));
        }
    }

    /// Also requires that exactly the three active primaries hold the log, and that nothing is left to do.
    fn check_final_state(&mut self) {
        let bucket = self.bucket;
        self.check_writes();
        self.check_migrations(&[bucket]);
        self.check_quiescence();
        for provider in 0..self.providers.len() {
            let expected = if self.list_members().contains(&provider) { self.get_history().entries.len() } else { 0 };
            assert_eq!(self.count_stored_entries(provider, &bucket), expected, "provider {provider}");
        }
    }
}

fn is_activation(envelope: &Envelope) -> bool {
    matches!(envelope.packet, Packet::Migrate(MigrationStep::Activate { .. }))
}
