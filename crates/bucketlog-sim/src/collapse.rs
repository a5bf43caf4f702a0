//! The providers' collapser, and the dated write IDs that it needs.

use bucketlog_proof::{EntryKind, SignedEntry, WriteId};
use bucketlog_protocol::collapse::plan_entry;
use bucketlog_protocol::{Input, LogReader, RequestToken};

use crate::cluster::Cluster;
use crate::environment::Environment;

/// No client has this ID, so the replies are dropped.
pub(crate) const COLLAPSER_TOKEN: RequestToken = RequestToken { connection_id: u64::MAX, request_id: 0 };
const STORAGE_ERROR: &str = "the simulated disk returns no error";

impl Environment {
    /// With collapses, most IDs have the current time, and the others none or that of a wrong clock.
    pub(crate) fn draw_write_id(&mut self, kind: EntryKind) -> WriteId {
        if self.collapse_config.is_some() && kind != EntryKind::Policy && self.random.draw_bool(0.95) {
            let offset_ms = if self.random.draw_bool(0.1) { self.random.draw_value(&[-3000, -300, 3000]) } else { 0 };
            return WriteId::from_time(self.get_unix_ms(offset_ms) * 1000, self.random.draw_bytes());
        }
        match kind {
            // These cover the duplicate check of IDs that have a time.
            EntryKind::Delete => WriteId::from_time(self.now_us, self.random.draw_bytes()),
            _ => WriteId(self.random.draw_bytes()),
        }
    }
}

impl Cluster {
    /// Lets each running provider append the collapse entries that it plans, each with `probability`. They may compete.
    pub(crate) fn start_collapses(&mut self, probability: f64) {
        let (topology, Some(config)) = (self.env.topology.clone(), self.env.collapse_config.clone()) else { return };
        for (index, key) in topology.provider_keys.iter().enumerate() {
            for layout in &topology.buckets {
                let provider = &self.providers[index];
                let state = provider.disk.load_bucket(&layout.id).expect(STORAGE_ERROR);
                let Some(state) =
                    state.filter(|_| provider.process.is_some() && self.env.random.draw_bool(probability))
                else {
                    continue;
                };
                let now_us = self.env.get_unix_ms(provider.conditions.clock_offset_ms) * 1000;
                let planned = plan_entry(&provider.disk, &config, &state, key.public_key(), (0, now_us));
                if let Some((entry, _)) = planned.expect(STORAGE_ERROR) {
                    self.env.checker.record_issued_entry(&entry);
                    let entry = SignedEntry::sign_entries(vec![entry], key, &topology.network).remove(0);
                    self.send_input(
                        index,
                        Input::Append { token: COLLAPSER_TOKEN, entry, authenticators: Default::default() },
                    );
                }
            }
        }
    }
}
