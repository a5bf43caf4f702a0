//! The interface that a ledger node implements.

use std::convert::Infallible;
use std::mem::take;
use std::sync::Arc;
use std::task::{Context, Poll};

use borsh::BorshDeserialize;
use bucketlog_proof::error::check_limit;
use bucketlog_proof::lookup::MAX_PROGRESS_QUERIES;
use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use bucketlog_proof::{
    BucketId, BucketLookup, Digest, Membership, Operation, ProgressQuery, ProviderId, ProviderRecord, Record,
    RecordProof, SignedProgress, Transaction, decode,
};
use futures::future::BoxFuture;
use futures::stream::{BoxStream, StreamExt};
use tonic::body::Body;
use tonic::codegen::{Service, http};
use tonic::server::NamedService;
use tonic::{Request, Response, Status};

use super::membership::MEMBERSHIP_KEY;
use super::{
    AuditStatus, BucketEntry, FEED_VERSION, FeedBatch, FeedRecord, LedgerError, LedgerStatus, MembershipStatus,
    Outcome, ProviderEntry,
};
use crate::proto::ledger_server::{Ledger, LedgerServer};
use crate::wire::encode_list;
use crate::{ConnectionBudget, Wire, encode_bytes, proto};

/// The largest encoded transaction. It holds the most items that any operation allows.
const MAX_TRANSACTION_BYTES: usize = 4 << 20;
const OUTDATED_PROVIDER_MESSAGE: &str = "this provider is too old to read the ledger's feed, and counts as offline; \
                                         upgrade it to a release after Bucketlog 0.4";

/// One ledger node. A node that cannot answer returns [`LedgerError::NotLeader`].
///
/// `None` means that the item does not exist, so a node that may be behind must not return it.
pub trait LedgerService: Send + Sync + 'static {
    /// Returns the service that answers a call on the connection with this budget, and charges it.
    fn bind_connection(self: Arc<Self>, _: ConnectionBudget) -> Arc<Self> {
        self
    }

    /// Returns once the transaction, whose signature is not yet verified, is committed and applied.
    fn submit(&self, transaction: Transaction) -> impl Future<Output = Result<Outcome, LedgerError>> + Send;

    /// Like [`Self::submit`], but a follower forwards the transaction if its leader is node `unreachable_index`.
    fn submit_or_forward(
        &self,
        transaction: Transaction,
        _unreachable_index: Option<u32>,
    ) -> impl Future<Output = Result<Outcome, LedgerError>> + Send {
        self.submit(transaction)
    }

    /// Linearizable.
    fn get_bucket(&self, bucket: BucketId) -> impl Future<Output = Result<Option<BucketEntry>, LedgerError>> + Send;

    fn list_providers(&self) -> impl Future<Output = Result<Vec<ProviderRecord>, LedgerError>> + Send;

    /// Linearizable.
    fn get_provider(
        &self,
        provider: ProviderId,
    ) -> impl Future<Output = Result<Option<ProviderEntry>, LedgerError>> + Send;

    fn prove_record(&self, index: u64) -> impl Future<Output = Result<Option<RecordProof>, LedgerError>> + Send;

    /// Proves the bucket's latest [`bucketlog_proof::BucketRecord`].
    fn prove_bucket(&self, bucket: BucketId) -> impl Future<Output = Result<Option<RecordProof>, LedgerError>> + Send;

    /// Linearizable.
    fn lookup_bucket(&self, bucket: BucketId)
    -> impl Future<Output = Result<Option<BucketLookup>, LedgerError>> + Send;

    /// Proves the provider's latest [`ProviderRecord`]. Linearizable.
    fn prove_provider(
        &self,
        provider: ProviderId,
    ) -> impl Future<Output = Result<Option<RecordProof>, LedgerError>> + Send;

    /// Answers each query whose bucket exists, all under one configuration. Linearizable.
    fn prove_progress(
        &self,
        queries: Vec<ProgressQuery>,
    ) -> impl Future<Output = Result<Vec<Option<SignedProgress>>, LedgerError>> + Send;

    /// Proves the [`bucketlog_proof::BucketRecord`] of an epoch that is or was active.
    fn prove_epoch(
        &self,
        bucket: BucketId,
        epoch: u32,
    ) -> impl Future<Output = Result<Option<RecordProof>, LedgerError>> + Send;

    fn prove_anchor(
        &self,
        provider: ProviderId,
        root: Digest,
    ) -> impl Future<Output = Result<Option<RecordProof>, LedgerError>> + Send;

    /// Proves the latest record of a dispute, challenge or equivocation report. Linearizable.
    fn prove_case(&self, case: Digest) -> impl Future<Output = Result<Option<RecordProof>, LedgerError>> + Send;

    /// Returns the first verdicts whose history index is at least `from_index`. Linearizable.
    fn list_verdicts(&self, from_index: u64) -> impl Future<Output = Result<Vec<FeedRecord>, LedgerError>> + Send;

    /// Linearizable.
    fn query_market(&self, query: MarketQuery) -> impl Future<Output = Result<MarketAnswer, LedgerError>> + Send;

    /// Linearizable.
    fn get_audit_status(
        &self,
        provider: ProviderId,
        bucket: Option<BucketId>,
    ) -> impl Future<Output = Result<AuditStatus, LedgerError>> + Send;

    /// Streams the feed of `provider`, which need not be registered, from history index `from_index` on.
    fn follow(&self, provider: ProviderId, from_index: u64) -> BoxStream<'static, Result<FeedBatch, LedgerError>>;

    fn get_status(&self) -> impl Future<Output = Result<LedgerStatus, LedgerError>> + Send;

    /// The default is that of a ledger whose nodes have never changed.
    fn get_membership_number(&self) -> u32 {
        0
    }

    fn get_membership(&self) -> MembershipStatus {
        MembershipStatus::default()
    }

    /// `membership` is not verified.
    fn handle_membership_report(&self, _membership: &Membership) {}
}

