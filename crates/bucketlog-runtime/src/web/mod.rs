//! The runtime on the event loop of a page or a worker. There is one thread, and a panic ends the program.

pub mod time;

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{AbortHandle, abortable};
use wasm_bindgen::prelude::*;

#[wasm_bindgen(module = "/src/web/buffer.js")]
extern "C" {
    /// Frees the buffer of the typed array `view`, which nothing may use afterwards. The garbage collector would let
    /// about 64 MB of such buffers accumulate.
    #[wasm_bindgen(js_name = freeBuffer)]
    pub fn free_buffer(view: &JsValue);
}

/// The task was aborted.
#[derive(Debug, thiserror::Error)]
#[error("the task was aborted")]
pub struct JoinError;

/// Resolves to the output of a task. Dropping it detaches the task.
#[derive(Debug)]
pub struct JoinHandle<T> {
    output: oneshot::Receiver<T>,
    abort_handle: AbortHandle,
}

/// Like [`JoinHandle`], but dropping it aborts the task.
#[derive(Debug)]
pub struct AbortOnDropHandle<T>(JoinHandle<T>);

/// Starts tasks from outside a task.
#[derive(Clone, Debug)]
pub struct Handle;

/// The result of [`Handle::enter`].
#[derive(Debug)]
pub struct EnterGuard;

/// Starts `future` as a task. It need not be `Send`, so it may hold JavaScript values, while its handle is `Send`.
pub fn spawn<T: 'static>(future: impl Future<Output = T> + 'static) -> JoinHandle<T> {
    let (sender, output) = oneshot::channel();
    let (task, abort_handle) = abortable(future.map(|output| drop(sender.send(output))));
    wasm_bindgen_futures::spawn_local(task.map(drop));
    JoinHandle { output, abort_handle }
}

/// Returns 1.
pub fn get_worker_count() -> usize {
    1
}

/// Runs `function`, which must only compute.
pub async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    function()
}

/// Returns the output of `task`, which nobody aborts.
pub async fn unwrap_task<T>(task: impl Future<Output = Result<T, JoinError>>) -> T {
    task.await.expect("the task is not aborted while its handle is awaited")
}

/// Lets the event loop deliver pending I/O. Tasks run as microtasks, which would all precede it, so this takes a timer.
pub async fn yield_now() {
    time::sleep(Duration::from_millis(1)).await;
}

impl<T> JoinHandle<T> {
    /// Drops the task instead of polling it again.
    pub fn abort(&self) {
        self.abort_handle.abort();
    }
}

impl<T> Future for JoinHandle<T> {
    type Output = Result<T, JoinError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.output.poll_unpin(context).map_err(|oneshot::Canceled| JoinError)
    }
}

impl<T> AbortOnDropHandle<T> {
    /// Takes ownership of the task of `handle`.
    pub fn new(handle: JoinHandle<T>) -> Self {
        Self(handle)
    }
}

impl<T> Future for AbortOnDropHandle<T> {
    type Output = Result<T, JoinError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.poll_unpin(context)
    }
}

impl<T> Drop for AbortOnDropHandle<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Handle {
    /// Returns the handle of the event loop.
    pub fn current() -> Self {
        Self
    }

    /// Does nothing, because every caller is on the event loop.
    pub fn enter(&self) -> EnterGuard {
        EnterGuard
    }

    /// Calls [`spawn`].
    pub fn spawn<T: 'static>(&self, future: impl Future<Output = T> + 'static) -> JoinHandle<T> {
        spawn(future)
    }
}
