//! A device's network link: its source address, and optionally its rate, round trip and queue.
//!
//! A shaped link relays byte streams. It loses no packet, and so does not model TCP's congestion control.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bucketlog_client::{Connector, Stream};
use futures::future::BoxFuture;
use nix::sys::socket::{Shutdown, SockaddrStorage, getpeername, setsockopt, shutdown, sockopt};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

const FIRST_LOOPBACK_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 128, 0, 0);
const LOOPBACK_SOURCE_COUNT: u32 = 1 << 22;
const DEFAULT_QUEUE: Duration = Duration::from_millis(200);
const SEGMENT_BYTES: usize = 1448;
const MAX_CHUNK_BYTES: usize = 64 << 10;
/// The relay's socket holds about one chunk, so that unsent bytes stay in the device's own socket.
const MIN_RECEIVE_BUFFER_BYTES: usize = 4 * SEGMENT_BYTES;
/// The most chunks in transit in one direction of one connection, which bounds the memory of a stalled reader.
const MAX_QUEUED_CHUNKS: usize = 2048;

/// The same in both directions, and shared by all connections of one device.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkShape {
    pub bits_per_second: u64,
    pub round_trip: Duration,
    /// The longest time that bytes wait for the link. A bulk transfer keeps the queue full.
    pub queue: Duration,
}

/// Parses `RATE,ROUND_TRIP[,QUEUE]`, such as `1Mbit,100ms,200ms`.
impl FromStr for LinkShape {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let text = text.to_lowercase();
        let (rate, round_trip, queue) = match text.split(',').map(str::trim).collect::<Vec<_>>()[..] {
            [rate, round_trip] => (rate, round_trip, DEFAULT_QUEUE),
            [rate, round_trip, queue] => (rate, round_trip, humantime::parse_duration(queue)?),
            _ => bail!("expected RATE,ROUND_TRIP[,QUEUE], such as 1Mbit,100ms,200ms"),
        };
        let bit_count = rate.strip_suffix("bit").and_then(|count| count.parse::<bytesize::ByteSize>().ok());
        let bits_per_second = bit_count.map(|count| count.0).filter(|count| *count >= 8000);
        let bits_per_second =
            bits_per_second.context("expected a rate of at least 8kbit, such as 256kbit or 20Mbit")?;
        Ok(Self { bits_per_second, round_trip: humantime::parse_duration(round_trip)?, queue })
    }
}

impl LinkShape {
    /// Returns the bytes that the link carries in 2 ms, which is twice the timer's resolution.
    fn get_chunk_bytes(&self) -> usize {
        (self.bits_per_second as usize / 4000).clamp(SEGMENT_BYTES, MAX_CHUNK_BYTES)
    }
}

/// Counters that any number of devices can share. Bytes are TCP payload, and are counted only on shaped links.
#[derive(Debug, Default)]
pub struct Traffic {
    pub connection_count: AtomicU64,
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
}

#[derive(Debug)]
pub struct DeviceConnector {
    /// The source of connections to loopback addresses, where every device is a separate host.
    loopback_source: Ipv4Addr,
    link: Option<Arc<ShapedLink>>,
    traffic: Arc<Traffic>,
}

#[derive(Debug)]
struct ShapedLink {
    shape: LinkShape,
    /// The times at which the uplink and the downlink will have sent their queued bytes.
    idle_times: [Mutex<Instant>; 2],
}

impl DeviceConnector {
    pub fn new(host_index: u32, shape: Option<LinkShape>, traffic: Arc<Traffic>) -> Self {
        let loopback_source = Ipv4Addr::from_bits(FIRST_LOOPBACK_SOURCE.to_bits() + host_index % LOOPBACK_SOURCE_COUNT);
        let link = shape.map(|shape| Arc::new(ShapedLink { shape, idle_times: [Instant::now(); 2].map(Mutex::new) }));
        Self { loopback_source, link, traffic }
    }

    async fn open_unshaped_stream(&self, address: &str) -> io::Result<TcpStream> {
        let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        if !matches!(address, SocketAddr::V4(address) if address.ip().is_loopback()) {
            return TcpStream::connect(address).await;
        }
        let socket = TcpSocket::new_v4()?;
        setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
        socket.bind((self.loopback_source, 0).into())?;
        socket.connect(address).await
    }
}

impl Connector for DeviceConnector {
    fn open_stream<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            self.traffic.connection_count.fetch_add(1, Ordering::Relaxed);
            let Some(link) = &self.link else { return self.open_unshaped_stream(address).await.map(Stream::from) };
            let queue_time: Duration = link.idle_times.iter().map(|time| *time.lock() - Instant::now()).sum();
            sleep(link.shape.round_trip + queue_time).await;
            let node_stream = self.open_unshaped_stream(address).await?;
            let (device_stream, relay_stream) = create_stream_pair(self.loopback_source, &link.shape).await?;
            tokio::spawn(link.clone().relay_streams(relay_stream, node_stream, self.traffic.clone()));
            Ok(device_stream.into())
        })
    }
}

