//! Reads and proofs: authorization, and waiting until the local log is recent enough.

use std::sync::Arc;

use borsh::BorshSerialize;
use bucketlog_proof::audit::ChallengeAnswer;
use bucketlog_proof::error::check_limit;
use bucketlog_proof::fresh::FreshnessProof;
use bucketlog_proof::{
    BucketId, CachingVerifier, Checkpoint, Policy, ProgressQuery, PublicKey, ReadGrant, ReadNonce, SignatureVerifier,
    SignedDigest,
};
use bucketlog_protocol::admission::Work;
use bucketlog_protocol::api::{Refusal, load_later_peaks, prove_entry, read_limited_range};
use bucketlog_protocol::device::OverloadCause;
use bucketlog_protocol::storage::{BucketState, Role};
use bucketlog_protocol::{LogReader, StorageError};
use bucketlog_rpc::provider::{
    AnchorPath, EntryKey, MAX_KNOWN_SIZES, PolicyRequest, ProveRequest, ProveResponse, ReadRequest, ReadResponse,
    SampleRequest,
};
use bucketlog_rpc::{ConnectionBudget, Permit};
use futures::future::OptionFuture;
use futures::{FutureExt, TryFutureExt};
use tokio::time::Instant;

use super::clients::{relay_read, wait_for_round};
use super::read_queue::ReadQueue;
use super::{RequestError, costs, wait_for_bucket};
use crate::audit;
use crate::reader::{MAX_REPAIR_COUNT, ReadError};
use crate::session::Session;

/// A read of at most this many entries or bytes counts as small.
const MAX_SMALL_READ_COUNT: u64 = 4;
const MAX_SMALL_READ_BYTES: usize = 64 << 10;

/// A response, and the permit that counts its memory until it is sent.
pub(super) type ReadResult<T> = Result<(T, Permit), RequestError>;

/// The caller of any request other than an append.
#[derive(Clone)]
pub(super) struct ReadCall {
    pub session: Arc<Session>,
    /// The key of the client certificate, which grants must then name. Without one, they must name this provider.
    pub session_key: Option<PublicKey>,
    pub budget: ConnectionBudget,
}

/// What a call reads, and what it requires of the bucket.
#[derive(Clone)]
struct Access {
    bucket: BucketId,
    min_round: u64,
    is_fresh: bool,
    is_bulk: bool,
    /// True if an earlier part of the call has passed admission, whose work a refusal would waste.
    is_admitted: bool,
    /// The key that the policy must allow to read. `None` for a read of the checkpoint alone.
    reader: Option<PublicKey>,
    /// The signature of `reader`'s grant, unless an earlier read of the same subscription has verified it.
    grant: Option<SignedDigest>,
}

impl ReadCall {
    pub async fn read_log(&self, request: ReadRequest, max_bytes: usize) -> ReadResult<ReadResponse> {
        self.run_read(self.build_log_access(&request, max_bytes)?, build_range_read(request, max_bytes)).await
    }

    /// Like [`Self::read_log`], for a grant with which that has succeeded. Only the policy is checked again.
    pub async fn read_log_again(&self, request: ReadRequest, max_bytes: usize) -> ReadResult<ReadResponse> {
        let access = Access { grant: None, ..self.build_log_access(&request, max_bytes)? };
        self.run_read(access, build_range_read(request, max_bytes)).await
    }

    pub async fn read_fresh(
        &self,
        request: ReadRequest,
        max_bytes: usize,
        nonce: ReadNonce,
    ) -> ReadResult<(ReadResponse, Box<FreshnessProof>)> {
        let access = Access { is_fresh: false, ..self.build_log_access(&request, max_bytes)? };
        self.admit_read(&access)?;
        let query = ProgressQuery { nonce, bucket: request.bucket };
        let (min_round, is_head) = (request.min_round, request.max_count == 0);
        let read = build_range_read(request, max_bytes);
        // A head is read from the disk while the peers answer, and again only if their statements are newer.
        let (proof, early_result) = tokio::try_join!(
            self.call_shard(&query.bucket, || relay_read(&self.session, query, min_round)),
            OptionFuture::from(is_head.then(|| self.attempt_read(&access, read.clone()))).map(Ok),
        )?;
        let is_current = |(response, _): &(ReadResponse, Permit)| {
            let round = response.checkpoint.as_ref().map_or(0, |signed| signed.checkpoint.round);
            proof.statements().iter().all(|signed| signed.statement.checkpoint.round <= round)
        };
        let (response, permit) = match early_result.and_then(|result| result.ok()?.ok()).filter(is_current) {
            Some(result) => result,
            None => self.run_read(Access { is_admitted: true, ..access }, read).await?,
        };
        Ok(((response, proof), permit))
    }

