//! What the ledger tells a device about its bucket. Both answers verify offline, so any provider can relay them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{hash_encoded_leaf, hash_tagged};
use crate::error::check_field;
use crate::membership::{ConfigurationChain, NodeSignature};
use crate::{
    BucketId, BucketRecord, Digest, Genesis, HeadSignature, InclusionPath, LedgerHead, MerkleTree, NetworkId,
    ProviderId, ProviderRecord, Record, RecordProof, SignatureVerifier, SigningKey, VerifyError,
};

/// The most queries in one call, and so under one signature.
pub const MAX_PROGRESS_QUERIES: usize = 1024;

/// The record of an epoch that is or was active, and the records of its primaries.
///
/// A relayed lookup may be old. A reader adopts a bucket record only if its epoch is higher than the known one, and a
/// provider record only if its [`RecordProof::index`] is.
#[derive(Clone, Debug, PartialEq, Eq)]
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
        let [first, second, third] = [0, 1, 2].map(|index| {
            let proof = &self.providers[index];
            if proof.has_head_of(&self.bucket) { proof.verify_path() } else { proof.verify(genesis, verifier) }?;
            proof.get_provider_record(&record.primaries.0[index])
        });
        Ok((record, [first?, second?, third?]))
    }
}

/// A provider's proof omits a head and signature that equal the bucket's, which grow with each configuration.
impl BorshSerialize for BucketLookup {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.bucket.serialize(writer)?;
        self.providers.iter().try_for_each(|proof| {
            let own_head = (!proof.has_head_of(&self.bucket)).then_some((&proof.head, &proof.signature));
            (&proof.record, proof.time_ms, proof.index, &proof.path, own_head).serialize(writer)
        })
    }
}

impl BorshDeserialize for BucketLookup {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bucket = RecordProof::deserialize_reader(reader)?;
        let shared_head = (bucket.head, bucket.signature.clone());
        let mut read_proof = || {
            let (record, time_ms, index, path) = BorshDeserialize::deserialize_reader(reader)?;
            let own_head = Option::<(LedgerHead, HeadSignature)>::deserialize_reader(reader)?;
            if own_head.as_ref() == Some(&shared_head) {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "a provider's proof repeats the bucket's head"));
            }
            let (head, signature) = own_head.unwrap_or_else(|| shared_head.clone());
            Ok(RecordProof { record, time_ms, index, path, head, signature })
        };
        Ok(Self { providers: [read_proof()?, read_proof()?, read_proof()?], bucket })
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
        self.verify(genesis, verifier)?;
        self.get_provider_record(provider)
    }

    fn get_provider_record(&self, provider: &ProviderId) -> Result<ProviderRecord, VerifyError> {
        let Record::Provider(record) = &self.record else { return Err(self.reject_kind("provider")) };
        check_field("provider", provider, &record.provider).map(|()| record.clone())
    }

    fn has_head_of(&self, other: &Self) -> bool {
        self.head == other.head && self.signature == other.signature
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

/// The derived order is that of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BucketProgress {
    /// The active epoch.
    pub epoch: u32,
    /// The latest round that the ledger decided, or 0. An activation decides its epoch's first round.
    pub decided_round: u64,
}

/// One ledger node's answer to a [`ProgressQuery`]. It reflects every transaction acknowledged before the query arrived.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct NodeProgress {
    pub progress: BucketProgress,
    /// The path of the leaf `(query, progress)` in the node's batch.
    pub inclusion: InclusionPath,
    pub signature: NodeSignature,
}

/// The answers of a majority of the ledger. They can differ, because each node reads at its own time.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedProgress {
    /// The highest of `answers`, so no single node can understate it.
    pub progress: BucketProgress,
    pub changes: ConfigurationChain,
    /// In ascending order of node index.
    pub answers: Vec<NodeProgress>,
}

