//! The faults that are active inside a node process. The harness writes them to a file that the node polls, so they
//! last across restarts.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use super::discard::Discard;
use super::interpose;
use super::steps::Step;

pub const POLL_INTERVAL: Duration = Duration::from_millis(5);

static ACTIVE_STATE: RwLock<FaultState> = RwLock::new(FaultState::HEALTHY);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Behavior {
    Honest,
    Withhold,
    Equivocate,
    Corrupt,
    CorruptCopies,
    SkipCosigning,
    Evade,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultState {
    pub behavior: Behavior,
    pub discard: Option<Discard>,
    pub is_outsourcing: bool,
    pub clock_offset_ms: i64,
    pub delay_ms: u64,
    #[serde(default)]
    pub sync_delay_ms: u64,
    pub is_inbound_blocked: bool,
    pub is_outbound_blocked: bool,
    pub is_disk_full: bool,
    pub is_sync_failing: bool,
    pub is_sync_skipped: bool,
    /// The step at which the provider stops itself, once for each serial number.
    pub pause_request: Option<(Step, u32)>,
}

impl FaultState {
    pub const HEALTHY: Self = Self {
        behavior: Behavior::Honest,
        discard: None,
        is_outsourcing: false,
        clock_offset_ms: 0,
        delay_ms: 0,
        sync_delay_ms: 0,
        is_inbound_blocked: false,
        is_outbound_blocked: false,
        is_disk_full: false,
        is_sync_failing: false,
        is_sync_skipped: false,
        pause_request: None,
    };
}

/// The fault layers that a node installs at startup. A node has only those that its schedule needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultSetup {
    /// The node's data directory, if its writes are intercepted.
    pub tracked_directory: Option<PathBuf>,
    /// The node's RPC port, if its connections are relayed.
    pub relayed_port: Option<u16>,
    /// Whether the node polls for a [`FaultState`].
    pub is_target: bool,
    pub provider_index: Option<u16>,
}

/// The files that the harness and one node share. They are outside the node's data directory.
#[derive(Clone, Debug)]
pub struct FaultDirectory(pub PathBuf);

impl FaultDirectory {
    pub fn get_undo_directory(&self) -> PathBuf {
        self.0.join("undo")
    }

    pub fn get_snapshot_directory(&self) -> PathBuf {
        self.0.join("snapshot")
    }

    pub fn get_statement_directory(&self) -> PathBuf {
        self.0.join("statements")
    }

    pub fn create(&self, setup: &FaultSetup) -> Result<()> {
        fs::create_dir_all(self.get_undo_directory())?;
        fs::create_dir_all(self.get_statement_directory())?;
        fs::write(self.0.join("setup.json"), serde_json::to_vec(setup)?)?;
        self.write_state(&FaultState::HEALTHY)
    }

    pub fn read_setup(&self) -> Result<FaultSetup> {
        read_json(&self.0.join("setup.json"))
    }

    pub fn write_state(&self, state: &FaultState) -> Result<()> {
        let temporary_path = self.0.join("state.tmp");
        fs::write(&temporary_path, serde_json::to_vec(state)?)?;
        Ok(fs::rename(temporary_path, self.0.join("state.json"))?)
    }

    /// Activates the stored state in this process, now and whenever it changes.
    pub fn follow_state(&self) -> Result<()> {
        let path = self.0.join("state.json");
        let activate_state = move || {
            let state: FaultState = read_json(&path)?;
            interpose::set_clock_offset_ms(state.clock_offset_ms);
            *ACTIVE_STATE.write() = state;
            anyhow::Ok(())
        };
        activate_state()?;
        std::thread::Builder::new().name("fault-state".into()).spawn(move || {
            loop {
                std::thread::sleep(POLL_INTERVAL);
                super::exit_on_error(activate_state());
            }
        })?;
        Ok(())
    }
}

pub fn get_active_state() -> FaultState {
    *ACTIVE_STATE.read()
}

fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T> {
    Ok(serde_json::from_slice(&fs::read(path)?)?)
}
