//! Routes a node's connections through a relay in its own process, which delays or holds their bytes.
//!
//! Blocked bytes are held and not dropped, as TCP retransmission would deliver them once a partition heals.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::OnceLock;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use super::exit_on_error;
use super::interpose::run_bypassed;
use super::state::{FaultState, POLL_INTERVAL, get_active_state};

const CHUNK_BYTES: usize = 16 << 10;
/// The most chunks in transit in one direction of one connection.
const MAX_QUEUED_CHUNKS: usize = 1024;

static RELAY: OnceLock<Relay> = OnceLock::new();

struct Relay {
    runtime: Handle,
    public_port: u16,
    public_listener: OnceLock<SocketAddrV4>,
    /// The local listener that stands in for each peer.
    peer_listeners: Mutex<BTreeMap<SocketAddrV4, SocketAddrV4>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Inbound,
    Outbound,
}

/// Starts relaying the connections to `public_port` and all connections that this process opens.
pub fn start_relay(public_port: u16) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    RELAY.get_or_init(|| Relay {
        runtime: runtime.handle().clone(),
        public_port,
        public_listener: OnceLock::new(),
        peer_listeners: Mutex::default(),
    });
    let run_relay = move || run_bypassed(|| runtime.block_on(std::future::pending::<()>()));
    std::thread::Builder::new().name("fault-relay".into()).spawn(run_relay).map(drop)
}

/// Returns the address that the node binds in place of its public `address`, which the relay takes over.
pub fn translate_listen_address(address: SocketAddrV4) -> Option<SocketAddrV4> {
    let relay = RELAY.get().filter(|relay| relay.public_port == address.port())?;
    // The same port is free on every other loopback address.
    let private_address = SocketAddrV4::new(Ipv4Addr::new(127, 0, 0, 2), address.port());
    // A provider binds its address again when it restarts within its process.
    relay
        .public_listener
        .get_or_init(|| exit_on_error(relay.start_listener(address, private_address, Direction::Inbound)));
    Some(private_address)
}

/// Returns the address that the node connects to in place of the peer's `address`.
pub fn translate_peer_address(address: SocketAddrV4) -> Option<SocketAddrV4> {
    let relay = RELAY.get()?;
    let any_port = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0);
    let start_listener = || exit_on_error(relay.start_listener(any_port, address, Direction::Outbound));
    Some(*relay.peer_listeners.lock().entry(address).or_insert_with(start_listener))
}

impl Relay {
    fn start_listener(
        &self,
        address: SocketAddrV4,
        destination: SocketAddrV4,
        direction: Direction,
    ) -> io::Result<SocketAddrV4> {
        let listener = std::net::TcpListener::bind(address)?;
        let port = listener.local_addr()?.port();
        listener.set_nonblocking(true)?;
        self.runtime.spawn(async move {
            let listener = exit_on_error(TcpListener::from_std(listener));
            loop {
                let (stream, _) = exit_on_error(listener.accept().await);
                tokio::spawn(relay_connection(stream, destination.into(), direction));
            }
        });
        Ok(SocketAddrV4::new(*address.ip(), port))
    }
}

/// `direction` is that of the bytes that `source` sends. An error closes both sides, which reports it to them.
async fn relay_connection(source: TcpStream, destination: SocketAddr, direction: Direction) -> io::Result<()> {
    wait_while(|state| state.is_inbound_blocked || state.is_outbound_blocked).await;
    let destination = TcpStream::connect(destination).await?;
    source.set_nodelay(true)?;
    destination.set_nodelay(true)?;
    let ((source_reader, source_writer), (destination_reader, destination_writer)) =
        (source.into_split(), destination.into_split());
    let reverse = if direction == Direction::Inbound { Direction::Outbound } else { Direction::Inbound };
    tokio::try_join!(
        copy_bytes(source_reader, destination_writer, direction),
        copy_bytes(destination_reader, source_writer, reverse)
    )
    .map(drop)
}

async fn copy_bytes(mut reader: OwnedReadHalf, mut writer: OwnedWriteHalf, direction: Direction) -> io::Result<()> {
    let is_outbound = direction == Direction::Outbound;
    let (sender, mut receiver) = mpsc::channel::<(Option<Instant>, Bytes)>(MAX_QUEUED_CHUNKS);
    let read_chunks = async move {
        let mut buffer = BytesMut::new();
        loop {
            if buffer.capacity() < CHUNK_BYTES / 4 {
                buffer = BytesMut::with_capacity(CHUNK_BYTES);
            }
            // A reset travels as an end of stream, so that it is also held.
            let is_end = reader.read_buf(&mut buffer).await.unwrap_or(0) == 0;
            let delay_ms = get_active_state().delay_ms;
            let due_time = (is_outbound && delay_ms > 0).then(|| Instant::now() + Duration::from_millis(delay_ms));
            if sender.send((due_time, buffer.split().freeze())).await.is_err() || is_end {
                return Ok(());
            }
        }
    };
    let write_chunks = async move {
        while let Some((due_time, chunk)) = receiver.recv().await {
            if let Some(due_time) = due_time {
                sleep_until(due_time).await;
            }
            wait_while(|state| if is_outbound { state.is_outbound_blocked } else { state.is_inbound_blocked }).await;
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}

async fn wait_while(is_blocked: impl Fn(FaultState) -> bool) {
    while is_blocked(get_active_state()) {
        sleep(POLL_INTERVAL).await;
    }
}
