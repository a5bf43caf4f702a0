//! Sends a step's messages, with one flush per peer.

use bucketlog_protocol::Output;

use crate::session::Session;

/// Sends the messages among `outputs`.
pub(crate) fn send_messages<'a>(session: &Session, outputs: impl Iterator<Item = &'a mut Output>) {
    let mut sends = Vec::from_iter(outputs.filter_map(|output| match output {
        Output::Send { peer, message, transmission } => Some((&*peer, &*message, transmission)),
        _ => None,
    }));
    // The sort is stable, so each peer's messages keep their order.
    sends.sort_by_key(|(peer, ..)| *peer);
    for group in sends.chunk_by_mut(|left, right| left.0 == right.0) {
        let Some(outbox) = session.peers.get_outbox(group[0].0) else {
            session.counters.dropped_messages.add(group.len());
            continue;
        };
        let messages = group.iter_mut().map(|(_, message, transmission)| (*message, transmission.take()));
        if let dropped_count @ 1.. = outbox.queue_messages(messages) {
            session.counters.dropped_messages.add(dropped_count);
        }
        outbox.flush();
    }
}
