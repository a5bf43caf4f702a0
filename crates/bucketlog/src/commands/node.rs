//! `provider init`, `provider restore-journal`, `ledger init`, `ledger genesis` and `ledger resume`.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use bucketlog::cluster::NETWORK_FILE_NAME;
use bucketlog::files::{check_genesis, format_genesis, load_genesis, load_or_create_key};
use bucketlog::node::{KEY_FILE_NAME, NodeSetup, ProviderIdentity, Role, write_node_config};
use bucketlog_ledger::{LedgerConfig, Resumption};
use bucketlog_proof::market::MarketConfig;
use bucketlog_proof::transaction::OperatorCertificate;
use bucketlog_proof::{Genesis, LedgerNode, PublicKey, WindowConfig};
use bucketlog_provider::{ProviderConfig, RestoredJournal};
use bucketlog_vault::atomic_file::{PUBLIC_MODE, create_file, create_private_directory};
use serde_json::json;
use toml::Table;

use crate::arguments::NodeOptions;
use crate::context::Context;
use crate::output::write_stdout;

pub fn init_provider(context: &Context, options: &NodeOptions, operator_key_file: Option<PathBuf>) -> Result<()> {
    let genesis = context.load_genesis()?;
    let settings = build_settings(options)?;
    let (id, config_file) = create_node_key(options, Role::Provider)?;
    copy_network_file(options, &genesis)?;
    let operator_key_file = operator_key_file.unwrap_or_else(|| options.dir.join("operator.key"));
    let operator = OperatorCertificate::sign(&load_or_create_key(&operator_key_file)?, &genesis.network_id(), &id);
    let provider = ProviderIdentity { advertised_address: options.advertise.clone(), operator };
    write_node_config(&config_file, Path::new(NETWORK_FILE_NAME), Some(provider), settings)?;

    let text = format!(
        "Provider: {id}\nOperator: {} (the provider does not need {})\nStart it with: bucketlog provider run --config \
         {config_file:?}\nThen see its next step with: bucketlog provider status --config {config_file:?}",
        operator.key,
        operator_key_file.display()
    );
    let json = json!({ "id": id, "operator": operator.key, "config_file": config_file.display().to_string() });
    context.print_result(json, &text)
}

pub fn restore_journal(context: &Context, config_file: &Path) -> Result<()> {
    let NodeSetup { config, key, genesis } = NodeSetup::<ProviderConfig>::load(config_file)?;
    let RestoredJournal { footer_count, file_bytes, lost_bytes } =
        bucketlog_provider::restore_journal(&config, genesis.network_id(), key.public_key())?;
    let mut text = format!("Restored {file_bytes} bytes from {footer_count} footers.");
    if lost_bytes > 0 {
        text +=
            &format!(" The footers of {lost_bytes} journal bytes are missing, so some logs must be copied from peers.");
    }
    text += &format!("\nStart the provider with: bucketlog provider run --config {config_file:?}");
    context.print_result(
        json!({ "footer_count": footer_count, "file_bytes": file_bytes, "lost_bytes": lost_bytes }),
        &text,
    )
}

pub fn init_ledger_node(context: &Context, options: &NodeOptions, may_join: bool) -> Result<()> {
    let mut settings = build_settings(options)?;
    let genesis = may_join.then(|| context.load_genesis()).transpose()?;
    let (id, config_file) = create_node_key(options, Role::Ledger)?;
    if let Some(genesis) = &genesis {
        copy_network_file(options, genesis)?;
        settings.insert("may_join".into(), true.into());
    }
    write_node_config(&config_file, Path::new(NETWORK_FILE_NAME), None, settings)?;

    let (identity, command) =
        (format!("{id}@{}", options.advertise), format!("bucketlog ledger run --config {config_file:?}"));
    let text = match may_join {
        true => format!(
            "Identity: {identity}\nStart this node with: {command}\nIt joins once a majority of the ledger's operators has \
             passed its identity to `bucketlog ledger add` or `bucketlog ledger replace`."
        ),
        false => format!(
            "Identity: {identity}\nPass all ledger nodes' identities to `bucketlog ledger genesis`, and save its output as \
             {}.\nThen start this node with: {command}",
            options.dir.join(NETWORK_FILE_NAME).display()
        ),
    };
    let json = json!({ "id": id, "identity": identity, "config_file": config_file.display().to_string() });
    context.print_result(json, &text)
}

