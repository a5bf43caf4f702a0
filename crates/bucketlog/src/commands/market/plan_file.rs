//! The file in a profile from which a manager's command resumes after an interruption.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use bucketlog_client::Client;
use bucketlog_proof::Digest;
use bucketlog_vault::atomic_file::{PRIVATE_MODE, replace_file};

use crate::context::Context;

pub struct PlanFile {
    path: PathBuf,
    /// The hash of what the plan is made from. It precedes the plan in the file.
    digest: Digest,
}

impl PlanFile {
    pub fn new(context: &Context, client: &Client, name: &str, digest: Digest) -> Result<Self> {
        Ok(Self {
            path: context.get_profile()?.create_state_directory(client.network_id())?.with_file_name(name),
            digest,
        })
    }

    /// Returns `None` unless a plan with the same digest is stored.
    pub fn read_plan(&self) -> Option<Vec<u8>> {
        Some(fs::read(&self.path).ok()?.strip_prefix(&self.digest.0)?.to_vec())
    }

    pub fn write_plan(&self, plan: &[u8]) -> Result<()> {
        replace_file(&self.path, &[&self.digest.0, plan].concat(), PRIVATE_MODE)
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub fn remove_plan(&self) -> Result<()> {
        fs::remove_file(&self.path).with_context(|| format!("cannot remove {}", self.path.display()))
    }
}
