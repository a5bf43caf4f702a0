//! Publishes to replicated JetStream file streams. Leaders are spread evenly, and each write goes to its leader.

use std::time::Duration;

use anyhow::{Result, ensure};
use async_nats::{Client, ConnectOptions};
use bytes::Bytes;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{WRITE_TIMEOUT, Writer, retry_setup};

/// A server without a leader does not answer API requests.
const API_TIMEOUT: Duration = Duration::from_secs(2);

pub struct NatsWriter {
    /// For each stream, a connection to its leader.
    clients: Vec<Client>,
}

impl NatsWriter {
    pub async fn connect(addresses: &[String], stream_count: usize) -> Result<Self> {
        let mut clients = Vec::new();
        for (stream, address) in (0..stream_count).zip(addresses.iter().cycle()) {
            clients.push(retry_setup(async || create_stream(stream, address).await).await?);
        }
        Ok(Self { clients })
    }
}

impl Writer for NatsWriter {
    async fn write_value(&self, key: usize, value: Bytes) -> Result<()> {
        let stream = key % self.clients.len();
        let reply = send_request(&self.clients[stream], format!("s{stream}.{key}"), value).await?;
        ensure!(reply["seq"].as_u64() > Some(0), "acknowledgement has no sequence: {reply}");
        Ok(())
    }
}

/// Creates a stream. Succeeds if the server at `address` leads it, and otherwise requests that and fails.
async fn create_stream(stream: usize, address: &str) -> Result<Client> {
    let client = ConnectOptions::new().request_timeout(Some(WRITE_TIMEOUT)).connect(address).await?;
    let call_api = async |operation: &str, body: Value| {
        let subject = format!("$JS.API.STREAM.{operation}.s{stream}");
        timeout(API_TIMEOUT, send_request(&client, subject, body.to_string().into())).await?
    };
    let (name, server_name) = (format!("s{stream}"), client.server_info().server_name);
    let config = json!({"name": name, "subjects": [format!("{name}.*")], "storage": "file", "num_replicas": 3});
    call_api("CREATE", config).await?;
    let leader = call_api("INFO", json!({})).await?["cluster"]["leader"].take();
    if leader != server_name {
        call_api("LEADER.STEPDOWN", json!({"placement": {"preferred": server_name}})).await?;
    }
    ensure!(leader == server_name, "leader of stream {name} is {leader}, expected {server_name}");
    Ok(client)
}

async fn send_request(client: &Client, subject: String, payload: Bytes) -> Result<Value> {
    let reply: Value = serde_json::from_slice(&client.request(subject, payload).await?.payload)?;
    ensure!(reply.get("error").is_none(), "JetStream error: {reply}");
    Ok(reply)
}
