//! Proof files and receipt files, which a third party verifies with the genesis file alone.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::error::check_field;
use bucketlog_proof::file::{AnchorProof, ProofFile, ReceiptFile};
use bucketlog_proof::{ProviderId, SignedCheckpoint};
use bucketlog_rpc::provider::{AnchorPath, EntryKey, ProveRequest, ProveResponse};

use super::answer::Query;
use crate::failure::Failure;
use crate::provider::Provider;
use crate::{Bucket, Error, KeptReceipt};

/// How long a proof waits for the ledger's record of its anchor. The proof is valid without it.
const ANCHOR_TIMEOUT: Duration = Duration::from_millis(500);

impl Bucket {
    /// Returns a self-contained proof that entry `sequence` is saved.
    ///
    /// It contains the checkpoint's anchor if there is one yet and the ledger answers within 500 ms.
    pub async fn prove(&self, sequence: u64) -> Result<ProofFile, Error> {
        self.confirm_entry(sequence).await?;
        let (provider, response) =
            self.query_primaries(|provider| self.fetch_proof(provider, EntryKey::Sequence(sequence))).await?;
        let ProveResponse { header, proof, checkpoint, anchor } = response;
        self.record_checkpoint(checkpoint.checkpoint, Vec::new()).await?;
        let link_checkpoint = async {
            let is_linked = self.state.known.lock().unlinked_count() == 0;
            if is_linked { Ok(()) } else { self.read_answer(Query::default()).await.map(drop) }
        };
        let anchor = async { Ok(self.fetch_anchor(provider, anchor, &checkpoint).await) };
        let ((), anchor, record_proof) =
            tokio::try_join!(link_checkpoint, anchor, self.get_record_proof(checkpoint.checkpoint.epoch))?;
        Ok(ProofFile::new(*self.client.network_id(), header, proof, checkpoint, record_proof, anchor))
    }

    /// Returns the stored receipts of entries that this client has not seen saved. It uses no network.
    pub async fn list_receipts(&self) -> Result<Vec<KeptReceipt>, Error> {
        if !self.state.is_stored {
            return Ok(Vec::new());
        }
        let stored = self.shared().persistence.load_bucket(self.id()).await?;
        let by_entry = stored.into_iter().flat_map(|stored| stored.receipts.into_values());
        let mut receipts: Vec<_> = by_entry.flat_map(|by_proposer| by_proposer.into_values()).collect();
        receipts.sort_by_key(|kept| (kept.receipt.proposal.time_ms, kept.receipt.inclusion.index));
        Ok(receipts)
    }

    /// Returns a self-contained proof that a primary acknowledged the entry of `kept`.
    pub async fn export_receipt(&self, kept: &KeptReceipt) -> Result<ReceiptFile, Error> {
        let record_proof = self.get_record_proof(kept.receipt.proposal.epoch).await?;
        Ok(ReceiptFile::new(*self.client.network_id(), kept.header.clone(), kept.receipt.clone(), record_proof))
    }

    pub(crate) async fn fetch_proof(
        &self,
        provider: Arc<Provider>,
        entry: EntryKey,
    ) -> Result<(ProviderId, ProveResponse), Failure> {
        let shared = self.shared();
        let connections = provider.get_connections(shared).await?;
        let (grant, min_round) = (self.get_read_grant(), self.get_known_checkpoint().round);
        // The earliest checkpoint is the first to be anchored, and proves the earliest time.
        let request = ProveRequest { bucket: self.id(), grant, entry, is_earliest: true, min_round };
        let response = connections.read.prove(request).await?;
        self.resolve_epoch(response.checkpoint.checkpoint.epoch).await?;
        let verifier = shared.get_verifier(shared.sample_uncached());
        let checkpoint = self.state.verify_checkpoint(response.checkpoint.clone(), &shared.network, &verifier)?;
        match entry {
            EntryKey::Sequence(sequence) => check_field("sequence", sequence, response.proof.sequence)?,
            EntryKey::Id(entry_id) => check_field("entry ID", entry_id, response.header.id())?,
        }
        response.proof.verify(&response.header, &checkpoint)?;
        Ok((provider.id, response))
    }

    pub(crate) async fn fetch_anchor(
        &self,
        provider: ProviderId,
        path: Option<AnchorPath>,
        checkpoint: &SignedCheckpoint,
    ) -> Option<AnchorProof> {
        let AnchorPath { root, inclusion } = path?;
        let record = self.client.ledger().with_timeout(ANCHOR_TIMEOUT).prove_anchor(provider, root).await.ok()??;
        Some(AnchorProof { inclusion, record })
            .filter(|anchor| anchor.verify(checkpoint, self.client.genesis()).is_ok())
    }
}
