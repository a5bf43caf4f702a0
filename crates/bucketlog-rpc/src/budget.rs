//! Limits on the memory that one connection makes a server hold.

use std::sync::Arc;

use bytes::Bytes;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::body::Body;
use tonic::{Request, Response, Status};

/// The most responses of one connection that are being read from disk or wait to be sent.
const MAX_BUFFERED_RESPONSES: usize = 16;
/// The most request bytes of one connection that wait for their final reply.
const MAX_PENDING_BYTES: usize = 32 << 20;
/// Each request counts as at least this many bytes, which bounds their number at 4,096.
const MIN_REQUEST_BYTES: usize = 8 << 10;

/// One connection's share of a server. Clones share it.
#[derive(Clone, Debug)]
pub struct ConnectionBudget {
    responses: Arc<Semaphore>,
    pending_bytes: Arc<Semaphore>,
}

impl ConnectionBudget {
    pub(crate) fn new() -> Self {
        Self {
            responses: Arc::new(Semaphore::new(MAX_BUFFERED_RESPONSES)),
            pending_bytes: Arc::new(Semaphore::new(MAX_PENDING_BYTES)),
        }
    }

    /// Returns the budget of the connection that carried `request`.
    pub fn from_request<T>(request: &Request<T>) -> Result<Self, Status> {
        request.extensions().get().cloned().ok_or_else(|| Status::internal("the connection has no budget"))
    }

    /// Waits until the connection may buffer one more large response. See [`ResponsePermits`].
    pub async fn reserve_response(&self) -> OwnedSemaphorePermit {
        self.responses.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Reserves space for a request of `byte_count` bytes, or returns `None` if the budget is used up.
    pub fn reserve_request(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        let cost = u32::try_from(byte_count.max(MIN_REQUEST_BYTES)).ok()?;
        self.pending_bytes.clone().try_acquire_many_owned(cost).ok()
    }
}

/// Keeps permits until the response bytes that they stand for have left the HTTP/2 send buffer, so that a caller
/// that does not read its responses stops only itself. Clones share the permits.
#[derive(Clone, Debug, Default)]
pub struct ResponsePermits(Arc<Mutex<Vec<OwnedSemaphorePermit>>>);

impl ResponsePermits {
    /// Ties `permit` to the next message of the response.
    pub fn add_permit(&self, permit: OwnedSemaphorePermit) {
        self.0.lock().push(permit);
    }

    pub fn build_response<T>(self, message: T) -> Response<T> {
        let mut response = Response::new(message);
        response.extensions_mut().insert(self);
        response
    }
}

struct BufferedData {
    data: Bytes,
    _permits: Vec<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for BufferedData {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// Moves a response's permits into its data frames.
pub(crate) fn attach_permits(mut response: hyper::Response<Body>) -> hyper::Response<Body> {
    let Some(ResponsePermits(permits)) = response.extensions_mut().remove() else { return response };
    let wrap_data =
        move |data| Bytes::from_owner(BufferedData { data, _permits: std::mem::take(&mut *permits.lock()) });
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&wrap_data))))
}
