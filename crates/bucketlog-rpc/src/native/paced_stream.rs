//! Stops reading from a connection while its address is above its rate.
//!
//! This bounds the work that never reaches a service, such as pings, cancelled calls and refusals.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

/// The estimated CPU time of one read from a socket, and that of receiving or sending one byte.
pub const SOCKET_READ_COST: Duration = Duration::from_micros(10);
pub const SOCKET_BYTE_COST: Duration = Duration::from_nanos(2);

pub(crate) struct PacedStream<S, F> {
    stream: S,
    /// Charges a cost, and returns the delay of the next read.
    charge_work: F,
    pause: Option<Pin<Box<Sleep>>>,
}

impl<S, F: Fn(Duration) -> Duration> PacedStream<S, F> {
    pub fn new(stream: S, charge_work: F) -> Self {
        Self { stream, charge_work, pause: None }
    }
}

impl<S: AsyncRead + Unpin, F: Fn(Duration) -> Duration + Unpin> AsyncRead for PacedStream<S, F> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(context));
        }
        let capacity = buffer.remaining();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let delay = (self.charge_work)(SOCKET_READ_COST + SOCKET_BYTE_COST * (capacity - buffer.remaining()) as u32);
        self.pause = (!delay.is_zero()).then(|| Box::pin(sleep(delay)));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin, F: Unpin> AsyncWrite for PacedStream<S, F> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
