//! Calls to one provider.

use bucketlog_proof::audit::ChallengeAnswer;
use bucketlog_proof::{Policy, decode};
use futures::stream::{BoxStream, Stream, StreamExt};

use super::{
    AppendRequest, AppendResponse, PolicyRequest, ProveRequest, ProveResponse, ProviderError, ReadRequest,
    ReadResponse, SampleRequest,
};
use crate::{Channel, MAX_MESSAGE_BYTES, Wire, proto};

/// Clones share the connection. Calls have no timeout and are not retried.
#[derive(Clone, Debug)]
pub struct ProviderClient(proto::provider_client::ProviderClient<Channel>);

impl ProviderClient {
    pub fn new(channel: Channel) -> Self {
        Self(proto::provider_client::ProviderClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES))
    }

    /// Opens an append stream. Each of `batches` must fit [`super::MAX_APPEND_BATCH_BYTES`].
    pub async fn append(
        &self,
        batches: impl Stream<Item = Vec<AppendRequest>> + Send + 'static,
    ) -> Result<BoxStream<'static, Result<Vec<AppendResponse>, ProviderError>>, ProviderError> {
        let encode_batch = |batch: Vec<AppendRequest>| proto::AppendBatch {
            requests: batch.into_iter().map(Wire::into_proto).collect(),
        };
        let replies = self.0.clone().append(batches.map(encode_batch)).await?.into_inner();
        Ok(replies
            .map(|batch| Ok(batch?.responses.into_iter().map(Wire::from_proto).collect::<Result<_, _>>()?))
            .boxed())
    }

    pub async fn read(&self, request: ReadRequest) -> Result<ReadResponse, ProviderError> {
        Ok(Wire::from_proto(self.0.clone().read(request.into_proto()).await?.into_inner())?)
    }

    /// Makes one round trip that costs the provider no work: a read that names no bucket, which it refuses at once.
    pub async fn ping(&self) -> Result<(), ProviderError> {
        match self.0.clone().read(proto::ReadRequest::default()).await.map_err(ProviderError::from) {
            Ok(_) | Err(ProviderError::Refused(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Fails with `Refusal::Invalid` if the provider's log has no entry at `request.sequence`.
    pub async fn prove(&self, request: ProveRequest) -> Result<ProveResponse, ProviderError> {
        Ok(Wire::from_proto(self.0.clone().prove(request.into_proto()).await?.into_inner())?)
    }

    /// Returns the policy and its version.
    pub async fn get_policy(&self, request: PolicyRequest) -> Result<(Policy, u64), ProviderError> {
        let response = self.0.clone().get_policy(request.into_proto()).await?.into_inner();
        Ok((Policy::from_blob(&response.policy)?, response.version))
    }

    pub async fn sample(&self, request: SampleRequest) -> Result<ChallengeAnswer, ProviderError> {
        Ok(decode(&self.0.clone().sample(request.into_proto()).await?.into_inner().answer)?)
    }

    /// The first response answers `request` at once. Each later one continues after the last entry that was sent,
    /// and its one consistency path starts at the previous response's checkpoint.
    pub async fn subscribe(
        &self,
        request: ReadRequest,
    ) -> Result<BoxStream<'static, Result<ReadResponse, ProviderError>>, ProviderError> {
        let responses = self.0.clone().subscribe(request.into_proto()).await?.into_inner();
        Ok(responses.map(|response| Ok(Wire::from_proto(response?)?)).boxed())
    }
}
