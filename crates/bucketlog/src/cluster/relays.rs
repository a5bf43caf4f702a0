//! The relays of a cluster. They are no nodes: they have neither keys nor data.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bucketlog_vault::atomic_file::{PUBLIC_MODE, create_file, create_private_directory};
use serde::{Deserialize, Serialize};

use super::ports::select_addresses;
use super::{NETWORK_FILE_NAME, Process};
use crate::files::read_text_file;

/// The most relays in a local cluster.
pub const MAX_RELAYS: usize = 16;
const MANIFEST_FILE_NAME: &str = "relays.json";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relay {
    /// `relay-N`, counted from 0.
    pub name: String,
    pub address: SocketAddr,
    pub http_address: SocketAddr,
    /// Not stored, so that a stopped cluster can be moved.
    #[serde(skip)]
    cluster_directory: PathBuf,
}

impl Relay {
    pub fn url(&self) -> String {
        format!("ws://{}", self.address)
    }

    pub fn to_process(&self) -> Process {
        let directory = self.cluster_directory.join("relays").join(&self.name);
        let options = format!("relay --threads 1 --listen {} --http {}", self.address, self.http_address);
        let mut arguments = Vec::from_iter(options.split(' ').map(Into::into));
        arguments.extend(["--network".into(), self.cluster_directory.join(NETWORK_FILE_NAME).into()]);
        arguments.extend(["--dir".into(), directory.clone().into()]);
        Process { name: self.name.clone(), directory, http_address: self.http_address, arguments, node: None }
    }
}

/// Returns `None` if the cluster's number of relays is not set yet.
pub(super) fn load_relays(cluster_directory: &Path) -> Result<Option<Vec<Relay>>> {
    let path = cluster_directory.join(MANIFEST_FILE_NAME);
    if !path.exists() {
        return Ok(None);
    }
    let mut relays: Vec<Relay> =
        serde_json::from_str(&read_text_file(&path)?).with_context(|| format!("{} is damaged", path.display()))?;
    relays.iter_mut().for_each(|relay| relay.cluster_directory = cluster_directory.to_owned());
    Ok(Some(relays))
}

pub(super) fn create_relays(
    cluster_directory: &Path,
    relay_count: usize,
    base_port: Option<u16>,
) -> Result<Vec<Relay>> {
    // A directory has one reservation of ports, and the cluster's own has that of the nodes.
    let directory = cluster_directory.join("relays");
    create_private_directory(&directory)?;
    let mut relays = Vec::new();
    for (index, addresses) in select_addresses(&directory, base_port, 2 * relay_count)?.chunks(2).enumerate() {
        let (name, cluster_directory) = (format!("relay-{index}"), cluster_directory.to_owned());
        create_private_directory(&directory.join(&name))?;
        relays.push(Relay { name, address: addresses[0], http_address: addresses[1], cluster_directory });
    }
    create_file(&cluster_directory.join(MANIFEST_FILE_NAME), &serde_json::to_vec_pretty(&relays)?, PUBLIC_MODE)?;
    Ok(relays)
}
