//! The genesis file and key files.

use std::collections::HashSet;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use bucketlog_proof::limits::MAX_LEDGER_NODES;
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{DirectVerifier, Genesis, SigningKey};
use bucketlog_vault::atomic_file::{PRIVATE_MODE, create_file};
use hex::FromHex;

/// The largest configuration, genesis or key file.
pub const MAX_TEXT_FILE_BYTES: usize = 1 << 20;

/// Reads at most `max_bytes + 1` bytes, so that the caller detects an oversized input without buffering it.
pub fn read_bounded(reader: impl Read, max_bytes: usize) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    reader.take(max_bytes as u64 + 1).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Reads a UTF-8 file without its byte order mark.
pub fn read_text_file(path: &Path) -> Result<String> {
    let bytes = File::open(path)
        .and_then(|file| read_bounded(file, MAX_TEXT_FILE_BYTES))
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(bytes.len() <= MAX_TEXT_FILE_BYTES, "{} exceeds the limit of {MAX_TEXT_FILE_BYTES} bytes", path.display());
    let text = str::from_utf8(&bytes).with_context(|| format!("{} is not UTF-8; save it as UTF-8", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

pub fn load_genesis(path: &Path) -> Result<Genesis> {
    let text = read_text_file(path)?;
    let parse = || -> Result<Genesis> {
        let genesis = serde_json::from_str(&text)?;
        check_genesis(&genesis).map(|()| genesis)
    };
    parse().with_context(|| format!("{} is not a valid genesis file", path.display()))
}

pub fn format_genesis(genesis: &Genesis) -> String {
    serde_json::to_string_pretty(genesis).expect("every field serializes to JSON") + "\n"
}

/// Checks that the ledger nodes are distinct and have well-formed addresses, and the market's bounds.
pub fn check_genesis(genesis: &Genesis) -> Result<()> {
    let node_count = genesis.ledger_nodes.len();
    ensure!(
        (1..=MAX_LEDGER_NODES).contains(&node_count),
        "the ledger has {node_count} nodes, expected 1 to {MAX_LEDGER_NODES}"
    );
    let (mut keys, mut addresses) = (HashSet::new(), HashSet::new());
    for node in &genesis.ledger_nodes {
        check_public_address(&node.address)?;
        ensure!(keys.insert(node.key), "ledger node key {} appears twice", node.key);
        ensure!(addresses.insert(&node.address), "ledger node address {} appears twice", node.address);
    }
    if let Some(membership) = &genesis.membership {
        membership.verify_keys(genesis, &DirectVerifier).map_err(|error| anyhow!("membership: {error}"))?;
    }
    genesis.market.check_limits().map_err(|error| anyhow!("market: {error}"))
}

/// Checks that `address` is a `host:port` to which another process can connect.
pub fn check_public_address(address: &str) -> Result<()> {
    let is_host_character = |character: char| character.is_ascii_alphanumeric() || "-._".contains(character);
    let is_valid = match address.parse::<std::net::SocketAddr>() {
        Ok(socket) => !socket.ip().is_unspecified() && socket.port() != 0,
        Err(_) => address.rsplit_once(':').is_some_and(|(host, port)| {
            !host.is_empty() && host.chars().all(is_host_character) && port.parse::<std::num::NonZeroU16>().is_ok()
        }),
    };
    ensure!(is_valid, "address {address:?} is not a HOST:PORT that others can connect to, such as node1.example:7400");
    Ok(())
}

/// Loads an Ed25519 key from a file that holds its seed as 64 hex digits.
pub fn load_key(path: &Path) -> Result<SigningKey> {
    let seed = <[u8; 32]>::from_hex(read_text_file(path)?.trim())
        .map_err(|_| anyhow!("{} is not a key file: expected 64 hex digits", path.display()))?;
    Ok(SigningKey::from_seed(&seed))
}

/// Loads the key at `path`, after generating it with mode 0600 if the file does not exist.
pub fn load_or_create_key(path: &Path) -> Result<SigningKey> {
    if !path.exists() {
        let text = hex::encode(generate_bytes::<32>()) + "\n";
        create_file(path, text.as_bytes(), PRIVATE_MODE)
            .with_context(|| format!("cannot create {}", path.display()))?;
    }
    load_key(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn public_address_needs_a_reachable_host_and_a_port() {
        for address in ["127.0.0.1:1", "[::1]:7400", "node-1.example:65535"] {
            assert!(check_public_address(address).is_ok(), "{address}");
        }
        for address in ["", "node", ":1", "0.0.0.0:1", "[::]:1", "node:0", "node:65536", "http://node:1", "a b:1"] {
            assert!(check_public_address(address).is_err(), "{address}");
        }
    }
}
