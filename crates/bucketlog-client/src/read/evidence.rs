//! Proof files and receipt files, which a third party verifies with the genesis file alone.

use std::time::Duration;

use bucketlog_client_core::{Answer, Target, Task};
use bucketlog_proof::file::{AnchorProof, ProofFile, ReceiptFile};
use bucketlog_proof::{EntryHeader, ProviderId, SignedCheckpoint};
use bucketlog_protocol::device::{AnchorPath, EntryKey, ProveResponse};

use crate::{Bucket, Error, KeptReceipt, Refusal};

/// How long a proof waits for the ledger's record of its anchor. The proof is valid without it.
const ANCHOR_TIMEOUT: Duration = Duration::from_millis(500);

impl Bucket {
    /// Returns a self-contained proof that entry `sequence` is saved.
    ///
    /// It contains the checkpoint's anchor if there is one yet and the ledger answers within 500 ms.
    pub async fn prove(&self, sequence: u64) -> Result<ProofFile, Error> {
        self.confirm_entry(sequence).await?;
        let (provider, response) = self.fetch_proof(EntryKey::Sequence(sequence), self.get_read_target()).await?;
        let ProveResponse { header, proof, checkpoint, anchor, .. } = response;
        let link_checkpoint = async {
            let is_linked = self.state.verified.count_unlinked_checkpoints() == 0;
            if is_linked { Ok(()) } else { self.read_any_head().await.map(drop) }
        };
        let anchor = async { Ok(self.fetch_anchor(provider, anchor, &checkpoint).await) };
        let ((), anchor, record_proof) =
            tokio::try_join!(link_checkpoint, anchor, self.get_record_proof(checkpoint.checkpoint.epoch))?;
        Ok(ProofFile::new(*self.client.network_id(), header, proof, checkpoint, record_proof, anchor))
    }

    /// Returns the verified header of entry `sequence`, without downloading its blob.
    pub async fn read_header(&self, sequence: u64) -> Result<EntryHeader, Error> {
        self.confirm_entry(sequence).await?;
        let task = Task::Prove { entry: EntryKey::Sequence(sequence), is_earliest: false };
        Ok(self.run_proof_task(task, self.get_read_target()).await?.1.header)
    }

    /// Like [`Self::read_header`], but returns zeros for a collapsed entry, which has no proof, as [`Self::read`] does.
    pub async fn read_header_or_zeros(&self, sequence: u64) -> Result<EntryHeader, Error> {
        match self.read_header(sequence).await {
            Err(Error::Refused { refusal: Refusal::Invalid(_), .. }) => Ok(self.read(sequence).await?.header),
            result => result,
        }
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
        entry: EntryKey,
        target: Target,
    ) -> Result<(ProviderId, ProveResponse), Error> {
        self.run_proof_task(Task::Prove { entry, is_earliest: true }, target).await
    }

    async fn run_proof_task(&self, task: Task, target: Target) -> Result<(ProviderId, ProveResponse), Error> {
        let answer = self.run_task(task, target).await?;
        let Answer::Proof(provider, response) = answer else { unreachable!("the task asks for a proof") };
        Ok((provider, *response))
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
