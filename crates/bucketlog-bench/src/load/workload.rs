//! Which operations arrive, and when.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};

use crate::devices::DevicePlan;
use crate::history::OperationKind;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub time_us: u64,
    pub kind: OperationKind,
    pub bucket_index: u32,
    pub device: u32,
    pub blob_length: u32,
    /// A migration's provider indexes. Without them, it moves to random providers.
    pub destination: Option<[u16; 3]>,
}

#[derive(Clone)]
pub enum Workload {
    /// Poisson arrivals.
    OpenLoop {
        rate: u32,
        mix: OperationMix,
        duration_us: u64,
    },
    ClosedLoop {
        concurrency: u32,
        mix: OperationMix,
        duration_us: u64,
    },
    /// Arrivals in order of time.
    Trace {
        arrivals: Arc<[Arrival]>,
        max_live_blob_count: Option<u32>,
    },
    Devices(Arc<DevicePlan>),
}

/// The distribution of generated operations.
#[derive(Clone, Debug)]
pub struct OperationMix {
    pub seed: u64,
    pub bucket_count: u32,
    pub device_count: u32,
    /// `None` is uniform.
    pub popularity: Option<Zipf<f64>>,
    pub read_fraction: f64,
    /// An append to a bucket with this many live blobs deletes one of them instead.
    pub max_live_blob_count: Option<u32>,
    pub blob_size: RangeInclusive<u32>,
}

impl OperationMix {
    /// Returns the random number generator of one of several independent streams of operations.
    pub fn create_random(&self, stream_index: usize) -> SmallRng {
        SmallRng::seed_from_u64(self.seed.rotate_left(24) ^ stream_index as u64)
    }

    pub fn sample_arrival(&self, random: &mut SmallRng, time_us: u64) -> Arrival {
        let bucket_index = match self.popularity {
            Some(zipf) => (random.sample(zipf) as u32).clamp(1, self.bucket_count) - 1,
            None => random.random_range(0..self.bucket_count),
        };
        let kind = match random.random_bool(self.read_fraction).then(|| random.random_range(0..5)) {
            None => OperationKind::Append,
            Some(0) => OperationKind::ReadFresh,
            Some(1 | 2) => OperationKind::ReadLatest,
            Some(_) => OperationKind::ReadRandom,
        };
        let blob_length = sample_blob_length(random, &self.blob_size);
        Arrival {
            time_us,
            kind,
            bucket_index,
            device: random.random_range(0..self.device_count),
            blob_length,
            destination: None,
        }
    }

    /// Returns one of `stream_count` Poisson streams whose rates sum to `rate`.
    pub fn generate_arrivals(
        &self,
        rate: u32,
        stream_index: usize,
        stream_count: usize,
    ) -> impl Iterator<Item = Arrival> {
        let mut random = self.create_random(stream_index);
        let mean_gap_us = 1e6 * stream_count as f64 / f64::from(rate);
        let mut time_us = 0.0;
        std::iter::repeat_with(move || {
            time_us += mean_gap_us * random.sample::<f64, _>(Exp1);
            self.sample_arrival(&mut random, time_us as u64)
        })
    }
}

/// Returns a log-uniform length. The logarithm is that of the length plus 1, so that `range` may start at 0.
pub fn sample_blob_length(random: &mut SmallRng, range: &RangeInclusive<u32>) -> u32 {
    let (min, max) = (*range.start(), *range.end());
    let logarithm = random.random_range(f64::from(min + 1).ln()..f64::from(max + 2).ln());
    (logarithm.exp() as u32).clamp(min + 1, max + 1) - 1
}

impl Workload {
    /// Returns the time by which every operation has been scheduled.
    pub fn get_duration_us(&self) -> u64 {
        match self {
            Self::OpenLoop { duration_us, .. } | Self::ClosedLoop { duration_us, .. } => *duration_us,
            Self::Trace { arrivals, .. } => arrivals.last().map_or(0, |arrival| arrival.time_us),
            Self::Devices(plan) => plan.duration_us,
        }
    }

    pub fn get_max_live_blob_count(&self) -> Option<u32> {
        match self {
            Self::OpenLoop { mix, .. } | Self::ClosedLoop { mix, .. } => mix.max_live_blob_count,
            Self::Trace { max_live_blob_count, .. } => *max_live_blob_count,
            Self::Devices(plan) => plan.max_live_blob_count,
        }
    }

    /// Returns true if the workload has reads on shared connections.
    pub fn has_reads(&self) -> bool {
        match self {
            Self::OpenLoop { mix, .. } | Self::ClosedLoop { mix, .. } => mix.read_fraction > 0.0,
            Self::Trace { arrivals, .. } => arrivals.iter().any(|arrival| arrival.kind != OperationKind::Append),
            Self::Devices(_) => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streams_follow_the_requested_distributions() {
        let popularity = Some(Zipf::new(1000.0, 0.99).unwrap());
        let mix = OperationMix {
            seed: 1,
            bucket_count: 1000,
            device_count: 2,
            popularity,
            read_fraction: 0.25,
            max_live_blob_count: None,
            blob_size: 64..=4096,
        };
        let generate =
            |index| mix.generate_arrivals(100_000, index, 4).take_while(|arrival| arrival.time_us < 1_000_000);
        let arrivals: Vec<Arrival> = (0..4).flat_map(generate).collect();
        let assert_share = |is_match: fn(&Arrival) -> bool, expected: f64| {
            let actual = arrivals.iter().filter(|arrival| is_match(arrival)).count() as f64 / 100_000.0;
            assert!((actual - expected).abs() < 0.015, "expected {expected}, actual {actual}");
        };
        assert_share(|arrival| (64..=4096).contains(&arrival.blob_length) && arrival.bucket_index < 1000, 1.0);
        assert_share(|arrival| arrival.blob_length < 512, 0.5);
        assert_share(|arrival| arrival.kind == OperationKind::Append, 0.75);
        assert_share(|arrival| arrival.bucket_index == 0, 0.129);
        assert!(generate(0).eq(generate(0)) && generate(0).ne(generate(1)));
    }

    #[test]
    fn blob_length_reaches_both_bounds() {
        let mut random = SmallRng::seed_from_u64(1);
        let lengths: std::collections::BTreeSet<u32> =
            (0..200).map(|_| sample_blob_length(&mut random, &(0..=2))).collect();
        assert_eq!(lengths, [0, 1, 2].into());
        assert_eq!(sample_blob_length(&mut random, &(4096..=4096)), 4096);
    }
}
