//! The threads on which calls run, so that no encryption or disk access blocks the application's event loop.

use std::pin::Pin;
use std::sync::{Arc, LazyLock, RwLock};
use std::task::{Context, Poll, Wake, Waker};

use tokio::runtime::{Builder, Runtime};
use tokio_util::task::AbortOnDropHandle;

/// Signing and hashing for one user need no more. Bulk work has the runtime's blocking threads.
const WORKER_COUNT: usize = 2;

pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(WORKER_COUNT).thread_name("bucketlog").enable_all().build().expect("cannot start threads")
});

/// Each callback into the application holds a read guard.
static CALLBACK_LOCK: RwLock<()> = RwLock::new(());

struct CallbackWaker(Waker);

impl Wake for CallbackWaker {
    fn wake(self: Arc<Self>) {
        let _guard = CALLBACK_LOCK.read();
        self.0.wake_by_ref();
    }
}

/// Returns once no thread of the library is reporting the result of a call. The Python package calls it at exit, because
/// the interpreter aborts the process if such a thread outlasts it.
#[uniffi::export]
pub fn wait_for_callbacks() {
    drop(CALLBACK_LOCK.write());
}

/// Runs `call` until it ends or the application cancels it. UniFFI turns its panic into an exception.
pub async fn run_call<T: Send + 'static>(call: impl Future<Output = T> + Send + 'static) -> T {
    let mut task = AbortOnDropHandle::new(RUNTIME.spawn(call));
    let poll_task = |context: &mut Context<'_>| {
        let waker = Waker::from(Arc::new(CallbackWaker(context.waker().clone())));
        Pin::new(&mut task).poll(&mut Context::from_waker(&waker))
    };
    std::future::poll_fn(poll_task).await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

/// Like [`run_call`], for a `call` that starts by entering a FIFO queue. The application's thread runs that step, so
/// overlapping calls keep their order.
pub async fn run_ordered_call<T: Send + 'static>(call: impl Future<Output = T> + Send + 'static) -> T {
    let mut call = Box::pin(call);
    let first_result = {
        let _guard = RUNTIME.enter();
        call.as_mut().poll(&mut Context::from_waker(Waker::noop()))
    };
    match first_result {
        Poll::Ready(result) => result,
        Poll::Pending => run_call(call).await,
    }
}

/// Exports asynchronous methods of `$object` that return the converted result of the wrapped value's method of that name.
macro_rules! export_calls {
    ($object:ident $methods:tt) => {
        export_calls!($object, run_call $methods);
    };
    ($object:ident, $run:ident { $($(#[$attribute:meta])* fn $name:ident($($parameter:ident: $type:ty),*) -> $result:ty = ($($argument:expr),*);)* }) => {
        #[uniffi::export]
        impl $object {
            $($(#[$attribute])*
            pub async fn $name(self: std::sync::Arc<Self>, $($parameter: $type),*) -> crate::error::Result<$result> {
                Ok(crate::runtime::$run(async move { self.0.$name($($argument),*).await }).await?.into())
            })*
        }
    };
}
pub(crate) use export_calls;
