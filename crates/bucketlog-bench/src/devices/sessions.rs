//! Which devices run, and when.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::DeviceId;
use crate::history::OperationKind;
use crate::load::workload::{Arrival, OperationMix};

const OPERATION_INTERVAL_US: std::ops::Range<u64> = 500_000..1_500_000;

/// Returns, in order of time, the operations before `duration_us` of `rate` sessions per second.
///
/// Each session has its own device. It requests a fresh head together with the first of `length` operations.
pub fn generate_sessions(mix: &OperationMix, rate: u32, length: u32, duration_us: u64) -> Vec<Arrival> {
    let (mut random, mut arrivals) = (mix.create_random(1), Vec::new());
    let starts = mix.generate_arrivals(rate, 0, 1).take_while(|start| start.time_us < duration_us);
    for (device, start) in (0..).zip(starts) {
        let Arrival { mut time_us, bucket_index, .. } = start;
        arrivals.push(Arrival { kind: OperationKind::ReadHead, device, ..start });
        for _ in 0..length {
            arrivals.push(Arrival { bucket_index, device, ..mix.sample_arrival(&mut random, time_us) });
            time_us += random.random_range(OPERATION_INTERVAL_US);
        }
    }
    arrivals.retain(|arrival| arrival.time_us < duration_us);
    arrivals.sort_by_key(|arrival| arrival.time_us);
    arrivals
}

/// Returns the operations of each device in `arrivals`, in order of their first ones.
pub fn split_by_device(arrivals: &[Arrival]) -> Vec<Vec<Arrival>> {
    let mut indexes: foldhash::HashMap<DeviceId, usize> = Default::default();
    let mut schedules: Vec<Vec<Arrival>> = Vec::new();
    for arrival in arrivals {
        let index = *indexes.entry((arrival.bucket_index, arrival.device)).or_insert(schedules.len());
        schedules.resize_with(indexes.len(), Vec::new);
        schedules[index].push(*arrival);
    }
    schedules
}

/// Selects the devices that start with stored state.
pub fn select_returning_devices(schedules: &[Vec<Arrival>], new_fraction: f64, seed: u64) -> Vec<DeviceId> {
    let mut random = SmallRng::seed_from_u64(seed);
    let returning = schedules.iter().filter(|_| !random.random_bool(new_fraction));
    returning.map(|schedule| (schedule[0].bucket_index, schedule[0].device)).collect()
}
