//! Fault schedules and their CSV form.

use std::fmt;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::ValueEnum;

use crate::node::discard::Discard;
use crate::node::steps::Step;
use crate::options::MAX_DURATION;
use crate::table::{Columns, Row, read_table};

const COLUMNS: Columns = Columns { required: &["time_ms", "action", "target"], optional: &["argument"] };
const MAX_DELAY_MS: u64 = 60_000;
const MAX_CLOCK_OFFSET_MS: i64 = 10 * 365 * 86_400_000;
const MAX_FLIPPED_BITS: u32 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum NodeName {
    Provider(usize),
    Ledger(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Node(NodeName),
    /// The Raft leader when a fault begins. An action that ends a fault applies to the nodes chosen that way.
    LedgerLeader,
}

/// The traffic that an isolated node loses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Isolation {
    Both,
    Inbound,
    Outbound,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Kill,
    Start,
    Pause,
    /// Delays the rest of the schedule until the provider has stopped itself at this step of a migration.
    PauseAt(Step),
    Resume,
    /// Kills the node and discards its unsynced writes: all of them, or a random half of the sectors if `is_torn`.
    PowerLoss {
        is_torn: bool,
    },
    WipeDisk,
    SnapshotDisk,
    RestoreDisk,
    FlipBits {
        bit_count: u32,
    },
    FillDisk,
    /// Makes every sync fail with `EIO`.
    FailSync,
    /// Makes every sync succeed without making anything durable, which is outside the fault model.
    SkipSync,
    Isolate(Isolation),
    Delay {
        delay_ms: u64,
    },
    /// Makes every sync take this much longer.
    DelaySync {
        delay_ms: u64,
    },
    /// Ends `Isolate`, `Delay`, `DelaySync`, `FillDisk`, `FailSync` and `SkipSync`.
    Heal,
    ClockOffset {
        offset_ms: i64,
    },
    Withhold,
    Equivocate,
    /// Flips one bit in each blob that the provider sends to its peers.
    Corrupt,
    /// Flips one bit in each range that a peer copies from the provider.
    CorruptCopies,
    DropBlobs(Discard),
    /// Tries to fetch each dropped blob from a peer when it is asked for. Without `DropBlobs`, all are dropped.
    Outsource,
    /// Votes, but passes on no co-signature.
    SkipCosigning,
    /// Adds `SkipCosigning` and `Outsource` to `DropBlobs`, and reports each blob that no peer supplies as undelivered.
    Evade,
    /// Delays the rest of the schedule until a challenge has evicted the provider and its buckets are repaired.
    AwaitEviction {
        timeout_ms: u64,
    },
    /// Ends `Withhold` and the misbehaviors after it. Dropped blobs are back.
    Behave,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    pub time_ms: u64,
    pub action: Action,
    pub target: Target,
}

impl Fault {
    pub fn new(time_ms: u64, action: Action, node: NodeName) -> Self {
        Self { time_ms, action, target: Target::Node(node) }
    }

    pub fn may_affect(&self, node: NodeName) -> bool {
        self.target == Target::Node(node)
            || (self.target == Target::LedgerLeader && matches!(node, NodeName::Ledger(_)))
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Provider(index) => write!(formatter, "provider-{index}"),
            Self::Ledger(index) => write!(formatter, "ledger-{index}"),
        }
    }
}

impl FromStr for Target {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('-').map(|(role, index)| (role, index, index.parse())) {
            Some(("ledger", "leader", _)) => Ok(Self::LedgerLeader),
            Some(("ledger", _, Ok(index))) => Ok(Self::Node(NodeName::Ledger(index))),
            Some(("provider", _, Ok(index))) => Ok(Self::Node(NodeName::Provider(index))),
            _ => Err("expected provider-N, ledger-N or ledger-leader"),
        }
    }
}

