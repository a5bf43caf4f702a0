//! One connection to a provider, over either transport.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bucketlog_protocol::api::AppendReply;
use bucketlog_protocol::device::{
    Decoded, FrameDecoder, FrameEncoder, MAX_RESPONSE_BYTES, ReadRequest, Request, Response,
};
use bucketlog_rpc::provider::{AppendRequest, AppendResponse, ReadResponse};
use bucketlog_rpc::{Connector, DeviceConnector, ProviderClient, ProviderError, TlsIdentity, connect_through};
use futures::channel::mpsc;
use futures::stream::{BoxStream, FuturesUnordered, StreamExt};
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::Target;
use crate::devices::link;

/// The credit that a subscription gets at a time.
const CREDIT: u16 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Transport {
    Frames,
    Grpc,
}

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

type Responses<T> = BoxStream<'static, Result<T, ProviderError>>;

pub(super) enum RawConnection {
    Frames(FrameConnection),
    Grpc(Box<GrpcConnection>),
}

pub(super) struct FrameConnection {
    stream: Box<dyn Stream>,
    decoder: FrameDecoder,
    input: Vec<u8>,
    last_id: u64,
    push_count: u64,
}

pub(super) struct GrpcConnection {
    client: ProviderClient,
    appends: Option<AppendStream>,
    pushes: Option<Responses<ReadResponse>>,
}

struct AppendStream {
    batches: mpsc::UnboundedSender<Vec<AppendRequest>>,
    responses: Responses<Vec<AppendResponse>>,
}

impl RawConnection {
    /// Connects from the address of `host_index`. Frames resume a session if `tickets` has one. gRPC connects on first use.
    pub async fn open(
        target: &Target,
        transport: Transport,
        host_index: u32,
        tickets: Option<DeviceConnector>,
    ) -> Result<Self> {
        let connector = Arc::new(link::DeviceConnector::new(host_index, None, Arc::default()));
        let (address, provider) = (&target.provider.address, target.provider.provider);
        if transport == Transport::Grpc {
            let channel = connect_through(connector, &TlsIdentity::anonymous(target.network), address, provider);
            let client = ProviderClient::new(channel);
            return Ok(Self::Grpc(Box::new(GrpcConnection { client, appends: None, pushes: None })));
        }
        let stream = connector.open_stream(address).await?;
        stream.get_socket().set_nodelay(true)?;
        let tickets = tickets.unwrap_or_else(|| DeviceConnector::new(target.network));
        let (stream, decoder) =
            (Box::new(tickets.connect(stream, provider).await?), FrameDecoder::new(MAX_RESPONSE_BYTES));
        Ok(Self::Frames(FrameConnection { stream, decoder, input: Vec::new(), last_id: 0, push_count: 0 }))
    }

    /// Sends an append or a read, and fails if it is refused.
    pub async fn call_one(&mut self, request: Request) -> Result<()> {
        let mut is_refused = false;
        self.call_all(vec![request], |is_served| is_refused = !is_served).await?;
        ensure!(!is_refused, "the provider refused a request");
        Ok(())
    }

    /// Sends appends or reads at once, and passes `record_result` whether each was served.
    pub async fn call_all(&mut self, requests: Vec<Request>, mut record_result: impl FnMut(bool)) -> Result<()> {
        let connection = match self {
            Self::Frames(connection) => connection,
            Self::Grpc(connection) => return connection.call_all(requests, record_result).await,
        };
        let first_id = connection.last_id + 1;
        connection.last_id += requests.len() as u64;
        connection.send_requests(first_id, &requests).await?;
        for _ in requests {
            record_result(!connection.receive_response().await?.is_refusal());
        }
        Ok(())
    }

    pub async fn start_subscription(&mut self, query: ReadRequest) -> Result<()> {
        match self {
            Self::Frames(connection) => {
                connection
                    .send_requests(u64::MAX, &[Request::Subscribe { query, max_bytes: u32::MAX, credit: CREDIT }])
                    .await?;
            }
            Self::Grpc(connection) => connection.pushes = Some(connection.client.subscribe(query).await?),
        }
        Ok(())
    }

    pub async fn receive_push(&mut self) -> Result<()> {
        match self {
            Self::Frames(connection) => {
                let response = connection.receive_response().await?;
                ensure!(!response.is_refusal(), "the subscription got {response:?}");
                connection.push_count += 1;
                if connection.push_count.is_multiple_of(CREDIT.into()) {
                    connection.send_requests(u64::MAX, &[Request::Credit(CREDIT)]).await?;
                }
            }
            Self::Grpc(connection) => {
                connection
                    .pushes
                    .as_mut()
                    .context("no subscription")?
                    .next()
                    .await
                    .context("the subscription ended")??;
            }
        }
        Ok(())
    }
}

impl FrameConnection {
    async fn send_requests(&mut self, first_id: u64, requests: &[Request]) -> Result<()> {
        let (mut encoder, mut frames) = (FrameEncoder::default(), Vec::new());
        for (index, request) in requests.iter().enumerate() {
            encoder.push_message(first_id + index as u64, request);
        }
        encoder.write_frames(&mut frames, usize::MAX);
        self.stream.write_all(&frames).await?;
        Ok(self.stream.flush().await?)
    }

    /// Skips receipts and acknowledgements.
    async fn receive_response(&mut self) -> Result<Response> {
        loop {
            let mut remaining = &self.input[..];
            let decoded = self.decoder.decode_next(&mut remaining)?;
            self.input.drain(..self.input.len() - remaining.len());
            match decoded {
                Some(Decoded::Message { message: Response::Acknowledged(_) | Response::Received { .. }, .. }) => {}
                Some(Decoded::Message { message, .. }) => return Ok(message),
                Some(_) => {}
                None => {
                    self.input.reserve(8 << 10);
                    ensure!(self.stream.read_buf(&mut self.input).await? > 0, "the provider closed the connection");
                }
            }
        }
    }
}

impl GrpcConnection {
    async fn call_all(&mut self, requests: Vec<Request>, mut record_result: impl FnMut(bool)) -> Result<()> {
        let (mut batch, mut reads) = (Vec::new(), FuturesUnordered::new());
        for (request, request_id) in requests.into_iter().zip(0..) {
            match request {
                Request::Append(entry, _) => batch.push(AppendRequest {
                    request_id,
                    entry,
                    is_takeover: false,
                    authenticators: Default::default(),
                }),
                Request::Read { query, .. } => reads.push(self.client.read(query)),
                Request::FreshRead { query, .. } => {
                    reads.push(self.client.read(ReadRequest { is_fresh: true, ..query }))
                }
                request => bail!("gRPC has no call for {request:?}"),
            }
        }
        while let Some(result) = reads.next().await {
            record_result(result.is_ok());
        }
        let mut pending_count = batch.len();
        if pending_count == 0 {
            return Ok(());
        }
        let appends = match &mut self.appends {
            Some(appends) => appends,
            None => {
                let (batches, receiver) = mpsc::unbounded();
                self.appends.insert(AppendStream { batches, responses: self.client.append(receiver).await? })
            }
        };
        appends.batches.unbounded_send(batch)?;
        while pending_count > 0 {
            for response in appends.responses.next().await.context("the append stream ended")?? {
                if !matches!(response.reply, AppendReply::Acknowledged(_)) {
                    record_result(matches!(response.reply, AppendReply::Saved { .. }));
                    pending_count -= 1;
                }
            }
        }
        Ok(())
    }
}
