//! Ledger time.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::market::DAY_MS;

use super::RulesVersion;

/// The longest that a working ledger goes without a command.
pub const TICK_INTERVAL_MS: u64 = 500;
/// A longer gap between two commands is an outage.
pub(super) const MAX_WORKING_GAP_MS: u64 = 3 * TICK_INTERVAL_MS;
/// While ledger time is ahead of the nodes' clocks, it runs slower than uptime by this fraction. If it stopped instead,
/// so would every deadline that counts in it.
const SLEW_DIVISOR: u64 = 100;
/// The most that unmeasured outages add to ledger time while it is ahead of the nodes' clocks. Without a limit, machines
/// that boot with wrong clocks would advance ledger time, and the payments with it, without bound.
const MAX_OUTAGE_ADVANCE_MS: u64 = 3_600_000;
/// Under [`RulesVersion::V5`], a larger difference of the stamps across a reboot of every machine may be a clock error.
/// It is also the limit that replaces [`MAX_OUTAGE_ADVANCE_MS`], which still bounds each estimate from a wrong clock.
const MAX_UNMEASURED_OUTAGE_MS: u64 = 3 * DAY_MS;
/// A larger forward step of the stamps, beyond the measured time, is not trusted at once: payments cannot move back.
const MAX_TRUSTED_STEP_MS: u64 = 3_600_000;
/// The uptime for which such a step must persist. It may be a correction, as after the pause of a virtual machine.
const STEP_CONFIRMATION_MS: u64 = 3_600_000;
/// Under [`RulesVersion::V5`], a step must persist that long for each of its days, up to this. So the more escrow it would
/// pay out, the more time the operators have to correct it.
const MAX_STEP_CONFIRMATION_MS: u64 = 7 * DAY_MS;

// One gap that counts as uptime must not make a provider offline.
const _: () = assert!(2 * MAX_WORKING_GAP_MS < super::HEARTBEAT_TIMEOUT_MS);

/// Two clocks that commands advance. Neither ever decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Clock {
    /// At least the highest timestamp so far, in milliseconds since the Unix epoch. Records carry it.
    pub time_ms: u64,
    /// The total time during which the ledger was working. Providers' deadlines use it.
    pub uptime_ms: u64,
    previous_command: PreviousCommand,
}

/// The first two variants are encoded like the `Option<u64>` that earlier releases stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
enum PreviousCommand {
    /// There is none, or the leader has changed under rules before [`RulesVersion::V4`].
    #[default]
    Unknown,
    BeforeV4 {
        timestamp_ms: u64,
    },
    SinceV4 {
        timestamp_ms: u64,
        has_leader_changed: bool,
        /// The used part of the limit on unmeasured outages. It decreases by the uptime that slewing omits from ledger time.
        outage_advance_ms: u64,
        /// The uptime since which the stamps have been more than [`MAX_TRUSTED_STEP_MS`] ahead of ledger time.
        step_uptime_ms: Option<u64>,
    },
}

