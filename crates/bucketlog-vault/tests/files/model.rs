//! Random edits, syncs, failures and collections on three devices at once.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use bucketlog_vault::files::{FileError, GarbageOptions, VaultPath};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{Device, TestBucket, describe_tree};

/// Every text that some device wrote and that no device then saw and replaced must be in all directories at the end.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn devices_converge_and_lose_no_edit() {
    for seed in 0..16 {
        let has_collections = seed < 12;
        let bucket = TestBucket::new();
        let devices = [bucket.open_device().await, bucket.open_device().await, bucket.open_device().await];
        let runs = devices.iter().zip(0..).map(|(device, index)| run_device(device, seed * 3 + index, has_collections));
        let (written, replaced): (Vec<_>, Vec<_>) = futures::future::join_all(runs).await.into_iter().unzip();
        let replaced: BTreeSet<String> = replaced.into_iter().flatten().collect();
        for device in devices.iter().cycle().take(6) {
            device.sync_root().await;
        }
        let new_device = bucket.open_device().await;
        new_device.sync_root().await;
        let files = new_device.read_synced_files();
        for device in &devices {
            let mut actual = device.read_synced_files();
            // A collection may have discarded a replaced or renamed text before this device removed it.
            actual.retain(|path, text| {
                !(has_collections
                    && path.starts_with(".bucketlog-kept/")
                    && written.iter().any(|texts| texts.contains(text)))
            });
            assert_eq!(actual, files, "seed {seed}");
        }
        for text in written.into_iter().flatten().filter(|text| !replaced.contains(text)) {
            assert!(files.values().any(|contents| *contents == text), "seed {seed}: {text} is not in {files:?}");
        }
    }
}

/// Returns the texts that the device wrote, and those that it replaced or removed.
async fn run_device(device: &Device, seed: u64, has_collections: bool) -> (Vec<String>, Vec<String>) {
    let mut random = StdRng::seed_from_u64(seed);
    let (mut written, mut replaced) = (Vec::new(), Vec::new());
    let root = device.get_path("sync");
    for step in 0..40 {
        let name = ["a", "b", "a/a", "a/b", "b/a", "a/a/a"][random.random_range(0..6)];
        if random.random_bool(0.2) {
            device.log.fail_after(random.random_range(0..3));
        }
        let result = match random.random_range(0..10) {
            action @ 0..5 => {
                let obstacles = Path::new(name).ancestors().filter(|path| *path == name || root.join(path).is_file());
                obstacles.for_each(|path| replaced.extend(remove_local(&root.join(path))));
                if action > 0 {
                    written.push(format!("seed {seed} step {step}"));
                    device.write_local(&format!("sync/{name}"), written.last().unwrap());
                }
                Ok(())
            }
            5 if has_collections => {
                let options = GarbageOptions { keep_count: Some(0), includes_unfinished: true, ..Default::default() };
                device.vault.collect_garbage(&options).await.map(drop)
            }
            _ => device.vault.sync_directory(&root, &VaultPath::default()).await.map(drop),
        };
        assert!(
            matches!(result, Ok(()) | Err(FileError::Client(_) | FileError::ConcurrentCollection)),
            "seed {seed}: {result:?}"
        );
        device.log.resume();
    }
    (written, replaced)
}

/// Removes a file or tree, and returns the texts of its files.
fn remove_local(path: &Path) -> Vec<String> {
    if path.is_dir() {
        let texts =
            describe_tree(path).into_keys().filter_map(|name| fs::read_to_string(path.join(name)).ok()).collect();
        fs::remove_dir_all(path).unwrap();
        return texts;
    }
    fs::read_to_string(path).into_iter().inspect(|_| fs::remove_file(path).unwrap()).collect()
}
