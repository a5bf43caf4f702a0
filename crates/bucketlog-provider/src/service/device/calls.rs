//! A device connection's reads and subscriptions in progress.

use std::io;
use std::task::{Context, Poll, ready};

use bucketlog_protocol::device::{Request, Response};
use bucketlog_rpc::Permit;
use foldhash::HashMap;
use futures::future::{AbortHandle, Abortable, BoxFuture, FutureExt, abortable};
use futures::stream::{FuturesUnordered, StreamExt};

use super::output::OutputQueue;
use crate::service::read::{ReadCall, ReadResult};
use crate::service::relay::locate_bucket;
use crate::service::subscribe::Subscriber;

/// What a call counts as. It covers the request and the future that serves it.
const CALL_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(super) struct Calls {
    calls: HashMap<u64, Call>,
    futures: FuturesUnordered<Abortable<BoxFuture<'static, Completion>>>,
}

struct Call {
    /// Aborts the call's latest future.
    abort_handle: Option<AbortHandle>,
    /// A subscription that has no future, because it lacks credit or its latest response is unsent.
    subscriber: Option<Box<Subscriber>>,
    credit: u16,
    has_unsent_response: bool,
    _permit: Permit,
}

struct Completion {
    id: u64,
    response: Response,
    permit: Option<Permit>,
    /// `Some` if the call continues.
    subscriber: Option<Box<Subscriber>>,
}

impl Calls {
    /// Handles any request other than an append, a checkpoint or a ping.
    pub fn handle_request(
        &mut self,
        call: &ReadCall,
        id: u64,
        request: Request,
        output: &mut OutputQueue,
    ) -> io::Result<()> {
        match request {
            Request::Cancel => {
                output.cancel_read(id);
                self.calls.remove(&id).and_then(|call| call.abort_handle).iter().for_each(AbortHandle::abort)
            }
            Request::Credit(count) => {
                self.calls.entry(id).and_modify(|call| call.credit = call.credit.saturating_add(count));
                self.resume_subscription(id);
            }
            _ if self.calls.contains_key(&id) || output.has_chunks(id) => {
                return Err(io::Error::other(format!("request ID {id} is in use")));
            }
            request => match call.budget.reserve_request(CALL_BYTES) {
                Ok(permit) => self.start_call(call.clone(), id, request, permit),
                Err(overload) => output.queue_response(id, &Response::Overloaded(overload)),
            },
        }
        Ok(())
    }

    /// Queues the response of the next call that has one.
    pub fn poll_response(&mut self, context: &mut Context<'_>, output: &mut OutputQueue) -> Poll<()> {
        let Some(result) = ready!(self.futures.poll_next_unpin(context)) else { return Poll::Pending };
        let Ok(Completion { id, mut response, mut permit, mut subscriber }) = result else { return Poll::Ready(()) };
        if let Some(refusal) = output.find_replacement(&response) {
            (response, permit, subscriber) = (refusal, None, None);
        }
        match permit {
            Some(permit) => output.queue_read(id, &response, permit),
            None => output.queue_response(id, &response),
        }
        match self.calls.get_mut(&id).filter(|_| subscriber.is_some()) {
            Some(call) => (call.subscriber, call.has_unsent_response) = (subscriber, true),
            None => drop(self.calls.remove(&id)),
        }
        Poll::Ready(())
    }

    /// Records that the responses with `sent_ids` are written. Returns true if that starts a future.
    pub fn resume_subscriptions(&mut self, sent_ids: &[u64]) -> bool {
        let future_count = self.futures.len();
        for id in sent_ids {
            self.calls.entry(*id).and_modify(|call| call.has_unsent_response = false);
            self.resume_subscription(*id);
        }
        self.futures.len() > future_count
    }

    fn start_call(&mut self, call: ReadCall, id: u64, request: Request, _permit: Permit) {
        let mut state = Call { abort_handle: None, subscriber: None, credit: 0, has_unsent_response: false, _permit };
        match request {
            Request::Subscribe { query, max_bytes, credit } => {
                state.subscriber = Some(Box::new(Subscriber::new(call, query, max_bytes as usize)));
                state.credit = credit;
            }
            request => {
                let Some((future, abort_handle)) = serve_request(call, id, request).map(abortable) else { return };
                state.abort_handle = Some(abort_handle);
                self.futures.push(future);
            }
        }
        self.calls.insert(id, state);
        self.resume_subscription(id);
    }

    fn resume_subscription(&mut self, id: u64) {
        let Some(call) = self.calls.get_mut(&id).filter(|call| call.credit > 0 && !call.has_unsent_response) else {
            return;
        };
        let Some(mut subscriber) = call.subscriber.take() else { return };
        let read_next = async move {
            let completion = complete_call(id, subscriber.read_next().await, |value| Response::Read(value.into()));
            Completion { subscriber: completion.permit.is_some().then_some(subscriber), ..completion }
        };
        let (future, abort_handle) = abortable(read_next.boxed());
        (call.abort_handle, call.credit) = (Some(abort_handle), call.credit - 1);
        self.futures.push(future);
    }
}

/// Returns the future of a request that has exactly one response. Each kind has its own, so a small one stays small.
fn serve_request(call: ReadCall, id: u64, request: Request) -> Option<BoxFuture<'static, Completion>> {
    Some(match request {
        Request::Read { query, max_bytes } => Box::pin(async move {
            complete_call(id, call.read_log(query, max_bytes as usize).await, |value| Response::Read(value.into()))
        }),
        Request::FreshRead { query, max_bytes, nonce } => Box::pin(async move {
            let result = call.read_fresh(query, max_bytes as usize, nonce).await;
            complete_call(id, result, |(response, proof)| Response::FreshRead { response: response.into(), proof })
        }),
        Request::Prove(request) => Box::pin(async move {
            complete_call(id, call.prove_entry(request).await, |value| Response::Proof(value.into()))
        }),
        Request::GetPolicy(request) => Box::pin(async move {
            complete_call(id, call.read_policy(request).await, |(policy, version)| Response::Policy { policy, version })
        }),
        Request::Sample(request) => Box::pin(async move {
            complete_call(id, call.sample_bucket(*request).await, |answer| Response::Sample(answer.into()))
        }),
        Request::Locate { bucket, epoch } => Box::pin(async move {
            let result = locate_bucket(&call.session, bucket, epoch).await;
            let response = result.map_or_else(Response::from, |lookup| Response::Location(lookup.map(Box::new)));
            Completion { id, response, permit: None, subscriber: None }
        }),
        Request::ClaimPossession { bucket, grant, min_round } => Box::pin(async move {
            complete_call(id, call.claim_possession(bucket, min_round, grant).await, |()| Response::ClaimQueued)
        }),
        Request::GetFetchCounters { bucket, peer } => Box::pin(async move {
            let response = Response::FetchCounters(call.session.audits.supplies.get_counters(peer, bucket));
            Completion { id, response, permit: None, subscriber: None }
        }),
        _ => return None,
    })
}

fn complete_call<T>(id: u64, result: ReadResult<T>, build_response: impl FnOnce(T) -> Response) -> Completion {
    match result {
        Ok((value, permit)) => {
            Completion { id, response: build_response(value), permit: Some(permit), subscriber: None }
        }
        Err(error) => Completion { id, response: error.into(), permit: None, subscriber: None },
    }
}
