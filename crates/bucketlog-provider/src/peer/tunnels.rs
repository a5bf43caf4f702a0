//! Connects peers that cannot reach the ledger to its nodes. [`crate::ledger::LedgerRoute`] is the other side.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_rpc::{SystemConnector, TunnelRequest, open_socket};
use tokio::io::copy_bidirectional;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::session::Session;

const MAX_TUNNELS: usize = 256;
/// A peer needs one for each ledger node, and briefly more while it replaces them.
pub(super) const MAX_TUNNELS_PER_PEER: usize = 16;
const OPEN_TIMEOUT: Duration = Duration::from_secs(5);
const FEED_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct TunnelSlots(Arc<Semaphore>);

impl Default for TunnelSlots {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_TUNNELS)))
    }
}

/// Serves a registered provider while this one has a direct route to the ledger.
///
/// The ledger counts the tunnels against this provider's address, so they all end when its own feed falls silent.
pub(crate) fn accept_tunnel(session: Arc<Session>, request: TunnelRequest) {
    let Some(peer) = session.peers.get_peer(&request.peer).filter(|_| has_direct_route(&session)) else { return };
    let slots = [&peer.tunnel_slots, &session.peers.tunnel_slots.0].map(|slots| slots.clone().try_acquire_owned());
    let [Ok(peer_slot), Ok(slot)] = slots else { return };
    let Some(descriptors) = session.node.admission.try_reserve_descriptors(2) else { return };
    session.clone().spawn_task("tunnel", async move {
        let _slots = (peer_slot, slot, descriptors);
        let lose_route = async {
            while has_direct_route(&session) {
                sleep(FEED_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            result = run_tunnel(&session, request) => tracing::debug!(peer = ?peer.id, ?result, "a tunnel has ended"),
            () = lose_route => {}
        }
        Ok(())
    });
}

fn has_direct_route(session: &Session) -> bool {
    session.feed.is_connected() && session.node.ledger_route.is_direct()
}

async fn run_tunnel(session: &Session, mut request: TunnelRequest) -> io::Result<()> {
    let open_sockets = async {
        let node_index = request.read_node_index().await?;
        let membership = session.node.ledger.get_membership();
        let node = membership.nodes.iter().find(|node| node.index == node_index);
        let node = node.ok_or_else(|| io::Error::other(format!("the ledger has no node {node_index}")))?;
        let node_socket = open_socket(&SystemConnector, &node.address).await?;
        io::Result::Ok((request.accept_tunnel().await?, node_socket))
    };
    let (mut peer_socket, mut node_socket) = timeout(OPEN_TIMEOUT, open_sockets).await??;
    copy_bidirectional(&mut peer_socket, &mut node_socket).await.map(drop)
}
