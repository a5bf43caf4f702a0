//! The turn-based simulation with shared folders. A laptop changes its directories offline, while a desktop shares, renames,
//! removes and replaces them.
//!
//! Sharing a directory must not change the result. No member may read a text that was written for another directory, and a
//! moved file must stay stored whatever fails.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use bucketlog_vault::files::{FileError, NamespaceSyncSession, SyncReport, Transfer};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::get_setting;
use crate::support::{describe_tree, parse_path};
use crate::users::{TestNetwork, UserDevice};

const DIRECTORY_NAMES: [&str; 3] = ["x", "y", "z"];
/// The laptop changes these files, and the desktop the others, so there are no conflicts.
const LAPTOP_NAMES: [&str; 3] = ["a", "b", "inner/c"];
const DESKTOP_NAMES: [&str; 2] = ["r", "inner/s"];
/// Every directory starts with this file and text.
const COMMON_NAME: &str = "common";

#[derive(Clone)]
struct Directory {
    id: usize,
    is_shared: bool,
    files: BTreeMap<String, String>,
}

/// By the directory's and the file's name, the new text, or `None` for a removal.
type Changes = BTreeMap<(String, String), Option<String>>;

struct World {
    random: StdRng,
    desktop: UserDevice,
    laptop: UserDevice,
    /// It has the directory with ID `n` at the path `n`, once that is shared.
    member: UserDevice,
    directories: BTreeMap<String, Directory>,
    /// The ID of each directory with each text that its members may read.
    permitted_texts: BTreeSet<(usize, String)>,
    next_id: usize,
    trace: Vec<String>,
}

impl UserDevice {
    pub async fn run_sync(&self, local: &str, remote: &str) -> Result<Transfer<SyncReport>, FileError> {
        NamespaceSyncSession::new(self, &self.device.get_path(local), &parse_path(remote), false).run_sync().await
    }

    /// Synchronizes the local directory `path` with the same path, which must succeed.
    pub async fn sync_tree(&self, path: &str) -> SyncReport {
        self.run_sync(path, path).await.unwrap().into_result().unwrap()
    }

    /// Returns `path=text` for each file in the local directory `root`, apart from the kept ones.
    pub fn read_local_files(&self, root: &str) -> Vec<String> {
        let directory = self.device.get_path(root);
        let paths = describe_tree(&directory).into_keys().map(|path| path.display().to_string());
        let read_file =
            |path: String| Some(format!("{root}/{path}={}", fs::read_to_string(directory.join(&path)).ok()?));
        paths.filter(|path| !path.contains(".bucketlog-kept")).filter_map(read_file).collect()
    }
}

impl World {
    async fn create(seed: u64) -> Self {
        let network = TestNetwork::default();
        let user = network.create_user();
        let mut world = Self {
            random: StdRng::seed_from_u64(seed),
            desktop: user.open_device().await,
            laptop: user.open_device().await,
            member: network.create_user().open_device().await,
            directories: BTreeMap::new(),
            permitted_texts: BTreeSet::new(),
            next_id: 0,
            trace: vec![format!("seed {seed}")],
        };
        for name in DIRECTORY_NAMES {
            world.create_directory(name, false).await;
        }
        world.laptop.sync_tree("home").await;
        world
    }

    fn allocate_id(&mut self) -> usize {
        self.next_id += 1;
        self.next_id
    }

    async fn create_directory(&mut self, name: &str, is_accepted: bool) {
        let (id, path) = (self.allocate_id(), format!("home/{name}"));
        self.trace.push(format!("desktop: create {name} with ID {id}, is_accepted {is_accepted}"));
        if is_accepted {
            self.member.write_text(&format!("{id}/{COMMON_NAME}"), COMMON_NAME).await;
            self.member.share_with(&id.to_string(), &self.desktop, &path).await;
        } else {
            self.desktop.write_text(&format!("{path}/{COMMON_NAME}"), COMMON_NAME).await;
        }
        let files = [(COMMON_NAME.into(), COMMON_NAME.into())].into();
        self.directories.insert(name.into(), Directory { id, is_shared: is_accepted, files });
        self.permitted_texts.insert((id, COMMON_NAME.into()));
    }

