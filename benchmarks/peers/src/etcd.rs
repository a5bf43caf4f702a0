//! Sends puts to etcd's leader. The messages are the needed fields of etcd's `rpc.proto`, so no `protoc` is required.

use anyhow::{Result, bail};
use bytes::Bytes;
use prost::Message;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Channel, Endpoint};
use tonic_prost::ProstCodec;

use crate::{WRITE_TIMEOUT, Writer, retry_setup};

#[derive(Message)]
struct PutRequest {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

#[derive(Message)]
struct StatusResponse {
    #[prost(message, tag = "1")]
    header: Option<ResponseHeader>,
    #[prost(uint64, tag = "4")]
    leader: u64,
}

#[derive(Message)]
struct ResponseHeader {
    #[prost(uint64, tag = "2")]
    member_id: u64,
}

pub struct EtcdWriter {
    channels: Vec<Channel>,
}

impl EtcdWriter {
    pub async fn connect(addresses: &[String], connection_count: usize) -> Result<Self> {
        let leader = retry_setup(async || find_leader(addresses).await).await?;
        let mut channels = Vec::new();
        for _ in 0..connection_count {
            channels.push(leader.connect().await?);
        }
        Ok(Self { channels })
    }
}

impl Writer for EtcdWriter {
    async fn write_value(&self, key: usize, value: Bytes) -> Result<()> {
        let channel = self.channels[key % self.channels.len()].clone();
        call_method(channel, "/etcdserverpb.KV/Put", PutRequest { key: key.to_string(), value }).await
    }
}

async fn find_leader(addresses: &[String]) -> Result<Endpoint> {
    for address in addresses {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))?.timeout(WRITE_TIMEOUT);
        let status: StatusResponse =
            call_method(endpoint.connect().await?, "/etcdserverpb.Maintenance/Status", ()).await?;
        if status.header.is_some_and(|header| header.member_id == status.leader) {
            return Ok(endpoint);
        }
    }
    bail!("none of {addresses:?} is the leader")
}

async fn call_method<Response: Message + Default + 'static>(
    channel: Channel,
    path: &'static str,
    request: impl Message + 'static,
) -> Result<Response> {
    let mut client = Grpc::new(channel);
    client.ready().await?;
    let path = PathAndQuery::from_static(path);
    Ok(client.unary(tonic::Request::new(request), path, ProstCodec::default()).await?.into_inner())
}