/// Returns the gRPC service for [`crate::Routes`].
pub fn create_ledger_server<S: LedgerService>(service: Arc<S>) -> AnnouncingServer<S> {
    let server = LedgerServer::new(Adapter(service.clone())).max_decoding_message_size(MAX_TRANSACTION_BYTES);
    AnnouncingServer { server, service }
}

/// Adds the number of the node's configuration to every response, including errors.
pub struct AnnouncingServer<S> {
    server: LedgerServer<Adapter<S>>,
    service: Arc<S>,
}

impl<S> Clone for AnnouncingServer<S> {
    fn clone(&self) -> Self {
        Self { server: self.server.clone(), service: self.service.clone() }
    }
}

impl<S> NamedService for AnnouncingServer<S> {
    const NAME: &'static str = proto::ledger_server::SERVICE_NAME;
}

impl<S: LedgerService> Service<http::Request<Body>> for AnnouncingServer<S> {
    type Response = http::Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Self::Response, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let (number, response) = (self.service.get_membership_number(), self.server.call(request));
        if number == 0 {
            return response;
        }
        Box::pin(async move {
            let mut response = response.await?;
            response.headers_mut().insert(MEMBERSHIP_KEY, number.into());
            Ok(response)
        })
    }
}

struct Adapter<S>(Arc<S>);

impl<S: LedgerService> Adapter<S> {
    fn select_service<T>(&self, request: &Request<T>) -> Result<Arc<S>, Status> {
        Ok(self.0.clone().bind_connection(ConnectionBudget::from_request(request)?))
    }
}