/// Reads a schedule for a cluster that consists of `nodes`.
pub fn read_schedule(path: &Path, nodes: &[NodeName]) -> Result<Vec<Fault>> {
    read_table(path, &COLUMNS, |row| parse_fault(row, nodes))
}

fn parse_fault(row: &Row, nodes: &[NodeName]) -> Result<Fault> {
    let fault =
        Fault { time_ms: row.parse_field("time_ms")?, action: parse_action(row)?, target: row.parse_field("target")? };
    let max_time_ms = MAX_DURATION.as_millis() as u64;
    ensure!(fault.time_ms <= max_time_ms, "time_ms {} exceeds the limit of {max_time_ms}", fault.time_ms);
    let node = nodes.iter().find(|node| fault.may_affect(**node));
    let node =
        node.with_context(|| format!("the cluster has no {}; nodes are numbered from 0", row.get_text("target")))?;
    if let (
        Action::Withhold
        | Action::Equivocate
        | Action::Corrupt
        | Action::CorruptCopies
        | Action::PauseAt(_)
        | Action::Behave
        | Action::DropBlobs(_)
        | Action::Outsource
        | Action::SkipCosigning,
        NodeName::Ledger(_),
    ) = (fault.action, node)
    {
        bail!("{} applies only to providers, because the ledger is trusted", row.get_text("action"));
    }
    Ok(fault)
}

pub(super) fn parse_action(row: &Row) -> Result<Action> {
    let name: String = row.parse_field("action")?;
    let argument = row.get_text("argument").to_ascii_lowercase();
    Ok(match name.as_str() {
        "kill" => Action::Kill,
        "start" => Action::Start,
        "pause" => Action::Pause,
        "pause_at" => Action::PauseAt(Step::from_str(&argument, true).map_err(|_| {
            let names = Step::value_variants().iter().filter_map(Step::to_possible_value);
            let names: Vec<_> = names.map(|value| value.get_name().to_owned()).collect();
            anyhow!("invalid argument {argument:?} of pause_at: expected one of {}", names.join(", "))
        })?),
        "resume" => Action::Resume,
        "power_loss" => match argument.as_str() {
            "" | "torn" => Action::PowerLoss { is_torn: !argument.is_empty() },
            _ => bail!("invalid argument {argument:?} of power_loss: expected nothing or torn"),
        },
        "wipe_disk" => Action::WipeDisk,
        "snapshot_disk" => Action::SnapshotDisk,
        "restore_disk" => Action::RestoreDisk,
        "flip_bits" => {
            let bit_count = row.parse_optional_field("argument")?.unwrap_or(1);
            ensure!(bit_count <= MAX_FLIPPED_BITS, "bit count {bit_count} exceeds the limit of {MAX_FLIPPED_BITS}");
            Action::FlipBits { bit_count }
        }
        "fill_disk" => Action::FillDisk,
        "fail_sync" => Action::FailSync,
        "skip_sync" => Action::SkipSync,
        "isolate" => Action::Isolate(match argument.as_str() {
            "" | "both" => Isolation::Both,
            "inbound" => Isolation::Inbound,
            "outbound" => Isolation::Outbound,
            _ => bail!("invalid argument {argument:?} of isolate: expected nothing, both, inbound or outbound"),
        }),
        "delay" | "delay_sync" => {
            let delay_ms = row.parse_field("argument")?;
            ensure!(delay_ms <= MAX_DELAY_MS, "delay {delay_ms} ms exceeds the limit of {MAX_DELAY_MS} ms");
            if name == "delay" { Action::Delay { delay_ms } } else { Action::DelaySync { delay_ms } }
        }
        "heal" => Action::Heal,
        "clock_offset" => {
            let offset_ms = row.parse_field("argument")?;
            let is_valid = (-MAX_CLOCK_OFFSET_MS..=MAX_CLOCK_OFFSET_MS).contains(&offset_ms);
            ensure!(is_valid, "clock offset {offset_ms} ms exceeds the limit of {MAX_CLOCK_OFFSET_MS} ms");
            Action::ClockOffset { offset_ms }
        }
        "withhold" => Action::Withhold,
        "equivocate" => Action::Equivocate,
        "corrupt" => Action::Corrupt,
        "corrupt_copies" => Action::CorruptCopies,
        "behave" => Action::Behave,
        "drop_blobs" | "drop_old_blobs" => {
            let fraction = row.parse_optional_field("argument")?.unwrap_or(1.0);
            ensure!((0.0..=1.0).contains(&fraction), "fraction {fraction} of {name} is not between 0 and 1");
            Action::DropBlobs(Discard::new(fraction, name == "drop_old_blobs"))
        }
        "outsource" => Action::Outsource,
        "skip_cosigning" => Action::SkipCosigning,
        _ => bail!(
            "unknown action {name:?}: expected kill, start, pause, pause_at, resume, power_loss, wipe_disk, \
             snapshot_disk, restore_disk, flip_bits, fill_disk, fail_sync, skip_sync, isolate, delay, delay_sync, heal, \
             clock_offset, withhold, equivocate, corrupt, corrupt_copies, drop_blobs, drop_old_blobs, outsource, \
             skip_cosigning or behave"
        ),
    })
}