    async fn run_turn(&mut self) {
        let (synced, mut changes, mut moved_texts) = (self.directories.clone(), Changes::new(), BTreeSet::new());
        for _ in 0..self.random.random_range(0..5) {
            self.change_local_file(&mut changes, &mut moved_texts);
        }
        let old_version = self.desktop.vault().refresh().await.unwrap() - 1;
        for _ in 0..self.random.random_range(0..5) {
            self.run_desktop_command().await;
        }
        let stored_texts = BTreeSet::from_iter(self.directories.values().flat_map(|item| item.files.values().cloned()));
        moved_texts.retain(|text| stored_texts.contains(text));
        let withheld = self.apply_changes(&synced, &changes);
        moved_texts.retain(|text| changes.values().flatten().any(|other| other == text));
        for _ in 0..self.random.random_range(0..3) {
            self.run_partial_command(changes.is_empty(), old_version).await;
            self.check_members().await;
        }
        if !withheld.is_empty() {
            self.trace.push(format!("laptop: sync, and remove {withheld:?}"));
            assert!(self.laptop.run_sync("home", "home").await.unwrap().error.is_some(), "no failure is reported");
            self.check_members().await;
        }
        self.check_moved_files(&moved_texts, !withheld.is_empty()).await;
        for (path, text) in withheld {
            assert_eq!(fs::read_to_string(self.laptop.device.get_path(&path)).unwrap(), text);
            self.laptop.device.run_script(&format!("rm {path}; rmdir $(dirname {path} | grep inner) 2>&- || true"));
        }
        self.trace.push("laptop: sync".into());
        self.laptop.sync_tree("home").await;
        self.check_members().await;
        let list_files = |(name, directory): (&String, &Directory)| {
            Vec::from_iter(directory.files.iter().map(|(file, text)| format!("home/{name}/{file}={text}")))
        };
        let expected = BTreeSet::from_iter(self.directories.iter().flat_map(list_files));
        assert_eq!(BTreeSet::from_iter(self.desktop.read_files().await), expected, "the buckets differ");
        assert_eq!(BTreeSet::from_iter(self.laptop.read_local_files("home")), expected, "the directory differs");
    }

    fn change_local_file(&mut self, changes: &mut Changes, moved_texts: &mut BTreeSet<String>) {
        let Some(directory) = self.directories.keys().choose(&mut self.random).cloned() else { return };
        let target = (directory, (*LAPTOP_NAMES.choose(&mut self.random).unwrap()).to_owned());
        let files = self.directories.iter().flat_map(|(name, directory)| {
            directory.files.iter().map(move |(file, text)| ((name.clone(), file.clone()), text.clone()))
        });
        let is_candidate = |(key, _): &((String, String), String)| {
            !DESKTOP_NAMES.contains(&key.1.as_str()) && *key != target && !changes.contains_key(key)
        };
        let source = files.filter(is_candidate).choose(&mut self.random);
        let path = format!("home/{}/{}", target.0, target.1);
        let script = match (self.random.random_range(0..4), source) {
            _ if changes.contains_key(&target) => return,
            (0, Some((source, _))) => {
                changes.insert(source.clone(), None);
                format!("rm home/{}/{}", source.0, source.1)
            }
            (1, Some((source, text))) if source.1 != COMMON_NAME => {
                moved_texts.insert(text.clone());
                changes.extend([(source.clone(), None), (target, Some(text))]);
                format!("mkdir -p $(dirname {path}); mv home/{}/{} {path}", source.0, source.1)
            }
            _ => {
                let text = format!("laptop{}", self.allocate_id());
                changes.insert(target, Some(text.clone()));
                format!("mkdir -p $(dirname {path}); printf {text} > {path}")
            }
        };
        self.trace.push(format!("laptop: {script}"));
        self.laptop.device.run_script(&script);
    }

    async fn run_desktop_command(&mut self) {
        let name = *DIRECTORY_NAMES.choose(&mut self.random).unwrap();
        let (path, number) = (format!("home/{name}"), self.allocate_id());
        let Some(directory) = self.directories.get_mut(name) else {
            let is_accepted = self.random.random();
            return self.create_directory(name, is_accepted).await;
        };
        let file = *DESKTOP_NAMES.choose(&mut self.random).unwrap();
        match self.random.random_range(0..8) {
            0..3 if !directory.is_shared => {
                self.trace.push(format!("desktop: share {name}"));
                directory.is_shared = true;
                self.desktop.share_with(&path, &self.member, &directory.id.to_string()).await;
            }
            3 | 4 => {
                if self.random.random() {
                    self.trace.push(format!("desktop: rm {name}"));
                    self.desktop.delete_tree(&parse_path(&path)).await.unwrap();
                    self.directories.remove(name);
                } else {
                    self.trace.push(format!("desktop: mv {name} moved{number}"));
                    self.desktop.rename_path(&path, &format!("home/moved{number}")).await;
                    let directory = self.directories.remove(name).unwrap();
                    self.directories.insert(format!("moved{number}"), directory);
                }
                if self.random.random_ratio(2, 3) {
                    let is_accepted = self.random.random();
                    self.create_directory(name, is_accepted).await;
                }
            }
            5 if directory.files.remove(file).is_some() => {
                self.trace.push(format!("desktop: rm {name}/{file}"));
                self.desktop.remove_tree(&parse_path(&format!("{path}/{file}"))).await.unwrap();
            }
            _ => {
                let text = format!("desktop{number}");
                self.trace.push(format!("desktop: write {text} to {name}/{file}"));
                self.desktop.write_text(&format!("{path}/{file}"), &text).await;
                self.permitted_texts.insert((directory.id, text.clone()));
                directory.files.insert(file.into(), text);
            }
        }
    }