/// One node's answers to a list of queries, under one signature.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProgressBatch {
    /// `None` for a bucket that does not exist.
    pub answers: Vec<Option<BucketProgress>>,
    pub signature: NodeSignature,
}

impl ProgressBatch {
    pub fn sign(
        queries: &[ProgressQuery],
        answers: Vec<Option<BucketProgress>>,
        (node_index, key): (u8, &SigningKey),
        network: &NetworkId,
    ) -> Self {
        let tree = build_progress_tree(queries, &answers);
        let signature = key.sign_digest(&hash_progress_batch(network, tree.size(), &tree.root()));
        Self { answers, signature: NodeSignature { node_index, signature } }
    }

    /// Returns one item for each of `queries`.
    fn split_answers(&self, queries: &[ProgressQuery]) -> Vec<Option<NodeProgress>> {
        let (tree, mut leaf_indexes) = (build_progress_tree(queries, &self.answers), 0..);
        let prove_answer = |index| {
            let progress = (*self.answers.get(index)?)?;
            let inclusion = tree.prove_inclusion(leaf_indexes.next()?);
            Some(NodeProgress { progress, inclusion, signature: self.signature })
        };
        (0..queries.len()).map(prove_answer).collect()
    }
}

impl SignedProgress {
    /// Combines the `batches` of a majority into an answer to each of `queries` whose bucket all of them know.
    pub fn combine_batches(
        queries: &[ProgressQuery],
        mut batches: Vec<ProgressBatch>,
        changes: &ConfigurationChain,
    ) -> Vec<Option<Self>> {
        batches.sort_by_key(|batch| batch.signature.node_index);
        let mut columns: Vec<_> = batches.iter().map(|batch| batch.split_answers(queries)).collect();
        let combine_answers = |index: usize| {
            let answers: Vec<_> = columns.iter_mut().map(|column| column[index].take()).collect::<Option<_>>()?;
            let progress = answers.iter().map(|answer| answer.progress).max()?;
            Some(Self { progress, changes: changes.clone(), answers })
        };
        (0..queries.len()).map(combine_answers).collect()
    }

    /// Returns the answer of a ledger that has only ever had the node `key`.
    pub fn sign_as_only_node(
        query: ProgressQuery,
        progress: BucketProgress,
        key: &SigningKey,
        network: &NetworkId,
    ) -> Self {
        let batch = ProgressBatch::sign(&[query], vec![Some(progress)], (0, key), network);
        let answers = batch.split_answers(&[query]).into_iter().flatten().collect();
        Self { progress, changes: ConfigurationChain::default(), answers }
    }

    /// Checks that a majority of the ledger of `genesis` answered `query`, and returns the highest answer.
    pub fn verify(
        &self,
        query: &ProgressQuery,
        genesis: &Genesis,
        verifier: &impl SignatureVerifier,
    ) -> Result<BucketProgress, VerifyError> {
        let network = genesis.network_id();
        let hash_answer = |NodeProgress { progress, inclusion, signature }: &NodeProgress| {
            let root = inclusion.compute_root(hash_encoded_leaf(&(query, progress)))?;
            Ok((*signature, hash_progress_batch(&network, inclusion.size, &root)))
        };
        self.changes.verify(genesis, verifier)?.verify_majority(self.answers.iter().map(hash_answer), verifier)?;
        let highest = self.answers.iter().map(|answer| answer.progress).max();
        check_field("progress", highest, Some(self.progress)).map(|()| self.progress)
    }
}

fn build_progress_tree(queries: &[ProgressQuery], answers: &[Option<BucketProgress>]) -> MerkleTree {
    let hash_answer = |(query, answer): (_, &Option<_>)| answer.map(|progress| hash_encoded_leaf(&(query, progress)));
    MerkleTree::new(queries.iter().zip(answers).filter_map(hash_answer).collect())
}

fn hash_progress_batch(network: &NetworkId, size: u32, root: &Digest) -> Digest {
    hash_tagged("bucketlog/ledger-progress/1", &(network, size, root))
}
