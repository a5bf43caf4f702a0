//! The interface between a worker and the links and device connections that it drives.

use std::io;
use std::os::fd::RawFd;
use std::task::Waker;

use bucketlog_protocol::Input;
use bucketlog_rpc::provider::AppendResponse;
use tokio::time::Instant;

use super::router::InputBuffer;

/// A non-blocking socket with its protocol state. It has no task or timer of its own.
///
/// A step visits a connection after it was added, an event of its socket, a wake-up of its waker, or its deadline. A visit
/// is `read_inputs` at the start of the step, and `write_outputs` at its end. A reply causes only the latter, and so does
/// any visit while the shards are too far behind. An error closes the connection, which is then dropped.
pub(crate) trait Connection: Send {
    /// Returns the socket. The worker registers it once, edge-triggered, for reading and writing.
    fn get_socket(&self) -> RawFd;

    /// Returns true for a link to a peer. Links are read before devices.
    fn is_link(&self) -> bool;

    /// Reads a bounded number of bytes if `context.is_readable`, and passes the inputs to `context`.
    fn read_inputs(&mut self, context: &mut ConnectionContext<'_>) -> io::Result<ReadState>;

    /// Takes the replies to appends whose token has this connection's ID. Receipts have already been delayed.
    fn handle_replies(&mut self, _replies: Vec<AppendResponse>, _now: Instant) {}

    /// Writes until nothing is left or the socket is full.
    fn write_outputs(&mut self, context: &mut ConnectionContext<'_>) -> io::Result<()>;

    /// Returns the time of the next visit that no event causes. It is read after `write_outputs`.
    fn get_deadline(&self) -> Option<Instant>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadState {
    /// The latest read was short or would have blocked, or `is_readable` was false. The next event sets that again.
    Drained,
    /// Input may remain, and the same or the next step reads it.
    Readable,
    /// Input may remain, but is read only at the next visit, or in the step after a reply.
    Paused,
}

pub(crate) struct ConnectionContext<'a> {
    pub now: Instant,
    /// The `connection_id` of this connection's request tokens.
    pub connection_id: u64,
    /// True from an event until [`ReadState::Drained`], and always once the other end has closed the socket.
    pub is_readable: bool,
    /// Causes a visit, from any thread and for as long as the connection exists. Workers are inside the runtime's context,
    /// so futures can be polled with it.
    pub waker: &'a Waker,
    pub(super) inputs: &'a mut InputBuffer,
}

impl ConnectionContext<'_> {
    /// Routes `input`, whose payload has `byte_count` bytes, to its shard. One without a bucket goes to every shard.
    pub fn push_input(&mut self, input: Input, byte_count: usize) {
        self.inputs.push_input(input, byte_count);
    }
}
