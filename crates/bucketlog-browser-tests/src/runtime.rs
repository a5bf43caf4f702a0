//! Checks the timers and tasks of the event loop.

use std::cell::RefCell;
use std::future::{pending, ready};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bucketlog_runtime::time::{Instant, sleep, timeout};
use bucketlog_runtime::{join_task, spawn, yield_now};
use futures::FutureExt;
use futures::future::join_all;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
pub async fn check_runtime() {
    // The later timers start first, so each earlier one must replace the pending JavaScript timeout.
    let (start, order) = (Instant::now(), Rc::new(RefCell::new(Vec::new())));
    let endless_task = spawn(sleep(Duration::MAX));
    let spawn_timer = |delay_ms: u64| {
        let (timer, order) = (sleep(Duration::from_millis(delay_ms)), order.clone());
        join_task(spawn(timer.map(move |()| {
            assert!(start.elapsed() >= Duration::from_millis(delay_ms), "a timer must not expire early");
            order.borrow_mut().push(delay_ms);
        })))
    };
    join_all([600, 300, 0].map(spawn_timer)).await;
    assert_eq!(*order.borrow(), [0, 300, 600]);

    endless_task.abort();
    assert!(endless_task.await.is_err(), "an aborted task has no output");
    assert_eq!(timeout(Duration::ZERO, ready(1)).await, Ok(1));
    assert!(timeout(Duration::from_millis(5), pending::<()>()).await.is_err());

    let mut timer = pin!(sleep(Duration::from_secs(3600)));
    assert_eq!(timer.as_mut().now_or_never(), None);
    timer.as_mut().reset(Instant::now() + Duration::from_millis(5));
    timer.await;

    let captured = order.clone();
    drop(join_task(spawn(pending::<()>().map(move |()| drop(captured)))));
    yield_now().await;
    assert_eq!(Rc::strong_count(&order), 1, "dropping the future of join_task must drop the task");
}
