//! Repair without the owner, and the disk space of released providers.

use std::fs;

use bucketlog::cluster::ClusterOptions;

use crate::harness::{Owner, TestCluster, generate_bytes, list_files, wait_until};
use crate::migration::list_other_providers;

const BLOB_BYTES: usize = 1 << 20;
const BLOB_COUNT: u64 = 24;

/// Returns the size of the provider's files. A file may vanish meanwhile.
fn measure_disk_bytes(cluster: &TestCluster, provider: &str) -> u64 {
    let files = list_files(&cluster.cluster.get_node(provider).unwrap().data_directory());
    files.iter().filter_map(|file| fs::metadata(file).ok()).map(|metadata| metadata.len()).sum()
}

#[test]
fn destroyed_provider_is_replaced_without_the_owner() {
    let mut options = ClusterOptions { provider_count: 4, ledger_node_count: 1, ..ClusterOptions::default() };
    options.market.repair_delay_ms = 6_000;
    let cluster = TestCluster::start_with(options);
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let replacement = list_other_providers(&user, &primaries).remove(0);
    let blob = generate_bytes(BLOB_BYTES);
    user.append_blob(&blob);
    cluster.kill_node(&primaries[0]);
    fs::remove_dir_all(cluster.cluster.get_node(&primaries[0]).unwrap().data_directory()).unwrap();
    cluster.waive_disk_consent(&primaries[0]);
    assert_eq!(user.append_blob(b"degraded"), 1);

    let device = cluster.recover_user(&phrase);
    let read_replacement = |sequence| device.run_command(&["read", sequence, "--provider", &replacement], b"");
    wait_until("the replacement serves the bucket", || {
        device.get_json(&["head"]);
        read_replacement("1").status.success().then_some(())
    });
    assert_eq!(read_replacement("0").stdout, blob);
    // Three copies exist again, so the bucket survives a second loss.
    cluster.kill_node(&primaries[1]);
    assert_eq!(user.append_blob(b"repaired"), 2);
}

#[test]
fn released_providers_free_their_disks_and_can_take_the_bucket_again() {
    let cluster = TestCluster::start_with(ClusterOptions { ledger_node_count: 1, ..ClusterOptions::default() });
    let Owner { user, primaries, .. } = cluster.create_owner();
    let blobs: Vec<_> = (0..BLOB_COUNT).map(|_| generate_bytes(BLOB_BYTES)).collect();
    blobs.iter().for_each(|blob| _ = user.append_blob(blob));
    let bucket_bytes = BLOB_COUNT * BLOB_BYTES as u64;
    for provider in &primaries {
        wait_until("the primary has the bucket", || {
            (measure_disk_bytes(&cluster, provider) > bucket_bytes).then_some(())
        });
    }

    user.get_json(&["migrate", "--to", &list_other_providers(&user, &primaries).join(",")]);
    for provider in &primaries {
        wait_until("the space is free", || (measure_disk_bytes(&cluster, provider) < bucket_bytes / 4).then_some(()));
    }

    cluster.kill_all();
    cluster.start_all();
    user.get_json(&["migrate", "--to", &primaries.join(",")]);
    for (provider, sequence) in primaries.iter().zip([0, 11, 23]) {
        let output = wait_until("the returning primary has the bucket", || {
            let output = user.run_command(&["read", &sequence.to_string(), "--provider", provider], b"");
            output.status.success().then_some(output)
        });
        assert_eq!(output.stdout, blobs[sequence]);
    }
}
