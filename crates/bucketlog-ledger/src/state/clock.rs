//! Ledger time.

use borsh::{BorshDeserialize, BorshSerialize};

use super::RulesVersion;

/// The longest that a working ledger goes without a command.
pub const TICK_INTERVAL_MS: u64 = 500;
/// A longer gap between two commands is an outage.
const MAX_WORKING_GAP_MS: u64 = 3 * TICK_INTERVAL_MS;
/// While ledger time is ahead of the nodes' clocks, it runs slower than uptime by this fraction. If it stopped instead,
/// so would every deadline that counts in it.
const SLEW_DIVISOR: u64 = 100;

// One gap that counts as uptime must not make a provider offline.
const _: () = assert!(2 * MAX_WORKING_GAP_MS < super::HEARTBEAT_TIMEOUT_MS);

/// Two clocks that commands advance. Neither ever decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Clock {
    /// At least the highest timestamp so far, in milliseconds since the Unix epoch. Records carry it.
    pub time_ms: u64,
    /// The total time during which the ledger was working. Providers' deadlines use it.
    pub uptime_ms: u64,
    /// The previous command's timestamp, or `None` after a change of leader.
    previous_timestamp_ms: Option<u64>,
}

impl Clock {
    pub(super) fn advance(&mut self, timestamp_ms: u64, rules: RulesVersion) {
        let get_slewed_ms = |uptime_ms: u64| uptime_ms - uptime_ms / SLEW_DIVISOR;
        let previous_slewed_ms = get_slewed_ms(self.uptime_ms);
        let previous_ms = self.previous_timestamp_ms.unwrap_or(timestamp_ms);
        let gap_ms = timestamp_ms.abs_diff(previous_ms);
        if gap_ms > MAX_WORKING_GAP_MS || timestamp_ms >= previous_ms {
            self.previous_timestamp_ms = Some(timestamp_ms);
            self.uptime_ms += if gap_ms > MAX_WORKING_GAP_MS { 0 } else { gap_ms };
        }
        if rules >= RulesVersion::V3 {
            self.time_ms += get_slewed_ms(self.uptime_ms) - previous_slewed_ms;
        }
        self.time_ms = self.time_ms.max(timestamp_ms);
    }

    /// Excludes the time until the next command from `uptime_ms`.
    pub(super) fn mark_outage(&mut self) {
        self.previous_timestamp_ms = None;
    }
}
