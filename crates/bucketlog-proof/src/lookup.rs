//! What the ledger tells a device about its bucket. Both answers verify offline, so any provider can relay them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{hash_encoded_leaf, hash_tagged};
use crate::error::check_field;
use crate::{
    BucketId, BucketRecord, Digest, Genesis, InclusionPath, MerkleTree, NetworkId, ProviderId, ProviderRecord, Record,
    RecordProof, Signature, SignatureVerifier, SignedDigest, SigningKey, VerifyError,
};

/// The most queries in one call, and so under one signature.
pub const MAX_PROGRESS_QUERIES: usize = 1024;

/// The record of an epoch that is or was active, and the records of its primaries.
///
/// A relayed lookup may be old. A reader adopts a bucket record only if its epoch is higher than the known one, and a
/// provider record only if its [`RecordProof::index`] is.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketLookup {
    pub bucket: RecordProof,
    /// In the order of [`BucketRecord::primaries`].
    pub providers: [RecordProof; 3],
}

impl BucketLookup {
    /// Checks that the ledger of `genesis` committed these records of `bucket` and its primaries, and returns them.
    pub fn verify(
        &self,
        bucket: &BucketId,
        genesis: &Genesis,
        verifier: &impl SignatureVerifier,
    ) -> Result<(BucketRecord, [ProviderRecord; 3]), VerifyError> {
        let record = self.bucket.verify_bucket(bucket, genesis, verifier)?;
        let [first, second, third] =
            [0, 1, 2].map(|index| self.providers[index].verify_provider(&record.primaries.0[index], genesis, verifier));
        Ok((record, [first?, second?, third?]))
    }
}

impl RecordProof {
    /// Like [`Self::verify`], for a record of `bucket`.
    pub fn verify_bucket(
        &self,
        bucket: &BucketId,
        genesis: &Genesis,
        verifier: &impl SignatureVerifier,
    ) -> Result<BucketRecord, VerifyError> {
        let Record::Bucket(record) = self.verify(genesis, verifier)? else { return Err(self.reject_kind("bucket")) };
        check_field("bucket", bucket, &record.bucket).map(|()| *record)
    }

    /// Like [`Self::verify`], for a record of `provider`.
    pub fn verify_provider(
        &self,
        provider: &ProviderId,
        genesis: &Genesis,
        verifier: &impl SignatureVerifier,
    ) -> Result<ProviderRecord, VerifyError> {
        let Record::Provider(record) = self.verify(genesis, verifier)? else {
            return Err(self.reject_kind("provider"));
        };
        check_field("provider", provider, &record.provider).map(|()| record.clone())
    }

    fn reject_kind(&self, expected_kind: &str) -> VerifyError {
        let reason = format!("record {} is not a {expected_kind} record", self.index);
        VerifyError::Malformed { format: "ledger proof", reason }
    }
}

/// A random value that a reader draws for one fresh read. A statement that names it was signed after the read began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ReadNonce(pub [u8; 16]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ProgressQuery {
    pub nonce: ReadNonce,
    pub bucket: BucketId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct BucketProgress {
    /// The active epoch.
    pub epoch: u32,
    /// The latest round that the ledger decided, or 0. An activation decides its epoch's first round.
    pub decided_round: u64,
}

/// A ledger node's answer to a [`ProgressQuery`]. It reflects every transaction acknowledged before the query arrived.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedProgress {
    pub progress: BucketProgress,
    /// The path of the leaf `(query, progress)` in the signed batch.
    pub inclusion: InclusionPath,
    /// The signer's index in [`Genesis::ledger_nodes`].
    pub node_index: u8,
    pub signature: Signature,
}

impl SignedProgress {
    /// Signs `answers` as one batch and returns them in order.
    pub fn sign_batch(
        answers: &[(ProgressQuery, BucketProgress)],
        key: &SigningKey,
        node_index: u8,
        network: &NetworkId,
    ) -> Vec<Self> {
        let tree = MerkleTree::new(answers.iter().map(hash_encoded_leaf).collect());
        let signature = key.sign_digest(&hash_progress_batch(network, tree.size(), &tree.root()));
        let build_answer = |(index, (_, progress)): (usize, &(ProgressQuery, BucketProgress))| Self {
            progress: *progress,
            inclusion: tree.prove_inclusion(index),
            node_index,
            signature,
        };
        answers.iter().enumerate().map(build_answer).collect()
    }

    /// Checks that a ledger node of `genesis` gave this answer to `query`, and returns it.
    pub fn verify(
        &self,
        query: &ProgressQuery,
        genesis: &Genesis,
        verifier: &impl SignatureVerifier,
    ) -> Result<BucketProgress, VerifyError> {
        let root = self.inclusion.compute_root(hash_encoded_leaf(&(query, self.progress)))?;
        let digest = hash_progress_batch(&genesis.network_id(), self.inclusion.size, &root);
        let signer = genesis.get_node_key(self.node_index)?;
        verifier.verify_signature(&SignedDigest { signer, digest, signature: self.signature })?;
        Ok(self.progress)
    }
}

fn hash_progress_batch(network: &NetworkId, size: u32, root: &Digest) -> Digest {
    hash_tagged("bucketlog/ledger-progress/1", &(network, size, root))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DirectVerifier, LedgerNode};

    #[test]
    fn signed_progress_binds_its_nonce_bucket_epoch_round_and_signer() {
        let keys = [SigningKey::generate(), SigningKey::generate()];
        let ledger_nodes = keys.iter().map(|key| LedgerNode { key: key.public_key(), address: String::new() });
        let genesis =
            Genesis { ledger_nodes: ledger_nodes.collect(), window: Default::default(), market: Default::default() };
        let answers = [1, 2, 3].map(|byte| {
            let query = ProgressQuery {
                nonce: ReadNonce([byte; 16]),
                bucket: BucketId::derive(&keys[0].public_key(), byte.into()),
            };
            (query, BucketProgress { epoch: byte.into(), decided_round: 7 })
        });
        let batch = SignedProgress::sign_batch(&answers, &keys[1], 1, &genesis.network_id());
        for ((query, progress), signed) in answers.iter().zip(&batch) {
            assert_eq!(signed.verify(query, &genesis, &DirectVerifier), Ok(*progress));
        }
        let (query, other) = (answers[0].0, answers[1].0);
        for altered in [ProgressQuery { nonce: other.nonce, ..query }, ProgressQuery { bucket: other.bucket, ..query }]
        {
            assert!(batch[0].verify(&altered, &genesis, &DirectVerifier).is_err());
        }
        let alterations: [fn(&mut SignedProgress); 5] = [
            |signed| signed.progress.epoch += 1,
            |signed| signed.progress.decided_round -= 1,
            |signed| signed.inclusion.index = 1,
            |signed| signed.node_index = 0,
            |signed| signed.node_index = 2,
        ];
        for alter in alterations {
            let mut signed = batch[0].clone();
            alter(&mut signed);
            assert!(signed.verify(&query, &genesis, &DirectVerifier).is_err());
        }
    }
}