/// Returns the device's end and the relay's end of a new loopback connection.
async fn create_stream_pair(host: Ipv4Addr, shape: &LinkShape) -> io::Result<(TcpStream, TcpStream)> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(shape.get_chunk_bytes().max(MIN_RECEIVE_BUFFER_BYTES) as u32)?;
    setsockopt(&socket, sockopt::TcpMaxSeg, &(SEGMENT_BYTES as u32))?;
    socket.bind((host, 0).into())?;
    let listener = socket.listen(1)?;
    let device_stream = TcpStream::connect(listener.local_addr()?).await?;
    Ok((device_stream, listener.accept().await?.0))
}

impl ShapedLink {
    /// An error closes both streams, which reports it to their other ends.
    async fn relay_streams(
        self: Arc<Self>,
        mut device: TcpStream,
        mut node: TcpStream,
        traffic: Arc<Traffic>,
    ) -> io::Result<()> {
        device.set_nodelay(true)?;
        node.set_nodelay(true)?;
        let ((device_reader, device_writer), (node_reader, node_writer)) = (device.split(), node.split());
        tokio::try_join!(
            self.copy_bytes(device_reader, node_writer, &self.idle_times[0], &traffic.sent_bytes),
            self.copy_bytes(node_reader, device_writer, &self.idle_times[1], &traffic.received_bytes)
        )
        .map(drop)
    }

    async fn copy_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        idle_time: &Mutex<Instant>,
        byte_count: &AtomicU64,
    ) -> io::Result<()> {
        let LinkShape { bits_per_second, round_trip, queue } = self.shape;
        let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_CHUNKS);
        let read_chunks = async move {
            loop {
                reader.readable().await?;
                let mut chunk = Vec::with_capacity(self.shape.get_chunk_bytes());
                // A reset travels as an end of stream, so that it is also delayed.
                let length = reader.read_buf(&mut chunk).await.unwrap_or(0) as u64;
                byte_count.fetch_add(length, Ordering::Relaxed);
                let sent_time = {
                    let mut idle_time = idle_time.lock();
                    *idle_time =
                        Instant::now().max(*idle_time) + Duration::from_nanos(length * 8_000_000_000 / bits_per_second);
                    *idle_time
                };
                if sender.send((sent_time + round_trip / 2, chunk)).await.is_err() || length == 0 {
                    return Ok(());
                }
                if sent_time > Instant::now() + queue {
                    sleep_until(sent_time - queue).await;
                }
            }
        };
        let write_chunks = async move {
            while let Some((arrival_time, chunk)) = receiver.recv().await {
                sleep_until(arrival_time).await;
                writer.write_all(&chunk).await?;
            }
            writer.shutdown().await
        };
        tokio::try_join!(read_chunks, write_chunks).map(drop)
    }
}

/// Breaks every TCP connection of this process, and returns their number.
pub fn break_connections() -> Result<usize> {
    let is_tcp = |descriptor: &i32| {
        getpeername::<SockaddrStorage>(*descriptor).is_ok_and(|address| address.as_unix_addr().is_none())
    };
    let names = std::fs::read_dir("/proc/self/fd")?.flatten().map(|entry| entry.file_name());
    // The list is complete first, so that it has none of the connections that replace the broken ones.
    let descriptors: Vec<i32> = names.filter_map(|name| name.to_str()?.parse().ok()).filter(is_tcp).collect();
    Ok(descriptors.into_iter().filter(|descriptor| shutdown(*descriptor, Shutdown::Both).is_ok()).count())
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn shape_is_parsed_as_people_type_it() {
        let expected =
            LinkShape { bits_per_second: 1_500_000, round_trip: Duration::from_millis(100), queue: DEFAULT_QUEUE };
        for text in ["1.5Mbit,100ms", "1500KBIT, 100ms, 200ms", "1500000bit,100ms"] {
            assert_eq!(text.parse::<LinkShape>().unwrap(), expected, "{text}");
        }
        for text in ["", "1Mbit", "1MB,100ms", "0bit,100ms", "1Mbit,100", "1Mbit,1s,1s,1s"] {
            assert!(text.parse::<LinkShape>().is_err(), "{text}");
        }
    }

    #[tokio::test]
    async fn shaped_link_delivers_every_byte_and_no_faster_than_its_rate() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let traffic = Arc::new(Traffic::default());
        let connector = DeviceConnector::new(5, Some("8Mbit,40ms,10ms".parse().unwrap()), traffic.clone());
        let start = Instant::now();
        let mut stream = connector.open_stream(&listener.local_addr().unwrap().to_string()).await.unwrap();
        let (mut accepted, source) = listener.accept().await.unwrap();
        assert_eq!(source.ip(), Ipv4Addr::new(127, 128, 0, 5));

        let (sent, mut received): (Vec<u8>, _) = ((0..100_000).map(|index| (index % 251) as u8).collect(), Vec::new());
        let send = async { stream.write_all(&sent).await.and(stream.shutdown().await) };
        tokio::try_join!(send, accepted.read_to_end(&mut received)).unwrap();
        assert_eq!(received, sent);
        assert_eq!(traffic.sent_bytes.load(Ordering::Relaxed), 100_000);
        assert!(start.elapsed() >= Duration::from_millis(40 + 100 + 20));
    }
}
