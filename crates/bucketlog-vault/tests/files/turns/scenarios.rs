//! Events of several commands. Each starts in whatever state the earlier events have left.

use std::fs;

use bucketlog_vault::Keys;
use bucketlog_vault_core::envelope::{MAX_RECORD_BYTES, decompress_bytes};
use bucketlog_vault_core::keyring::Keyring;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{DEVICE_COUNT, INNER_ROOT, NAMES, OUTER_ROOT, TEXTS, World, write_rules};
use crate::support::{TestBucket, parse_path};

impl World {
    pub async fn run_scenario(&mut self) {
        let (index, name) = (self.random.random_range(0..DEVICE_COUNT), *NAMES.choose(&mut self.random).unwrap());
        let (other, kind) = ((index + 1) % DEVICE_COUNT, self.random.random_range(0..13));
        self.trace.push(format!("{index}: scenario {kind} with {name}"));
        match kind {
            0 => self.restore_over_edit(index, name).await,
            1 => self.store_other_source(index).await,
            2 => self.restore_profile(index, other, name).await,
            3 => self.restore_directory(index, other, name).await,
            4 => self.store_in_second_bucket(index, other, name).await,
            5 => self.change_rules(index, other).await,
            6 => self.import_old_archive(index).await,
            7 => self.repeat_unseen_edit(index, other, name).await,
            8 => self.add_deleted_file(index).await,
            9 => self.store_subdirectory(index).await,
            10 => self.store_during_deletion(index, other).await,
            11 => self.remove_interrupted_document(index).await,
            _ => self.delete_unique_file(index).await,
        }
        assert_eq!(self.read_remote_files(index).await, self.expected, "the bucket differs");
        self.download_changes(index).await;
    }

