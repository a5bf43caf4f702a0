//! A device gets its writer keys as it writes, stores them, and spares the followers its signatures.

use bucketlog_vault::Keys;

use crate::harness::{TestCluster, block_on, list_files, wait_until};
use crate::migration_sdk::create_client;

fn count_authenticated_entries(cluster: &TestCluster, primaries: &[String]) -> u64 {
    let read_counter = |primary: &String| -> u64 {
        let page = cluster.fetch_page(primary, "/metrics");
        let line = page.lines().find(|line| !line.starts_with('#') && line.contains("authenticated_entries_total"));
        line.unwrap().rsplit(' ').next().unwrap().parse().unwrap()
    };
    primaries.iter().map(read_counter).sum()
}

#[test]
fn later_commands_use_the_writer_keys_that_earlier_ones_stored_encrypted() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner();
    let (user, primaries) = (&owner.user, &owner.primaries[..]);
    let list_key_files = || {
        let files = list_files(&user.get_path("")).into_iter();
        Vec::from_iter(files.filter(|path| path.to_string_lossy().contains("writer-keys")))
    };
    user.append_blob(b"first");
    assert_eq!(count_authenticated_entries(&cluster, primaries), 0);
    // The device asks only the primary that it writes to, so it gets a second key once the first one's provider is down.
    let first_file = list_key_files().pop().unwrap();
    let first_primary = primaries.iter().find(|primary| first_file.to_string_lossy().contains(*primary)).unwrap();
    block_on(cluster.cluster.stop_node(first_primary)).unwrap();
    user.append_blob(b"second");
    assert!(list_key_files().len() >= 2);
    cluster.start_all();
    wait_until("a follower accepts an authenticator", || {
        user.append_blob(b"later");
        (count_authenticated_entries(&cluster, primaries) > 0).then_some(())
    });

    let keys = block_on(async {
        let keys = Keys::derive(&owner.phrase.parse().unwrap());
        let bucket = create_client(&cluster).open_owned_bucket(keys.signing_key(), 0).await.unwrap();
        bucket.fetch_writer_keys().await.unwrap()
    });
    for bytes in list_key_files().iter().map(|path| std::fs::read(path).unwrap()) {
        assert!(keys.iter().all(|(_, key)| !bytes.windows(32).any(|window| window == key.0)));
    }
}