    /// Applies the `changes` of the `synced` directories to the model. Returns the path and text of those that must stay local.
    fn apply_changes(&mut self, synced: &BTreeMap<String, Directory>, changes: &Changes) -> Vec<(String, String)> {
        let mut withheld = Vec::new();
        for ((name, file), text) in changes {
            if text.is_some() && !self.directories.contains_key(name) {
                let directory = Directory { id: self.allocate_id(), is_shared: false, files: BTreeMap::new() };
                self.directories.insert(name.clone(), directory);
            }
            let Some(directory) = self.directories.get_mut(name) else { continue };
            match (text, directory.id == synced[name].id) {
                (None, true) => drop(directory.files.remove(file)),
                (None, false) => {}
                (Some(text), false) if directory.is_shared => {
                    withheld.push((format!("home/{name}/{file}"), text.clone()))
                }
                (Some(text), _) => {
                    self.permitted_texts.insert((directory.id, text.clone()));
                    directory.files.insert(file.clone(), text.clone());
                }
            }
        }
        withheld
    }

    /// Runs a command that may fail, and that the next `sync` completes.
    async fn run_partial_command(&mut self, is_unchanged: bool, old_version: u64) {
        let (laptop, name) = (&self.laptop, DIRECTORY_NAMES.choose(&mut self.random).unwrap());
        // A `put` to a path that does not exist stores everything.
        self.desktop.vault().refresh().await.unwrap();
        let is_stored = self.desktop.vault().get_item(&parse_path(&format!("home/{name}"))).is_some();
        let is_nested = is_stored && self.random.random();
        let path = if is_nested { format!("home/{name}") } else { "home".into() };
        let (local, remote) = (laptop.device.get_path(&path), parse_path(&path));
        if self.random.random() {
            let append_count = self.random.random_range(0..3);
            self.trace.push(format!("laptop: disconnect after {append_count} appends"));
            laptop.device.log.fail_after(append_count);
        }
        match self.random.random_range(0..4) {
            0 | 1 if is_unchanged => {
                let restores_version = !is_nested
                    && self.random.random()
                    && self.trace.iter().all(|line| !line.contains(": mv") && !line.contains(": rm"));
                self.trace.push(format!("laptop: get {path}, restores_version {restores_version}"));
                if restores_version {
                    laptop.run_get(&remote, &local, Some(old_version)).await.ok();
                    laptop.device.log.resume();
                }
                laptop.run_get(&remote, &local, None).await.ok();
            }
            2 if local.exists() => {
                self.trace.push(format!("laptop: put {path}"));
                laptop.run_put(&local, &remote).await.ok();
            }
            _ => {
                self.trace.push(format!("laptop: sync {path}"));
                laptop.run_sync(&path, &path).await.ok();
            }
        }
        laptop.device.log.resume();
    }

    async fn check_members(&self) {
        for file in self.member.read_files().await {
            let (id, text) = (file.split('/').next().unwrap().parse().unwrap(), file.rsplit('=').next().unwrap());
            assert!(self.permitted_texts.contains(&(id, text.into())), "the member reads {file}");
        }
    }

    /// It applies only after a `sync` of the whole tree, because a command on one directory cannot see a move.
    async fn check_moved_files(&self, texts: &BTreeSet<String>, has_synced: bool) {
        let turn = self.trace.iter().rev().take_while(|line| *line != "laptop: sync");
        if has_synced && !turn.into_iter().any(|line| line.contains("sync home/") || line.contains("put home/")) {
            let files = self.desktop.read_files().await;
            for text in texts {
                assert!(files.iter().any(|file| file.ends_with(&format!("={text}"))), "{text} is not stored");
            }
        }
    }
}

impl Drop for World {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}", self.trace.join("\n"));
        }
    }
}

#[tokio::test]
async fn shared_folders_equal_the_model_after_every_turn() {
    let first_seed = get_setting("SYNC_FIRST_SEED", 0);
    for seed in first_seed..first_seed + get_setting("SYNC_SEED_COUNT", 12) {
        let mut world = World::create(seed).await;
        for _ in 0..6 {
            world.run_turn().await;
        }
    }
}