    fn choose_other_text(&mut self, name: &str) -> &'static str {
        let texts = TEXTS.into_iter().filter(|text| self.expected.get(name).is_none_or(|current| current != text));
        texts.choose(&mut self.random).unwrap()
    }

    /// The file gets a time that no other edit has.
    fn write_text(&mut self, index: usize, name: &str, text: &str) {
        let path = format!("{INNER_ROOT}/{name}");
        self.trace.push(format!("{index}: write {text} to {name}"));
        fs::remove_file(self.devices[index].get_path(&path)).ok();
        self.devices[index].write_at(&path, text, 10 * self.trace.len() as u64);
    }

    async fn store_text(&mut self, index: usize, name: &str, text: &str) {
        self.download_changes(index).await;
        self.write_text(index, name, text);
        self.expected.insert(name.into(), text.into());
        self.store_directory(index).await.unwrap();
    }

    async fn store_edit(&mut self, index: usize, name: &str) -> &'static str {
        let text = self.choose_other_text(name);
        self.store_text(index, name, text).await;
        text
    }

    async fn restore_over_edit(&mut self, index: usize, name: &str) {
        self.store_edit(index, name).await;
        let text = self.choose_other_text(name);
        self.write_text(index, name, text);
        let device = &self.devices[index];
        let report = device.vault.get_tree(&parse_path(INNER_ROOT), &device.get_path(INNER_ROOT), None).await.unwrap();
        assert_eq!(report.copies.len(), 1, "get has overwritten an edit");
        assert_eq!(fs::read_to_string(&report.copies[0].copy).unwrap(), text);
        fs::remove_file(&report.copies[0].copy).unwrap();
    }

    async fn store_other_source(&mut self, index: usize) {
        let device = &self.devices[index];
        device.run_script("mkdir -p documents card; echo on | tee documents/plan card/photo");
        for (local, remote) in [("documents", "backup"), ("card", "backup/photos"), ("documents", "backup")] {
            assert_eq!(device.put_path_as(local, remote).await.removed_count, 0, "put has removed another source");
        }
        device.vault.remove_tree(&parse_path("backup")).await.unwrap();
    }

    async fn restore_profile(&mut self, index: usize, other: usize, name: &str) {
        self.download_changes(index).await;
        self.devices[index].run_script("cp -a profile/trees trees");
        self.store_edit(other, name).await;
        self.download_changes(index).await;
        self.store_edit(other, name).await;
        self.devices[index].run_script("rm -r profile/trees; mv trees profile");
    }

    async fn restore_directory(&mut self, index: usize, other: usize, name: &str) {
        self.download_changes(index).await;
        self.store_edit(other, name).await;
        self.download_changes(index).await;
        let copy = format!("copy-{}", self.trace.len());
        self.devices[index].run_script(&format!("cp -a {OUTER_ROOT} {copy}"));
        self.store_edit(index, name).await;
        self.devices[index].run_script(&format!("mv {OUTER_ROOT} {copy}.replaced; mv {copy} {OUTER_ROOT}"));
    }

    async fn store_in_second_bucket(&mut self, index: usize, other: usize, name: &str) {
        self.store_text(index, "deleted", "text").await;
        self.store_edit(other, name).await;
        self.devices[index].run_script(&format!("rm {INNER_ROOT}/deleted"));
        self.expected.remove("deleted");
        let bucket_index = u32::MAX - self.trace.len() as u32;
        let bucket = TestBucket { entries: Default::default(), bucket_index, ..self.bucket.copy_bucket() };
        let device = bucket.reopen_device(self.devices.remove(index)).await;
        device.put_path(OUTER_ROOT).await;
        self.devices.insert(index, self.bucket.reopen_device(device).await);
        self.devices[index].sync_path(OUTER_ROOT).await;
    }

    async fn change_rules(&mut self, index: usize, other: usize) {
        let path = self.devices[index].get_path(&format!("{INNER_ROOT}/{{a,b}}.key"));
        fs::write(&path, "secret").unwrap();
        self.download_changes(other).await;
        write_rules(&self.devices[other], "*.log\n{a,b}.key");
        self.store_directory(other).await.unwrap();
        self.devices[index].sync_path(OUTER_ROOT).await;
        assert_eq!(self.read_remote_files(index).await, self.expected, "an ignored file is stored");
        fs::remove_file(path).unwrap();
        write_rules(&self.devices[other], "*.log");
        self.store_directory(other).await.unwrap();
    }

    async fn import_old_archive(&mut self, index: usize) {
        let (name, was_removed) = (&format!("new-{}", self.trace.len()), self.random.random());
        if was_removed {
            self.store_text(index, name, TEXTS[0]).await;
            self.delete_path(index, name).await;
        }
        let archive = self.bucket.copy_bucket();
        for text in TEXTS.into_iter().rev() {
            self.store_text(index, name, text).await;
        }
        for index in 0..DEVICE_COUNT {
            self.download_changes(index).await;
        }
        self.bucket = archive;
        for index in 0..DEVICE_COUNT {
            self.restart_process(index).await;
        }
        self.devices[index].sync_path(OUTER_ROOT).await;
        if !was_removed {
            self.store_text(index, name, "after the import").await;
        }
        for index in 0..DEVICE_COUNT {
            self.download_changes(index).await;
        }
    }

    async fn repeat_unseen_edit(&mut self, index: usize, other: usize, name: &str) {
        let original = self.store_edit(index, name).await;
        let text = self.store_edit(other, name).await;
        self.store_text(other, name, original).await;
        self.write_text(index, name, text);
        self.expected.insert(name.into(), text.into());
        for conflict in self.devices[index].sync_path(OUTER_ROOT).await.conflicts {
            self.devices[index].vault.remove_tree(&conflict.copy).await.unwrap();
        }
    }

    async fn add_deleted_file(&mut self, index: usize) {
        self.download_changes(index).await;
        let (device, path) = (&self.devices[index], format!("{INNER_ROOT}/added"));
        device.write_local("added", "text");
        device.put_path_as("added", &path).await;
        device.vault.remove_tree(&parse_path(&path)).await.unwrap();
        device.run_script(&format!("mv added {path}"));
        assert_eq!(device.sync_path(OUTER_ROOT).await.removed_locally, [], "sync has removed an added file");
        device.run_script(&format!("rm {path}"));
    }

    async fn store_subdirectory(&mut self, index: usize) {
        self.store_edit(index, "directory/a").await;
        let (device, path) = (&self.devices[index], format!("{INNER_ROOT}/directory"));
        device.write_local(&format!("{path}/nested.log"), "secret");
        device.put_path(&path).await;
        device.run_script(&format!("rm {path}/nested.log"));
    }

    async fn store_during_deletion(&mut self, index: usize, other: usize) {
        let (writer, collector, tree) = (&self.devices[index], &self.devices[other], parse_path("tree"));
        let contents = format!("reused {}", self.trace.len());
        collector.vault.write_file(&parse_path("old"), contents.clone(), None).await.unwrap();
        writer.write_local("tree/reused", contents);
        writer.log.pause_after(0);
        let delete_file = async {
            writer.log.wait_until_paused().await;
            collector.vault.delete_tree(&parse_path("old")).await.unwrap();
            writer.log.resume();
        };
        tokio::join!(writer.put_path("tree"), delete_file);
        let items = writer.vault.list_tree(&tree, None).await.unwrap();
        assert_eq!(items[0].version, items[1].version, "put has become visible in parts");
        writer.vault.remove_tree(&tree).await.unwrap();
    }

    async fn remove_interrupted_document(&mut self, index: usize) {
        let device = &self.devices[index];
        let mut document = device.vault.create_document(&parse_path(&format!("{INNER_ROOT}/draft")));
        document.queue_contents("text").await.unwrap();
        device.log.fail_after(0);
        let result = self.flush_queue(index).await;
        document.queue_removal().await.unwrap();
        self.finish_attempt(index, true, result).await;
        self.flush_queue(index).await.unwrap();
        self.save_late_blobs();
    }

    async fn delete_unique_file(&mut self, index: usize) {
        const TEXT: &str = "unique contents";
        self.store_text(index, "unique", TEXT).await;
        self.devices[index].log.fail_after(self.random.random_range(0..10));
        self.devices[index].vault.delete_tree(&parse_path(&format!("{INNER_ROOT}/unique"))).await.ok();
        self.finish_attempt(index, true, Ok(())).await;
        self.delete_path(index, "unique").await;
        let mut keyring = Keyring::new(&Keys::derive(&self.bucket.phrase), &self.bucket.get_access());
        for entry in self.bucket.entries.lock().iter() {
            keyring.apply_entry(entry);
            let body = keyring.decrypt_entry(entry.sequence, &entry.blob);
            let bytes = body.and_then(|(_, frame)| decompress_bytes(0, &frame, MAX_RECORD_BYTES)).unwrap_or_default();
            assert!(!bytes.windows(TEXT.len()).any(|window| window == TEXT.as_bytes()), "rm has left contents");
        }
    }
}
