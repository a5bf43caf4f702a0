//! Timers, the monotonic clock and the system clock.
//!
//! One JavaScript timeout serves all timers. A [`Sleep`] holds only its key in a thread-local queue, so it is `Send`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::{Either, select};
use wasm_bindgen::prelude::*;
pub use web_time::{Instant, SystemTime, UNIX_EPOCH};

/// `setTimeout` treats a delay of 2^31 ms or more as 0.
const MAX_DELAY: Duration = Duration::from_secs(86_400);
/// The deadline of a duration that [`Instant`] cannot represent.
const FAR_FUTURE: Duration = Duration::from_secs(30 * 365 * 86_400);

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_name = setTimeout)]
    fn set_timeout(callback: &Closure<dyn Fn()>, delay_ms: f64) -> JsValue;
    #[wasm_bindgen(js_name = clearTimeout)]
    fn clear_timeout(id: &JsValue);
}

thread_local! {
    static QUEUE: RefCell<TimerQueue> = RefCell::new(TimerQueue {
        wakers: BTreeMap::new(),
        next_id: 0,
        timeout: None,
        callback: Closure::new(wake_due_timers),
    });
}

struct TimerQueue {
    /// By deadline and timer ID.
    wakers: BTreeMap<(Instant, u64), Waker>,
    next_id: u64,
    /// The deadline and the ID of the pending JavaScript timeout.
    timeout: Option<(Instant, JsValue)>,
    callback: Closure<dyn Fn()>,
}

/// Completes at its deadline.
#[derive(Debug)]
#[must_use = "futures do nothing unless they are polled"]
pub struct Sleep {
    deadline: Instant,
    id: u64,
}

/// The error of [`timeout`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("deadline has elapsed")]
pub struct Elapsed;

/// Waits for `duration`.
pub fn sleep(duration: Duration) -> Sleep {
    sleep_until(Instant::now() + duration.min(FAR_FUTURE))
}

/// Waits until `deadline`.
pub fn sleep_until(deadline: Instant) -> Sleep {
    QUEUE.with_borrow_mut(|queue| {
        queue.next_id += 1;
        Sleep { deadline, id: queue.next_id }
    })
}

/// Fails unless `future` completes within `duration` of this call. It polls `future` before it checks the time.
pub fn timeout<F: IntoFuture>(duration: Duration, future: F) -> impl Future<Output = Result<F::Output, Elapsed>> {
    let (future, timer) = (future.into_future(), sleep(duration));
    async move {
        match select(pin!(future), timer).await {
            Either::Left((output, _)) => Ok(output),
            Either::Right(_) => Err(Elapsed),
        }
    }
}

fn wake_due_timers() {
    let due_wakers = QUEUE.with_borrow_mut(|queue| {
        let later_wakers = queue.wakers.split_off(&(Instant::now(), u64::MAX));
        let due_wakers = std::mem::replace(&mut queue.wakers, later_wakers);
        queue.timeout = None;
        queue.schedule_timeout();
        due_wakers
    });
    due_wakers.into_values().for_each(Waker::wake);
}

impl TimerQueue {
    /// Makes the JavaScript timeout expire no later than the first timer, or clears it if there is none.
    fn schedule_timeout(&mut self) {
        let first_deadline = self.wakers.first_key_value().map(|((deadline, _), _)| *deadline);
        if let Some((_, id)) =
            self.timeout.take_if(|(deadline, _)| first_deadline.is_none_or(|first| first < *deadline))
        {
            clear_timeout(&id);
        }
        if let Some(deadline) = first_deadline.filter(|_| self.timeout.is_none()) {
            let delay = deadline.saturating_duration_since(Instant::now()).min(MAX_DELAY);
            self.timeout = Some((deadline, set_timeout(&self.callback, (delay.as_secs_f64() * 1e3).ceil())));
        }
    }
}

impl Sleep {
    /// Returns the time at which it completes.
    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    /// Changes the deadline, also after completion. It takes effect at the next poll.
    pub fn reset(mut self: Pin<&mut Self>, deadline: Instant) {
        *self = sleep_until(deadline);
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if Instant::now() >= self.deadline {
            return Poll::Ready(());
        }
        // Dropping a waker can drop a task with its timers, so that happens after the borrow.
        let _replaced_waker = QUEUE.with_borrow_mut(|queue| {
            let replaced_waker = queue.wakers.insert((self.deadline, self.id), context.waker().clone());
            queue.schedule_timeout();
            replaced_waker
        });
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        let _removed_waker = QUEUE.with_borrow_mut(|queue| {
            let removed_waker = queue.wakers.remove(&(self.deadline, self.id));
            queue.schedule_timeout();
            removed_waker
        });
    }
}

impl From<Elapsed> for io::Error {
    fn from(_: Elapsed) -> Self {
        io::ErrorKind::TimedOut.into()
    }
}
