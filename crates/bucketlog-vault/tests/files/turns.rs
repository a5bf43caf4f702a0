//! A seeded simulation in which devices edit one after another, so the bucket must equal a model after every event.
//!
//! Unlike the concurrent simulation, it needs no unique contents. Its users undo edits and restore old copies, and
//! its providers save failed appends at any later time. See `crates/bucketlog-sim/README.md`.

mod directory_cases;
mod folder_cases;
mod folders;
mod scenarios;

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use bucketlog_vault::files::{Content, Document, FileError, GarbageOptions};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use crate::queue::{read_files, restore_files};
use crate::support::{Device, MemoryLog, TestBucket, describe_tree, parse_path};

const DEVICE_COUNT: usize = 3;
const OUTER_ROOT: &str = "home";
const INNER_ROOT: &str = "home/notes";
const NAMES: [&str; 4] = ["a", "b", "directory/a", "directory/b"];
const TEXTS: [&str; 3] = ["off", "on", "auto"];
/// Precedes the target of a link in a [`Files`].
const LINK_PREFIX: &str = "->";

/// The text of each file and link in [`INNER_ROOT`], apart from the ignore file and the ignored ones.
type Files = BTreeMap<String, String>;

struct World {
    random: StdRng,
    bucket: TestBucket,
    devices: Vec<Device>,
    /// If true, only device 0 edits, and it does not synchronize [`OUTER_ROOT`] before each turn.
    has_single_editor: bool,
    expected: Files,
    /// The connections of interrupted commands.
    interrupted_logs: Vec<MemoryLog>,
    /// The files of each device's queue at an earlier time.
    queue_backups: [Vec<(PathBuf, Vec<u8>)>; DEVICE_COUNT],
    trace: Vec<String>,
}

impl World {
    async fn create(seed: u64) -> Self {
        let (mut random, bucket, mut devices) = (StdRng::seed_from_u64(seed), TestBucket::new(), Vec::new());
        for index in 0..DEVICE_COUNT {
            let home = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
            devices.push(bucket.open_device_with(&bucket.phrase, home).await);
            devices[index].write_local(&format!("{INNER_ROOT}/ignored.log"), index.to_string());
        }
        devices.iter().for_each(|device| write_rules(device, "*.log"));
        let (expected, interrupted_logs, queue_backups) = Default::default();
        let (has_single_editor, trace) = (random.random(), vec![format!("seed {seed}")]);
        let mut world =
            Self { random, bucket, devices, has_single_editor, expected, interrupted_logs, queue_backups, trace };
        world.store_directory(0).await.unwrap();
        for index in 1..DEVICE_COUNT {
            world.devices[index].sync_path(OUTER_ROOT).await;
        }
        world
    }

    async fn run_event(&mut self) {
        let index = self.random.random_range(0..DEVICE_COUNT);
        match self.random.random_range(0..20) {
            0..7 => self.edit_directory(if self.has_single_editor { 0 } else { index }).await,
            7..10 if !self.has_single_editor => self.edit_document(index).await,
            10 if !self.has_single_editor => self.delete_file(index).await,
            11 | 12 => {
                self.trace.push(format!("{index}: restore the queue"));
                restore_files(&self.queue_backups[index]);
                self.flush_queue(index).await.unwrap();
            }
            13 | 14 => self.save_late_blobs(),
            15 => {
                let keep_count = self.random.random_bool(0.5).then_some(0);
                self.trace.push(format!("{index}: gc with keep_count {keep_count:?}"));
                let options = GarbageOptions { keep_count, includes_unfinished: true, ..Default::default() };
                self.devices[index].vault.collect_garbage(&options).await.unwrap();
            }
            16 => {
                self.trace.push("import".into());
                self.bucket = self.bucket.copy_bucket();
                for index in 0..DEVICE_COUNT {
                    self.restart_process(index).await;
                }
            }
            _ if index > 0 || !self.has_single_editor => self.download_changes(index).await,
            _ => {}
        }
        assert_eq!(self.read_remote_files(index).await, self.expected, "the bucket differs");
    }

    async fn edit_directory(&mut self, index: usize) {
        if !self.has_single_editor {
            self.download_changes(index).await;
        }
        loop {
            (0..self.random.random_range(1..3)).for_each(|_| self.change_local_file(index));
            self.expected = self.read_local_files(index);
            let has_fault = self.inject_fault(index);
            let result = self.store_directory(index).await;
            assert_eq!(self.read_local_files(index), self.expected, "the editor's directory has changed");
            if self.finish_attempt(index, has_fault, result).await {
                return;
            }
        }
    }

