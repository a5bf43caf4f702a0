//! Salvages the round after the copies' latest checkpoint.
//!
//! A client learns that a round is saved before the primaries have stored its checkpoint, so a lone primary often holds
//! the last saved write only as a proposal. A faulty one may invent proposals, so they pass the checks of a voter.

use bucketlog_proof::error::check_field;
use bucketlog_proof::mmr::list_aligned_subtrees;
use bucketlog_proof::policy::KeyAccess;
use bucketlog_proof::salvage::{HeldCandidate, PendingRequest, PendingResponse};
use bucketlog_proof::{
    Canonical, Checkpoint, CollapsedRun, Deletion, Digest, DirectVerifier, Entry, EntryHeader, EntryKind, Frontier,
    Horizon, Leaf, Policy, Proposal, ProviderId, PublicKey, RangeEntry, SignedEntry, VerifyError, decode,
};
use bucketlog_rpc::proto::Payload;
use bucketlog_rpc::proto::salvage_client::SalvageClient;
use bucketlog_rpc::{Channel, describe_status, encode_bytes};
use foldhash::HashSet;
use futures::TryStreamExt;
use futures::future::join_all;
use tokio::time::timeout;

use super::gaps::SavedRounds;
use super::{Copies, PAGE_TIMEOUT_FACTOR, to_unreachable};
use crate::archive::partial::{PartialArchive, WrittenEntry};
use crate::archive::run_blocking;
use crate::optional_requests::{OPTIONAL_REQUEST_TIMEOUT, try_within};
use crate::{Archive, Error, Failure, ImportConflict, LogEntry, ProviderFailures, UnavailableCause, VerifiedHead};

/// An honest primary holds fewer proposals for one round.
const MAX_CANDIDATE_COUNT: u8 = 16;

type Candidate = (Proposal, Vec<SignedEntry>);

/// What lay beyond the copies' latest checkpoint when it was read.
pub(in crate::archive) struct OpenRound {
    candidates: Vec<Candidate>,
    saved: SavedRounds,
    head: Checkpoint,
    owner: PublicKey,
    /// This handle's key, and the owner's current devices if the ledger has answered.
    devices: Vec<PublicKey>,
}

/// The evidence of saved rounds, and the copies' proposals. Only a head that is read after it may be compared with it.
pub(in crate::archive) struct Evidence {
    saved: SavedRounds,
    proposals: Vec<(ProviderId, HeldCandidate)>,
    devices: Vec<PublicKey>,
}

/// The end of a salvaged archive.
#[derive(Default)]
pub(in crate::archive) struct Tail {
    pub entries: Vec<Entry>,
    /// The lowest size that the log is known to have reached, or 0 if no saved entry is known to be missing.
    pub unavailable_size: u64,
}

impl Copies {
    /// Returns the copies' highest checkpoint, and the round after it.
    ///
    /// It reads the checkpoints last. A round that ends meanwhile is then in a proposal or in a checkpoint, and no evidence
    /// is of a round that the copies have saved since.
    pub(in crate::archive) async fn read_log_end(&mut self) -> Result<(VerifiedHead, OpenRound), Error> {
        let evidence = self.read_evidence().await?;
        let head = self.refresh_heads().await;
        let round = self.build_open_round(evidence, head.checkpoint).await;
        Ok((head, round))
    }

    /// Returns the valid proposals that extend `head`, and the evidence of later rounds.
    pub(in crate::archive) async fn read_open_round(&self, head: Checkpoint) -> Result<OpenRound, Error> {
        Ok(self.build_open_round(self.read_evidence().await?, head).await)
    }

    pub(in crate::archive) async fn read_evidence(&self) -> Result<Evidence, Error> {
        let (mut saved, owner) = (self.find_saved_rounds().await?, self.bucket.record().owner);
        let mut devices = vec![self.bucket.key.public_key()];
        if self.ledger_entry.is_some() {
            let set = try_within(OPTIONAL_REQUEST_TIMEOUT, self.bucket.client.get_device_set(owner)).await.flatten();
            devices.extend(set.iter().flat_map(|set| &set.devices).map(|device| device.key));
        }
        let (mut proposals, mut failures) = (Vec::new(), Vec::new());
        let results = join_all(self.connections.iter().map(|(_, connection)| self.read_pending(connection))).await;
        for ((provider, _), result) in self.connections.iter().zip(results) {
            for response in result.map_err(|failure| failures.push((*provider, failure))).unwrap_or_default() {
                if let Some(target) = response.target
                    && let Ok(target) = self.verify_checkpoint(target).await
                {
                    saved.add_checkpoint(*target.checkpoint());
                }
                proposals.extend(response.candidate.map(|held| (*provider, held)));
            }
        }
        if !failures.is_empty() && failures.len() == self.connections.len() {
            return Err(UnavailableCause::Provider(ProviderFailures(failures)).into());
        }
        Ok(Evidence { saved, proposals, devices })
    }

