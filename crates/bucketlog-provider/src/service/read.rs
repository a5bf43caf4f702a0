//! Reads and proofs: authorization, and waiting until the local log is recent enough.

use std::sync::Arc;

use bucketlog_proof::audit::ChallengeAnswer;
use bucketlog_proof::error::check_limit;
use bucketlog_proof::mmr::prove_consistency;
use bucketlog_proof::{BucketId, Checkpoint, PublicKey, ReadGrant, SignatureVerifier};
use bucketlog_protocol::LogReader;
use bucketlog_protocol::api::{FetchResponse, Refusal, prove_entry, read_range};
use bucketlog_protocol::storage::{BucketState, Role};
use bucketlog_rpc::provider::{
    AnchorPath, EntryKey, MAX_KNOWN_SIZES, PolicyRequest, ProveRequest, ProveResponse, ReadRequest, ReadResponse,
    SampleRequest,
};
use bucketlog_rpc::{ConnectionBudget, ResponsePermits, encode_bytes};
use bytes::Bytes;

use super::clients::settle_bucket;
use super::wait_for_bucket;
use crate::audit;
use crate::reader::ReadError;
use crate::session::Session;

/// One call other than `Append`.
pub(super) struct ReadCall {
    pub session: Arc<Session>,
    pub session_key: PublicKey,
    pub budget: ConnectionBudget,
    pub permits: ResponsePermits,
}

/// What a call reads, and what it requires of the bucket.
#[derive(Clone)]
struct Access {
    bucket: BucketId,
    needs_grant: bool,
    min_round: u64,
    is_fresh: bool,
    grant: Option<ReadGrant>,
    session_key: PublicKey,
}

impl ReadCall {
    pub async fn read_log(&self, request: ReadRequest) -> Result<ReadResponse, Refusal> {
        let ReadRequest { bucket, grant, first_sequence, max_count, min_round, is_fresh, known_sizes } = request;
        check_limit("known size count", known_sizes.len(), MAX_KNOWN_SIZES)
            .map_err(|error| Refusal::Invalid(error.to_string()))?;
        let access =
            Access { bucket, needs_grant: max_count > 0, min_round, is_fresh, grant, session_key: self.session_key };
        self.run_read(access, move |session, state| {
            let max_count = audit::limit_read(session, &state.checkpoint, first_sequence, max_count)?;
            let FetchResponse { checkpoint, range } = read_range(&session.store, &bucket, first_sequence, max_count)?;
            let size = checkpoint.as_ref().map_or(0, |signed| signed.checkpoint.size);
            if range.is_none() && max_count > 0 && first_sequence < size {
                return Err(Refusal::CatchingUp.into());
            }
            let prove_prefix = |&known_size: &u64| match known_size {
                1.. if known_size <= size => {
                    prove_consistency(known_size, size, |node| session.store.get_node(&bucket, node))
                }
                _ => Ok(Vec::new()),
            };
            let consistency_paths = known_sizes.iter().map(prove_prefix).collect::<Result<_, _>>()?;
            Ok(ReadResponse { checkpoint, range, consistency_paths })
        })
        .await
    }

    pub async fn prove_entry(&self, request: ProveRequest) -> Result<ProveResponse, Refusal> {
        let ProveRequest { bucket, grant, entry, is_earliest, min_round } = request;
        let access = self.build_granted_access(bucket, min_round, grant);
        self.run_read(access, move |session, _| {
            let store = &session.store;
            let sequence = match entry {
                EntryKey::Sequence(sequence) => sequence,
                EntryKey::Id(id) => store
                    .find_entry(&bucket, &id)?
                    .ok_or_else(|| Refusal::Invalid(format!("entry {id} is not in the log")))?,
            };
            let latest = store.get_latest_checkpoint(&bucket)?;
            let size = latest.as_ref().map_or(0, |stored| stored.signed.checkpoint.size);
            let Some(latest) = latest.filter(|_| sequence < size) else {
                return Err(Refusal::Invalid(format!("sequence {sequence} is out of range for size {size}")).into());
            };
            let earliest = if is_earliest { store.find_earliest_checkpoint(&bucket, sequence)? } else { None };
            let stored = earliest.unwrap_or(latest);
            let (header, proof) = prove_entry(store, &bucket, sequence, stored.signed.checkpoint.size)?;
            let anchor =
                store.prove_anchor(&stored)?.map(|proof| AnchorPath { root: proof.root, inclusion: proof.inclusion });
            Ok(ProveResponse { header, proof, checkpoint: stored.signed, anchor })
        })
        .await
    }

