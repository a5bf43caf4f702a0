//! Exponential backoff, for every crate of the workspace.

use std::time::Duration;

/// Delays that double from a minimum up to a maximum. A new copy of a constant starts over.
#[derive(Clone, Debug)]
pub struct Backoff {
    next: Duration,
    max: Duration,
}

impl Backoff {
    pub const fn new(min: Duration, max: Duration) -> Self {
        assert!(!min.is_zero() && min.as_nanos() <= max.as_nanos(), "min must be above 0 and at most max");
        Self { next: min, max }
    }

    /// Returns the next delay, and doubles the one after it.
    pub fn take_delay(&mut self) -> Duration {
        let following = self.get_delay(1);
        std::mem::replace(&mut self.next, following)
    }

    /// Returns the delay that would follow `retry_count` calls of [`Self::take_delay`].
    pub fn get_delay(&self, retry_count: u32) -> Duration {
        self.next.saturating_mul(2u32.saturating_pow(retry_count)).min(self.max)
    }

    pub fn is_at_max(&self) -> bool {
        self.next == self.max
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_double_up_to_the_maximum_without_overflow() {
        let mut backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(100));
        assert_eq!([0, 2, u32::MAX].map(|count| backoff.get_delay(count).as_millis()), [20, 80, 100]);
        assert_eq!([(); 5].map(|()| backoff.take_delay().as_millis()), [20, 40, 80, 100, 100]);
    }
}
