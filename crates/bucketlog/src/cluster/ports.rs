//! Allocation of loopback ports for a new cluster.
//!
//! A stopped node's port is unbound, so testing a port is not enough to keep two clusters apart. All of a user's
//! clusters therefore record their ports in one registry file, and keep them for as long as their directory exists.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};

use crate::files::{MAX_TEXT_FILE_BYTES, read_bounded};

/// Below the default ephemeral ranges of Linux and macOS.
const PORT_RANGE: Range<u16> = 12_000..32_000;
const EPHEMERAL_RANGE_PATH: &str = "/proc/sys/net/ipv4/ip_local_port_range";

#[derive(Serialize, Deserialize)]
struct Reservation {
    directory: PathBuf,
    ports: Vec<u16>,
}

/// Reserves `count` addresses, on which nothing listens, for the cluster in `directory`.
fn allocate_addresses(directory: &Path, count: usize) -> Result<Vec<SocketAddr>> {
    let ephemeral_range =
        std::fs::read_to_string(EPHEMERAL_RANGE_PATH).ok().and_then(|text| parse_ephemeral_range(&text));
    allocate_from_range(&get_registry_path(), PORT_RANGE, ephemeral_range, directory, count)
}

/// Like [`allocate_addresses`], but with a `base_port` it takes the consecutive ones, even those of a stopped cluster.
pub(super) fn select_addresses(directory: &Path, base_port: Option<u16>, count: usize) -> Result<Vec<SocketAddr>> {
    let Some(base_port) = base_port else { return allocate_addresses(directory, count) };
    let ports = Vec::from_iter((base_port..=u16::MAX).take(count));
    ensure!(ports.len() == count, "{count} ports from {base_port} exceed {}; pass a lower --base-port", u16::MAX);
    let addresses = Vec::from_iter(ports.iter().map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, *port))));
    for address in &addresses {
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}; pass another --base-port"))?;
    }
    if let Ok(registry) = lock_registry(&get_registry_path()) {
        let mut reservations = read_reservations(&registry).unwrap_or_default();
        reservations.retain(|reservation| reservation.directory.exists());
        reservations.push(Reservation { directory: directory.canonicalize()?, ports });
        write_reservations(&registry, &reservations)?;
    }
    Ok(addresses)
}

fn get_registry_path() -> PathBuf {
    // Not `TMPDIR`, which differs between processes that share the loopback interface.
    format!("/tmp/bucketlog-ports-{}.json", rustix::process::geteuid().as_raw()).into()
}

fn parse_ephemeral_range(text: &str) -> Option<RangeInclusive<u16>> {
    let mut ports = text.split_whitespace().map(|word| word.parse().ok());
    Some(ports.next()??..=ports.next()??)
}

/// Uses ports of `ephemeral_range` last, because an outgoing connection can take one while its node is stopped.
fn allocate_from_range(
    registry_path: &Path,
    range: Range<u16>,
    ephemeral_range: Option<RangeInclusive<u16>>,
    directory: &Path,
    count: usize,
) -> Result<Vec<SocketAddr>> {
    // If the registry is inaccessible or damaged, the random start still makes a collision unlikely.
    let registry = lock_registry(registry_path).ok();
    let mut reservations = registry.as_ref().and_then(read_reservations).unwrap_or_default();
    let directory = directory.canonicalize()?;
    reservations.retain(|reservation| reservation.directory != directory && reservation.directory.exists());
    let reserved_ports: HashSet<u16> = reservations.iter().flat_map(|entry| &entry.ports).copied().collect();
    let mut ports: Vec<u16> = range.clone().filter(|port| !reserved_ports.contains(port)).collect();
    let start_index = rand::random_range(0..=ports.len());
    ports.rotate_left(start_index);
    ports.sort_by_key(|port| ephemeral_range.as_ref().is_some_and(|ephemeral| ephemeral.contains(port)));
    let addresses: Vec<SocketAddr> = ports
        .into_iter()
        .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
        .filter(|address| TcpListener::bind(address).is_ok())
        .take(count)
        .collect();
    ensure!(
        addresses.len() == count,
        "{} loopback ports in {range:?} are free, {count} needed; delete unused cluster directories, listed in {}",
        addresses.len(),
        registry_path.display()
    );
    if let Some(registry) = registry {
        reservations.push(Reservation { directory, ports: addresses.iter().map(SocketAddr::port).collect() });
        write_reservations(&registry, &reservations)?;
    }
    Ok(addresses)
}

fn lock_registry(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
    if file.metadata()?.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    file.lock()?;
    Ok(file)
}

fn read_reservations(registry: &File) -> Option<Vec<Reservation>> {
    serde_json::from_slice(&read_bounded(registry, MAX_TEXT_FILE_BYTES).ok()?).ok()
}

/// Also releases the lock.
fn write_reservations(registry: &File, reservations: &[Reservation]) -> Result<()> {
    let bytes = serde_json::to_vec(reservations)?;
    registry.write_all_at(&bytes, 0)?;
    registry.set_len(bytes.len() as u64)?;
    Ok(registry.unlock()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_allocations_are_disjoint() {
        let directories = [(); 16].map(|()| tempfile::tempdir().unwrap());
        let addresses: HashSet<_> = std::thread::scope(|scope| {
            let threads = directories.each_ref().map(|entry| scope.spawn(|| allocate_addresses(entry.path(), 130)));
            threads.into_iter().flat_map(|thread| thread.join().unwrap().unwrap()).collect()
        });
        assert_eq!(addresses.len(), 16 * 130);
    }

    #[test]
    fn ephemeral_ports_are_used_only_if_no_other_is_free() {
        let directory = tempfile::tempdir().unwrap();
        let port = allocate_addresses(directory.path(), 1).unwrap()[0].port();
        let allocate = |count| {
            let ephemeral_range = parse_ephemeral_range(&format!("{}\t65535\n", port + 1));
            let registry_path = directory.path().join("registry");
            allocate_from_range(&registry_path, port..port + 500, ephemeral_range, directory.path(), count).unwrap()
        };
        assert_eq!(allocate(1)[0].port(), port);
        assert!(allocate(2)[1].port() > port);
    }

    #[test]
    fn port_stays_reserved_until_its_directory_is_deleted() {
        let [parent, first, second] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let port = allocate_addresses(parent.path(), 1).unwrap()[0].port();
        let registry_path = parent.path().join("registry");
        let allocate = |path: &Path| allocate_from_range(&registry_path, port..port + 1, None, path, 1);
        assert_eq!(allocate(first.path()).unwrap()[0].port(), port);
        assert!(allocate(second.path()).unwrap_err().to_string().contains("0 loopback ports"));
        first.close().unwrap();
        assert_eq!(allocate(second.path()).unwrap()[0].port(), port);
    }
}
