//! Reuses large allocations. The allocator would return memory that has left the CPU's cache.

const MAX_SPARE_COUNT: usize = 128;

/// A stack of values that are no longer in use.
pub(crate) struct Pool<T>(Vec<T>);

impl<T> Default for Pool<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Pool<T> {
    pub fn take_spare(&mut self) -> Option<T> {
        self.0.pop()
    }

    /// Returns the value that [`Self::take_spare`] would.
    pub fn get_next(&self) -> Option<&T> {
        self.0.last()
    }

    pub fn add_spare(&mut self, value: T) {
        if self.0.len() < MAX_SPARE_COUNT {
            self.0.push(value);
        }
    }
}
