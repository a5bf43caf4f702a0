//! `relay`.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use bucketlog_relay::{IpNet, RelayConfig};
use bucketlog_rpc::ledger::GenesisSource;
use clap::Args;

use crate::context::Context;

#[derive(Args)]
pub struct RelayOptions {
    /// The address of the WebSockets, in plain HTTP; a reverse proxy adds TLS
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The address of /health and /metrics [default: none]
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,
    /// The directory that keeps the providers' addresses, for a restart during a ledger outage
    #[arg(long, value_name = "DIR", default_value = ".")]
    dir: PathBuf,
    /// A reverse proxy whose X-Forwarded-For header names the client; repeatable
    #[arg(long, value_name = "IP")]
    trusted_proxy: Vec<IpAddr>,
    /// A private range in which nodes may be, such as 10.1.0.0/16; repeatable
    #[arg(long, value_name = "CIDR")]
    allow_range: Vec<IpNet>,
    /// The most connections of one client address to one node
    #[arg(long, value_name = "N", default_value = "16")]
    max_node_connections: NonZeroUsize,
    /// The share of one node thread that a client address may use beyond the average of the others; 0 is unlimited
    #[arg(long, value_name = "PERCENT", default_value_t = 10)]
    source_cpu_percent: u8,
    /// The number of threads [default: one per core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

pub fn run_relay(context: &Context, options: RelayOptions) -> Result<()> {
    let network_file = context.find_network_file()?;
    let config = RelayConfig {
        genesis_source: Some(GenesisSource(Arc::new(move || bucketlog::files::load_genesis(&network_file).ok()))),
        listen_address: options.listen,
        http_address: options.http,
        directory: options.dir,
        trusted_proxies: options.trusted_proxy,
        allowed_ranges: options.allow_range,
        max_node_connections: options.max_node_connections.get(),
        source_cpu_percent: options.source_cpu_percent,
    };
    let thread_count = options.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    bucketlog::node::run_relay(config, &context.load_genesis()?, thread_count.get())
}