    fn change_local_file(&mut self, index: usize) {
        let (name, text) = (NAMES.choose(&mut self.random).unwrap(), TEXTS.choose(&mut self.random).unwrap());
        let other = self.read_local_files(index).into_keys().filter(|other| other != name).choose(&mut self.random);
        let script = match (self.random.random_range(0..10), other) {
            (0 | 1, Some(other)) => format!("rm {other}"),
            (2, Some(other)) => format!("mv -T {other} {name}"),
            (3, Some(other)) => format!("rm -f ../../backup; cp -a {other} ../../backup; rm {other}"),
            (4 | 5, _) if self.devices[index].get_path("backup").symlink_metadata().is_ok() => {
                format!("rm -f {name}; cp -a ../../backup {name}")
            }
            (6, _) => format!("ln -sfT {text} {name}"),
            _ => format!("test -L {name} && rm {name}; printf {text} > {name}"),
        };
        self.trace.push(format!("{index}: {script}"));
        self.devices[index].run_script(&format!("cd {INNER_ROOT}; mkdir -p directory; {script}"));
    }

    async fn store_directory(&mut self, index: usize) -> Result<(), FileError> {
        // The first `sync` of the outer directory gives it the only state, so the single editor postpones that.
        let is_put = self.random.random_bool(0.5);
        let root = if self.random.random_ratio(1, if is_put { 2 } else { 12 }) { OUTER_ROOT } else { INNER_ROOT };
        self.trace.push(format!("{index}: {} {root}", if is_put { "put" } else { "sync" }));
        let (vault, local, remote) = (&self.devices[index].vault, self.devices[index].get_path(root), parse_path(root));
        match is_put {
            true => vault.put_tree(&local, &remote).await.map(drop),
            false => vault.sync_directory(&local, &remote).await.map(drop),
        }
    }

    async fn edit_document(&mut self, index: usize) {
        let name = *NAMES.choose(&mut self.random).unwrap();
        if self.expected.get(name).is_some_and(|text| text.starts_with(LINK_PREFIX)) {
            return;
        }
        self.devices[index].vault.refresh().await.unwrap();
        let mut open_document: Option<Document> = None;
        loop {
            if open_document.is_none() || self.random.random_ratio(1, 3) {
                self.trace.push(format!("{index}: open {name}"));
                let path = parse_path(&format!("{INNER_ROOT}/{name}"));
                open_document = Some(self.devices[index].vault.open_document(&path).await.unwrap());
            }
            let document = open_document.as_mut().unwrap();
            let text = TEXTS.choose(&mut self.random).filter(|_| self.random.random_ratio(2, 3));
            self.trace.push(format!("{index}: queue {text:?}"));
            match text {
                Some(text) => document.queue_contents(*text).await.unwrap(),
                None => document.queue_removal().await.unwrap(),
            }
            self.expected.remove(name);
            self.expected.extend(text.map(|text| (name.into(), (*text).into())));
            if self.random.random_ratio(1, 3) {
                self.queue_backups[index] = read_files(&self.devices[index].get_path("profile/queue"));
            }
            if self.random.random_ratio(1, 3) {
                continue;
            }
            let has_fault = self.inject_fault(index);
            let result = self.flush_queue(index).await;
            if self.finish_attempt(index, has_fault, result).await {
                return;
            }
            self.devices[index].vault.refresh().await.unwrap();
        }
    }

    async fn flush_queue(&mut self, index: usize) -> Result<(), FileError> {
        self.trace.push(format!("{index}: flush"));
        self.devices[index].vault.flush_queue().await?.into_iter().try_for_each(|edit| edit.result.map(drop))
    }

    async fn delete_file(&mut self, index: usize) {
        let Some(name) = self.expected.keys().choose(&mut self.random).cloned() else { return };
        self.delete_path(index, &name).await;
    }

    async fn delete_path(&mut self, index: usize, name: &str) {
        self.expected.remove(name);
        loop {
            let has_fault = self.inject_fault(index);
            self.trace.push(format!("{index}: rm {name}"));
            let result = match self.devices[index].vault.delete_tree(&parse_path(&format!("{INNER_ROOT}/{name}"))).await
            {
                Err(FileError::NotFound { .. }) => Ok(()),
                result => result.map(drop),
            };
            if self.finish_attempt(index, has_fault, result).await {
                return;
            }
        }
    }

