//! A provider's machine: its disk and clock, and the process that runs on them.

use bucketlog_ledger::state::Command;
use bucketlog_proof::BatchPosition;
use bucketlog_proof::recovery::RecoveryOperation;
use bucketlog_protocol::DiskSpace;
use bucketlog_protocol::{Losses, ShardConfig};

use crate::cpu::CpuCosts;
use crate::disk::{Image, JournalRecord, SharedDisk};
use crate::environment::{Environment, Event, ProviderEvent};
use crate::ledger::LedgerNode;
use crate::packet::{Envelope, Node, Outgoing};
use crate::process::Process;

const TICK_INTERVAL_US: u64 = 100_000;
const HEARTBEAT_INTERVAL_TICKS: u64 = 10;

/// Properties of a machine that faults change.
#[derive(Clone, Copy, Debug)]
pub struct MachineConditions {
    pub clock_offset_ms: i64,
    pub max_sync_delay_us: u64,
    /// The age that a ledger record reaches before the feed delivers it.
    pub feed_lag_ms: u64,
    pub cpu: CpuCosts,
}

impl Default for MachineConditions {
    fn default() -> Self {
        Self { clock_offset_ms: 0, max_sync_delay_us: 1_000, feed_lag_ms: 0, cpu: CpuCosts::default() }
    }
}

pub struct Provider {
    pub disk: SharedDisk,
    pub conditions: MachineConditions,
    /// `None` while the machine is off or waits for the ledger to register an incarnation.
    pub process: Option<Process>,
    /// A paused process handles nothing, and finds its input waiting when it resumes.
    pub is_paused: bool,
    /// True if a registration is not followed by a heartbeat at once, as when the process is killed between them.
    pub skips_first_heartbeat: bool,
    index: usize,
    config: ShardConfig,
    is_powered: bool,
    /// True from the detection of lost disk state until the next incarnation is registered.
    needs_incarnation: bool,
    /// True if the registration may keep the disk's votes, because no loss of its own records is known.
    may_be_intact: bool,
    boot_count: u32,
    tick_count: u64,
    /// The shard's deadline for which a step is scheduled.
    scheduled_step_us: Option<u64>,
    /// The end of the latest step.
    busy_until_us: u64,
}

impl Provider {
    pub(crate) fn new(index: usize, config: ShardConfig, env: &mut Environment) -> Self {
        let delay_us = env.random.draw_below(TICK_INTERVAL_US);
        env.schedule_event(delay_us, Event::Provider(index, ProviderEvent::Tick));
        Self {
            disk: SharedDisk::create(),
            conditions: MachineConditions::default(),
            process: None,
            is_paused: false,
            skips_first_heartbeat: false,
            index,
            config,
            is_powered: false,
            needs_incarnation: true,
            may_be_intact: false,
            boot_count: 0,
            tick_count: 0,
            scheduled_step_us: None,
            busy_until_us: 0,
        }
    }

    /// Returns a copy of what is durable now.
    pub fn create_backup(&self) -> Image {
        self.disk.0.borrow_mut().create_backup()
    }

    /// Stops the process. The disk keeps a random prefix of its unsynced records, most often none.
    pub(crate) fn cut_power(&mut self, env: &mut Environment) {
        (self.process, self.is_powered, self.is_paused) = (None, false, false);
        env.boot_ids.remove(&self.index);
        let count_kept = |count| if env.random.draw_bool(0.6) { 0 } else { env.random.draw_below(count + 1) };
        self.disk.lose_power(count_kept);
    }

    /// Makes the next start register a new incarnation.
    pub(crate) fn detect_disk_loss(&mut self) {
        (self.needs_incarnation, self.may_be_intact) = (true, false);
    }

    /// Like [`Self::detect_disk_loss`], for a disk that another one has superseded.
    pub(crate) fn detect_superseded_disk(&mut self) {
        (self.needs_incarnation, self.may_be_intact) = (true, true);
    }

    pub(crate) fn power_on(&mut self, ledger: &mut LedgerNode, env: &mut Environment) {
        self.is_powered = true;
        if self.process.is_some() || (self.needs_incarnation && !self.can_reach_ledger(ledger, env)) {
            return;
        }
        if std::mem::take(&mut self.needs_incarnation) {
            self.register_incarnation(ledger, env);
        }
        self.boot_count += 1;
        env.boot_ids.insert(self.index, self.boot_count);
        self.process = Some(Process::start(self.index, self.boot_count, self.config.clone(), self.disk.clone(), env));
        self.schedule_step(0, env);
    }

    fn register_incarnation(&mut self, ledger: &mut LedgerNode, env: &mut Environment) {
        let (provider, mut disk) = (env.topology.get_provider_id(self.index), self.disk.0.borrow_mut());
        let incarnation = ledger.register_incarnation(provider, env);
        let image = &disk.current;
        let last_incarnations = image.losses.list_last_incarnations(Some(image.incarnation));
        let (position, later) = ledger.get_positions(&provider, last_incarnations);
        let kept =
            image.losses.clone().to_successor(incarnation, position, later, |position| image.covers_position(position));
        let losses = kept.filter(|_| self.may_be_intact).unwrap_or(Losses::from_total_loss(incarnation));
        let intact_incarnation = losses.intact_incarnation.unwrap_or(incarnation);
        let declaration = RecoveryOperation::DeclareIncarnation { incarnation, intact_incarnation };
        let is_declared =
            ledger.apply_command(&Command::Recovery { sender: provider, operation: declaration }, env).is_some();
        let journal_sequence =
            disk.append_record(JournalRecord::Incarnation(incarnation, Losses { is_declared, ..losses }.into()));
        disk.complete_sync(journal_sequence);
        // A real provider holds its first signature until the ledger has a position.
        let position = BatchPosition { incarnation, boot_id: self.boot_count + 1, journal_sequence };
        if !self.skips_first_heartbeat {
            ledger.post_heartbeat(provider, position, env);
        }
    }

