//! The simulation's only source of randomness.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

pub struct Random(Xoshiro256PlusPlus);

impl Random {
    pub fn from_seed(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    /// Returns a value in `0..end`, or 0 if `end` is 0.
    pub fn draw_below(&mut self, end: u64) -> u64 {
        self.0.random_range(0..end.max(1))
    }

    pub fn draw_index(&mut self, length: usize) -> usize {
        self.draw_below(length as u64) as usize
    }

    /// Returns a value up to `max_us` whose order of magnitude is uniform over the three below `max_us`.
    pub fn draw_duration(&mut self, max_us: u64) -> u64 {
        let end = max_us >> self.draw_below(10);
        1 + self.draw_below(end)
    }

    pub fn draw_bytes<const LENGTH: usize>(&mut self) -> [u8; LENGTH] {
        self.0.random()
    }

    /// Returns one of `values`, which must not be empty.
    pub fn draw_value<T: Copy>(&mut self, values: &[T]) -> T {
        *self.choose_item(values).expect("values is not empty")
    }

    pub fn choose_item<'a, T>(&mut self, items: &'a [T]) -> Option<&'a T> {
        items.choose(&mut self.0)
    }

    /// Like `choose_item`, but usually returns one of the last few items.
    pub fn choose_recent<'a, T>(&mut self, items: &'a [T]) -> Option<&'a T> {
        let count = self.draw_value(&[1, 2, 4, usize::MAX]);
        self.choose_item(&items[items.len().saturating_sub(count)..])
    }

    pub fn shuffle_items<T>(&mut self, items: &mut [T]) {
        items.shuffle(&mut self.0);
    }
}
