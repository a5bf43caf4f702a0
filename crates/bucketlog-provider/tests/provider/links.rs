//! A provider's links, with the test in the role of its peer.

use bucketlog_proof::{
    BatchPosition, BucketId, Digest, RoundValue, SignedBatch, Statement, StatementSignature, Support, SupportKind,
    encode,
};
use bucketlog_protocol::Message;
use bucketlog_protocol::link_frames::{FrameBatch, LinkDecoder, LinkEncoder, LinkEvent};
use bucketlog_rpc::{LinkStream, TlsIdentity};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::cluster::{Cluster, wait_until};

/// Starts a cluster whose provider 0 has no peer.
async fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start().await;
    [1, 2].into_iter().for_each(|index| cluster.stop_provider(index));
    cluster.wait_for_metric(0, "connected_peers", 0).await;
    cluster
}

/// Dials provider 0 as provider 1, and returns the signature that its `Hello` shows.
async fn dial_link(cluster: &Cluster) -> (LinkStream, Option<SignedBatch>) {
    let identity = TlsIdentity::new(&cluster.keys[1], cluster.identity.network());
    let (address, provider) = (&cluster.configs[0].advertised_address, cluster.keys[0].public_key());
    let mut link = LinkStream::connect(&identity, address, provider).await.unwrap();
    let hello = link.read_greeting().await.unwrap();
    let (_, last_batch): (BatchPosition, _) = borsh::BorshDeserialize::deserialize(&mut &hello[..]).unwrap();
    (link, last_batch)
}

async fn send_hello(link: &mut LinkStream, boot_id: u32) {
    let position = BatchPosition { incarnation: 1, boot_id, journal_sequence: 0 };
    link.write_greeting(&encode(&(position, None::<u8>, true, None::<u8>, 0u64))).await.unwrap();
}

async fn open_link(cluster: &Cluster, boot_id: u32) -> LinkStream {
    let mut link = dial_link(cluster).await.0;
    send_hello(&mut link, boot_id).await;
    cluster.wait_for_metric(0, "connected_peers", 1).await;
    link
}

fn encode_frames(message: &Message) -> Vec<u8> {
    let (mut encoder, mut batch) = (LinkEncoder::default(), FrameBatch::default());
    encoder.push_message(message, None, 0);
    encoder.fill_batch(&mut batch, usize::MAX);
    batch.take_parts().as_slice().concat()
}

/// Sends a vote of provider 1 in its run 7.
async fn send_vote(cluster: &Cluster, link: &mut LinkStream, journal_sequence: u64) {
    let value = RoundValue { bucket: BucketId([1; 32]), epoch: 0, round: journal_sequence, proposal: Digest([2; 32]) };
    let (position, network) =
        (BatchPosition { incarnation: 1, boot_id: 7, journal_sequence }, cluster.identity.network());
    let mut signatures =
        StatementSignature::sign_statements([Statement::Vote(value)].iter(), &cluster.keys[1], &network, position);
    let support = Support { kind: SupportKind::Vote, signature: signatures.remove(0) };
    link.stream.write_all(&encode_frames(&Message::Support { value, support, tag: None, lock: None })).await.unwrap();
    link.stream.flush().await.unwrap();
}

async fn wait_for_shown_sequence(cluster: &Cluster, journal_sequence: u64) {
    let find_batch =
        async || dial_link(cluster).await.1.filter(|batch| batch.position.journal_sequence == journal_sequence);
    wait_until("the provider shows the signature", find_batch).await;
}

/// Returns the number of notices that arrive until the link closes or `max_count` have arrived.
async fn count_notices(link: &mut LinkStream, max_count: usize) -> usize {
    let (mut decoder, mut buffer, mut notice_count) = (LinkDecoder::default(), [0; 4096], 0);
    while notice_count < max_count
        && let Ok(length @ 1..) = link.stream.read(&mut buffer).await
    {
        let mut input = &buffer[..length];
        let events = std::iter::from_fn(|| decoder.decode_next(&mut input).unwrap());
        notice_count += events.filter(|event| matches!(event, LinkEvent::Notice(_))).count();
    }
    notice_count
}

#[tokio::test]
async fn link_stays_open_while_a_frame_arrives_and_closes_once_it_is_silent() {
    let cluster = start_cluster().await;
    let mut link = open_link(&cluster, 7).await;
    let frames = encode_frames(&Message::Resolved { bucket: BucketId([1; 32]), ids: vec![Digest([2; 32]); 1000] });
    // A provider sends a notice every 1.5 s, and at most 5 on a link that it finds silent.
    for byte in &frames[..8] {
        link.stream.write_all(&[*byte]).await.unwrap();
        link.stream.flush().await.unwrap();
        assert!(count_notices(&mut link, 1).await > 0);
    }
    assert!(count_notices(&mut link, 20).await <= 7);
    cluster.wait_for_metric(0, "connected_peers", 0).await;
}

#[tokio::test]
async fn malformed_frame_or_notice_closes_the_link() {
    let cluster = start_cluster().await;
    for frames in [&[9, 0, 0][..], &[0, 1, 0, 200], &[1, 1, 0, 3], &[1, 1, 0, 254], &[3, 0, 0]] {
        let mut link = open_link(&cluster, 7).await;
        link.stream.write_all(frames).await.unwrap();
        link.stream.flush().await.unwrap();
        assert!(count_notices(&mut link, 4).await < 4, "{frames:?}");
        cluster.wait_for_metric(0, "connected_peers", 0).await;
    }
}

#[tokio::test]
async fn overtaken_message_does_not_lower_the_position_that_the_peer_is_shown() {
    let cluster = start_cluster().await;
    let mut link = open_link(&cluster, 7).await;
    for journal_sequence in [1_000_002, 1_000_001] {
        send_vote(&cluster, &mut link, journal_sequence).await;
    }
    link.stream.shutdown().await.unwrap();
    count_notices(&mut link, usize::MAX).await;
    assert_eq!(dial_link(&cluster).await.1.unwrap().position.journal_sequence, 1_000_002);
}

/// A paused provider can find both the last bytes of its peer's previous run and the handshake of the next one.
#[tokio::test]
async fn handshake_that_has_not_shown_the_latest_signature_of_an_earlier_run_opens_no_link() {
    let cluster = start_cluster().await;
    let mut old_link = open_link(&cluster, 7).await;
    let mut new_link = dial_link(&cluster).await.0;
    send_vote(&cluster, &mut old_link, 1_000_000).await;
    wait_for_shown_sequence(&cluster, 1_000_000).await;
    send_hello(&mut new_link, 8).await;
    assert_eq!(count_notices(&mut new_link, 1).await, 0);
    cluster.wait_for_metric(0, "connected_peers", 0).await;
    assert_eq!(count_notices(&mut open_link(&cluster, 8).await, 1).await, 1);
}

#[tokio::test]
async fn provider_announces_a_full_disk() {
    let mut cluster = Cluster::new();
    cluster.configs[0].min_free_bytes = Some(1 << 60);
    cluster.start_all().await;
    [1, 2].into_iter().for_each(|index| cluster.stop_provider(index));
    cluster.wait_for_metric(0, "connected_peers", 0).await;
    let (mut link, mut decoder) = (dial_link(&cluster).await.0, LinkDecoder::default());
    send_hello(&mut link, 7).await;
    let expected = LinkEvent::Notice(encode(&(u8::MAX - 3, bucketlog_protocol::DiskSpace::Full)));
    // The provider closes a silent link, which ends a failing test.
    while decoder.decode_next(&mut &[link.stream.read_u8().await.unwrap()][..]).unwrap().as_ref() != Some(&expected) {}
}
