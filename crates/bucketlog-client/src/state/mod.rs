//! What a client remembers, in memory and in its store. Nothing here sends a request or depends on [`crate::Client`].

mod bucket;
mod capacity;
mod directory;
mod membership;
mod persistence;
mod receipt;
mod signatures;
pub(crate) mod stored;
mod unwritten;
mod watches;

pub(crate) use self::bucket::{BucketState, OpenBuckets};
pub(crate) use self::capacity::Appender;
pub(crate) use self::directory::Directory;
pub(crate) use self::membership::StoredMembership;
pub(crate) use self::persistence::Persistence;
pub use self::receipt::KeptReceipt;
pub(crate) use self::receipt::{ClockReading, HeldReceipt};
pub(crate) use self::stored::{Address, Addresses, Change};
pub(crate) use self::watches::Watcher;