    pub(crate) fn handle_envelope(&mut self, envelope: Envelope, env: &mut Environment) {
        if let Some(process) = &mut self.process {
            process.received.push(envelope);
            let delay_us = env.random.draw_below(200);
            self.schedule_step(delay_us, env);
        }
    }

    /// Returns the packets to send.
    /// Returns what the provider announces on its links, or `None` if it answers no connection attempt.
    pub(crate) fn get_disk_space(&self) -> Option<DiskSpace> {
        self.process.as_ref().map(|_| DiskSpace::from_storage(&self.disk))
    }

    /// `disk_spaces` has each provider's [`Self::get_disk_space`].
    pub(crate) fn handle_event(
        &mut self,
        event: ProviderEvent,
        disk_spaces: &[Option<DiskSpace>],
        ledger: &mut LedgerNode,
        env: &mut Environment,
    ) -> Vec<Outgoing> {
        match event {
            ProviderEvent::Step => self.scheduled_step_us = self.scheduled_step_us.filter(|time| *time > env.now_us),
            ProviderEvent::Tick => self.handle_tick(disk_spaces, ledger, env),
            ProviderEvent::Feed => {}
            ProviderEvent::SyncCompleted { boot_id, sequence } => {
                if let Some(process) = self.process.as_mut().filter(|process| process.boot_id == boot_id) {
                    process.is_syncing = false;
                    self.disk.0.borrow_mut().complete_sync(sequence);
                }
            }
        }
        if self.busy_until_us > env.now_us {
            self.schedule_step(self.busy_until_us - env.now_us, env);
            return Vec::new();
        }
        let can_reach_ledger = self.can_reach_ledger(ledger, env);
        let Some(process) = self.process.as_mut().filter(|_| !self.is_paused) else { return Vec::new() };
        if can_reach_ledger {
            process.read_feed(ledger, self.conditions.feed_lag_ms, env);
        }
        if process.has_lost_state {
            self.cut_power(env);
            self.detect_disk_loss();
            self.power_on(ledger, env);
            return Vec::new();
        }
        let input_cost_us = self.conditions.cpu.get_input_cost_us(&process.received);
        let mut envelopes = process.run_step(self.conditions, env);
        let cost_us = input_cost_us + self.conditions.cpu.get_output_cost_us(&envelopes);
        envelopes.iter_mut().for_each(|outgoing| outgoing.hold_us += cost_us);
        self.busy_until_us = env.now_us + cost_us;
        process.admission.record_step(cost_us);
        if let Some(deadline_us) = process.shard.get_deadline_us() {
            self.schedule_step(deadline_us.saturating_sub(env.now_us).max(1), env);
        }
        envelopes
    }

    fn handle_tick(&mut self, disk_spaces: &[Option<DiskSpace>], ledger: &mut LedgerNode, env: &mut Environment) {
        env.schedule_event(TICK_INTERVAL_US, Event::Provider(self.index, ProviderEvent::Tick));
        if self.is_powered {
            self.power_on(ledger, env);
        }
        let can_reach_ledger = self.can_reach_ledger(ledger, env);
        let Some(process) = self.process.as_mut().filter(|_| !self.is_paused) else { return };
        process.poll_links(disk_spaces, can_reach_ledger, env);
        self.tick_count += 1;
        if self.tick_count.is_multiple_of(HEARTBEAT_INTERVAL_TICKS) {
            let mut disk = self.disk.0.borrow_mut();
            disk.requested_sequence = disk.current.sequence;
            drop(disk);
            if can_reach_ledger {
                ledger.post_heartbeat(env.topology.get_provider_id(self.index), process.get_position(), env);
                let image = &self.disk.0.borrow().current;
                let is_current = process.shard.get_statistics().lagging_bucket_count == 0
                    && image.buckets.values().all(|stored| stored.state.info.incarnation >= image.incarnation)
                    && process.is_feed_current(ledger);
                ledger.answer_challenges(env.topology.get_provider_id(self.index), image, is_current, env);
            }
        }
    }

    fn can_reach_ledger(&self, ledger: &LedgerNode, env: &Environment) -> bool {
        ledger.is_available && env.network.is_connected(Node::Provider(self.index), Node::Ledger)
    }

    fn schedule_step(&mut self, delay_us: u64, env: &mut Environment) {
        if self.scheduled_step_us.is_none_or(|time_us| env.now_us + delay_us < time_us) {
            self.scheduled_step_us = Some(env.now_us + delay_us);
            env.schedule_event(delay_us, Event::Provider(self.index, ProviderEvent::Step));
        }
    }
}
