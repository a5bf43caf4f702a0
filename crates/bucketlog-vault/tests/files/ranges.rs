//! What a range read, and a `sync` or `get` beside local files, download.

use std::fs;

use bucketlog_vault_core::envelope::PACK_BYTES;
use futures::TryStreamExt;

use crate::support::{Device, MIB, TestBucket, generate_bytes, parse_path};

/// Returns the bytes that `device` has read since the last call.
fn take_read_bytes(device: &Device) -> usize {
    device.log.control.send_replace(Default::default()).read_bytes
}

#[tokio::test]
async fn range_read_downloads_only_the_chunks_of_the_range() {
    let (bucket, path, contents) = (TestBucket::new(), parse_path("file"), generate_bytes(5 * MIB));
    let device = bucket.open_device().await;
    device.vault.write_file(&path, contents.clone(), None).await.unwrap();
    let (size, chunk) = (contents.len(), PACK_BYTES);
    let cases = [
        (0, 0, 0),
        (0, chunk, 1),
        (chunk - 1, chunk + 1, 2),
        (size - 9, usize::MAX, 1),
        (size, size + 9, 0),
        (9, 3, 0),
    ];
    for (start, end, chunk_count) in cases {
        take_read_bytes(&device);
        let file = device.vault.read_range(&path, None, start as u64..end as u64).await.unwrap();
        assert_eq!(file.byte_count, size as u64);
        let expected = contents.get(start..end.min(size)).unwrap_or_default();
        assert!(file.chunks.try_concat().await.unwrap() == expected, "{start}..{end}");
        assert!(take_read_bytes(&device) <= chunk_count * MIB, "{start}..{end}");
    }
}

#[tokio::test]
async fn sync_downloads_no_chunk_that_a_local_file_has() {
    let (bucket, mut large) = (TestBucket::new(), generate_bytes(4 * MIB));
    let (laptop, phone) = (bucket.open_device().await, bucket.open_device().await);
    laptop.write_local("sync/photos/large", &large);
    (0..20).for_each(|index| laptop.write_local(&format!("sync/photos/{index}"), generate_bytes(20_000)));
    let count_download = async || {
        laptop.sync_root().await;
        phone.sync_root().await;
        let [left, right] = [&laptop, &phone].map(|device| {
            let mut tree = crate::support::describe_tree(&device.get_path("sync"));
            tree.retain(|_, description| description.starts_with("100"));
            tree
        });
        assert_eq!(left, right);
        take_read_bytes(&phone)
    };
    assert!(count_download().await > 4 * MIB);
    fs::rename(laptop.get_path("sync/photos"), laptop.get_path("sync/pictures")).unwrap();
    assert!(count_download().await < 20_000);
    assert_eq!(fs::read_dir(phone.get_path("sync")).unwrap().count(), 1);
    large[2 * MIB..][..6].copy_from_slice(b"edited");
    laptop.write_local("sync/pictures/large", &large);
    assert!(count_download().await < MIB + 20_000);
}

#[tokio::test]
async fn chunk_of_a_local_file_that_has_changed_since_the_scan_is_downloaded() {
    let (bucket, contents) = (TestBucket::new(), generate_bytes(2 * MIB));
    let (laptop, phone) = (bucket.open_device().await, bucket.open_device().await);
    phone.write_local("sync/original", &contents);
    phone.sync_root().await;
    laptop.vault.copy_tree(&parse_path("original"), &parse_path("copy")).await.unwrap();
    phone.write_local("sync/note", "makes the pass append");
    phone.log.pause_after(0);
    let change_source = async {
        phone.log.wait_until_paused().await;
        phone.write_local("sync/original", generate_bytes(2 * MIB));
        phone.log.resume();
    };
    tokio::join!(phone.sync_root(), change_source);
    assert!(fs::read(phone.get_path("sync/copy")).unwrap() == contents);
}

#[tokio::test]
async fn new_cache_does_not_report_a_saved_document_as_absent() {
    let (bucket, path) = (TestBucket::new(), parse_path("note"));
    bucket.open_device().await.vault.write_file(&path, "text", None).await.unwrap();
    let device = bucket.open_device().await;
    device.log.set_offline(true);
    assert!(device.vault.open_document(&path).await.is_err());
    device.log.set_offline(false);
    assert_eq!(device.vault.open_document(&path).await.unwrap().contents().unwrap(), "text");
}