/// Sorts `faults` by time, keeping the order of simultaneous ones, and checks that each restore has a snapshot.
pub fn sort_schedule(faults: &mut [Fault]) -> Result<()> {
    faults.sort_by_key(|fault| fault.time_ms);
    for (index, fault) in faults.iter().enumerate().filter(|(_, fault)| fault.action == Action::RestoreDisk) {
        let is_snapshot = |earlier: &Fault| earlier.action == Action::SnapshotDisk && earlier.target == fault.target;
        let time_ms = fault.time_ms;
        ensure!(
            faults[..index].iter().any(is_snapshot),
            "restore_disk at {time_ms} ms has no earlier snapshot_disk of its target"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::parse_table;

    fn parse_schedule(rows: &str) -> Result<Vec<Fault>> {
        let nodes = [NodeName::Provider(0), NodeName::Provider(1), NodeName::Ledger(0)];
        let text = format!("time_ms,action,target,argument\n{rows}");
        let mut faults = parse_table(&text, &COLUMNS, |row| parse_fault(row, &nodes))?;
        sort_schedule(&mut faults).map(|()| faults)
    }

    #[test]
    fn schedule_is_parsed_and_sorted() {
        let faults = parse_schedule("9,Kill,LEDGER-LEADER\n5,clock_offset,provider-1,-300\n5,isolate,ledger-0,Inbound");
        let expected = [
            Fault::new(5, Action::ClockOffset { offset_ms: -300 }, NodeName::Provider(1)),
            Fault::new(5, Action::Isolate(Isolation::Inbound), NodeName::Ledger(0)),
            Fault { time_ms: 9, action: Action::Kill, target: Target::LedgerLeader },
        ];
        assert_eq!(faults.unwrap(), expected);
    }

    #[test]
    fn invalid_rows_name_the_cause() {
        for (rows, expected) in [
            ("1,kill,provider-2", "line 2: the cluster has no provider-2"),
            ("1,kill,client", "line 2: invalid target"),
            ("1,explode,provider-0", "line 2: unknown action"),
            ("1,delay,provider-0", "line 2: argument is empty"),
            ("1,equivocate,ledger-leader", "line 2: equivocate applies only to providers"),
            ("1,drop_blobs,provider-0,10", "line 2: fraction 10 of drop_blobs is not between 0 and 1"),
            ("2,snapshot_disk,provider-0\n1,restore_disk,provider-0", "restore_disk at 1 ms has no earlier"),
        ] {
            let error = format!("{:#}", parse_schedule(rows).unwrap_err());
            assert!(error.starts_with(expected), "{error}");
        }
    }
}
