//! One gRPC call on a server: its request messages, and its share of the connection's budget.
//!
//! tonic allocates a message's declared length as soon as it has the prefix, and keeps that buffer until the call ends.
//! So messages are read here, against the budget, and an append stream never passes through tonic's decoder. Its encoder
//! likewise keeps the buffer of its largest message, so a response stream never passes through that.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use hyper::body::{Frame, Incoming};
use parking_lot::Mutex;
use prost::Message;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt};
use tokio_util::io::StreamReader;
use tonic::body::Body;
use tonic::service::Routes;
use tonic::{Request, Response, Status};
use tower::ServiceExt;

use crate::codec::decode_bounded;
use crate::native::outdated::check_call_path;
use crate::provider::MAX_APPEND_BATCH_BYTES;
use crate::{ConnectionBudget, MAX_MESSAGE_BYTES, Permit, ResponsePermits, encode_overload, proto};

/// The only call with several request messages.
const APPEND_PATH: &str = "/bucketlog.v2.Provider/Append";
/// What every call counts as. It covers the call's task, and a request and a response frame of up to this length.
const CALL_BYTES: usize = 16 << 10;
/// The estimated CPU time of a call, apart from its service's work.
const CALL_COST: Duration = Duration::from_micros(30);
/// A compression flag and a big-endian length.
const PREFIX_BYTES: usize = 5;

/// A batch counts toward its connection's budget until the next one is requested.
pub type AppendBatches = MessageStream<proto::AppendBatch>;

type MessageStream<M> = BoxStream<'static, Result<M, Status>>;

/// Returns the request messages of an `Append` call, whose own stream is empty.
pub fn take_append_batches<T>(request: &Request<T>) -> Result<AppendBatches, Status> {
    let reader = request.extensions().get::<AppendReader>().and_then(|reader| reader.0.lock().take());
    let reader = reader.ok_or_else(|| Status::internal("the call has no append stream"))?;
    let read_batch = async |(mut reader, previous_permits): (MessageReader, [Option<Permit>; 2])| {
        drop(previous_permits);
        let Some((message, permit)) = reader.read_message(MAX_APPEND_BATCH_BYTES).await? else { return Ok(None) };
        let batch: proto::AppendBatch = decode_bounded(message)?;
        let list_permit =
            reserve_excess(&reader.budget, batch.requests.capacity() * size_of::<proto::AppendRequest>())?;
        Ok(Some((batch, (reader, [permit, list_permit]))))
    };
    Ok(stream::try_unfold((reader, [None, None]), read_batch).boxed())
}

/// Moves the messages of `response` into a body that gives each its own buffer, which is freed once it is sent.
pub fn encode_stream<M: Message + 'static>(response: Response<MessageStream<M>>) -> Response<MessageStream<M>> {
    let (metadata, messages, mut extensions) = response.into_parts();
    let encode_next = async |messages: Option<MessageStream<M>>| {
        let mut messages = messages?;
        let status = match messages.try_next().await {
            Ok(Some(message)) => {
                let mut data = encode_prefix(message.encoded_len());
                data.reserve_exact(message.encoded_len());
                message.encode(&mut data).expect("a Vec has space for any message");
                return Some((Ok(Frame::data(Bytes::from(data))), Some(messages)));
            }
            Ok(None) => Status::ok(""),
            Err(status) => status,
        };
        let mut trailers = hyper::HeaderMap::new();
        Some((status.add_header(&mut trailers).map(|()| Frame::trailers(trailers)), None))
    };
    let body = Body::new(http_body_util::StreamBody::new(stream::unfold(Some(messages), encode_next)));
    extensions.insert(EncodedStream(Arc::new(Mutex::new(body))));
    Response::from_parts(metadata, stream::empty().boxed(), extensions)
}

