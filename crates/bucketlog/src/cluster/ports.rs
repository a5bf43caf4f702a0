//! Allocation of loopback ports for a new cluster.
//!
//! A stopped node's port is unbound, so testing a port is not enough to keep two clusters apart. All of a user's
//! processes therefore advance one cursor, and reuse a port only after the cursor wraps.

use std::fs::File;
use std::io::{self, Read};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};

use anyhow::{Result, ensure};
use rustix::fs::{Mode, OFlags};

/// Below the default ephemeral ranges of Linux and macOS, so that no outgoing connection takes a stopped node's port.
const PORT_RANGE: Range<u16> = 12_000..32_000;

/// Returns `count` addresses on which nothing listens.
pub(super) fn allocate_addresses(count: usize) -> Result<Vec<SocketAddr>> {
    // Without the cursor file, a random start makes a collision unlikely.
    let mut cursor_file = lock_cursor_file().ok();
    let start = cursor_file.as_mut().and_then(read_cursor).unwrap_or_else(|| rand::random_range(PORT_RANGE));
    let addresses: Vec<SocketAddr> = (start..PORT_RANGE.end)
        .chain(PORT_RANGE.start..start)
        .map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)))
        .filter(|address| TcpListener::bind(address).is_ok())
        .take(count)
        .collect();
    ensure!(addresses.len() == count, "{} loopback ports in {PORT_RANGE:?} are free, {count} needed", addresses.len());
    if let (Some(file), Some(last)) = (cursor_file, addresses.last()) {
        file.write_all_at(&(last.port() + 1).to_le_bytes(), 0)?;
        file.unlock()?;
    }
    Ok(addresses)
}

fn lock_cursor_file() -> io::Result<File> {
    let user_id = rustix::process::geteuid().as_raw();
    let path = std::env::temp_dir().join(format!("bucketlog-port-cursor-{user_id}"));
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
    if file.metadata()?.uid() != user_id {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    file.lock()?;
    Ok(file)
}

fn read_cursor(file: &mut File) -> Option<u16> {
    let mut bytes = [0; 2];
    file.read_exact(&mut bytes).ok()?;
    Some(u16::from_le_bytes(bytes)).filter(|port| PORT_RANGE.contains(port))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn concurrent_allocations_are_disjoint() {
        let threads = [(); 16].map(|()| std::thread::spawn(|| allocate_addresses(130).unwrap()));
        let addresses: HashSet<_> = threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect();
        assert_eq!(addresses.len(), 16 * 130);
    }
}