    /// The payer and the manager may ask for an entry by its ID, which they know only from a receipt.
    pub async fn prove_entry(&self, request: ProveRequest) -> ReadResult<ProveResponse> {
        let ProveRequest { bucket, grant, entry, is_earliest, min_round } = request;
        let (key, access) = (grant.reader, self.build_granted_access(bucket, min_round, grant));
        match self.prove_with_access(access.clone(), entry, is_earliest).await {
            Err(RequestError::Refused(Refusal::Unauthorized))
                if matches!(entry, EntryKey::Id(_)) && audit::is_payer_or_manager(&self.session, bucket, key).await =>
            {
                self.prove_with_access(Access { reader: None, ..access }, entry, is_earliest).await
            }
            result => result,
        }
    }

    async fn prove_with_access(&self, access: Access, entry: EntryKey, is_earliest: bool) -> ReadResult<ProveResponse> {
        let bucket = access.bucket;
        let budget = self.budget.clone();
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
            if !store.list_runs(&bucket, sequence..sequence + 1)?.is_empty() {
                return Err(
                    Refusal::Invalid(format!("entry {sequence} was deleted, and its proof is no longer kept")).into()
                );
            }
            let earliest = if is_earliest { store.find_earliest_checkpoint(&bucket, sequence)? } else { None };
            let stored = earliest.unwrap_or(latest);
            let (header, proof) = prove_entry(store, &bucket, sequence, stored.signed.checkpoint.size)?;
            // The header is stored with its blob.
            budget.charge_response(costs::get_response_cost(header.blob_length as usize));
            let anchor =
                store.prove_anchor(&stored)?.map(|proof| AnchorPath { root: proof.root, inclusion: proof.inclusion });
            let later_peaks = load_later_peaks(store, &bucket, sequence, stored.signed.checkpoint.size)?;
            Ok(ProveResponse { header, proof, checkpoint: stored.signed, later_peaks, anchor })
        })
        .await
    }

    /// Returns the policy and its version.
    pub async fn read_policy(
        &self,
        PolicyRequest { bucket, grant, min_round }: PolicyRequest,
    ) -> ReadResult<(Policy, u64)> {
        let access = self.build_granted_access(bucket, min_round, grant);
        self.run_read(access, |_, state| Ok((state.info.policy.clone(), state.info.policy_version))).await
    }

    pub async fn sample_bucket(
        &self,
        SampleRequest { grant, challenge }: SampleRequest,
    ) -> ReadResult<ChallengeAnswer> {
        let Checkpoint { bucket, round: min_round, .. } = challenge.request.checkpoint.checkpoint;
        let access = self.build_granted_access(bucket, min_round, grant);
        self.run_read(Access { is_bulk: true, ..access }, move |session, _| audit::build_answer(session, &challenge))
            .await
    }

    /// Queues a possession claim of the stored log, for a reader, the payer or the manager.
    pub async fn claim_possession(&self, bucket: BucketId, min_round: u64, grant: ReadGrant) -> ReadResult<()> {
        let (key, mut access) = (grant.reader, self.build_granted_access(bucket, min_round, grant));
        if audit::is_payer_or_manager(&self.session, bucket, key).await {
            access.reader = None;
        }
        self.run_read(access, |session, state| Ok(session.audits.claims.queue_claim(&state.checkpoint)?)).await
    }

    fn build_log_access(&self, request: &ReadRequest, max_bytes: usize) -> Result<Access, RequestError> {
        let ReadRequest { bucket, min_round, is_fresh, max_count, .. } = *request;
        check_limit("known size count", request.known_sizes.len(), MAX_KNOWN_SIZES)
            .map_err(|error| Refusal::Invalid(error.to_string()))?;
        if max_count == 0 {
            return Ok(Access {
                bucket,
                min_round,
                is_fresh,
                is_bulk: false,
                is_admitted: false,
                reader: None,
                grant: None,
            });
        }
        let grant = request.grant.clone().ok_or(Refusal::Unauthorized)?;
        let is_bulk = max_count > MAX_SMALL_READ_COUNT && max_bytes > MAX_SMALL_READ_BYTES;
        Ok(Access { is_fresh, is_bulk, ..self.build_granted_access(bucket, min_round, grant) })
    }

    fn build_granted_access(&self, bucket: BucketId, min_round: u64, grant: ReadGrant) -> Access {
        let network = &self.session.identity.network;
        let signed = match &self.session_key {
            Some(session_key) => grant.to_signed_digest(network, &bucket, session_key),
            None => grant.to_provider_digest(network, &bucket, &self.session.id()),
        };
        Access {
            bucket,
            min_round,
            is_fresh: false,
            is_bulk: false,
            is_admitted: false,
            reader: Some(grant.reader),
            grant: Some(signed),
        }
    }

    /// Runs `read` once the bucket satisfies `access`.
    ///
    /// The shard is involved only if the read is fresh, or if a first attempt fails and a later round might help.
    async fn run_read<T: BorshSerialize + Send + 'static>(
        &self,
        access: Access,
        read: impl FnOnce(&Session, &BucketState) -> Result<T, ReadError> + Clone + Send + 'static,
    ) -> ReadResult<T> {
        self.admit_read(&access)?;
        let mut is_fresh = access.is_fresh;
        if !is_fresh {
            let (reader, read) = (access.reader, read.clone());
            let read_unless_behind = move |session: &Session, state: &BucketState| {
                // A round that the log is known to lack may revoke the reader.
                let is_behind = state
                    .pending
                    .as_ref()
                    .is_some_and(|pending| pending.get_target().is_some() || pending.has_decision());
                if is_behind && reader.is_some_and(|reader| reader != state.info.record.owner) {
                    return Err(Refusal::Unauthorized.into());
                }
                read(session, state)
            };
            match self.attempt_read(&access, read_unless_behind).await {
                Err(ReadError::Refused(Refusal::CatchingUp | Refusal::UnknownBucket)) => {}
                // A round that is in progress may add the entry or authorize the reader.
                Err(ReadError::Refused(Refusal::Invalid(_) | Refusal::Unauthorized)) => is_fresh = true,
                result => return self.finish_read(result),
            }
        }
        let Access { bucket, min_round, .. } = access;
        self.call_shard(&bucket, || wait_for_round(&self.session, bucket, min_round, is_fresh)).await?;
        let mut result = self.attempt_read(&access, read.clone()).await;
        if matches!(result, Err(ReadError::Refused(Refusal::Unauthorized))) && self.may_reader_be_device(&access) {
            result = match crate::ledger::confirm_feed(&self.session).await {
                true => self.attempt_read(&access, read).await,
                false => Err(Refusal::CatchingUp.into()),
            };
        }
        self.finish_read(result)
    }

    /// Returns true if a later record of the feed can have enrolled the reader as a device of the owner.
    fn may_reader_be_device(&self, access: &Access) -> bool {
        let state = self.session.store.load_bucket(&access.bucket).ok().flatten();
        state
            .zip(access.reader)
            .is_none_or(|(state, reader)| reader != state.info.record.owner && !state.info.is_revoked_device(&reader))
    }

    /// Runs `call`, and runs it again if the feed announces `bucket` soon after.
    async fn call_shard<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        bucket: &BucketId,
        call: impl Fn() -> F,
    ) -> Result<T, RequestError> {
        match call().await {
            Err(Refusal::UnknownBucket) => wait_for_bucket(&self.session, bucket).and_then(|()| call()).await,
            result => result,
        }
        .map_err(|refusal| self.record_refusal(refusal))
    }

    async fn attempt_read<T: BorshSerialize + Send + 'static>(
        &self,
        access: &Access,
        read: impl FnOnce(&Session, &BucketState) -> Result<T, ReadError> + Clone + Send + 'static,
    ) -> Result<ReadResult<T>, ReadError> {
        let mut repair_count = 0;
        loop {
            self.budget.wait_for_response_space().await;
            let rate_wait = self.is_above_rate(access).then(|| self.budget.wait_for_response_rate());
            let _rate_guard = OptionFuture::from(rate_wait).await;
            let (queue, read) = (self.get_queue(access), read.clone());
            let read_inline = |verifier: &CachingVerifier| self.read_store(access, verifier, read.clone());
            // A bulk read would hold up the other work of this thread. A test's hook stands for the disk.
            let may_run_inline = !access.is_bulk && self.session.node.config.blob_hook.is_none();
            let result = match may_run_inline.then(|| queue.run_from_memory(access.grant, read_inline)).flatten() {
                Some(result) => {
                    self.session.counters.memory_reads.add(matches!(result, Ok(Some(_))).into());
                    result
                }
                None => {
                    let (call, job_access) = (self.clone(), access.clone());
                    let work = Work::from_read(self.budget.source(), access.is_bulk);
                    let slot = self.session.clients.admission.start_disk_read(work);
                    let job = move |verifier: &CachingVerifier| {
                        let result = call.read_store(&job_access, verifier, read);
                        slot.record_completion(Instant::now());
                        result
                    };
                    queue.run_read(self.budget.source(), access.grant, job).await
                }
            };
            match result {
                Ok(None) => {}
                Ok(Some(result)) => return Ok(result),
                Err(ReadError::Storage(StorageError::DamagedEntry { bucket, sequence }))
                    if repair_count < MAX_REPAIR_COUNT
                        && crate::audit::repair_entry(&self.session, bucket, sequence).boxed().await =>
                {
                    repair_count += 1;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Blocks. Returns `None` if the connection has too many unsent responses, or its address is above its rate.
    fn read_store<T: BorshSerialize>(
        &self,
        access: &Access,
        verifier: &CachingVerifier,
        read: impl FnOnce(&Session, &BucketState) -> Result<T, ReadError>,
    ) -> Result<Option<ReadResult<T>>, ReadError> {
        let Some(mut permit) = self.budget.start_response().filter(|_| !self.is_above_rate(access)) else {
            return Ok(None);
        };
        let load_state =
            || self.session.store.load_bucket(&access.bucket)?.ok_or(ReadError::from(Refusal::UnknownBucket));
        let state = load_state()?;
        access.check_state(&self.session, &state, verifier)?;
        let response = read(&self.session, &state)?;
        // `read` sees later rounds than `state`, and one of them may revoke the reader.
        if access.reader.is_some_and(|reader| reader != state.info.record.owner) && !access.is_allowed(&load_state()?) {
            return Err(Refusal::Unauthorized.into());
        }
        let byte_count = borsh::object_length(&response).expect("counting bytes cannot fail");
        self.budget.charge_response(costs::get_response_cost(byte_count));
        self.session.counters.reads.add(1);
        Ok(Some(permit.set_response_length(byte_count).map(|()| (response, permit)).map_err(RequestError::from)))
    }

    /// A read of the checkpoint alone has no stored bytes to wait for.
    fn is_above_rate(&self, access: &Access) -> bool {
        access.reader.is_some() && self.budget.is_above_response_rate()
    }

    fn finish_read<T>(&self, result: Result<ReadResult<T>, ReadError>) -> ReadResult<T> {
        result.map_err(|error| self.record_refusal(error.into()))?
    }

    fn admit_read(&self, access: &Access) -> Result<(), RequestError> {
        let work = Work::from_read(self.budget.source(), access.is_bulk);
        let is_admitted = access.is_admitted || self.session.clients.admission.try_admit_read(work);
        if is_admitted { Ok(()) } else { Err(self.record_refusal(Refusal::Overloaded)) }
    }

    fn get_queue(&self, access: &Access) -> &ReadQueue {
        if access.is_bulk { &self.session.clients.bulk_reads } else { &self.session.clients.small_reads }
    }

    fn record_refusal(&self, refusal: Refusal) -> RequestError {
        costs::record_refusal(&self.session, &self.budget, refusal, OverloadCause::ReadQueue)
    }
}

fn build_range_read(
    request: ReadRequest,
    max_bytes: usize,
) -> impl FnOnce(&Session, &BucketState) -> Result<ReadResponse, ReadError> + Clone {
    let ReadRequest { bucket, first_sequence, max_count, known_sizes, .. } = request;
    move |session, state| {
        let max_count = audit::limit_read(session, &state.checkpoint, first_sequence, max_count)?;
        let fetched = read_limited_range(&session.store, &bucket, first_sequence, max_count, max_bytes)?;
        let size = fetched.checkpoint.as_ref().map_or(0, |signed| signed.checkpoint.size);
        if fetched.range.is_none() && max_count > 0 && first_sequence < size {
            return Err(Refusal::CatchingUp.into());
        }
        Ok(ReadResponse::load(&session.store, &bucket, fetched, &known_sizes, &state.end.frontier)?)
    }
}

impl Access {
    fn is_allowed(&self, state: &BucketState) -> bool {
        // A revocation in the bucket's successor does not reach this policy.
        let is_replaced = state.info.limits.is_some_and(|limits| limits.is_replaced());
        self.reader.is_none_or(|reader| {
            state.info.has_owner_access(&reader) || !is_replaced && state.info.has_read_grant(&reader)
        })
    }

    fn check_state(&self, session: &Session, state: &BucketState, verifier: &CachingVerifier) -> Result<(), Refusal> {
        // The shard decides whether a provider that is not an active primary refuses the read or holds it.
        let is_active = matches!(state.info.role, Role::Active { .. });
        if !is_active || session.identity.needs_recovery(&state.info) || state.checkpoint.round < self.min_round {
            return Err(Refusal::CatchingUp);
        }
        if !session.is_disk_confirmed(&state.info.record.primaries) {
            return Err(Refusal::CatchingUp);
        }
        let is_authorized =
            self.is_allowed(state) && self.grant.is_none_or(|signed| verifier.verify_signature(&signed).is_ok());
        if is_authorized { Ok(()) } else { Err(Refusal::Unauthorized) }
    }
}
