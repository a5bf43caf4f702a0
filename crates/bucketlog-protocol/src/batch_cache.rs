//! Verifies a statement against an earlier one of its batch. Consecutive statements share most of their paths.

use bucketlog_proof::mmr::HashedPath;
use bucketlog_proof::{
    BatchPosition, NetworkId, ProviderId, Signature, SignatureVerifier, SignedBatch, Statement, StatementSignature,
    VerifyError,
};

/// Indexed by one byte of the signature. A collision costs one full path.
const SLOT_COUNT: usize = 64;

struct VerifiedBatch {
    identity: (ProviderId, BatchPosition, Signature),
    /// The path of the latest statement.
    path: HashedPath,
}

pub(crate) struct BatchCache(Box<[Option<VerifiedBatch>; SLOT_COUNT]>);

impl Default for BatchCache {
    fn default() -> Self {
        Self(Box::new([const { None }; SLOT_COUNT]))
    }
}

impl BatchCache {
    /// Has the result of [`StatementSignature::verify`].
    pub fn verify_statement(
        &mut self,
        statement: &Statement,
        signed: &StatementSignature,
        network: &NetworkId,
        verifier: &impl SignatureVerifier,
    ) -> Result<(), VerifyError> {
        let &StatementSignature { signer, position, ref inclusion, signature } = signed;
        let (slot, identity, leaf_hash) =
            (&mut self.0[usize::from(signature.0[0]) % SLOT_COUNT], (signer, position, signature), statement.hash());
        if slot.as_mut().is_some_and(|batch| batch.identity == identity && batch.path.move_to(leaf_hash, inclusion)) {
            return Ok(());
        }
        let path = HashedPath::new(leaf_hash, inclusion)?;
        let batch = SignedBatch { position, size: inclusion.size, root: path.root(), signature };
        verifier.verify_signature(&batch.to_signed_digest(network, signer))?;
        *slot = Some(VerifiedBatch { identity, path });
        Ok(())
    }
}
