//! A minimal device, which sends frames without any retry.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};

use bucketlog_proof::authenticator::{SESSION_BINDING_LABEL, SessionBinding};
use bucketlog_proof::fresh::{Freshness, FreshnessProof};
use bucketlog_proof::{
    BucketRecord, Checkpoint, DirectVerifier, ProviderId, ReadGrant, ReadNonce, SignedEntry, SigningKey,
};
use bucketlog_protocol::api::{AppendReply, Refusal};
use bucketlog_protocol::device::{
    Decoded, FrameDecoder, FrameEncoder, MAX_RESPONSE_BYTES, ReadRequest, Request, Response,
};
use bucketlog_rpc::DeviceConnector;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::time::timeout;

use crate::bucket::Bucket;
use crate::cluster::{Cluster, TIMEOUT};

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

pub struct Device {
    pub encoder: FrameEncoder,
    pub session_binding: SessionBinding,
    genesis: bucketlog_proof::Genesis,
    provider: ProviderId,
    stream: Box<dyn Stream>,
    decoder: FrameDecoder,
    responses: VecDeque<(u64, Response)>,
    last_id: u64,
}

impl Device {
    /// Connects to provider `index` from the address `127.0.1.{host}`.
    pub async fn connect(cluster: &Cluster, index: usize, host: u8) -> Self {
        Self::connect_with(DeviceConnector::new(cluster.identity.network()), cluster, index, host).await
    }

    pub async fn connect_with(connector: DeviceConnector, cluster: &Cluster, index: usize, host: u8) -> Self {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(SocketAddr::from((Ipv4Addr::new(127, 0, 1, host), 0))).unwrap();
        // Otherwise the kernel takes megabytes on behalf of a device that reads nothing.
        socket.set_recv_buffer_size(64 << 10).unwrap();
        let stream = socket.connect(cluster.configs[index].listen_address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        let provider = cluster.keys[index].public_key();
        let stream = connector.connect(stream, provider).await.unwrap();
        Self {
            encoder: FrameEncoder::default(),
            session_binding: stream.get_ref().1.export_keying_material([0; _], SESSION_BINDING_LABEL, None).unwrap(),
            genesis: cluster.genesis.clone(),
            provider,
            stream: Box::new(stream),
            decoder: FrameDecoder::new(MAX_RESPONSE_BYTES),
            responses: VecDeque::new(),
            last_id: 0,
        }
    }

    pub fn queue_request(&mut self, request: &Request) -> u64 {
        self.last_id += 1;
        self.encoder.push_message(self.last_id, request);
        self.last_id
    }

    pub async fn send_frames(&mut self, max_chunk_bytes: usize) {
        let mut frames = Vec::new();
        self.encoder.write_frames(&mut frames, max_chunk_bytes);
        self.send_bytes(&frames).await;
    }

    pub async fn send_bytes(&mut self, bytes: &[u8]) {
        self.stream.write_all(bytes).await.unwrap();
        self.stream.flush().await.unwrap();
    }

    pub async fn send_request(&mut self, request: Request) -> u64 {
        let id = self.queue_request(&request);
        self.send_frames(usize::MAX).await;
        id
    }

    /// Returns the next response to request `id`, or `None` if the connection closes first.
    pub async fn receive_response(&mut self, id: u64) -> Option<Response> {
        let mut buffer = vec![0; 16 << 10];
        loop {
            if let Some(index) = self.responses.iter().position(|response| response.0 == id) {
                return self.responses.remove(index).map(|response| response.1);
            }
            let result = timeout(TIMEOUT, self.stream.read(&mut buffer)).await.unwrap();
            let mut input = &buffer[..result.ok().filter(|length| *length > 0)?];
            while let Some(decoded) = self.decoder.decode_next(&mut input).unwrap() {
                if let Decoded::Message { id, message } = decoded {
                    self.responses.push_back((id, message));
                }
            }
        }
    }

    pub fn count_buffered_responses(&self, id: u64) -> usize {
        self.responses.iter().filter(|response| response.0 == id).count()
    }

    pub async fn call_provider(&mut self, request: Request) -> Response {
        let id = self.send_request(request).await;
        self.receive_response(id).await.unwrap()
    }

    /// Skips the receipts of append `id`.
    pub async fn receive_final_reply(&mut self, id: u64) -> Response {
        loop {
            match self.receive_response(id).await.unwrap() {
                Response::Acknowledged(_) => {}
                response => return response,
            }
        }
    }

    /// Returns the verified sequence number. It panics if the provider is overloaded.
    pub async fn append_entry(&mut self, bucket: &Bucket, entry: &SignedEntry) -> u64 {
        let append = async {
            loop {
                let id = self.send_request(Request::Append(entry.clone(), Default::default())).await;
                match self.receive_final_reply(id).await {
                    Response::Saved { checkpoint, proof, later_peaks } => {
                        return AppendReply::Saved { checkpoint, proof, later_peaks };
                    }
                    Response::Refused(Refusal::NoQuorum | Refusal::CatchingUp | Refusal::Queued { .. }) => {}
                    response => panic!("the append got {response:?}"),
                }
            }
        };
        bucket.verify_reply(entry, timeout(TIMEOUT, append).await.unwrap()).unwrap().unwrap()
    }

    pub fn build_query(&self, bucket: &Bucket, reader: &SigningKey, first_sequence: u64) -> ReadRequest {
        let grant = ReadGrant::sign_for_provider(reader, &self.genesis.network_id(), &bucket.id, &self.provider);
        ReadRequest { grant: Some(grant), ..bucket.build_read(first_sequence) }
    }

    pub fn build_subscription(&self, bucket: &Bucket, first_sequence: u64, credit: u16) -> Request {
        Request::Subscribe {
            query: self.build_query(bucket, &bucket.owner, first_sequence),
            max_bytes: 64 << 10,
            credit,
        }
    }

    /// Reads and verifies a fresh checkpoint.
    pub async fn read_fresh(
        &mut self,
        cluster: &Cluster,
        bucket: &Bucket,
    ) -> Result<(Checkpoint, FreshnessProof, Freshness), Box<Response>> {
        let (query, nonce) =
            (ReadRequest { grant: None, max_count: 0, ..bucket.build_read(0) }, ReadNonce(rand::random()));
        let (response, proof) = match self.call_provider(Request::FreshRead { query, max_bytes: 0, nonce }).await {
            Response::FreshRead { response, proof } => (response, *proof),
            response => return Err(response.into()),
        };
        let verify = |signed| *bucket.verify_checkpoint(signed).checkpoint();
        let head = response.checkpoint.map_or(Checkpoint::initial(bucket.id), verify);
        let record = BucketRecord {
            bucket: bucket.id,
            owner: bucket.owner.public_key(),
            epoch: 0,
            primaries: cluster.get_primaries(),
        };
        let freshness = proof.verify(&nonce, &head, &record, &self.genesis, &DirectVerifier).unwrap();
        Ok((head, proof, freshness))
    }
}

/// Verifies a read response, and returns the lengths of its blobs.
pub fn list_blob_lengths(bucket: &Bucket, first_sequence: u64, response: Response) -> Vec<usize> {
    let Response::Read(response) = response else { panic!("the read got {response:?}") };
    let Some(range) = response.range else { return Vec::new() };
    range.verify(&bucket.verify_checkpoint(response.checkpoint.unwrap()), first_sequence).unwrap();
    range.entries.iter().map(|entry| entry.blob.len()).collect()
}
