//! One device runs random commands on nested targets, so that its bases pass between all kinds of states.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use bucketlog_vault::files::{FileVersion, Skipped};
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
    other_source_texts: BTreeSet<String>,
    /// The files whose current version is from another source or device, and was not downloaded.
    outdated_names: BTreeSet<String>,
    trace: Vec<String>,
}

impl Model {
    fn change_file(&mut self, device: &Device, random: &mut StdRng, time_s: u64) {
        let name = *FILES.choose(random).unwrap();
        if self.outdated_names.contains(name) {
            return;
        }
        let text = match random.random_range(0..4) {
            0 => None,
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

    async fn change_remote_file(&mut self, devices: [&Device; 2], random: &mut StdRng, time_s: u64) {
        let (name, text) = (*FILES.choose(random).unwrap(), time_s.to_string());
        if self.local.get(name) != self.remote.get(name) || !devices[0].list_remote().await.contains(&name.into()) {
            return;
        }
        if random.random() {
            self.trace.push(format!("put other {name} {text}"));
            devices[0].write_at("other", &text, time_s);
            self.other_source_texts.insert(text.clone());
            // Only the put state serves that source, so a base in another state makes this a conflict.
            for conflict in devices[0].put_path_as("other", name).await.conflicts {
                devices[1].vault.remove_tree(&conflict.copy).await.unwrap();
            }
        } else {
            self.trace.push(format!("remote edit {name} {text}"));
            let base =
                devices[1].vault.list_tree(&parse_path(name), None).await.unwrap().first().map(FileVersion::from);
            devices[1].vault.write_file(&parse_path(name), text.clone(), base).await.unwrap();
        }
        self.remote.insert(name.into(), text);
        self.outdated_names.insert(name.into());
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
        if command == "put" && device.get_path(target).read_dir().is_ok() && !self.local.keys().any(is_selected) {
            return;
        }
        self.trace.push(format!("{command} {target}"));
        let outdated_names: Vec<_> = self.outdated_names.extract_if(.., is_selected).collect();
        match command {
            "rm" => {
                match random.random() {
                    true => drop(device.vault.delete_tree(&path).await.unwrap()),
                    false => drop(device.vault.remove_tree(&path).await.unwrap()),
                }
                self.deleted_texts.extend(outdated_names.iter().map(|name| self.local[name].clone()));
                self.deleted_texts.extend(self.remote.extract_if(.., |name, _| is_selected(name)).map(|file| file.1));
            }
            "get" => {
                let mut expected_copies = BTreeSet::new();
                for (name, text) in self.remote.iter().filter(|file| is_selected(file.0)) {
                    expected_copies.extend(
                        self.local
                            .insert(name.clone(), text.clone())
                            .filter(|edit| edit != text && !outdated_names.contains(name)),
                    );
                }
                for item in device.vault.get_tree(&path, &device.get_path(target), None).await.unwrap().copies {
                    assert!(expected_copies.remove(&fs::read_to_string(&item.copy).unwrap()));
                    fs::remove_file(item.copy).unwrap();
                }
                assert_eq!(expected_copies, BTreeSet::new());
            }
            _ => {
                let skipped = match command {
                    "put" => self.put_path(device, target).await,
                    _ => device.sync_path(target).await.skipped,
                };
                self.remote.retain(|name, _| !is_selected(name) || outdated_names.contains(name));
                for (name, text) in self.local.clone().into_iter().filter(|file| is_selected(&file.0)) {
                    let local_path = device.get_path(&name);
                    let is_skipped = skipped.iter().any(|item| item.path == local_path);
                    if outdated_names.contains(&name) && command == "sync" {
                        self.local.insert(name.clone(), self.remote[&name].clone());
                        continue;
                    }
                    // A source replaces only what the same profile has stored from another one.
                    if outdated_names.contains(&name)
                        && (is_skipped || !self.other_source_texts.contains(&self.remote[&name]))
                    {
                        self.outdated_names.insert(name);
                        continue;
                    }
                    if self.deleted_texts.contains(&text) {
                        if is_skipped {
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

    /// A version from another source is either replaced or kept as a conflict copy, which this removes.
    async fn put_path(&self, device: &Device, target: &str) -> Vec<Skipped> {
        let report = device.put_path(target).await;
        for conflict in report.conflicts {
            let text = String::from_utf8(device.read_remote(&conflict.copy.to_string()).await).unwrap();
            assert!(self.other_source_texts.contains(&text), "{text} is a conflict copy");
            device.vault.remove_tree(&conflict.copy).await.unwrap();
        }
        report.skipped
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
        let other_device = bucket.open_device().await;
        FILES.iter().for_each(|name| model.write_file(&device, name, Some((*name).into()), 0));
        model.trace = vec![format!("seed {seed}")];
        for step in 1..=20 {
            match random.random_range(0..8) {
                0 | 1 => model.change_file(&device, &mut random, 10 * step),
                2 => model.change_remote_file([&device, &other_device], &mut random, 10 * step).await,
                _ => model.run_command(&device, &mut random).await,
            }
            model.check_trees(&device).await;
        }
    }
}
