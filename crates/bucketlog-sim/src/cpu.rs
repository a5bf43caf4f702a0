//! The CPU time of a provider's step, during which it handles nothing else and its output waits.

use bucketlog_protocol::Message;
use bucketlog_protocol::api::AppendReply;

use crate::packet::{Envelope, Outgoing, Packet};

/// The default is a CPU without limit.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuCosts {
    /// For each packet that is received or sent.
    pub packet_us: u64,
    /// For each signature in a peer's packet, each append that is not refused, and each answered read.
    pub signature_us: u64,
    /// For each handshake that is not refused.
    pub handshake_us: u64,
}

impl CpuCosts {
    pub(crate) fn get_input_cost_us(&self, received: &[Envelope]) -> u64 {
        self.sum_costs_us(received, |packet| {
            let entry_count = match packet {
                Packet::Peer(Message::Propose(offer)) => offer.entries.len(),
                Packet::Peer(Message::Forward { entries, .. }) => entries.len(),
                _ => 0,
            };
            entry_count + packet.list_signatures().len()
        })
    }

    pub(crate) fn get_output_cost_us(&self, sent: &[Outgoing]) -> u64 {
        let is_handshake =
            |outgoing: &&Outgoing| matches!(outgoing.envelope.packet, Packet::Pong { is_handshake: true, .. });
        self.handshake_us * sent.iter().filter(is_handshake).count() as u64
            + self.sum_costs_us(sent.iter().map(|outgoing| &outgoing.envelope), |packet| match packet {
                Packet::AppendReply { reply: AppendReply::Acknowledged(_), .. }
                | Packet::ReadReply { result: Ok(_), .. } => 1,
                Packet::Submit(_) => 2,
                _ => 0,
            })
    }

    fn sum_costs_us<'a>(
        &self,
        envelopes: impl IntoIterator<Item = &'a Envelope>,
        count_signatures: fn(&Packet) -> usize,
    ) -> u64 {
        let get_cost_us =
            |envelope: &Envelope| self.packet_us + self.signature_us * count_signatures(&envelope.packet) as u64;
        envelopes.into_iter().map(get_cost_us).sum()
    }
}