    pub(in crate::archive) async fn build_open_round(&self, evidence: Evidence, head: Checkpoint) -> OpenRound {
        let (Evidence { mut saved, proposals, devices }, mut candidates) = (evidence, Vec::new());
        saved.add_checkpoint(head);
        for (provider, held) in proposals {
            saved.check_for_decided_seal(&held.proposal);
            if check_parent(&held.proposal, &head).is_ok() && self.is_authentic(&held, &provider, &head).await {
                candidates.push((held.proposal, held.entries));
            }
        }
        OpenRound { candidates, saved, head, owner: self.bucket.record().owner, devices }
    }

    /// Returns true if the writers have written the entries of `held`, which `holder` has sent and which follows `head`.
    async fn is_authentic(&self, held: &HeldCandidate, holder: &ProviderId, head: &Checkpoint) -> bool {
        // The proposal's own epoch could name one in which both signers are faulty.
        let (network, record) = (self.bucket.client.network_id(), self.get_record(head.epoch).await.ok());
        held.verify_entries(network, holder, record.as_ref().map(|record| &record.primaries), &DirectVerifier).is_ok()
    }

    /// Returns the first entries of `run`, which is lost in `checkpoint`, if a copy that is behind holds them as a proposal.
    pub(super) async fn find_proposed_entries(
        &mut self,
        run: &CollapsedRun,
        checkpoint: &Checkpoint,
    ) -> Result<Option<Vec<LogEntry>>, Error> {
        if self.proposals.is_none() {
            let mut parents = Vec::from_iter(self.heads.iter().map(|(_, head)| head.checkpoint));
            parents.retain(|parent| parent.size < checkpoint.size);
            parents.dedup();
            let mut proposals = Vec::new();
            for parent in parents {
                for (_, entries) in self.read_open_round(parent).await?.candidates {
                    proposals.push((parent, entries.into_iter().map(|signed| signed.entry).collect()));
                }
            }
            self.proposals = Some(proposals);
        }
        let entries =
            self.proposals.iter().flatten().find_map(|(parent, entries)| match_first_subtree(run, parent, entries));
        let convert_entry = |(sequence, entry): (u64, &Entry)| {
            LogEntry::new(
                RangeEntry { sequence, entry: entry.clone(), deleted_by: None, collapsed_run: None },
                *checkpoint,
            )
        };
        Ok(entries.map(|entries| run.bounds.sequences.clone().zip(entries).map(convert_entry).collect()))
    }

    async fn read_pending(&self, connection: &SalvageClient<Channel>) -> Result<Vec<PendingResponse>, Failure> {
        let (mut connection, mut responses) = (connection.clone(), Vec::<PendingResponse>::new());
        let duration = self.bucket.client.shared().config.read_timeout * PAGE_TIMEOUT_FACTOR;
        for candidate_index in 0..MAX_CANDIDATE_COUNT {
            let data = encode_bytes(&PendingRequest { bucket: self.bucket.id(), candidate_index });
            let response =
                timeout(duration, connection.read_pending(Payload { data })).await.map_err(to_unreachable)?;
            let payload = response.map_err(|status| Failure::Unreachable(describe_status(&status)))?.into_inner();
            if responses.push_mut(decode(&payload.data)?).candidate.is_none() {
                break;
            }
        }
        Ok(responses)
    }
}

/// Returns those of `entries`, which would follow `parent`, that have the hash of the first subtree of `run`.
fn match_first_subtree<'a>(run: &CollapsedRun, parent: &Checkpoint, entries: &'a [Entry]) -> Option<&'a [Entry]> {
    let (sequences, mut byte_offset) = (run.bounds.sequences.clone(), run.bounds.bytes.start);
    let leaf_count = 1usize.checked_shl(list_aligned_subtrees(sequences.clone()).next()?.level.into())?;
    let first_index = usize::try_from(sequences.start.checked_sub(parent.size)?).ok()?;
    let entries = entries.get(first_index..)?.get(..leaf_count)?;
    let (mut subtree, mut root) = (Frontier::default(), None);
    for (sequence, Entry { header, .. }) in sequences.zip(entries) {
        let leaf = Leaf { bucket: parent.bucket, sequence, byte_offset, entry_id: header.id() };
        subtree.append_leaf(leaf.hash(), |_, hash| root = Some(hash));
        byte_offset = byte_offset.checked_add(header.blob_length.into())?;
    }
    (root? == *run.subtrees.first()?).then_some(entries)
}

impl OpenRound {
    /// Counts the first `size` entries as saved, because a partial archive has them.
    pub fn set_archived_size(&mut self, size: u64) {
        self.saved.archived_size = size;
    }