impl Clock {
    /// `elapsed_ms` is the measured time since the previous command. It is `None` if every machine has rebooted.
    pub(super) fn advance(&mut self, timestamp_ms: u64, elapsed_ms: Option<u64>, rules: RulesVersion) {
        let (previous_ms, has_leader_changed, outage_advance_ms) = match self.previous_command {
            PreviousCommand::Unknown => (timestamp_ms, false, 0),
            PreviousCommand::BeforeV4 { timestamp_ms } => (timestamp_ms, false, 0),
            PreviousCommand::SinceV4 { timestamp_ms, has_leader_changed, outage_advance_ms, .. } => {
                (timestamp_ms, has_leader_changed, outage_advance_ms)
            }
        };
        let (gap_ms, forward_ms) = (timestamp_ms.abs_diff(previous_ms), timestamp_ms.saturating_sub(previous_ms));
        let is_outage = has_leader_changed || gap_ms.max(elapsed_ms.unwrap_or(0)) > MAX_WORKING_GAP_MS;
        let (working_ms, latest_ms) =
            if is_outage { (0, timestamp_ms) } else { (forward_ms, timestamp_ms.max(previous_ms)) };
        let slew_ms = (self.uptime_ms + working_ms) / SLEW_DIVISOR - self.uptime_ms / SLEW_DIVISOR;
        self.uptime_ms += working_ms;
        if rules >= RulesVersion::V3 {
            self.time_ms = self.time_ms.saturating_add(working_ms - slew_ms);
        }
        // Providers extrapolate ledger time while they cannot read it, so it must also pass during an outage.
        self.time_ms = self.time_ms.saturating_add(elapsed_ms.filter(|_| is_outage).unwrap_or(0));
        // If the clocks were set back during a reboot, the outage's length is unknown. An overestimate is downtime, which
        // shortens no deadline, whereas an underestimate leaves the providers' receipts post-dated.
        let (is_v5, is_plausible) = (rules >= RulesVersion::V5, (1..=MAX_UNMEASURED_OUTAGE_MS).contains(&forward_ms));
        let unmeasured_ms = match has_leader_changed && elapsed_ms.is_none() {
            true if is_v5 && !is_plausible => gap_ms.min(MAX_OUTAGE_ADVANCE_MS),
            true => gap_ms,
            false => 0,
        };
        let outage_end_ms = self.time_ms.saturating_add(unmeasured_ms);
        // The lead of an earlier error does not raise the limit for the next one.
        let step_ms = timestamp_ms.saturating_sub(self.time_ms.min(previous_ms));
        let is_step_trusted = elapsed_ms.is_none() && (!is_v5 || step_ms <= MAX_UNMEASURED_OUTAGE_MS);
        let step_uptime_ms = self.find_untrusted_step(timestamp_ms, rules).filter(|_| !is_step_trusted);
        if step_uptime_ms.is_none() {
            self.time_ms = self.time_ms.max(timestamp_ms);
        }
        self.previous_command = if rules >= RulesVersion::V4 {
            let used_ms = outage_advance_ms.saturating_sub(slew_ms);
            let max_advance_ms = if is_v5 { MAX_UNMEASURED_OUTAGE_MS } else { MAX_OUTAGE_ADVANCE_MS };
            let advance_ms = outage_end_ms.saturating_sub(self.time_ms).min(max_advance_ms - used_ms);
            self.time_ms += advance_ms;
            let outage_advance_ms = used_ms + advance_ms;
            PreviousCommand::SinceV4 {
                timestamp_ms: latest_ms,
                has_leader_changed: false,
                outage_advance_ms,
                step_uptime_ms,
            }
        } else {
            PreviousCommand::BeforeV4 { timestamp_ms: latest_ms }
        };
    }

    /// Returns the uptime at which the stamps stepped far ahead of ledger time, unless that has lasted long enough.
    fn find_untrusted_step(&self, timestamp_ms: u64, rules: RulesVersion) -> Option<u64> {
        let PreviousCommand::SinceV4 { step_uptime_ms, .. } = self.previous_command else { return None };
        let step_uptime_ms = step_uptime_ms.unwrap_or(self.uptime_ms);
        let step_ms = timestamp_ms.saturating_sub(self.time_ms);
        let day_count = if rules >= RulesVersion::V5 { (step_ms / DAY_MS).max(1) } else { 1 };
        let confirmation_ms = day_count.saturating_mul(STEP_CONFIRMATION_MS).min(MAX_STEP_CONFIRMATION_MS);
        (step_ms > MAX_TRUSTED_STEP_MS && self.uptime_ms - step_uptime_ms < confirmation_ms).then_some(step_uptime_ms)
    }

    /// Returns by how much the latest stamp is ahead of ledger time, if that step is not trusted yet, and otherwise 0.
    pub fn get_untrusted_step_ms(&self) -> u64 {
        match self.previous_command {
            PreviousCommand::SinceV4 { timestamp_ms, step_uptime_ms: Some(_), .. } => {
                timestamp_ms.saturating_sub(self.time_ms)
            }
            _ => 0,
        }
    }

