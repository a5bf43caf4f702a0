//! One device runs random commands on nested targets, so that its bases pass between all kinds of states.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::support::{Device, TestBucket, parse_path};
use crate::turns::get_setting;

const DIRECTORIES: [&str; 3] = ["home", "home/notes", "home/notes/work"];
const FILES: [&str; 4] = ["home/a", "home/notes/a", "home/notes/work/a", "home/notes/work/b"];

type Files = BTreeMap<String, String>;

/// Each edit writes a new text.
#[derive(Default)]
struct Model {
    local: Files,
    remote: Files,
    /// The texts that `rm` has deleted and no `put` has stored again.
    deleted_texts: BTreeSet<String>,
    trace: Vec<String>,
}

impl Model {
    fn change_file(&mut self, device: &Device, random: &mut StdRng, time_s: u64) {
        let name = *FILES.choose(random).unwrap();
        let text = match random.random_range(0..4) {
            // `put` refuses an empty directory.
            0 if name != FILES[3] => None,
            1 => self.local.get(name).cloned(),
            _ => Some(time_s.to_string()),
        };
        self.write_file(device, name, text, time_s);
    }

    fn write_file(&mut self, device: &Device, name: &str, text: Option<String>, time_s: u64) {
        self.trace.push(format!("write {name} {text:?}"));
        if let Some(text) = text {
            device.write_at(name, &text, time_s);
            self.local.insert(name.into(), text);
        } else if self.local.remove(name).is_some() {
            fs::remove_file(device.get_path(name)).unwrap();
        }
    }

    async fn run_command(&mut self, device: &Device, random: &mut StdRng) {
        let command = *["put", "put", "put", "sync", "get", "rm"].choose(random).unwrap();
        let is_directory = command == "sync" || random.random_ratio(2, 3);
        let target = *if is_directory { DIRECTORIES.choose(random) } else { FILES.choose(random) }.unwrap();
        let (path, is_selected) = (parse_path(target), |name: &String| Path::new(name).starts_with(target));
        let is_stored = device.list_remote().await.iter().any(|name| name == target);
        if if matches!(command, "put" | "sync") { !device.get_path(target).exists() } else { !is_stored } {
            return;
        }
        self.trace.push(format!("{command} {target}"));
        match command {
            "rm" => {
                device.vault.delete_tree(&path).await.unwrap();
                self.deleted_texts.extend(self.remote.extract_if(.., |name, _| is_selected(name)).map(|file| file.1));
            }
            "get" => {
                let mut expected_copies = BTreeSet::new();
                for (name, text) in self.remote.iter().filter(|file| is_selected(file.0)) {
                    expected_copies.extend(self.local.insert(name.clone(), text.clone()).filter(|edit| edit != text));
                }
                for item in device.vault.get_tree(&path, &device.get_path(target), None).await.unwrap().copies {
                    assert!(expected_copies.remove(&fs::read_to_string(&item.copy).unwrap()));
                    fs::remove_file(item.copy).unwrap();
                }
                assert_eq!(expected_copies, BTreeSet::new());
            }
            _ => {
                let skipped = match command {
                    "put" => device.put_path(target).await.skipped,
                    _ => device.sync_path(target).await.skipped,
                };
                self.remote.retain(|name, _| !is_selected(name));
                for (name, text) in self.local.clone().into_iter().filter(|file| is_selected(&file.0)) {
                    let local_path = device.get_path(&name);
                    if self.deleted_texts.contains(&text) {
                        if skipped.iter().any(|item| item.path == local_path) {
                            continue;
                        }
                        if command == "sync" && (is_stored || !local_path.exists()) {
                            self.local.remove(&name);
                            continue;
                        }
                    }
                    self.deleted_texts.remove(&text);
                    self.remote.insert(name, text);
                }
            }
        }
    }

    async fn check_trees(&self, device: &Device) {
        let expected: Vec<_> = self.remote.iter().map(|(name, text)| format!("{name}={text}")).collect();
        assert_eq!(device.read_remote_files().await, expected, "the bucket differs");
        let read_file = |name: &str| Some((name.to_owned(), fs::read_to_string(device.get_path(name)).ok()?));
        assert_eq!(FILES.into_iter().filter_map(read_file).collect::<Files>(), self.local, "the directory differs");
    }
}

impl Drop for Model {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}", self.trace.join("; "));
        }
    }
}

#[tokio::test]
async fn commands_on_nested_targets_undo_no_change() {
    let first_seed = get_setting("SYNC_FIRST_SEED", 0);
    for seed in first_seed..first_seed + get_setting("SYNC_SEED_COUNT", 100) {
        let (mut random, bucket, mut model) = (StdRng::seed_from_u64(seed), TestBucket::new(), Model::default());
        let home = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let device = bucket.open_device_with(&bucket.phrase, home).await;
        FILES.iter().for_each(|name| model.write_file(&device, name, Some((*name).into()), 0));
        model.trace = vec![format!("seed {seed}")];
        for step in 1..=20 {
            match random.random_ratio(1, 3) {
                true => model.change_file(&device, &mut random, 10 * step),
                false => model.run_command(&device, &mut random).await,
            }
            model.check_trees(&device).await;
        }
    }
}