    /// Returns true if a proposal has a blob or a delete entry, which may be saved.
    pub fn has_writes(&self) -> bool {
        let mut entries = self.candidates.iter().flat_map(|(_, entries)| entries);
        entries.any(|signed| is_write(&signed.entry.header))
    }

    /// Returns true if a proposal has the entry of `header`.
    pub fn has_entry(&self, header: &EntryHeader) -> bool {
        self.candidates.iter().flat_map(|(_, entries)| entries).any(|signed| signed.entry.header == *header)
    }

    /// Returns true if no entry is known to be saved, and none is proposed.
    pub fn is_log_empty(&self) -> bool {
        self.saved.get_min_size() == 0 && self.candidates.is_empty()
    }

    /// Returns why `archive`, which is of this bucket, may lack a saved write.
    pub async fn find_conflict(mut self, archive: &Archive) -> Result<Option<ImportConflict>, Error> {
        let (confirmed, whole) = (archive.summary().checkpoint, archive.checkpoint());
        self.saved.add_checkpoint(confirmed);
        let latest = self.saved.checkpoint;
        let is_archived = |checkpoint: &Checkpoint| checkpoint.size <= confirmed.size || checkpoint.root == whole.root;
        let unconfirmed = archive.read_range(latest.size.min(whole.size)..).map_ok(|entry| entry.header.id());
        let unconfirmed_ids: HashSet<_> = unconfirmed.try_collect().await?;
        let (mut has_other_write, mut held_size) = (!is_archived(&self.head), latest.size);
        for (proposal, entries) in self.candidates.iter().filter(|_| self.head.round == latest.round) {
            let (is_decided, mut headers) =
                (self.saved.is_decided(proposal), entries.iter().map(|item| &item.entry.header));
            has_other_write |= is_decided != Some(false)
                && headers.any(|header| is_write(header) && !unconfirmed_ids.contains(&header.id()));
            held_size += u64::from(is_decided == Some(true));
        }
        let is_missing =
            !is_archived(&latest) || self.saved.get_min_size() > held_size || archive.summary().missing_count > 0;
        let missing = ImportConflict::MissingEntries { first_sequence: confirmed.size };
        Ok(has_other_write.then_some(ImportConflict::NoMajority).or(is_missing.then_some(missing)))
    }

    /// Selects the entries that follow `partial`, which ends at the head.
    ///
    /// They are those of the round's winner. While that is unknown, they are those of every proposal that may have won.
    pub async fn select_tail(mut self, mut partial: PartialArchive) -> Result<(PartialArchive, Tail), Error> {
        run_blocking(move || {
            let mut rules = AppendRules { devices: self.devices, ..AppendRules::new(self.owner, &self.candidates) };
            if !self.candidates.is_empty() {
                partial.visit_entries(|entry| rules.apply_entry(entry))?;
            }
            let (mut entries, mut held_size) = (Vec::new(), self.head.size);
            for (proposal, signed_entries) in self.candidates {
                let candidate: Vec<Entry> = signed_entries.into_iter().map(|signed| signed.entry).collect();
                let root = partial.writer.log().compute_root_after(candidate.iter().map(|entry| &entry.header));
                match self.saved.is_winner(&proposal, &root) {
                    // An honest primary has checked the winner's entries.
                    Some(true) => {
                        (held_size, entries) = (held_size + candidate.len() as u64, candidate);
                        self.saved.add_checkpoint(Checkpoint {
                            round: proposal.round,
                            size: held_size,
                            root,
                            ..self.head
                        });
                        break;
                    }
                    Some(false) => {}
                    None => entries.extend(candidate.into_iter().filter(|entry| rules.admit_entry(entry))),
                }
            }
            let unavailable_size = Some(self.saved.get_min_size()).filter(|size| *size > held_size).unwrap_or(0);
            Ok((partial, Tail { entries, unavailable_size }))
        })
        .await
    }
}

fn is_write(header: &EntryHeader) -> bool {
    matches!(header.kind, EntryKind::Blob | EntryKind::Delete)
}

fn check_parent(proposal: &Proposal, head: &Checkpoint) -> Result<(), VerifyError> {
    check_field("bucket", head.bucket, proposal.bucket)?;
    check_field("parent", head.digest(), proposal.parent)?;
    check_field("round", head.round.saturating_add(1), proposal.round)
}

/// Decides which of the proposed entries may follow a log.
struct AppendRules {
    owner: PublicKey,
    devices: Vec<PublicKey>,
    policy: Policy,
    policy_version: u64,
    horizon: Horizon,
    /// The IDs of the proposed entries that are neither in the log nor admitted yet.
    new_ids: HashSet<Digest>,
    /// The withdrawals in the log.
    withdrawals: HashSet<EntryHeader>,
}