    /// Returns the encoded policy and its version.
    pub async fn read_policy(
        &self,
        PolicyRequest { bucket, grant, min_round }: PolicyRequest,
    ) -> Result<(Bytes, u64), Refusal> {
        let access = self.build_granted_access(bucket, min_round, grant);
        self.run_read(access, |_, state| Ok((encode_bytes(&state.info.policy), state.info.policy_version))).await
    }

    pub async fn sample_bucket(
        &self,
        SampleRequest { grant, challenge }: SampleRequest,
    ) -> Result<ChallengeAnswer, Refusal> {
        let Checkpoint { bucket, round: min_round, .. } = challenge.request.checkpoint.checkpoint;
        let access = self.build_granted_access(bucket, min_round, grant);
        self.run_read(access, move |session, _| audit::build_answer(session, &challenge)).await
    }

    fn build_granted_access(&self, bucket: BucketId, min_round: u64, grant: ReadGrant) -> Access {
        Access {
            bucket,
            needs_grant: true,
            min_round,
            is_fresh: false,
            grant: Some(grant),
            session_key: self.session_key,
        }
    }

    /// Runs `read` once the bucket satisfies `access`.
    ///
    /// The shard is involved only if the read is fresh, or if a first attempt fails and a later round might help.
    async fn run_read<T: Send + 'static>(
        &self,
        access: Access,
        read: impl FnOnce(&Session, &BucketState) -> Result<T, ReadError> + Clone + Send + 'static,
    ) -> Result<T, Refusal> {
        let (session, bucket) = (&*self.session, access.bucket);
        let mut is_fresh = access.is_fresh;
        if !is_fresh {
            match self.attempt_read(access.clone(), read.clone()).await {
                Err(ReadError::Refused(Refusal::CatchingUp | Refusal::UnknownBucket)) => {}
                // A round that is in progress may add the entry or authorize the reader.
                Err(ReadError::Refused(Refusal::Invalid(_) | Refusal::Unauthorized)) => is_fresh = true,
                result => return Ok(result?),
            }
        }
        match settle_bucket(session, bucket, access.min_round, is_fresh).await {
            Err(Refusal::UnknownBucket) => {
                wait_for_bucket(session, &bucket).await?;
                settle_bucket(session, bucket, access.min_round, is_fresh).await?;
            }
            result => result?,
        }
        Ok(self.attempt_read(access, read).await?)
    }

    async fn attempt_read<T: Send + 'static>(
        &self,
        access: Access,
        read: impl FnOnce(&Session, &BucketState) -> Result<T, ReadError> + Clone + Send + 'static,
    ) -> Result<T, ReadError> {
        let permit = self.budget.reserve_response().await;
        let bucket = access.bucket;
        let checked_read = move |session: &Session, state: BucketState| {
            access.check_state(session, &state)?;
            read(session, &state)
        };
        let threads = &self.session.reader.client_threads;
        let response = threads.read_with_repair(&self.session, bucket, checked_read).await?;
        self.permits.add_permit(permit);
        self.session.counters.reads.add(1);
        Ok(response)
    }
}

impl Access {
    fn check_state(&self, session: &Session, state: &BucketState) -> Result<(), Refusal> {
        // The shard decides whether a provider that is not an active primary refuses the read or holds it.
        let is_active = matches!(state.info.role, Role::Active { .. });
        if !is_active || session.identity.needs_recovery(&state.info) || state.checkpoint.round < self.min_round {
            return Err(Refusal::CatchingUp);
        }
        if !session.is_disk_confirmed(&state.info.record.primaries) {
            return Err(Refusal::CatchingUp);
        }
        if !self.needs_grant {
            return Ok(());
        }
        let grant =
            self.grant.as_ref().filter(|grant| state.info.policy.may_read(&state.info.record.owner, &grant.reader));
        let signed = grant.ok_or(Refusal::Unauthorized)?.to_signed_digest(
            &session.identity.network,
            &self.bucket,
            &self.session_key,
        );
        session.clients.grant_verifier.verify_signature(&signed).map_err(|_| Refusal::Unauthorized)
    }
}
