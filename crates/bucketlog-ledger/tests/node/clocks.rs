//! Outages in which the nodes' system clocks are set back.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};

use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use rustix::time::{ClockId, DynamicClockId, clock_gettime_dynamic};
use tokio::time::sleep;

use crate::cluster::Cluster;

const OUTAGE: Duration = Duration::from_secs(10);
/// A reading can be late by a gap that counts as uptime, and by the delay of another node's boot time.
const TOLERANCE_MS: u64 = 3000;

/// What this process adds to the system clock.
pub static CLOCK_OFFSET_SECONDS: AtomicI64 = AtomicI64::new(0);

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: libc::clockid_t, output: *mut libc::timespec) -> c_int {
    let (id, offset_seconds) = match clock {
        libc::CLOCK_REALTIME => (ClockId::Realtime, CLOCK_OFFSET_SECONDS.load(Ordering::Relaxed)),
        libc::CLOCK_MONOTONIC => (ClockId::Monotonic, 0),
        // SAFETY: the arguments are the caller's.
        _ => return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, output) as c_int },
    };
    // rustix calls the kernel's vDSO, and not this function.
    let Ok(time) = clock_gettime_dynamic(DynamicClockId::Known(id)) else { return -1 };
    // SAFETY: the caller passes a valid pointer.
    unsafe { output.write(libc::timespec { tv_sec: time.tv_sec + offset_seconds, tv_nsec: time.tv_nsec }) };
    0
}

/// Returns ledger time, with an instant before and one after it.
async fn read_ledger_time(cluster: &Cluster) -> (Instant, u64, Instant) {
    let start_time = Instant::now();
    let answer = cluster.client.query_market(&MarketQuery::Time).await.unwrap();
    let MarketAnswer::Time(time_ms) = answer else { panic!("{answer:?} is not a time") };
    (start_time, time_ms, Instant::now())
}

#[tokio::test]
async fn ledger_time_advances_by_the_length_of_an_outage_in_which_the_clocks_are_set_back() {
    for node_count in [1, 3] {
        let mut cluster = Cluster::new(node_count, 1);
        cluster.start_network().await;
        let indexes: Vec<usize> = (0..node_count.into()).collect();
        // The first correction hides the outage, and the second makes it look like one of 10 minutes.
        for correction_seconds in [OUTAGE.as_secs() as i64, 600] {
            let (earliest_start, start_ms, latest_start) = read_ledger_time(&cluster).await;
            cluster.kill_nodes(&indexes);
            sleep(OUTAGE).await;
            cluster.clock_offset_seconds -= correction_seconds;
            cluster.start_nodes(&indexes);
            // The first reading usually precedes the new leader's first command, and the second follows it.
            for _ in 0..2 {
                let (earliest_end, end_ms, latest_end) = read_ledger_time(&cluster).await;
                let min_ms = (earliest_end - latest_start).as_millis() as u64 - TOLERANCE_MS;
                let expected_ms = min_ms..(latest_end - earliest_start).as_millis() as u64 + TOLERANCE_MS;
                let elapsed_ms = end_ms.saturating_sub(start_ms);
                assert!(expected_ms.contains(&elapsed_ms), "{node_count} nodes: {elapsed_ms} ms, not {expected_ms:?}");
                sleep(Duration::from_secs(1)).await;
            }
        }
    }
}