/// Passes `request` to its service, and keeps the call's permits until the response has left the send buffer.
pub(crate) async fn serve_call(
    routes: Routes,
    budget: ConnectionBudget,
    request: hyper::Request<Incoming>,
) -> Result<hyper::Response<Body>, Status> {
    let delay = budget.schedule_work(CALL_COST).map_err(encode_overload)?;
    let call_permit = reserve_buffer(&budget, CALL_BYTES)?;
    crate::wait_unless_zero(delay).await;
    check_call_path(request.uri().path())?;
    let (mut parts, body) = request.into_parts();
    parts.extensions.insert(budget.clone());
    let mut reader = MessageReader::new(body, budget.clone());
    let (body, request_permit) = if parts.uri.path() == APPEND_PATH {
        parts.extensions.insert(AppendReader(Arc::new(Mutex::new(Some(reader)))));
        (Body::empty(), None)
    } else {
        let (message, permit) = reader.read_only_message().await?;
        (encode_body(message), permit)
    };
    let Ok(mut response) = routes.oneshot(hyper::Request::from_parts(parts, body)).await;
    if let Some(EncodedStream(body)) = response.extensions_mut().remove() {
        *response.body_mut() = std::mem::take(&mut *body.lock());
    }
    Ok(attach_permits(response, budget, Arc::new((call_permit, request_permit))))
}

#[derive(Clone)]
struct EncodedStream(Arc<Mutex<Body>>);

#[derive(Clone)]
struct AppendReader(Arc<Mutex<Option<MessageReader>>>);

struct MessageReader {
    body: StreamReader<BoxStream<'static, io::Result<Bytes>>, Bytes>,
    budget: ConnectionBudget,
}

impl MessageReader {
    fn new(body: Incoming, budget: ConnectionBudget) -> Self {
        Self { body: StreamReader::new(body.into_data_stream().map_err(io::Error::other).boxed()), budget }
    }

    /// Returns the next message with the permit for its memory, or `None` at the end of the request.
    async fn read_message(&mut self, max_length: usize) -> Result<Option<(Bytes, Option<Permit>)>, Status> {
        if self.is_at_end().await? {
            return Ok(None);
        }
        let mut prefix = [0; PREFIX_BYTES];
        tokio::io::AsyncReadExt::read_exact(&mut self.body, &mut prefix).await?;
        let [compression_flag, length @ ..] = prefix;
        let length = u32::from_be_bytes(length) as usize;
        if compression_flag != 0 {
            return Err(Status::unimplemented("compressed messages are not supported"));
        }
        if length > max_length {
            return Err(Status::out_of_range(format!("the message has {length} bytes, expected at most {max_length}")));
        }
        let permit = reserve_excess(&self.budget, length)?;
        Ok(Some((read_bytes(&mut self.body, length).await?.into(), permit)))
    }

    async fn read_only_message(&mut self) -> Result<(Bytes, Option<Permit>), Status> {
        match self.read_message(MAX_MESSAGE_BYTES).await? {
            Some(message) if self.is_at_end().await? => Ok(message),
            _ => Err(Status::invalid_argument("the call must have exactly one request message")),
        }
    }

    async fn is_at_end(&mut self) -> io::Result<bool> {
        Ok(self.body.fill_buf().await?.is_empty())
    }
}

fn encode_prefix(message_length: usize) -> Vec<u8> {
    [&[0][..], &(message_length as u32).to_be_bytes()].concat()
}

fn encode_body(message: Bytes) -> Body {
    let frames = [encode_prefix(message.len()).into(), message].map(|data| Ok::<_, Status>(Frame::data(data)));
    Body::new(http_body_util::StreamBody::new(stream::iter(frames)))
}

/// A response frame in the HTTP/2 send buffer, with the permits for its memory.
struct BufferedData<T> {
    data: Bytes,
    _permits: T,
}

