//! The threads on which calls run, so that no encryption or disk access blocks the application's event loop.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};
use tokio_util::task::AbortOnDropHandle;

/// Signing and hashing for one user need no more. Bulk work has the runtime's blocking threads.
const WORKER_COUNT: usize = 2;

pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(WORKER_COUNT).thread_name("bucketlog").enable_all().build().expect("cannot start threads")
});

/// Runs `call` until it ends or the application cancels it. UniFFI turns its panic into an exception.
pub async fn run_call<T: Send + 'static>(call: impl Future<Output = T> + Send + 'static) -> T {
    let result = AbortOnDropHandle::new(RUNTIME.spawn(call)).await;
    result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

/// Exports asynchronous methods of `$object` that return the converted result of the wrapped value's method of that name.
macro_rules! export_calls {
    ($object:ident { $($(#[$attribute:meta])* fn $name:ident($($parameter:ident: $type:ty),*) -> $result:ty = ($($argument:expr),*);)* }) => {
        #[uniffi::export]
        impl $object {
            $($(#[$attribute])*
            pub async fn $name(self: std::sync::Arc<Self>, $($parameter: $type),*) -> crate::error::Result<$result> {
                Ok(crate::runtime::run_call(async move { self.0.$name($($argument),*).await }).await?.into())
            })*
        }
    };
}
pub(crate) use export_calls;
