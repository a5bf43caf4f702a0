//! The sources whose devices a provider has recently refused.

use std::hash::Hash;

use foldhash::HashSet;

/// A source is listed for one to two of these intervals after its first refusal. Further refusals do not extend that, so
/// in a lasting overload it regularly competes as a first attempt again.
pub(super) const GENERATION_INTERVAL_US: u64 = 30_000_000;
/// The further sources of a generation are not listed.
pub(super) const MAX_GENERATION_LENGTH: usize = 50_000;

pub(super) struct RefusedSources<S> {
    /// The current generation, and the previous one.
    generations: [HashSet<S>; 2],
    generation_index: u64,
}

impl<S> Default for RefusedSources<S> {
    fn default() -> Self {
        Self { generations: Default::default(), generation_index: 0 }
    }
}

impl<S: Eq + Hash> RefusedSources<S> {
    pub fn contains_source(&mut self, source: &S, now_us: u64) -> bool {
        let index = (now_us / GENERATION_INTERVAL_US).max(self.generation_index);
        for _ in (self.generation_index..index).take(2) {
            self.generations = [HashSet::default(), std::mem::take(&mut self.generations[0])];
        }
        self.generation_index = index;
        self.generations.iter().any(|sources| sources.contains(source))
    }

    pub fn insert_source(&mut self, source: S) {
        if self.generations[0].len() < MAX_GENERATION_LENGTH {
            self.generations[0].insert(source);
        }
    }

    pub fn remove_source(&mut self, source: &S) {
        self.generations.iter_mut().for_each(|sources| _ = sources.remove(source));
    }
}
