//! Decides when the failures of single primaries add up to the failure of an operation.

use std::time::Duration;

use bucketlog_proof::{Checkpoint, ProviderId, VerifyError};
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::device::Overload;

use crate::timing::MAX_ATTEMPT_TIMEOUT;
use crate::unanswered::UnansweredAppends;

/// How long two primaries must keep refusing a key or an entry. One may lie while the other lacks the latest policy.
const REFUSAL_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// The same for an unknown bucket, which a primary learns about from the ledger after its creation.
const UNKNOWN_BUCKET_GRACE_PERIOD: Duration = Duration::from_secs(5);

/// The reason for which an operation failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum OperationError {
    #[error("no verified answer before the deadline{0:#}")]
    Timeout(ProviderFailures),
    #[error("the append was not sent, because {count} checkpoints await a consistency proof")]
    UnlinkedCheckpoints { count: usize },
    #[error("two primaries, or the pinned one, sent invalid answers{0:#}")]
    Invalid(ProviderFailures),
    #[error("two primaries, or the pinned one, refused: {0}")]
    Refused(Refusal),
    #[error("two primaries refused, but provider {provider:.12} may still save the entry: {refusal}")]
    UnconfirmedRefusal { refusal: Refusal, provider: ProviderId },
    #[error(transparent)]
    Fork(#[from] Fork),
    #[error("{}", Failure::MissingPeaks)]
    MissingPeaks,
    #[error("the pinned provider {provider} is not a primary in epoch {epoch}")]
    NotPrimary { provider: ProviderId, epoch: u32 },
    #[error("the only attempt failed: {1}")]
    Attempt(ProviderId, Box<Failure>),
}

/// Two co-signed checkpoints that cannot be of one log.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the checkpoint of round {} conflicts with the known one of round {}", received.round, known.round)]
pub struct Fork {
    /// The one that the client saw first.
    pub known: Box<Checkpoint>,
    /// The one that it saw later.
    pub received: Box<Checkpoint>,
}

/// The reason for which one attempt at one primary failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Failure {
    #[error("{0}")]
    Unreachable(String),
    #[error("{0}")]
    Refused(#[from] Refusal),
    #[error("{0}")]
    Overloaded(Overload),
    #[error("invalid answer: {0}")]
    Invalid(#[from] VerifyError),
    /// The answer cannot be verified until the ledger has named the primaries of this epoch.
    #[error("its answer is of epoch {0}, which the ledger has not confirmed")]
    UnknownEpoch(u32),
    /// The answer cannot be verified against a checkpoint with [`crate::Peaks::Missing`], which is no fault of the provider.
    #[error(
        "the attached checkpoint ends inside a collapsed run, so checking the answer needs its peaks; use \
         `resume_bucket`, or attach no checkpoint"
    )]
    MissingPeaks,
}

/// The latest failure of each provider that an operation tried. `{:#}` adds parentheses, unless there is none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ProviderFailures(pub Vec<(ProviderId, Failure)>);

impl std::fmt::Display for ProviderFailures {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let parts: Vec<_> = self.0.iter().map(|(id, failure)| format!("provider {id:.12}: {failure}")).collect();
        match formatter.alternate() && !parts.is_empty() {
            true => write!(formatter, " ({})", parts.join("; ")),
            false => formatter.write_str(&parts.join("; ")),
        }
    }
}

/// The latest failure of each primary during one operation.
#[derive(Debug, Default)]
pub(crate) struct FailureLog {
    entries: Vec<LoggedFailure>,
    pub unanswered: UnansweredAppends,
}

#[derive(Debug)]
struct LoggedFailure {
    provider: ProviderId,
    failure: Failure,
    /// When the provider first failed in this way.
    first_seen_at: Duration,
    last_seen_at: Duration,
    /// When it first answered `Unauthorized`, if it has otherwise only reported a catch-up since.
    unauthorized_at: Option<Duration>,
}

impl Failure {
    /// Returns true if the failure is what a client with an outdated record gets from an honest provider.
    pub(crate) fn suggests_migration(&self) -> bool {
        matches!(
            self,
            Self::UnknownEpoch(_) | Self::Refused(Refusal::Moved | Refusal::UnknownBucket | Refusal::Copying { .. })
        )
    }

    /// Replaces [`Refusal::Queued`] by its cause.
    pub(crate) fn remove_holders(self) -> Self {
        if let Self::Refused(Refusal::Queued { cause, .. }) = self { cause.to_refusal().into() } else { self }
    }

    /// Returns true for a refusal that ends an operation once a majority repeats it.
    pub(crate) fn is_final_refusal(&self) -> bool {
        matches!(self, Self::Refused(_)) && self.get_grace_period().is_some()
    }

    fn is_same_kind(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Refused(left), Self::Refused(right)) => {
                std::mem::discriminant(left) == std::mem::discriminant(right)
            }
            _ => std::mem::discriminant(self) == std::mem::discriminant(other),
        }
    }

    /// Returns how long a majority must repeat this failure before it is final, or `None` if it is transient.
    fn get_grace_period(&self) -> Option<Duration> {
        match self {
            Self::Refused(Refusal::UnknownBucket) => Some(UNKNOWN_BUCKET_GRACE_PERIOD),
            Self::Refused(
                Refusal::Unauthorized
                | Refusal::Fenced
                | Refusal::Invalid(_)
                | Refusal::Limit(_)
                | Refusal::Expired { .. }
                | Refusal::Withdrawn,
            )
            | Self::Invalid(_)
            | Self::MissingPeaks => Some(REFUSAL_GRACE_PERIOD),
            _ => None,
        }
    }
}