    /// Advances ledger time to the latest stamp without waiting for a confirmation.
    pub(super) fn trust_step(&mut self) {
        self.time_ms += self.get_untrusted_step_ms();
        if let PreviousCommand::SinceV4 { step_uptime_ms, .. } = &mut self.previous_command {
            *step_uptime_ms = None;
        }
    }

    /// Excludes the time until the next command from `uptime_ms`.
    pub(super) fn mark_outage(&mut self) {
        match &mut self.previous_command {
            PreviousCommand::SinceV4 { has_leader_changed, .. } => *has_leader_changed = true,
            previous_command => *previous_command = PreviousCommand::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{decode, encode};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const START_MS: u64 = 1_000_000_000_000;
    const MINUTE_MS: u64 = 60_000;
    const YEAR_MS: u64 = 365 * 24 * 60 * MINUTE_MS;

    /// Returns a clock whose first command was stamped `lead_ms` after `START_MS`, and whose second at `START_MS`.
    fn create_leading_clock(lead_ms: u64) -> Clock {
        let mut clock = Clock::default();
        clock.advance(START_MS + lead_ms, None, RulesVersion::V4);
        clock.advance(START_MS, None, RulesVersion::V4);
        clock
    }

    #[test]
    fn large_step_across_a_measured_outage_counts_only_after_an_hour_of_uptime() {
        for (wrong_minutes, expected_lead_ms) in [(59, 0), (61, YEAR_MS)] {
            let mut clock = create_leading_clock(0);
            clock.mark_outage();
            clock.advance(START_MS + MINUTE_MS + YEAR_MS, Some(MINUTE_MS), RulesVersion::V4);
            assert_eq!(clock.time_ms, START_MS + MINUTE_MS);
            let end_ms = START_MS + (1 + wrong_minutes) * MINUTE_MS;
            for real_ms in (START_MS + MINUTE_MS..=end_ms).step_by(TICK_INTERVAL_MS as usize).skip(1) {
                clock.advance(real_ms + YEAR_MS, Some(TICK_INTERVAL_MS), RulesVersion::V4);
            }
            clock.advance(end_ms, Some(0), RulesVersion::V4);
            assert_eq!(clock.time_ms, end_ms + expected_lead_ms, "{wrong_minutes} minutes");
        }
        let mut clock = create_leading_clock(0);
        clock.mark_outage();
        clock.advance(START_MS + YEAR_MS, Some(YEAR_MS), RulesVersion::V4);
        assert_eq!(clock.time_ms, START_MS + YEAR_MS);
    }

    #[test]
    fn alternating_clocks_keep_ledger_time_within_the_limit_of_the_fastest_one() {
        for (seed, offset_ms) in [100, 5000, 10 * MINUTE_MS, YEAR_MS].into_iter().enumerate() {
            let (mut random, mut clock) = (StdRng::seed_from_u64(seed as u64), Clock::default());
            for real_ms in (START_MS..).step_by(TICK_INTERVAL_MS as usize).take(100_000) {
                if random.random_bool(0.1) {
                    clock.mark_outage();
                }
                let previous_ms = clock.time_ms;
                clock.advance(real_ms + offset_ms * u64::from(random.random_bool(0.3)), None, RulesVersion::V4);
                let max_time_ms = real_ms + offset_ms + MAX_OUTAGE_ADVANCE_MS;
                assert!((previous_ms..=max_time_ms).contains(&clock.time_ms), "offset_ms {offset_ms}: {clock:?}");
            }
        }
    }

    #[test]
    fn outage_advances_ledger_time_by_its_length_whatever_the_lead() {
        for lead_ms in [0, 10_000, 10 * MINUTE_MS, YEAR_MS] {
            for (has_leader_changed, elapsed_ms) in [(false, Some(40_000)), (true, Some(40_000)), (true, None)] {
                let mut clock = create_leading_clock(lead_ms);
                if has_leader_changed {
                    clock.mark_outage();
                }
                clock.advance(START_MS + 40_000, elapsed_ms, RulesVersion::V4);
                assert_eq!((clock.time_ms, clock.uptime_ms), (START_MS + lead_ms + 40_000, 0), "lead_ms {lead_ms}");
            }
        }
    }

    #[test]
    fn measured_outage_advances_ledger_time_by_its_length_whatever_the_correction() {
        for outage_ms in [2000, 40_000, 3 * MAX_OUTAGE_ADVANCE_MS] {
            for correction_ms in [0, outage_ms / 2, outage_ms, 3 * outage_ms / 2, YEAR_MS] {
                for has_leader_changed in [false, true] {
                    let mut clock = create_leading_clock(YEAR_MS);
                    if has_leader_changed {
                        clock.mark_outage();
                    }
                    clock.advance(START_MS + outage_ms - correction_ms, Some(outage_ms), RulesVersion::V4);
                    let expected = (START_MS + YEAR_MS + outage_ms, 0);
                    assert_eq!((clock.time_ms, clock.uptime_ms), expected, "correction_ms {correction_ms}");
                }
            }
        }
    }

    #[test]
    fn with_measurements_steps_and_elections_keep_ledger_time_behind_the_fastest_clock_and_lose_no_time() {
        for (seed, offset_ms) in [5000, 10 * MINUTE_MS, YEAR_MS].into_iter().enumerate() {
            let (mut random, mut clock) = (StdRng::seed_from_u64(seed as u64), create_leading_clock(0));
            let mut real_ms = START_MS;
            for _ in 0..100_000 {
                if random.random_bool(0.1) {
                    clock.mark_outage();
                }
                let max_elapsed_ms = if random.random_bool(0.1) { 60_000 } else { 600 };
                let elapsed_ms = random.random_range(0..max_elapsed_ms);
                real_ms += elapsed_ms;
                let (previous, timestamp_ms) = (clock, real_ms + offset_ms * u64::from(random.random_bool(0.3)));
                clock.advance(timestamp_ms, Some(elapsed_ms), RulesVersion::V4);
                let min_time_ms = previous.time_ms + elapsed_ms - elapsed_ms.div_ceil(SLEW_DIVISOR);
                assert!((min_time_ms..=real_ms + offset_ms).contains(&clock.time_ms), "{previous:?} to {clock:?}");
                assert!(clock.uptime_ms - previous.uptime_ms <= elapsed_ms, "{previous:?} to {clock:?}");
            }
        }
    }

    #[test]
    fn outage_in_which_the_clocks_are_set_back_advances_ledger_time_by_at_least_its_length() {
        let mut clock = Clock::default();
        clock.advance(START_MS + 10 * MINUTE_MS, None, RulesVersion::V4);
        clock.mark_outage();
        clock.advance(START_MS + 40_000, None, RulesVersion::V4);
        assert!(clock.time_ms >= START_MS + 10 * MINUTE_MS + 40_000 && clock.uptime_ms == 0, "{clock:?}");
    }

    #[test]
    fn uptime_renews_the_limit_on_outages() {
        let (mut clock, mut timestamp_ms) = (create_leading_clock(YEAR_MS), START_MS + 2 * MAX_OUTAGE_ADVANCE_MS);
        clock.mark_outage();
        clock.advance(timestamp_ms, None, RulesVersion::V4);
        assert_eq!(clock.time_ms, START_MS + YEAR_MS + MAX_OUTAGE_ADVANCE_MS);
        for _ in 0..4000 {
            timestamp_ms += 1000;
            clock.advance(timestamp_ms, None, RulesVersion::V4);
        }
        let previous_ms = clock.time_ms;
        clock.mark_outage();
        clock.advance(timestamp_ms + MINUTE_MS, None, RulesVersion::V4);
        assert_eq!(clock.time_ms - previous_ms, 40_000);
    }

    /// Applies an idle ledger's ticks for `duration_ms`, stamped `offset_ms` after the real time.
    fn run_ticks(clock: &mut Clock, real_ms: &mut u64, duration_ms: u64, offset_ms: u64) {
        for _ in 0..duration_ms / 1000 {
            *real_ms += 1000;
            clock.advance(*real_ms + offset_ms, Some(1000), RulesVersion::V5);
        }
    }

    fn reboot_machines(clock: &mut Clock, timestamp_ms: u64) {
        clock.mark_outage();
        clock.advance(timestamp_ms, None, RulesVersion::V5);
    }

    #[test]
    fn step_across_a_reboot_counts_after_an_hour_for_each_of_its_days() {
        for (day_count, hour_count) in [(4, 3), (30, 29), (400, 168)] {
            let (mut clock, mut real_ms, offset_ms) = (create_leading_clock(0), START_MS, day_count * DAY_MS);
            reboot_machines(&mut clock, real_ms + offset_ms);
            run_ticks(&mut clock, &mut real_ms, hour_count * 60 * MINUTE_MS - MINUTE_MS, offset_ms);
            // Another reboot does not confirm the step.
            reboot_machines(&mut clock, real_ms + offset_ms);
            assert!(clock.time_ms <= real_ms + MAX_OUTAGE_ADVANCE_MS, "{day_count} days: {clock:?}");
            assert_eq!(clock.get_untrusted_step_ms(), real_ms + offset_ms - clock.time_ms);

            let (mut corrected_clock, mut corrected_ms) = (clock, real_ms);
            run_ticks(&mut corrected_clock, &mut corrected_ms, MINUTE_MS, 0);
            assert!((corrected_ms..=corrected_ms + MAX_OUTAGE_ADVANCE_MS).contains(&corrected_clock.time_ms));
            run_ticks(&mut clock, &mut real_ms, 2 * MINUTE_MS, offset_ms);
            assert_eq!((clock.time_ms, clock.get_untrusted_step_ms()), (real_ms + offset_ms, 0), "{day_count} days");
        }
    }

    #[test]
    fn outage_of_up_to_three_days_with_a_reboot_advances_ledger_time_by_its_length_whatever_the_lead() {
        for lead_ms in [0, 10 * MINUTE_MS, 5 * 60 * MINUTE_MS, YEAR_MS] {
            for outage_ms in [40_000, 2 * 60 * MINUTE_MS, 3 * DAY_MS] {
                let mut clock = create_leading_clock(lead_ms);
                reboot_machines(&mut clock, START_MS + outage_ms);
                assert_eq!(clock.time_ms, START_MS + lead_ms + outage_ms, "lead_ms {lead_ms}, outage_ms {outage_ms}");
            }
        }
    }

    #[test]
    fn reboots_with_brief_clock_errors_of_any_size_advance_ledger_time_by_a_bounded_amount() {
        for seed in 0..50 {
            let (mut random, mut clock, mut real_ms) = (StdRng::seed_from_u64(seed), create_leading_clock(0), START_MS);
            for _ in 0..100 {
                let offset_ms = random.random_range(0..YEAR_MS) >> random.random_range(0..20);
                real_ms += random.random_range(0..10 * MINUTE_MS);
                reboot_machines(&mut clock, real_ms + offset_ms);
                run_ticks(&mut clock, &mut real_ms, random.random_range(0..5 * MINUTE_MS), offset_ms);
                let previous_ms = clock.time_ms;
                run_ticks(&mut clock, &mut real_ms, 5000, 0);
                assert!(clock.time_ms >= real_ms && clock.time_ms <= previous_ms + 5000, "seed {seed}: {clock:?}");
                assert!(clock.time_ms <= real_ms + 3 * MAX_UNMEASURED_OUTAGE_MS, "seed {seed}: {clock:?}");
            }
        }
    }

    #[test]
    fn clock_of_an_earlier_release_decodes_and_continues() {
        for (previous_timestamp_ms, expected_uptime_ms) in [(Some(START_MS), 507), (None, 7)] {
            let mut clock: Clock = decode(&encode(&(START_MS, 7u64, previous_timestamp_ms))).unwrap();
            clock.advance(START_MS + 500, None, RulesVersion::V4);
            assert_eq!((clock.time_ms, clock.uptime_ms), (START_MS + 500, expected_uptime_ms));
        }
    }

    #[test]
    fn time_stops_at_the_largest_timestamp() {
        let mut clock = Clock::default();
        for timestamp_ms in [u64::MAX, 0, 1000] {
            clock.advance(timestamp_ms, None, RulesVersion::V4);
        }
        assert_eq!(clock.time_ms, u64::MAX);
    }
}
