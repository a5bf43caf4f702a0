//! Nodes with a limit of 1,024 open files, and more idle clients than that.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use bucketlog::cluster::{Node, Role};
use bucketlog_rpc::{Connector, ProviderClient, Stream, TlsIdentity, connect_through};
use futures::future::BoxFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::harness::{TestCluster, block_on, wait_until};

const CLIENT_COUNT: u32 = 1100;

/// A node that is killed when the test ends.
struct LimitedNode(Child);

impl LimitedNode {
    fn start(node: &Node) -> Self {
        let mut command = Command::new("sh");
        command.args(["-c", r#"ulimit -n 1024 && exec "$@""#, "sh", env!("CARGO_BIN_EXE_bucketlog")]);
        command.args([&node.role.to_string(), "run", "--config"]).arg(node.role.get_config_file(&node.directory));
        let process = Self(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
        wait_until("the node is ready", || block_on(get_health(node)).ok().filter(|health| health.contains("200 OK")));
        process
    }
}

impl Drop for LimitedNode {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// Connects from the loopback address with this index.
#[derive(Debug)]
struct Host(u32);

impl Connector for Host {
    fn open_stream<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let socket = TcpSocket::new_v4()?;
            socket.bind(SocketAddr::from((Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 1).to_bits() + self.0), 0)))?;
            socket.connect(address.parse().unwrap()).await.map(Stream::from)
        })
    }
}

async fn get_health(node: &Node) -> io::Result<String> {
    let (mut stream, mut response) = (TcpStream::connect(node.http_address).await?, String::new());
    stream.write_all(b"GET /health HTTP/1.0\r\n\r\n").await?;
    stream.read_to_string(&mut response).await.map(|_| response)
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "needs /proc and many loopback addresses")]
fn idle_clients_leave_descriptors_for_storage_and_for_a_restarted_provider() {
    bucketlog::node::raise_open_file_limit().unwrap();
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner();
    let nodes = [Role::Ledger, Role::Provider].map(|role| cluster.cluster.get_nodes(role).next().unwrap());
    let (runtime, identity) =
        (tokio::runtime::Runtime::new().unwrap(), TlsIdentity::anonymous(cluster.cluster.genesis().network_id()));
    let (mut processes, mut clients, mut silent_streams) = (Vec::new(), Vec::new(), Vec::new());
    for node in nodes {
        cluster.kill_node(&node.name);
        // The provider must reach a ledger whose pool of clients is already full.
        let process = processes.push_mut(LimitedNode::start(node));
        runtime.block_on(async {
            for index in 0..CLIENT_COUNT {
                let channel = connect_through(Arc::new(Host(index)), &identity, &node.address.to_string(), node.id);
                clients.push_mut(ProviderClient::new(channel)).ping().await.ok();
            }
            for (index, address) in (0..CLIENT_COUNT).zip([node.address, node.http_address].into_iter().cycle()) {
                silent_streams.push(Host(index).open_stream(&address.to_string()).await.unwrap());
            }
            let channel = connect_through(Arc::new(Host(0)), &identity, &node.address.to_string(), node.id);
            ProviderClient::new(channel).ping().await.unwrap_err();
            let health = get_health(node).await.unwrap();
            assert!(health.contains("refusing: connections"), "{health}");
        });
        let descriptor_count = std::fs::read_dir(format!("/proc/{}/fd", process.0.id())).unwrap().count();
        assert!((256..512).contains(&descriptor_count), "{} has {descriptor_count} open files", node.name);
    }
    drop(clients);
    assert_eq!(owner.user.append_blob(b"note"), 0);
    assert_eq!(owner.user.get_stdout(&["read", "0", "--provider", &nodes[1].id.to_string()], b""), b"note");
    assert!(processes.iter_mut().all(|process| process.0.try_wait().unwrap().is_none()));
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "needs /proc and many loopback addresses")]
fn many_workers_and_idle_clients_leave_descriptors_for_storage() {
    bucketlog::node::raise_open_file_limit().unwrap();
    let cluster = TestCluster::start_minimal();
    let node = cluster.cluster.get_nodes(Role::Provider).next().unwrap();
    cluster.kill_node(&node.name);
    let config_path = node.role.get_config_file(&node.directory);
    let mut config: toml::Table = std::fs::read_to_string(&config_path).unwrap().parse().unwrap();
    config.extend(["threads", "min_threads"].map(|name| (name.to_owned(), 128.into())));
    std::fs::write(config_path, config.to_string()).unwrap();
    let process = LimitedNode::start(node);
    let identity = TlsIdentity::anonymous(cluster.cluster.genesis().network_id());
    let descriptor_count = block_on(async {
        let mut clients = Vec::new();
        for index in 0..300 {
            let channel = connect_through(Arc::new(Host(index)), &identity, &node.address.to_string(), node.id);
            clients.push_mut(ProviderClient::new(channel)).ping().await.ok();
        }
        std::fs::read_dir(format!("/proc/{}/fd", process.0.id())).unwrap().count()
    });
    // The store's caches may open 512 files, and handshakes and the HTTP port 96.
    assert!(descriptor_count < 1024 - 512 - 96, "{descriptor_count} open files");
}
