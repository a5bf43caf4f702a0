//! Secrets, nonces, challenges and IDs. Every call reads the operating system's generator.
//!
//! `rand::random` and `rand::rng` keep their state in the process, so a fork or a restored snapshot of a virtual
//! machine repeats their values.

use getrandom::SysRng;
use rand::rand_core::UnwrapErr;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Returns `N` unpredictable bytes. Panics if the operating system has no generator.
pub fn generate_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    UnwrapErr(SysRng).fill_bytes(&mut bytes);
    bytes
}

pub fn generate_u64() -> u64 {
    u64::from_le_bytes(generate_bytes())
}

/// Returns a newly seeded generator for the many values of one operation. The caller must not store it.
pub fn create_generator() -> StdRng {
    StdRng::from_seed(generate_bytes())
}
