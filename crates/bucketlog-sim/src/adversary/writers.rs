//! Attacks on writers' authenticators, alone or together with the buckets' owner.

use bucketlog_proof::{EntryKind, Policy, SignedEntry, SupportKind, encode};
use bucketlog_protocol::Message;
use bucketlog_protocol::message::ProposeMessage;

use super::Forger;
use crate::checker::corrupt_signature;
use crate::cluster::issue_entry;
use crate::transcript::Candidate;

impl Forger<'_> {
    /// The owner gives entries an invalid signature, and a valid authenticator for any subset of the primaries.
    pub(super) fn collude_with_writer(&mut self, recipients: &[usize], kind: SupportKind) {
        let entry = match self.env.random.draw_bool(0.15) {
            true => {
                let (blob, owner) = (encode(&Policy::default()), self.env.topology.owner_key.clone());
                issue_entry(self.bucket, EntryKind::Policy, blob, &owner, self.env)
            }
            false => self.create_owner_entry(),
        };
        let entry = corrupt_signature(entry);
        if self.env.random.draw_bool(0.15) {
            let members = self.env.checker.list_members(&self.bucket);
            let authenticators = vec![members.map(|index| self.env.topology.authenticate_entry(index, &entry))];
            let message = Message::Forward { bucket: self.bucket, entries: vec![entry], authenticators };
            return self.send_message(recipients[0], message);
        }
        let leading_entry = self.env.random.draw_bool(0.3).then(|| self.create_owner_entry());
        let round = self.get_cosigned_round() + u64::from(self.env.random.draw_bool(0.8));
        let entries = leading_entry.into_iter().chain([entry]).collect();
        let mut candidate = self.create_candidate_for_round(round.max(1), entries);
        self.misattribute_proposal(&mut candidate);
        for recipient in recipients {
            match self.env.random.draw_bool(0.6) {
                true => self.send_authenticated_offer(*recipient, &candidate, kind),
                false => self.send_offer(*recipient, &candidate, kind),
            }
        }
        // The ledger then refuses this primary's vote, so the honest ones must finish the round by themselves.
        if self.ledger.is_available && self.env.random.draw_bool(0.2) {
            self.ledger.register_incarnation(self.get_own_id(), self.env);
        }
    }

    /// Offers an earlier proposal with invalid signatures, beside the authenticators of the original ones.
    pub(super) fn relay_corrupted_signatures(&mut self, recipients: &[usize], kind: SupportKind) -> Option<()> {
        let original = self.choose_candidate()?;
        let entries = original.entries.iter().cloned().map(corrupt_signature).collect();
        let candidate = Candidate { entries, proposal: original.proposal };
        for recipient in recipients {
            let authenticate_entry = |signed| self.env.topology.authenticate_entry(*recipient, signed);
            let authenticators = original.entries.iter().map(authenticate_entry).collect();
            // An entry that no writer has issued has no authenticator.
            if original.entries.iter().all(|signed| self.env.checker.is_issued(&signed.entry)) {
                let offer = ProposeMessage { authenticators, ..self.create_offer(*recipient, &candidate, kind) };
                self.send_message(*recipient, Message::Propose(offer));
            }
        }
        Some(())
    }

    /// Offers an entry that no writer has issued, with an authenticator of another entry or under this primary's key.
    pub(super) fn offer_forged_entry(&mut self, recipients: &[usize], kind: SupportKind) {
        let original = self.create_owner_entry();
        let mut forged: SignedEntry = original.clone();
        forged.entry.header.write_id.0[15] ^= 1;
        let mut candidate = self.create_candidate(vec![forged.clone()]);
        self.misattribute_proposal(&mut candidate);
        for recipient in recipients {
            let authenticator = match self.env.random.draw_bool(0.5) {
                true => self.env.topology.authenticate_entry(*recipient, &original),
                false => self.env.topology.authenticate_entry(self.index, &forged),
            };
            let offer = self.create_offer(*recipient, &candidate, kind);
            self.send_message(
                *recipient,
                Message::Propose(ProposeMessage { authenticators: vec![authenticator], ..offer }),
            );
        }
    }

    /// Sometimes names an honest primary as the proposer.
    fn misattribute_proposal(&mut self, candidate: &mut Candidate) {
        if self.env.random.draw_bool(0.15) {
            let index = self.env.random.draw_value(&self.list_peers());
            candidate.proposal.proposer = self.env.topology.get_provider_id(index);
        }
    }
}