type Reply<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl<S: LedgerService> Ledger for Adapter<S> {
    type FollowStream = BoxStream<'static, Result<proto::FeedBatch, Status>>;

    async fn submit(&self, request: Request<proto::SubmitRequest>) -> Reply<proto::SubmitResponse> {
        let service = self.select_service(&request)?;
        let proto::SubmitRequest { transaction, unreachable_index, feed_version } = request.get_ref();
        let transaction: Transaction = decode_argument(transaction)?;
        // A provider logs this rejection, unlike one of its feed. It then counts as offline, and gets no new bucket.
        if *feed_version < FEED_VERSION && matches!(transaction.operation, Operation::PostAnchor(_)) {
            return Err(LedgerError::Rejected(OUTDATED_PROVIDER_MESSAGE.into()).into());
        }
        let outcome = service.submit_or_forward(transaction, *unreachable_index).await?;
        Ok(Response::new(outcome.into_proto()))
    }

    async fn get_bucket(&self, request: Request<proto::BucketKey>) -> Reply<proto::GetBucketResponse> {
        let service = self.select_service(&request)?;
        let entry = service.get_bucket(decode_argument(&request.get_ref().bucket)?).await?;
        Ok(Response::new(proto::GetBucketResponse { entry: entry.map(Wire::into_proto) }))
    }

    async fn list_providers(&self, request: Request<proto::Empty>) -> Reply<proto::ListProvidersResponse> {
        let service = self.select_service(&request)?;
        Ok(Response::new(proto::ListProvidersResponse { records: encode_list(&service.list_providers().await?) }))
    }

    async fn get_provider(&self, request: Request<proto::ProviderKey>) -> Reply<proto::GetProviderResponse> {
        let service = self.select_service(&request)?;
        let entry = service.get_provider(decode_argument(&request.get_ref().provider)?).await?;
        Ok(Response::new(proto::GetProviderResponse { entry: entry.map(Wire::into_proto) }))
    }

    async fn prove_record(&self, request: Request<proto::ProveRecordRequest>) -> Reply<proto::RecordProofResponse> {
        let service = self.select_service(&request)?;
        Ok(encode_proof(service.prove_record(request.get_ref().index).await?))
    }

    async fn prove_bucket(&self, request: Request<proto::BucketKey>) -> Reply<proto::RecordProofResponse> {
        let service = self.select_service(&request)?;
        Ok(encode_proof(service.prove_bucket(decode_argument(&request.get_ref().bucket)?).await?))
    }

    async fn lookup_bucket(&self, request: Request<proto::BucketKey>) -> Reply<proto::LookupBucketResponse> {
        let service = self.select_service(&request)?;
        let lookup = service.lookup_bucket(decode_argument(&request.get_ref().bucket)?).await?;
        Ok(Response::new(proto::LookupBucketResponse { lookup: lookup.as_ref().map(encode_bytes) }))
    }

    async fn lookup_epoch(&self, request: Request<proto::ProveEpochRequest>) -> Reply<proto::LookupBucketResponse> {
        let service = self.select_service(&request)?;
        let proto::ProveEpochRequest { bucket, epoch } = request.into_inner();
        let Some(bucket) = service.prove_epoch(decode_argument(&bucket)?, epoch).await? else {
            return Ok(Response::new(proto::LookupBucketResponse { lookup: None }));
        };
        let Record::Bucket(record) = bucket.record else {
            return Err(Status::internal("an epoch has no bucket record"));
        };
        let [first, second, third] = record.primaries.0.map(async |provider| {
            let proof = service.prove_provider(provider).await?;
            proof.ok_or_else(|| Status::internal(format!("primary {provider} is not registered")))
        });
        let lookup = BucketLookup { bucket, providers: tokio::try_join!(first, second, third)?.into() };
        Ok(Response::new(proto::LookupBucketResponse { lookup: Some(encode_bytes(&lookup)) }))
    }

    async fn prove_provider(&self, request: Request<proto::ProviderKey>) -> Reply<proto::RecordProofResponse> {
        let service = self.select_service(&request)?;
        Ok(encode_proof(service.prove_provider(decode_argument(&request.get_ref().provider)?).await?))
    }

    async fn prove_progress(
        &self,
        request: Request<proto::ProveProgressRequest>,
    ) -> Reply<proto::ProveProgressResponse> {
        let service = self.select_service(&request)?;
        let queries: Vec<ProgressQuery> = decode_argument(&request.get_ref().queries)?;
        check_limit("query count", queries.len(), MAX_PROGRESS_QUERIES)
            .map_err(|error| Status::invalid_argument(error.to_string()))?;
        let mut answers = service.prove_progress(queries).await?;
        let changes = answers.iter_mut().flatten().fold(Default::default(), |_, answer| take(&mut answer.changes));
        Ok(Response::new(proto::ProveProgressResponse {
            answers: encode_bytes(&answers),
            changes: encode_bytes(&changes),
        }))
    }

    async fn prove_epoch(&self, request: Request<proto::ProveEpochRequest>) -> Reply<proto::RecordProofResponse> {
        let service = self.select_service(&request)?;
        let proto::ProveEpochRequest { bucket, epoch } = request.into_inner();
        Ok(encode_proof(service.prove_epoch(decode_argument(&bucket)?, epoch).await?))
    }

    async fn prove_anchor(&self, request: Request<proto::ProveAnchorRequest>) -> Reply<proto::RecordProofResponse> {
        let service = self.select_service(&request)?;
        let proto::ProveAnchorRequest { provider, root } = request.into_inner();
        Ok(encode_proof(service.prove_anchor(decode_argument(&provider)?, decode_argument(&root)?).await?))
    }

    async fn prove_case(&self, request: Request<proto::CaseKey>) -> Reply<proto::RecordProofResponse> {
        let service = self.select_service(&request)?;
        Ok(encode_proof(service.prove_case(decode_argument(&request.get_ref().id)?).await?))
    }

    async fn list_verdicts(&self, request: Request<proto::ListVerdictsRequest>) -> Reply<proto::ListVerdictsResponse> {
        let service = self.select_service(&request)?;
        let records = service.list_verdicts(request.get_ref().from_index).await?;
        Ok(Response::new(proto::ListVerdictsResponse { records: records.into_iter().map(Wire::into_proto).collect() }))
    }

    async fn query_market(&self, request: Request<proto::QueryMarketRequest>) -> Reply<proto::QueryMarketResponse> {
        let service = self.select_service(&request)?;
        let answer = service.query_market(decode_argument(&request.get_ref().query)?).await?;
        Ok(Response::new(proto::QueryMarketResponse { answer: encode_bytes(&answer) }))
    }

    async fn get_audit_status(&self, request: Request<proto::AuditStatusRequest>) -> Reply<proto::AuditStatusResponse> {
        let service = self.select_service(&request)?;
        let proto::AuditStatusRequest { provider, bucket } = request.into_inner();
        let bucket = bucket.map(|bucket| decode_argument(&bucket)).transpose()?;
        let status = service.get_audit_status(decode_argument(&provider)?, bucket).await?;
        Ok(Response::new(proto::AuditStatusResponse { status: encode_bytes(&status) }))
    }

    async fn follow(&self, request: Request<proto::FollowRequest>) -> Reply<Self::FollowStream> {
        let service = self.select_service(&request)?;
        let permit = ConnectionBudget::from_request(&request)?.reserve_feed();
        let permit = permit.ok_or_else(|| Status::resource_exhausted("too many feeds are open"))?;
        let batches = service.follow(decode_argument(&request.get_ref().provider)?, request.get_ref().from_index);
        let encode_batch = move |batch: Result<FeedBatch, LedgerError>| {
            let _permit = &permit;
            Ok(batch?.into_proto())
        };
        Ok(crate::encode_stream(Response::new(batches.map(encode_batch).boxed())))
    }

    async fn get_status(&self, _: Request<proto::Empty>) -> Reply<LedgerStatus> {
        Ok(Response::new(self.0.get_status().await?))
    }

    async fn get_membership(&self, _: Request<proto::Empty>) -> Reply<proto::MembershipResponse> {
        Ok(Response::new(proto::MembershipResponse { status: encode_bytes(&self.0.get_membership()) }))
    }

    async fn report_membership(&self, request: Request<proto::MembershipReport>) -> Reply<proto::Empty> {
        self.0.handle_membership_report(&decode_argument(&request.get_ref().membership)?);
        Ok(Response::new(proto::Empty {}))
    }
}

fn decode_argument<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Status> {
    decode(bytes).map_err(|error| Status::invalid_argument(error.to_string()))
}

fn encode_proof(proof: Option<RecordProof>) -> Response<proto::RecordProofResponse> {
    Response::new(proto::RecordProofResponse { proof: proof.as_ref().map(encode_bytes) })
}
