//! Records each vote and co-signature of a provider before it leaves the process.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use borsh::BorshDeserialize;
use bucketlog_proof::{Checkpoint, ProviderId, RoundValue, SignedCheckpoint, StatementSignature, Support, SupportKind};
use bucketlog_protocol::api::AppendReply;
use bucketlog_protocol::message::{Commit, Report};
use bucketlog_protocol::{Input, Message, Output};

use crate::checker::statements::{SignedStatement, StatementKind};
use crate::faults::disk::list_files;

/// Writes one file per shard and process, so a record that SIGKILL cuts short is the last of its file.
pub struct StatementTap {
    file: File,
    provider: ProviderId,
    provider_index: u16,
    statements: Vec<SignedStatement>,
}

impl StatementTap {
    pub fn create(directory: &Path, provider: ProviderId, provider_index: u16) -> io::Result<Self> {
        let file = File::create_new(directory.join(format!("{:016x}", rand::random::<u64>())))?;
        Ok(Self { file, provider, provider_index, statements: Vec::new() })
    }

    /// Adds the co-signatures that proposers have unlocked. No simulated behavior forges one.
    pub fn add_inputs(&mut self, inputs: &[Input]) {
        for input in inputs {
            if let Input::Message { message: Message::Checkpoint(signed), .. } = input {
                self.add_checkpoint(signed);
            }
        }
    }

    pub fn record_outputs(&mut self, outputs: &[Output]) -> io::Result<()> {
        for output in outputs {
            match output {
                Output::Send { message, .. } => self.add_message(message),
                Output::Reply { reply: AppendReply::Acknowledged(receipt), .. } => {
                    self.add_vote(&receipt.proposal.to_value(), &receipt.signature);
                }
                Output::Reply { reply: AppendReply::Saved { checkpoint, .. }, .. } => self.add_checkpoint(checkpoint),
                Output::Submit(submission) => {
                    submission.supports.iter().for_each(|support| self.add_support(&submission.value, support));
                }
                _ => {}
            }
        }
        self.statements.sort_unstable();
        self.statements.dedup();
        let mut bytes = Vec::new();
        self.statements.drain(..).try_for_each(|statement| borsh::to_writer(&mut bytes, &statement))?;
        self.file.write_all(&bytes)
    }

    fn add_message(&mut self, message: &Message) {
        match message {
            Message::Propose(offer) => self.add_support(&offer.proposal.to_value(), &offer.support),
            Message::Support { value, support, .. } => self.add_support(value, support),
            Message::Commit(Commit { checkpoint, cosignature, .. })
            | Message::Cosign { checkpoint, cosignature, .. } => {
                self.add_cosignature(checkpoint, cosignature);
            }
            Message::Checkpoint(signed) | Message::Report(Report { checkpoint: Some(signed), .. }) => {
                self.add_checkpoint(signed)
            }
            _ => {}
        }
    }

    fn add_support(&mut self, value: &RoundValue, support: &Support) {
        if support.kind == SupportKind::Vote {
            self.add_vote(value, &support.signature);
        }
    }

    fn add_vote(&mut self, value: &RoundValue, signature: &StatementSignature) {
        if signature.signer == self.provider {
            self.statements.push(SignedStatement {
                bucket: truncate_hash(&value.bucket.0),
                kind: StatementKind::Vote,
                epoch: value.epoch,
                round: value.round,
                provider_index: self.provider_index,
                incarnation: signature.position.incarnation,
                size: 0,
                digest: truncate_hash(&value.proposal.0),
            });
        }
    }

    fn add_checkpoint(&mut self, signed: &SignedCheckpoint) {
        signed.signatures.iter().for_each(|signature| self.add_cosignature(&signed.checkpoint, signature));
    }

    fn add_cosignature(&mut self, checkpoint: &Checkpoint, signature: &StatementSignature) {
        if signature.signer == self.provider {
            self.statements.push(SignedStatement {
                bucket: truncate_hash(&checkpoint.bucket.0),
                kind: StatementKind::Checkpoint,
                epoch: checkpoint.epoch,
                round: checkpoint.round,
                provider_index: self.provider_index,
                incarnation: signature.position.incarnation,
                size: checkpoint.size,
                digest: truncate_hash(&checkpoint.root.0),
            });
        }
    }
}

pub fn truncate_hash(hash: &[u8; 32]) -> [u8; 8] {
    std::array::from_fn(|index| hash[index])
}

/// Appends the complete records of every tap file in `directory` to `statements`.
pub fn read_statements(directory: &Path, statements: &mut Vec<SignedStatement>) -> io::Result<()> {
    for (path, _) in list_files(directory) {
        let bytes = fs::read(path)?;
        let mut remaining = bytes.as_slice();
        statements.extend(std::iter::from_fn(|| SignedStatement::deserialize(&mut remaining).ok()));
    }
    Ok(())
}
