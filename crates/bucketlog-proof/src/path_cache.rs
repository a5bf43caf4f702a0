//! Avoids rehashing the part of a path that a statement shares with its signer's previous one.

use crate::mmr::{compute_root_with, hash_node};
use crate::statement::hash_batch;
use crate::{
    BatchPosition, Digest, InclusionPath, NetworkId, SignedDigest, Statement, StatementSignature, VerifyError,
};

type BatchFields = (NetworkId, BatchPosition, u32, Digest);

/// Remembers hashes with their complete inputs, so its results never depend on earlier calls.
#[derive(Debug)]
pub struct PathCache {
    /// Indexed by the first byte of the signer's key.
    paths: Vec<CachedPath>,
}

#[derive(Clone, Debug, Default)]
struct CachedPath {
    /// A node's children and its hash, indexed by its distance from the root.
    nodes: Vec<Option<([Digest; 2], Digest)>>,
    /// A batch's network, position, size and root, and its digest.
    batch: Option<(BatchFields, Digest)>,
}

impl Default for PathCache {
    fn default() -> Self {
        Self { paths: vec![CachedPath::default(); 1 << u8::BITS] }
    }
}

impl PathCache {
    /// Returns the same as [`StatementSignature::to_signed_digest`].
    pub fn hash_statement(
        &mut self,
        statement: &Statement,
        signature: &StatementSignature,
        network: &NetworkId,
    ) -> Result<SignedDigest, VerifyError> {
        let StatementSignature { signer, position, inclusion: InclusionPath { index, size, ref path }, signature } =
            *signature;
        let cached = &mut self.paths[usize::from(signer.0[0])];
        let mut depth = path.len();
        let root = compute_root_with(statement.hash(), index.into(), size.into(), path, |left, right| {
            if cached.nodes.len() < depth {
                cached.nodes.resize(depth, None);
            }
            depth -= 1;
            get_or_hash(&mut cached.nodes[depth], [*left, *right], || hash_node(left, right))
        })?;
        let hash = || hash_batch(network, &position, size, &root);
        Ok(SignedDigest {
            signer,
            digest: get_or_hash(&mut cached.batch, (*network, position, size, root), hash),
            signature,
        })
    }
}

fn get_or_hash<T: PartialEq>(slot: &mut Option<(T, Digest)>, input: T, hash: impl FnOnce() -> Digest) -> Digest {
    match slot {
        Some((cached_input, digest)) if *cached_input == input => *digest,
        _ => slot.insert((input, hash())).1,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{BucketId, Checkpoint, SigningKey};

    #[test]
    fn altered_signature_gets_the_uncached_result_after_its_original() {
        let (key, network) = (SigningKey::from_seed(&[1; 32]), NetworkId([2; 32]));
        let position = BatchPosition { incarnation: 1, boot_id: 2, journal_sequence: 3 };
        let mut cache = PathCache::default();
        for size in 1..=13 {
            let build_statement = |index| Statement::Checkpoint(Checkpoint::initial(BucketId([index; 32])));
            let statements: Vec<_> = (0..size).map(build_statement).collect();
            let signatures = StatementSignature::sign_statements(statements.iter(), &key, &network, position);
            for (statement, original) in statements.iter().zip(signatures) {
                for field_index in 0..5 + original.inclusion.path.len() {
                    let (mut altered_statement, mut altered) = (*statement, original.clone());
                    match field_index {
                        0 => altered_statement = build_statement(99),
                        1 => altered.position.journal_sequence += 1,
                        2 => altered.inclusion.index ^= 1,
                        3 => altered.inclusion.size += 1,
                        4 => altered.signer.0[1] ^= 1,
                        _ => Arc::make_mut(&mut altered.inclusion.path)[field_index - 5].0[0] ^= 1,
                    }
                    for (statement, signature) in [(statement, &original), (&altered_statement, &altered)] {
                        let expected = signature.to_signed_digest(statement, &network).ok();
                        assert_eq!(cache.hash_statement(statement, signature, &network).ok(), expected);
                    }
                }
            }
        }
    }
}
