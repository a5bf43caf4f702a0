//! Linearizable reads at followers.

use bucketlog_ledger::state::Outcome;
use bucketlog_proof::{BucketProgress, DirectVerifier, ProgressQuery, ReadNonce};

use crate::cluster::Cluster;

#[tokio::test]
async fn a_follower_that_was_paused_serves_no_stale_read() {
    let cluster = Cluster::start(3).await;
    let parties = &cluster.parties;
    cluster.client.submit(&parties.sign_creation(0..1)).await.unwrap();
    let follower = (cluster.find_leader().await + 1) % 3;
    let follower_client = cluster.connect_to_node(follower);
    for round in 1..=50 {
        let value = parties.build_value(0, round);
        cluster.signal_node(follower, libc::SIGSTOP);
        let outcome = cluster.client.submit(&parties.sign_submissions(0, &[value])).await;
        assert_eq!(outcome, Ok(Outcome::Decisions(vec![Some(value)])));
        // The request is in the follower's socket before the entry that it must reflect has been applied.
        let resume_follower = async {
            tokio::task::yield_now().await;
            cluster.signal_node(follower, libc::SIGCONT);
        };
        let (entry, ()) = tokio::join!(follower_client.get_bucket(value.bucket), resume_follower);
        assert_eq!(entry.unwrap().unwrap().decision, Some(value));
    }
}

#[tokio::test]
async fn a_lookup_and_a_statement_verify_offline_and_include_the_latest_transaction() {
    let cluster = Cluster::start(3).await;
    let (parties, genesis) = (&cluster.parties, &cluster.genesis);
    for index in 0..24 {
        cluster.client.submit(&parties.sign_creation(index..index + 1)).await.unwrap();
        let (bucket, node) = (parties.get_bucket_id(index), cluster.connect_to_node(index as usize % 3));
        let lookup = node.lookup_bucket(bucket).await.unwrap().unwrap();
        let (record, providers) = lookup.verify(&bucket, genesis, &DirectVerifier).unwrap();
        assert_eq!(providers.map(|provider| provider.provider), parties.get_primaries(index).0);
        let mut lookup = node.lookup_epoch(bucket, 0).await.unwrap().unwrap();
        assert_eq!(lookup.verify(&bucket, genesis, &DirectVerifier).unwrap().0, record);
        assert!(lookup.verify(&parties.get_bucket_id(index + 1), genesis, &DirectVerifier).is_err());
        lookup.providers.swap(0, 1);
        assert!(lookup.verify(&bucket, genesis, &DirectVerifier).is_err());

        let (provider, decided_round) = (cluster.connect_as_provider(index), u64::from(index) + 1);
        provider.submit(&parties.sign_submissions(index, &[parties.build_value(index, decided_round)])).await.unwrap();
        let queries = [index + 1, index]
            .map(|index| ProgressQuery { nonce: ReadNonce(rand::random()), bucket: parties.get_bucket_id(index) });
        let answers = provider.prove_progress(&queries).await.unwrap();
        let [None, Some(signed)] = &answers[..] else { panic!("unexpected answers {answers:?}") };
        assert_eq!(
            signed.verify(&queries[1], genesis, &DirectVerifier),
            Ok(BucketProgress { epoch: 0, decided_round })
        );
    }
}