impl<T> AsRef<[u8]> for BufferedData<T> {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// Ties `call_permits` to the body and to each of its frames. A frame also takes the service's [`ResponsePermits`], or
/// else is charged to `budget`.
fn attach_permits(
    mut response: hyper::Response<Body>,
    budget: ConnectionBudget,
    call_permits: Arc<(Permit, Option<Permit>)>,
) -> hyper::Response<Body> {
    let response_permits = response.extensions_mut().remove::<ResponsePermits>();
    let wrap_frame = move |frame: Frame<Bytes>| {
        let frame_permits = match (&response_permits, frame.data_ref()) {
            (_, None) => return Ok(frame),
            (Some(permits), _) => permits.take_permits(),
            (None, Some(data)) => Vec::from_iter(reserve_excess(&budget, data.len())?),
        };
        let _permits = (call_permits.clone(), frame_permits);
        Ok::<_, Status>(frame.map_data(|data| Bytes::from_owner(BufferedData { data, _permits })))
    };
    response.map(|body| match hyper::body::Body::is_end_stream(&body) {
        // The status of a failed call is in its headers, which must end the stream.
        true => body,
        false => {
            let frames = http_body_util::BodyStream::new(body).map(move |frame| wrap_frame(frame?));
            Body::new(http_body_util::StreamBody::new(frames))
        }
    })
}

/// Reserves `byte_count` bytes unless [`CALL_BYTES`] covers them.
fn reserve_excess(budget: &ConnectionBudget, byte_count: usize) -> Result<Option<Permit>, Status> {
    (byte_count > CALL_BYTES).then(|| reserve_buffer(budget, byte_count)).transpose()
}

fn reserve_buffer(budget: &ConnectionBudget, byte_count: usize) -> Result<Permit, Status> {
    budget.reserve_request(byte_count).map_err(encode_overload)
}

/// Like `read_exact`, without filling the buffer with zeros first.
async fn read_bytes(reader: impl AsyncRead + Unpin, length: usize) -> io::Result<Vec<u8>> {
    let (mut bytes, mut reader) = (Vec::with_capacity(length), reader.take(length as u64));
    while bytes.len() < length {
        if reader.read_buf(&mut bytes).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Admission, AdmissionConfig, Source};

    #[tokio::test]
    async fn held_batches_of_empty_appends_count_with_their_decoded_size() {
        let admission = Admission::new(&AdmissionConfig::default(), 1);
        let budget = admission.create_budget(Source::from_address([127, 0, 0, 1].into()));
        let message = proto::AppendBatch { requests: vec![Default::default(); 8000] }.encode_to_vec();
        let data = Bytes::from([encode_prefix(message.len()), message].concat());
        let (mut streams, mut decoded_bytes) = (Vec::new(), 0);
        let status = loop {
            let body = StreamReader::new(stream::iter([Ok(data.clone())]).boxed());
            let (reader, mut request) = (MessageReader { body, budget: budget.clone() }, Request::new(()));
            request.extensions_mut().insert(AppendReader(Arc::new(Mutex::new(Some(reader)))));
            let mut batches = take_append_batches(&request).unwrap();
            match batches.next().await.unwrap() {
                Ok(batch) => decoded_bytes += size_of_val(&*batch.requests),
                Err(status) => break status,
            }
            assert!(decoded_bytes <= 128 << 20, "one connection holds {decoded_bytes} bytes");
            streams.push(batches);
        };
        assert_eq!(status.code(), tonic::Code::ResourceExhausted);
    }

    #[tokio::test]
    async fn idle_response_stream_keeps_no_buffer_of_a_sent_message() {
        let message = proto::Payload { data: vec![7; 1 << 20].into() };
        let messages = stream::iter([Ok(message.clone())]).chain(stream::pending()).boxed();
        let EncodedStream(body) = encode_stream(Response::new(messages)).extensions_mut().remove().unwrap();
        let mut body = std::mem::take(&mut *body.lock());
        let data = body.frame().await.unwrap().unwrap().into_data().unwrap();
        assert!(data.is_unique());
        assert_eq!(proto::Payload::decode(&data[PREFIX_BYTES..]), Ok(message));
    }
}
