//! Which votes of a provider's earlier incarnations its disk holds.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::recovery::LaterIncarnations;
use bucketlog_proof::{BatchPosition, BucketId};

use crate::storage::BucketInfo;

/// The default is that the disk holds no vote.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Losses {
    /// The disk holds every vote of this and later incarnations, except in `buckets`.
    pub intact_incarnation: Option<u32>,
    /// For each bucket that has lost records, the first incarnation after its latest loss.
    pub buckets: BTreeMap<BucketId, u32>,
    /// The disk also holds every vote of these incarnations, except in `buckets`. Those between them and
    /// `intact_incarnation` ran on other disks, and have claimed each older epoch in which they voted.
    pub held_incarnations: BTreeSet<u32>,
    /// True if the ledger has the current incarnation's promise to claim each bucket that it recovers.
    pub is_declared: bool,
}

impl Losses {
    /// Returns the losses of a disk that holds no vote from before `incarnation`.
    pub fn from_total_loss(incarnation: u32) -> Self {
        Self { intact_incarnation: Some(incarnation), ..Self::default() }
    }

    /// Returns true if the disk must hold the journal up to `position`, at which the provider has signed.
    pub fn must_cover(&self, position: &BatchPosition) -> bool {
        Some(position.incarnation) >= self.intact_incarnation || self.held_incarnations.contains(&position.incarnation)
    }

    /// Lists the incarnations about whose successors [`Self::to_successor`] needs the ledger's answer.
    ///
    /// If the disk's `last_incarnation` posted no position, another disk may have continued as if it had never run. The
    /// disk then still holds the votes of `held_incarnations`.
    pub fn list_last_incarnations(&self, last_incarnation: Option<u32>) -> Vec<u32> {
        last_incarnation.into_iter().chain(self.held_incarnations.last().copied()).collect()
    }

    /// Returns the losses in the newly registered `incarnation`, or `None` if the disk was rolled back.
    ///
    /// `latest_position` is the ledger's. `later` is [`Self::list_last_incarnations`], with the ledger's answers.
    pub fn to_successor(
        mut self,
        incarnation: u32,
        latest_position: Option<BatchPosition>,
        later: Vec<(u32, LaterIncarnations)>,
        covers_position: impl Fn(&BatchPosition) -> bool,
    ) -> Option<Self> {
        let intact_incarnation = self.intact_incarnation.filter(|intact| *intact < incarnation)?;
        let is_covered = |position: Option<BatchPosition>| {
            position.is_none_or(|position| !self.must_cover(&position) || covers_position(&position))
        };
        // No other disk has signed anything.
        if is_covered(latest_position) {
            return Some(self);
        }
        let (last_incarnation, previous_position) = later.into_iter().find_map(|(last, later)| match later {
            LaterIncarnations::Declared { previous_position } => Some((last, previous_position)),
            LaterIncarnations::Undeclared => None,
        })?;
        if !is_covered(previous_position) {
            return None;
        }
        self.held_incarnations.extend(intact_incarnation..=last_incarnation);
        Some(Self { intact_incarnation: Some(incarnation), ..self })
    }

    pub(crate) fn get_intact_incarnation(&self, bucket: &BucketId) -> u32 {
        self.buckets.get(bucket).copied().max(self.intact_incarnation).unwrap_or(u32::MAX)
    }

    /// Returns an incarnation up to which the disk holds every vote in the epoch of `info`, which needs recovery.
    /// It holds all of them if no later incarnation has claimed the bucket.
    pub(crate) fn find_last_held_incarnation(&self, info: &BucketInfo) -> Option<u32> {
        let is_damaged = self.buckets.get(&info.record.bucket).is_some_and(|intact| info.incarnation < *intact);
        let held = (info.incarnation..u32::MAX).take_while(|incarnation| self.held_incarnations.contains(incarnation));
        held.last().filter(|_| !is_damaged)
    }
}