impl AppendRules {
    fn new(owner: PublicKey, candidates: &[Candidate]) -> Self {
        let new_ids =
            candidates.iter().flat_map(|(_, entries)| entries).map(|signed| signed.entry.header.id()).collect();
        Self {
            owner,
            devices: Vec::new(),
            policy: Policy::default(),
            policy_version: 0,
            horizon: Horizon::default(),
            new_ids,
            withdrawals: HashSet::default(),
        }
    }

    fn apply_entry(&mut self, entry: WrittenEntry<'_>) {
        match entry {
            // It may have been a revocation.
            WrittenEntry::Lost => self.policy = Policy::default(),
            WrittenEntry::Policy(header, blob) => {
                (self.policy, self.policy_version) =
                    (Policy::from_blob(blob).unwrap_or_default(), header.get_policy_version());
                self.apply_header(header);
            }
            WrittenEntry::Other(header) => {
                // A saved entry proves its writer's access, also after a lost one.
                let access = if header.kind == EntryKind::Delete { KeyAccess::Delete } else { KeyAccess::Write };
                if header.kind != EntryKind::Collapse && !self.may_append(header) {
                    self.policy.set_access(header.writer, Some(access));
                }
                self.apply_header(header);
            }
        }
    }

    fn may_append(&self, header: &EntryHeader) -> bool {
        let is_device = self.devices.contains(&header.writer) || self.policy.has_device(&header.writer);
        self.policy.may_append(if is_device { &header.writer } else { &self.owner }, header)
    }

    fn apply_header(&mut self, header: &EntryHeader) {
        self.horizon = Horizon::from_header(header).unwrap_or(self.horizon);
        self.new_ids.remove(&header.id());
        self.withdrawals.extend(header.is_withdrawal().then(|| header.clone()));
    }

    fn admit_entry(&mut self, Entry { header, blob }: &Entry) -> bool {
        let is_well_formed = match header.kind {
            EntryKind::Policy => Policy::from_blob(blob).is_ok(),
            EntryKind::Delete => Deletion::from_blob(blob).is_ok(),
            EntryKind::Blob | EntryKind::Collapse => true,
        };
        is_well_formed
            && self.may_append(header)
            && !header.is_outdated_policy(self.policy_version)
            && !self.horizon.covers(header)
            && header.to_withdrawal().is_none_or(|withdrawal| !self.withdrawals.contains(&withdrawal))
            && self.new_ids.remove(&header.id())
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{BucketId, SigningKey, WriteId, encode};

    use super::*;

    #[test]
    fn faulty_primary_cannot_add_a_repeated_outdated_or_unauthorized_entry() {
        let [owner, guest, revoked] = [(); 3].map(|()| SigningKey::generate().public_key());
        let create_entry = |kind, writer, time_us, blob: Vec<u8>| {
            Entry::new(BucketId([1; 32]), kind, WriteId::from_time(time_us, [0; 5]), writer, blob.into()).unwrap()
        };
        let create_blob = |writer, time_us| create_entry(EntryKind::Blob, writer, time_us, vec![1]);
        let create_policy = |writer, time_us| {
            create_entry(
                EntryKind::Policy,
                owner,
                time_us,
                encode(&Policy { writers: vec![writer], ..Policy::default() }),
            )
        };
        let (saved, policy) = (create_blob(owner, 1), create_policy(guest, 5));
        let cases = [
            (saved.clone(), false),
            (create_policy(revoked, 4), false),
            (create_blob(revoked, 6), false),
            (create_entry(EntryKind::Delete, guest, 6, Deletion::default().to_blob().into()), false),
            (create_blob(guest, 7), true),
            (create_blob(guest, 7), false),
            (create_blob(owner, 8), true),
            (create_blob(owner, 2), false),
        ];
        let mut rules = AppendRules::new(owner, &[]);
        rules.new_ids.extend(cases.iter().map(|(entry, _)| entry.header.id()));
        rules.apply_entry(WrittenEntry::Other(&saved.header));
        rules.apply_entry(WrittenEntry::Other(&create_blob(owner, 2).header.to_withdrawal().unwrap()));
        rules.apply_entry(WrittenEntry::Policy(&policy.header, &policy.blob));
        for (index, (entry, expected)) in cases.iter().enumerate() {
            assert_eq!(rules.admit_entry(entry), *expected, "case {index}");
        }

        let last = create_blob(guest, 10);
        rules.new_ids.insert(last.header.id());
        rules.apply_entry(WrittenEntry::Lost);
        assert!(!rules.admit_entry(&last));
        rules.apply_entry(WrittenEntry::Other(&create_blob(guest, 9).header));
        assert!(rules.admit_entry(&last));
    }
}
