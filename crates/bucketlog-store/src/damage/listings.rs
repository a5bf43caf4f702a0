//! How far an entry's record can precede the update that lists it. Only that update shows that the entry is missing.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{decode, encode};

use crate::state::GlobalSummary;

/// Its value is derived from the updates, so it has no record of its own.
const LISTING_DISTANCES_KEY: &str = "store/listing-distances";
/// The bound for all positions. A slow round beside other buckets' uploads exceeds it.
const BASE_DISTANCE: u64 = 16 << 20;
/// Exceeds the number of distinct distances, so two spans can always be merged.
const MAX_SPAN_COUNT: usize = 64;

/// An upper bound on the distance for each position of an entry.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ListingDistances(Vec<Span>);

#[derive(BorshSerialize, BorshDeserialize)]
struct Span {
    positions: Range<u64>,
    /// A power of two.
    distance: u64,
}

impl ListingDistances {
    /// Returns a position before which every update starts that lists an entry at `positions`.
    pub fn get_listing_end(&self, positions: &Range<u64>) -> u64 {
        let overlaps = |span: &&Span| span.positions.start < positions.end && positions.start < span.positions.end;
        let ends = self.0.iter().filter(overlaps).map(|span| span.positions.end.min(positions.end) + span.distance);
        ends.fold(positions.end.saturating_add(BASE_DISTANCE), u64::max)
    }

    /// Returns false if a span covers `positions` and `distance` already.
    fn add_span(&mut self, positions: Range<u64>, distance: u64) -> bool {
        let covers = |span: &Span| {
            span.distance >= distance && span.positions.start <= positions.start && positions.end <= span.positions.end
        };
        if self.0.iter().any(covers) {
            return false;
        }
        let distance = distance.next_power_of_two();
        let positions = positions.start / distance * distance..positions.end.next_multiple_of(distance);
        self.0.push(Span { positions, distance });
        if self.0.len() > MAX_SPAN_COUNT {
            self.merge_nearest_spans();
        }
        true
    }

    fn merge_nearest_spans(&mut self) {
        self.0.sort_unstable_by_key(|span| (span.distance, span.positions.start));
        let spans = &self.0;
        let index = (1..spans.len())
            .filter(|&index| spans[index - 1].distance == spans[index].distance)
            .min_by_key(|&index| spans[index].positions.start.saturating_sub(spans[index - 1].positions.end))
            .expect("two spans have the same distance");
        let end = self.0.remove(index).positions.end;
        let positions = &mut self.0[index - 1].positions;
        positions.end = positions.end.max(end);
    }
}

impl GlobalSummary {
    pub fn load_listing_distances(&self) -> ListingDistances {
        self.metadata.get(LISTING_DISTANCES_KEY).and_then(|value| decode(value).ok()).unwrap_or_default()
    }

    /// Notes that the update at `update_position` lists the entries at `positions`.
    pub fn add_listing(&mut self, positions: Range<u64>, update_position: u64) {
        let distance = update_position.saturating_sub(positions.start);
        if distance > BASE_DISTANCE {
            let mut distances = self.load_listing_distances();
            if distances.add_span(positions, distance) {
                self.metadata.insert(LISTING_DISTANCES_KEY.into(), encode(&distances));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn bound_covers_every_listing_with_a_limited_number_of_spans() {
        let (mut random, mut summary) = (StdRng::seed_from_u64(0), GlobalSummary::default());
        let draw_listing = |_| {
            let (start, distance_bits) = (random.random_range(0..1u64 << 44), random.random_range(0..36));
            (start..start + 1000, start + 1000 + random.random_range(0..1u64 << distance_bits))
        };
        let listings = Vec::from_iter((0..2000).map(draw_listing));
        listings
            .iter()
            .for_each(|(positions, update_position)| summary.add_listing(positions.clone(), *update_position));
        let distances = summary.load_listing_distances();
        assert_eq!(distances.0.len(), MAX_SPAN_COUNT);
        for (positions, update_position) in listings {
            for position in [positions.start, positions.end - 1] {
                assert!(update_position < distances.get_listing_end(&(position..position + 1)));
            }
        }
        assert_eq!(distances.get_listing_end(&(1 << 50..1 << 51)), (1 << 51) + BASE_DISTANCE);
    }
}