    /// Returns true if the next command loses its connection, or finds the bucket nearly full.
    fn inject_fault(&mut self, index: usize) -> bool {
        let (log, kind) = (&self.devices[index].log, self.random.random_range(0..6));
        match kind {
            0 | 1 => log.fail_after(self.random.random_range(0..3)),
            2 => {
                let quota_bytes = self.bucket.count_stored_bytes() + self.random.random_range(0..1000);
                log.control.send_modify(|control| control.quota_bytes = Some(quota_bytes));
            }
            // The bucket reports a quota that the command fits in.
            3 => {
                let quota_bytes = Some(self.bucket.count_stored_bytes() + 200_000);
                log.control.send_modify(|control| (control.quota_bytes, control.reports_quota) = (quota_bytes, true));
                return false;
            }
            _ => return false,
        }
        self.trace.push(format!("{index}: {}", if kind == 2 { "fill the bucket" } else { "disconnect" }));
        true
    }

    /// Ends the fault. Returns false if the command has failed.
    async fn finish_attempt(&mut self, index: usize, has_fault: bool, result: Result<(), FileError>) -> bool {
        self.trace.push(format!("{index}: exit with is_ok {}", result.is_ok()));
        assert!(has_fault || result.is_ok(), "{result:?}");
        self.devices[index].log.resume();
        self.interrupted_logs.push(self.devices[index].log.clone());
        if self.random.random_bool(0.5) {
            self.restart_process(index).await;
        }
        if self.random.random_ratio(1, 3) {
            self.save_late_blobs();
        }
        result.is_ok()
    }

    async fn restart_process(&mut self, index: usize) {
        let device = self.bucket.reopen_device(self.devices.remove(index)).await;
        self.devices.insert(index, device);
    }

    fn save_late_blobs(&mut self) {
        self.trace.push("save the late blobs".into());
        self.interrupted_logs
            .drain(..)
            .rev()
            .filter(MemoryLog::has_failed_blobs)
            .for_each(|log| log.save_failed_blobs());
    }

    async fn download_changes(&mut self, index: usize) {
        self.trace.push(format!("{index}: download"));
        let entry_count = self.bucket.entries.lock().len();
        let report = self.devices[index].sync_path(OUTER_ROOT).await;
        assert_eq!(self.bucket.entries.lock().len(), entry_count, "a device without edits has appended: {report:?}");
        assert_eq!(self.read_local_files(index), self.expected, "a synchronized directory differs");
    }

    fn read_local_files(&self, index: usize) -> Files {
        let root = self.devices[index].get_path(INNER_ROOT);
        assert_eq!(fs::read_to_string(root.join("ignored.log")).unwrap(), index.to_string());
        let read_file = |name: PathBuf| {
            let text = match root.join(&name).read_link() {
                Ok(target) => format!("{LINK_PREFIX}{}", target.display()),
                Err(_) => fs::read_to_string(root.join(&name)).ok()?,
            };
            Some((name.to_str()?.to_owned(), text))
        };
        let files = describe_tree(&root).into_keys().filter_map(read_file);
        files.filter(|(name, _)| !name.starts_with('.') && name != "ignored.log").collect()
    }

    async fn read_remote_files(&self, index: usize) -> Files {
        let (vault, mut files) = (&self.devices[index].vault, Files::new());
        for item in vault.list_tree(&parse_path(INNER_ROOT), None).await.unwrap() {
            let text = match &item.node.content {
                Content::Directory => continue,
                Content::Symlink { target } => [LINK_PREFIX.as_bytes(), target].concat(),
                Content::File { .. } => vault.read_file(&item.path, None).await.unwrap(),
            };
            files.insert(item.path.to_string()[INNER_ROOT.len() + 1..].into(), String::from_utf8(text).unwrap());
        }
        files.remove(".bucketlogignore");
        files
    }
}

impl Drop for World {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}", self.trace.join("\n"));
        }
    }
}

/// The file gets an old time, so that no pass waits for the end of its save.
fn write_rules(device: &Device, rules: &str) {
    device.write_at(&format!("{INNER_ROOT}/.bucketlogignore"), rules, 1000);
}

pub fn get_setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

#[tokio::test]
async fn bucket_equals_the_model_after_every_event() {
    let first_seed = get_setting("SYNC_FIRST_SEED", 0);
    for seed in first_seed..first_seed + get_setting("SYNC_SEED_COUNT", 40) {
        let mut world = World::create(seed).await;
        for _ in 0..40 {
            world.run_event().await;
        }
    }
}

#[tokio::test]
async fn bucket_equals_the_model_after_every_scenario() {
    let first_seed = get_setting("SYNC_FIRST_SEED", 0);
    for seed in first_seed..first_seed + get_setting("SYNC_SEED_COUNT", 20) {
        let mut world = World::create(seed).await;
        world.has_single_editor = false;
        for _ in 0..15 {
            world.run_event().await;
            world.run_scenario().await;
        }
    }
}
