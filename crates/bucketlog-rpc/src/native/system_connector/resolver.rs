//! Name lookups that outlive their callers, so that a retry profits from the lookup of the attempt that timed out.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use std::{io, thread, vec};

use futures::future::BoxFuture;
use hyper_util::client::legacy::connect::dns::Name;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;
use tower::Service;

/// Twice the most providers of a network. Beyond it, the names without a running lookup are forgotten.
const MAX_NAME_COUNT: usize = 8192;
/// How long a caller waits for a new answer before it uses the previous one. TLS rejects a host that has changed hands.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);

type LookupFunction = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// Clones share their lookups.
#[derive(Clone)]
pub(super) struct Resolver {
    lookup_name: Arc<LookupFunction>,
    names: Arc<Mutex<HashMap<String, watch::Sender<NameState>>>>,
}

#[derive(Default)]
struct NameState {
    /// The result of the latest lookup that has finished.
    answer: Option<Result<Vec<SocketAddr>, String>>,
    is_running: bool,
}

impl Resolver {
    /// `lookup_name` may block.
    pub fn new(lookup_name: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static) -> Self {
        Self { lookup_name: Arc::new(lookup_name), names: Arc::default() }
    }

    async fn resolve_name(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        let mut state = self.start_lookup(name)?;
        let has_addresses = matches!(state.borrow().answer, Some(Ok(_)));
        let max_wait = if has_addresses { REFRESH_TIMEOUT } else { Duration::MAX };
        timeout(max_wait, state.wait_for(|state| !state.is_running)).await.ok();
        let answer = state.borrow().answer.clone().ok_or(io::ErrorKind::Interrupted)?;
        answer.map_err(|reason| io::Error::other(format!("cannot resolve {name}: {reason}")))
    }

    /// Starts a lookup of `name` unless one is running.
    ///
    /// It has a thread of its own. In tokio's blocking pool, a hung lookup would delay disk I/O and the process's exit.
    fn start_lookup(&self, name: &str) -> io::Result<watch::Receiver<NameState>> {
        let mut names = self.names.lock();
        if names.len() >= MAX_NAME_COUNT {
            names.retain(|_, state| state.borrow().is_running);
        }
        let state = names.entry(name.to_owned()).or_default();
        if state.send_if_modified(|state| !std::mem::replace(&mut state.is_running, true)) {
            let (lookup_name, name, sender) = (self.lookup_name.clone(), name.to_owned(), state.clone());
            let run_lookup = move || {
                let answer = Some(lookup_name(&name).map_err(|error| error.to_string()));
                sender.send_replace(NameState { answer, is_running: false });
            };
            let result = thread::Builder::new().name("resolver".into()).spawn(run_lookup);
            result.inspect_err(|_| state.send_modify(|state| state.is_running = false))?;
        }
        Ok(state.subscribe())
    }
}

impl Service<Name> for Resolver {
    type Response = vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let resolver = self.clone();
        Box::pin(async move { resolver.resolve_name(name.as_str()).await.map(Vec::into_iter) })
    }
}
