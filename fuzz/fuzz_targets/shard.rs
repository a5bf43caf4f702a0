//! Three real shards. Primary 0's packets are edited and signed again; the others must neither panic nor fork.

#![no_main]

use arbitrary::Arbitrary;
use bucketlog_fuzz::replicas::{Packet, Payload, Replicas};
use bucketlog_fuzz::{Edit, PROVIDERS, RECORD, decode_canonical, edit_value, sign_entry, sign_statement};
use bucketlog_proof::entry::build_entry_tree;
use bucketlog_proof::{Statement, StatementSignature};
use bucketlog_protocol::{Input, Message, RequestToken, StorageError};
use bucketlog_sim::disk::SharedDisk;

const MAX_ACTION_COUNT: usize = 64;

#[derive(Arbitrary, Debug)]
enum Action {
    Append {
        shard: u8,
        id: u8,
        is_takeover: bool,
    },
    AppendEdited {
        shard: u8,
        edits: Vec<Edit>,
    },
    AwaitRound {
        shard: u8,
        min_round: u64,
        is_fresh: bool,
    },
    Deliver {
        count: u8,
    },
    Drop,
    Postpone,
    AdvanceTime {
        elapsed_ms: u16,
    },
    /// Sends, from primary 0, an edited copy of any packet in flight.
    SendEdited {
        packet: u8,
        recipient: bool,
        edits: Vec<Edit>,
        is_signed: bool,
    },
    SendBytes {
        recipient: bool,
        bytes: Vec<u8>,
    },
}

libfuzzer_sys::fuzz_target!(|actions: Vec<Action>| {
    let sync_disk = |disk: &SharedDisk| {
        let sequence = disk.0.borrow().current.sequence;
        disk.0.borrow_mut().complete_sync(sequence);
    };
    let mut replicas = Replicas::new(Default::default(), sync_disk).unwrap();
    for action in actions.into_iter().take(MAX_ACTION_COUNT) {
        run_action(&mut replicas, action).unwrap();
    }
    let [first, second] = [1, 2].map(|index| replicas.shards[index].shards[0].storage().0.borrow());
    let [first, second] = [&first, &second].map(|disk| &disk.current.buckets[&RECORD.bucket].entries);
    assert!(first.starts_with(second) || second.starts_with(first), "fork: {first:?} and {second:?}");
});

fn run_action(replicas: &mut Replicas<SharedDisk>, action: Action) -> Result<(), StorageError> {
    let token = RequestToken { connection_id: 1, request_id: 0 };
    let (recipient, payload) = match action {
        Action::Append { shard, id, is_takeover } => return replicas.append_entry((shard % 3).into(), id, is_takeover),
        Action::AppendEdited { shard, edits } => {
            let input = edit_value(&sign_entry(7), &edits).map(|entry| Input::Append {
                token,
                entry,
                authenticators: Default::default(),
            });
            return replicas.step_shard((shard % 3).into(), input.into_iter().collect());
        }
        Action::AwaitRound { shard, min_round, is_fresh } => {
            let input = Input::AwaitRound { token, bucket: RECORD.bucket, min_round, is_fresh };
            return replicas.step_shard((shard % 3).into(), vec![input]);
        }
        Action::Deliver { count } => return replicas.deliver_packets((count % 16).into()),
        Action::Drop | Action::Postpone => {
            let packet = replicas.packets.pop_front();
            replicas.packets.extend(packet.filter(|_| matches!(action, Action::Postpone)));
            return Ok(());
        }
        Action::AdvanceTime { elapsed_ms } => {
            replicas.now.unix_ms += u64::from(elapsed_ms);
            replicas.now.monotonic_us += u64::from(elapsed_ms) * 1000;
            return (0..3).try_for_each(|index| replicas.step_shard(index, Vec::new()));
        }
        Action::SendEdited { packet, recipient, edits, is_signed } => {
            let index = usize::from(packet).checked_rem(replicas.packets.len());
            (recipient, index.and_then(|index| edit_payload(&replicas.packets[index].payload, &edits, is_signed)))
        }
        Action::SendBytes { recipient, bytes } => (recipient, decode_canonical(&bytes).map(Payload::Message)),
    };
    let Some(payload) = payload else { return Ok(()) };
    replicas.deliver_packet(Packet { sender: 0, recipient: 1 + usize::from(recipient), payload })
}

fn edit_payload(payload: &Payload, edits: &[Edit], is_signed: bool) -> Option<Payload> {
    match payload {
        Payload::Message(message) => {
            let mut message = edit_value(message, edits)?;
            if is_signed {
                sign_message(&mut message);
            }
            Some(Payload::Message(message))
        }
        Payload::Fetched(request, response) => {
            edit_value(response, edits).map(|response| Payload::Fetched(*request, response))
        }
        Payload::Decision(_) => None,
    }
}

/// Replaces the sender's signature in `message` with a valid one of primary 0.
fn sign_message(message: &mut Message) {
    let sign = |signature: &mut StatementSignature, statement| {
        *signature = sign_statement(statement, &PROVIDERS[0], signature.position);
    };
    match message {
        Message::Propose(offer) => {
            offer.proposal.entries_root =
                build_entry_tree(offer.entries.iter().map(|signed| signed.entry.header.id())).root();
            sign(&mut offer.support.signature, offer.support.kind.to_statement(offer.proposal.to_value()));
        }
        Message::Support { value, support, .. } => sign(&mut support.signature, support.kind.to_statement(*value)),
        Message::Commit(commit) => sign(&mut commit.cosignature, Statement::Checkpoint(commit.checkpoint)),
        Message::Cosign { checkpoint, cosignature, .. } => sign(cosignature, Statement::Checkpoint(*checkpoint)),
        Message::Checkpoint(signed) => sign(&mut signed.signatures[0], Statement::Checkpoint(signed.checkpoint)),
        _ => {}
    }
}