impl FailureLog {
    /// Records a failure, and returns an error if the operation must end.
    ///
    /// `candidate_count` is the number of primaries that the operation may use: 3, or 1 if it is pinned.
    pub fn record_failure(
        &mut self,
        (provider, failure): (ProviderId, Failure),
        candidate_count: usize,
        now: Duration,
    ) -> Result<(), OperationError> {
        self.unanswered.record_failure(&provider, &failure);
        let failure = failure.remove_holders();
        let previous = self.entries.iter().position(|entry| entry.provider == provider);
        let previous = previous.map(|index| self.entries.remove(index));
        // A Byzantine primary can keep its peers a round behind much of the time.
        let unauthorized_at = previous.as_ref().and_then(|entry| entry.unauthorized_at);
        let (start_time, unauthorized_at) = match failure {
            Failure::Refused(Refusal::Unauthorized | Refusal::Fenced) => {
                (unauthorized_at.unwrap_or(now), unauthorized_at.or(Some(now)))
            }
            Failure::Refused(Refusal::CatchingUp) => (now, unauthorized_at),
            _ => (now, None),
        };
        let first_seen_at = previous
            .filter(|entry| entry.failure.is_same_kind(&failure))
            .map_or(start_time, |entry| entry.first_seen_at);
        self.entries.push(LoggedFailure {
            provider,
            failure: failure.clone(),
            first_seen_at,
            last_seen_at: now,
            unauthorized_at,
        });

        let Some(grace_period) = failure.get_grace_period() else { return Ok(()) };
        let agreeing_count = self.entries.iter().filter(|entry| entry.failure.is_same_kind(&failure)).count();
        // Every primary may lag the ledger, but at least one honest primary holds the latest policy.
        let is_unanimous = agreeing_count == candidate_count
            && !matches!(failure, Failure::Refused(Refusal::UnknownBucket | Refusal::Limit(_)));
        if !is_unanimous && !self.has_majority_repeated(&failure, candidate_count, grace_period) {
            return Ok(());
        }
        match failure {
            // A grant, a purchase or a late record of the ledger ends these.
            Failure::Refused(
                refusal @ (Refusal::Unauthorized | Refusal::Fenced | Refusal::Limit(_) | Refusal::UnknownBucket),
            ) if let Some((provider, since)) = self.unanswered.get_oldest() => match now >= since + MAX_ATTEMPT_TIMEOUT
            {
                true => Err(OperationError::UnconfirmedRefusal { refusal, provider }),
                false => Ok(()),
            },
            Failure::Refused(refusal) => Err(OperationError::Refused(refusal)),
            Failure::MissingPeaks => Err(OperationError::MissingPeaks),
            _ => Err(OperationError::Invalid(self.list_failures())),
        }
    }

    pub fn get_last_failure_time(&self, provider: &ProviderId) -> Option<Duration> {
        self.entries.iter().find(|entry| entry.provider == *provider).map(|entry| entry.last_seen_at)
    }

    /// Returns when each provider reported an unknown epoch or that the bucket has moved, earliest first.
    pub fn list_epoch_change_times(&self) -> impl DoubleEndedIterator<Item = Duration> {
        let is_change = |entry: &&LoggedFailure| {
            matches!(entry.failure, Failure::UnknownEpoch(_) | Failure::Refused(Refusal::Moved))
        };
        self.entries.iter().filter(is_change).map(|entry| entry.last_seen_at)
    }

    /// Returns the epoch of each provider whose latest answer could not be verified without it.
    pub fn list_unknown_epochs(&self) -> impl Iterator<Item = u32> {
        self.entries
            .iter()
            .filter_map(|entry| if let Failure::UnknownEpoch(epoch) = entry.failure { Some(epoch) } else { None })
    }

    /// Returns true if the latest failure of `provider` is overload.
    pub fn is_overloaded(&self, provider: &ProviderId) -> bool {
        self.entries.iter().any(|entry| entry.provider == *provider && matches!(entry.failure, Failure::Overloaded(_)))
    }

    /// Returns true if the latest failure of a provider other than `provider` is overload.
    pub fn is_another_overloaded(&self, provider: &ProviderId) -> bool {
        self.entries.iter().any(|entry| entry.provider != *provider && matches!(entry.failure, Failure::Overloaded(_)))
    }

    fn has_majority_repeated(&self, failure: &Failure, candidate_count: usize, period: Duration) -> bool {
        let is_repeated = |entry: &&LoggedFailure| {
            entry.failure.is_same_kind(failure) && entry.last_seen_at >= entry.first_seen_at + period
        };
        self.entries.iter().filter(is_repeated).count() > candidate_count / 2
    }

    pub fn list_failures(&self) -> ProviderFailures {
        ProviderFailures(self.entries.iter().map(|entry| (entry.provider, entry.failure.clone())).collect())
    }
}
