//! Linearizable reads at followers.

use bucketlog_ledger::state::Outcome;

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