/// Sorts the nodes by key, so that operators who list them in different orders get the same network ID.
pub fn print_genesis(mut ledger_nodes: Vec<LedgerNode>, window_ms: NonZeroU64, market: MarketConfig) -> Result<()> {
    ledger_nodes.sort_by_key(|node| node.key);
    let window = WindowConfig { length_ms: window_ms, is_aligned: false };
    let genesis = Genesis { ledger_nodes, window, market, requires_majority: true, membership: None };
    check_genesis(&genesis)?;
    write_stdout(format_genesis(&genesis).as_bytes())
}

pub async fn resume_ledger(context: &Context, config_file: &Path, is_data_loss_accepted: bool) -> Result<()> {
    let NodeSetup { key, genesis, .. } = NodeSetup::<LedgerConfig>::load(config_file)?;
    let Resumption { leader_index, absent_indexes, addresses } =
        bucketlog_ledger::resume_ledger(&key, &genesis, is_data_loss_accepted).await?;
    if is_data_loss_accepted && let Err(error) = super::members::restore_stored_nodes(context, &genesis).await {
        crate::output::print_diagnostic(&format!("warning: {error}"));
    }
    let describe_node = |index: usize| format!("node {index} ({})", addresses.get(&index).map_or("", String::as_str));
    let mut text = format!("The ledger is running. Its leader is {}.", describe_node(leader_index));
    let next_step =
        if is_data_loss_accepted { "empty its data directory before you start it" } else { "it rejoins by itself" };
    text.extend(absent_indexes.iter().map(|index| format!("\nMissing: {}; {next_step}.", describe_node(*index))));
    context.print_result(json!({ "leader_index": leader_index, "absent_indexes": absent_indexes }), &text)
}

fn copy_network_file(options: &NodeOptions, genesis: &Genesis) -> Result<()> {
    let network_file = options.dir.join(NETWORK_FILE_NAME);
    if network_file.exists() {
        let is_same_network = load_genesis(&network_file)?.network_id() == genesis.network_id();
        ensure!(is_same_network, "{} is of another network; use another --dir", network_file.display());
    } else {
        create_file(&network_file, format_genesis(genesis).as_bytes(), PUBLIC_MODE)?;
    }
    Ok(())
}

/// Returns the node's ID and the path of its future configuration file. A key left by an earlier attempt is reused.
fn create_node_key(options: &NodeOptions, role: Role) -> Result<(PublicKey, PathBuf)> {
    for config_file in [Role::Ledger, Role::Provider].map(|role| role.get_config_file(&options.dir)) {
        ensure!(!config_file.exists(), "{} already exists; edit it, or use another --dir", config_file.display());
    }
    create_private_directory(&options.dir).with_context(|| format!("cannot create {}", options.dir.display()))?;
    Ok((load_or_create_key(&options.dir.join(KEY_FILE_NAME))?.public_key(), role.get_config_file(&options.dir)))
}

fn build_settings(options: &NodeOptions) -> Result<Table> {
    let listen = options.listen.map_or_else(|| derive_listen_address(&options.advertise), Ok)?;
    let default_http = listen.port().checked_add(1).map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
    let http = options.http.or(default_http).context("there is no default HTTP port above 65535; pass --http")?;
    let (listen_address, http_address) = (listen.to_string(), http.to_string());
    Ok(toml::toml! { listen_address = listen_address http_address = http_address })
}

fn derive_listen_address(advertised_address: &str) -> Result<SocketAddr> {
    let (host, port) = advertised_address.rsplit_once(':').context("--advertise has no port")?;
    let ip: IpAddr = match advertised_address.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => address.ip(),
        Ok(SocketAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        _ if host.eq_ignore_ascii_case("localhost") => Ipv4Addr::LOCALHOST.into(),
        // A name may have addresses of both families, and this one accepts both.
        _ => Ipv6Addr::UNSPECIFIED.into(),
    };
    Ok(SocketAddr::new(ip, port.parse()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_listen_address_accepts_each_family_of_the_advertised_one() {
        for (advertised, expected) in [
            ("node.test:1", "[::]:1"),
            ("[2001:db8::1]:1", "[::]:1"),
            ("192.0.2.1:1", "0.0.0.0:1"),
            ("localhost:1", "127.0.0.1:1"),
            ("[::1]:1", "[::1]:1"),
        ] {
            assert_eq!(derive_listen_address(advertised).unwrap().to_string(), expected);
        }
    }
}
