//! Random operations of three users with two devices each, against a model of which text belongs to which file.
//!
//! Any operation may crash between two appends and is then repeated. A `share` may also be abandoned and attach its folder
//! late, or wait while the user's other device changes files. `SHARE_MODEL_SEEDS=START..END` selects other seeds.

use std::collections::{BTreeMap, BTreeSet};

use bucketlog_vault::files::{ContentId, FileError, FileVersion, GarbageOptions, VaultPath};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::interleave;
use crate::support::{Device, MemoryLog, parse_path};
use crate::users::{TestNetwork, User, UserDevice};

const USER_COUNT: usize = 3;
const STEP_COUNT: usize = 60;
const FILE_NAMES: [&str; 3] = ["f", "g", "h"];
const DIRECTORY_NAMES: [&str; 4] = ["A", "B", "C", "D"];

/// A file keeps its versions through renames, and through a removal with a later write of its path.
#[derive(Clone, Default)]
struct File {
    current: Option<String>,
    /// The texts that all of the bucket's users can restore.
    texts: BTreeSet<String>,
    /// In a shared folder, those from before `share`, which only its owner can restore.
    private_texts: BTreeSet<String>,
}

/// The first [`USER_COUNT`] buckets are the vaults.
#[derive(Default)]
struct Bucket {
    owner: usize,
    files: BTreeMap<VaultPath, File>,
    directories: BTreeSet<VaultPath>,
    /// The index of each attached bucket.
    folders: BTreeMap<VaultPath, usize>,
}

#[derive(Clone, Debug)]
enum Operation {
    Write(VaultPath, String),
    Rename(VaultPath, VaultPath),
    Remove(VaultPath),
    Delete(VaultPath),
    Collect(Option<u32>),
}

/// An abandoned `share`, whose failed append the vault saves after `remaining_step_count` steps.
struct AbandonedShare {
    user: usize,
    path: VaultPath,
    log: MemoryLog,
    remaining_step_count: usize,
}

struct Model {
    random: StdRng,
    /// Draws only the delays of `abandoned_shares`.
    delay_random: StdRng,
    abandoned_shares: Vec<AbandonedShare>,
    users: Vec<User>,
    devices: Vec<Vec<UserDevice>>,
    buckets: Vec<Bucket>,
    write_count: usize,
    texts: parking_lot::Mutex<BTreeMap<ContentId, String>>,
    trace: Vec<String>,
}

fn take_tree<T>(map: &mut BTreeMap<VaultPath, T>, root: &VaultPath) -> Vec<(VaultPath, T)> {
    map.extract_if(.., |path, _| path.is_within(root)).map(|(path, value)| (path.strip_prefix(root), value)).collect()
}

impl Bucket {
    fn create_parents(&mut self, path: &VaultPath) {
        self.directories.extend(path.list_ancestors().skip(1).filter(|path| !path.is_root()));
    }

    fn take_directories(&mut self, root: &VaultPath) -> Vec<VaultPath> {
        self.directories.extract_if(.., |path| path.is_within(root)).map(|path| path.strip_prefix(root)).collect()
    }

    fn merge_file(&mut self, path: VaultPath, other: File) {
        let file = self.files.entry(path).or_default();
        file.current = other.current.or(file.current.take());
        file.texts.extend(other.texts);
        file.private_texts.extend(other.private_texts);
    }

    fn write_text(&mut self, path: VaultPath, text: String) {
        self.create_parents(&path);
        self.merge_file(path, File { current: Some(text.clone()), texts: [text].into(), ..File::default() });
    }

    /// Returns the texts that were current.
    fn remove_tree(&mut self, root: &VaultPath) -> Vec<(VaultPath, String)> {
        self.take_directories(root);
        let files = self.files.iter_mut().filter(|(path, _)| path.is_within(root));
        files.filter_map(|(path, file)| Some((path.strip_prefix(root), file.current.take()?))).collect()
    }
}

impl Model {
    async fn new(seed: u64) -> Self {
        let network = TestNetwork::default();
        let (users, mut devices) = (Vec::from_iter((0..USER_COUNT).map(|_| network.create_user())), Vec::new());
        for user in &users {
            devices.push(vec![user.open_device().await, user.open_device().await]);
        }
        let buckets = (0..USER_COUNT).map(|owner| Bucket { owner, ..Bucket::default() }).collect();
        let (random, trace) = (StdRng::seed_from_u64(seed), vec![format!("seed {seed}")]);
        let (delay_random, (abandoned_shares, texts)) = (StdRng::seed_from_u64(!seed), Default::default());
        Self { random, delay_random, abandoned_shares, users, devices, buckets, write_count: 0, texts, trace }
    }

    /// Returns the bucket and the inner path. A folder's own directory is the vault's.
    fn locate_path(&self, user: usize, path: &VaultPath) -> (usize, VaultPath) {
        let folder = self.buckets[user].folders.iter().find(|(root, _)| path.is_within(root) && path != *root);
        folder.map_or((user, path.clone()), |(root, bucket)| (*bucket, path.strip_prefix(root)))
    }

    /// Lists the user's buckets with their outer paths.
    fn list_buckets(&self, user: usize) -> impl Iterator<Item = (VaultPath, &Bucket)> {
        let folders = self.buckets[user].folders.iter().map(|(root, bucket)| (root.clone(), &self.buckets[*bucket]));
        [(VaultPath::default(), &self.buckets[user])].into_iter().chain(folders)
    }

    fn list_files(&self, user: usize) -> Vec<(VaultPath, &File, bool)> {
        let mut files = Vec::new();
        for (root, bucket) in self.list_buckets(user) {
            files.extend(bucket.files.iter().map(|(path, file)| (path.add_prefix(&root), file, bucket.owner == user)));
        }
        files
    }

    /// Returns the current text of each file, and `None` for each directory.
    fn list_tree(&self, user: usize) -> BTreeMap<VaultPath, Option<String>> {
        let files = self.list_files(user).into_iter();
        let mut tree =
            BTreeMap::from_iter(files.filter_map(|(path, file, _)| Some((path, Some(file.current.clone()?)))));
        for (root, bucket) in self.list_buckets(user) {
            tree.extend(bucket.directories.iter().map(|path| (path.add_prefix(&root), None)));
        }
        tree
    }

    fn choose_path(&mut self, names: &[&str]) -> VaultPath {
        let depth = *[0, 1, 1, 1, 2].choose(&mut self.random).unwrap();
        let mut path = Vec::from_iter((0..depth).map(|_| *DIRECTORY_NAMES.choose(&mut self.random).unwrap()));
        path.truncate(if names == FILE_NAMES { 2 } else { self.random.random_range(0..2) });
        path.push(names.choose(&mut self.random).unwrap());
        parse_path(&path.join("/"))
    }

    fn choose_operation(&mut self, user: usize) -> Option<Operation> {
        let tree = self.list_tree(user);
        let existing = tree.iter().choose(&mut self.random);
        match self.random.random_range(0..20) {
            0..8 => {
                let new_path = self.choose_path(&FILE_NAMES);
                let path = existing.filter(|(_, text)| text.is_some()).map_or(new_path, |(path, _)| path.clone());
                self.write_count += 1;
                Some(Operation::Write(path, format!("text {}", self.write_count)))
            }
            8..15 => {
                let (source, text) = existing?;
                let destination = self.choose_path(if text.is_some() { &FILE_NAMES } else { &DIRECTORY_NAMES });
                let nests_folders = self.locate_path(user, &destination).0 != user
                    && self.buckets[user].folders.keys().any(|root| root.is_within(source));
                (!tree.contains_key(&destination) && !destination.is_within(source) && !nests_folders)
                    .then(|| Operation::Rename(source.clone(), destination))
            }
            15..17 => Some(Operation::Remove(existing?.0.clone())),
            17..19 => {
                let removed = self.list_files(user).into_iter().map(|(path, ..)| path);
                let paths = Vec::from_iter(tree.keys().cloned().chain(removed));
                let path = paths.choose(&mut self.random)?.clone();
                (self.buckets[self.locate_path(user, &path).0].owner == user).then_some(Operation::Delete(path))
            }
            _ => Some(Operation::Collect(self.random.random_bool(0.3).then_some(0))),
        }
    }

    fn apply_operation(&mut self, user: usize, operation: Operation) {
        match operation {
            Operation::Write(path, text) => {
                let (bucket, path) = self.locate_path(user, &path);
                self.buckets[bucket].write_text(path, text);
            }
            Operation::Rename(source, destination) => {
                let [(from, source), (to, destination)] =
                    [source, destination].map(|path| self.locate_path(user, &path));
                let directories = self.buckets[from].take_directories(&source);
                self.buckets[to].directories.extend(directories.iter().map(|path| path.add_prefix(&destination)));
                self.buckets[to].create_parents(&destination);
                if from != to {
                    for (path, text) in self.buckets[from].remove_tree(&source) {
                        self.buckets[to].write_text(path.add_prefix(&destination), text);
                    }
                    return;
                }
                let bucket = &mut self.buckets[from];
                for (path, file) in take_tree(&mut bucket.files, &source) {
                    bucket.merge_file(path.add_prefix(&destination), file);
                }
                for (path, folder) in take_tree(&mut bucket.folders, &source) {
                    bucket.folders.insert(path.add_prefix(&destination), folder);
                }
            }
            Operation::Remove(path) => {
                let (bucket, path) = self.locate_path(user, &path);
                self.buckets[bucket].remove_tree(&path);
                for (root, folder) in take_tree(&mut self.buckets[bucket].folders, &path) {
                    if self.buckets[folder].owner == user {
                        self.buckets[folder].remove_tree(&VaultPath::default());
                        self.attach_folder(user, root.add_prefix(&path), folder);
                    }
                }
            }
            Operation::Delete(path) => {
                let (bucket, inner_path) = self.locate_path(user, &path);
                take_tree(&mut self.buckets[user].files, &path);
                take_tree(&mut self.buckets[bucket].files, &inner_path);
                self.buckets[bucket].take_directories(&inner_path);
                for (_, folder) in take_tree(&mut self.buckets[bucket].folders, &inner_path) {
                    if self.buckets[folder].owner == user {
                        self.buckets[folder] = Bucket { owner: USER_COUNT, ..Bucket::default() };
                    }
                }
            }
            Operation::Collect(None) => {}
            Operation::Collect(Some(_)) => {
                for bucket in self.buckets.iter_mut().filter(|bucket| bucket.owner == user) {
                    for (path, text) in
                        std::mem::take(&mut bucket.files).into_iter().map(|(path, file)| (path, file.current))
                    {
                        text.into_iter().for_each(|text| bucket.write_text(path.clone(), text));
                    }
                }
            }
        }
    }

    fn attach_folder(&mut self, user: usize, path: VaultPath, folder: usize) {
        self.buckets[user].create_parents(&path);
        self.buckets[user].directories.insert(path.clone());
        self.buckets[user].folders.insert(path, folder);
    }

    fn apply_share(&mut self, user: usize, root: &VaultPath) {
        let mut folder = Bucket { owner: user, ..Bucket::default() };
        folder.directories.extend(self.buckets[user].take_directories(root).into_iter().filter(|path| !path.is_root()));
        for (path, File { current, texts, .. }) in take_tree(&mut self.buckets[user].files, root) {
            folder.files.insert(path, File { texts: current.iter().cloned().collect(), current, private_texts: texts });
        }
        self.buckets.push(folder);
        self.attach_folder(user, root.clone(), self.buckets.len() - 1);
    }

    async fn run_operation(
        &self,
        device: &UserDevice,
        operation: &Operation,
        is_repeat: bool,
    ) -> Result<(), FileError> {
        let result = match operation {
            Operation::Write(path, text) => {
                device.refresh_path(path).await?;
                let base = device.get_item(path).as_ref().map(FileVersion::from);
                let report = device.write_file(path, text.clone(), base).await?;
                self.texts.lock().insert(report.version.content_id, text.clone());
                Ok(())
            }
            Operation::Rename(source, destination) => {
                device.rename_tree(source, destination).await.map(|report| assert_eq!(report.kept, []))
            }
            Operation::Remove(path) => device.remove_tree(path).await.map(drop),
            Operation::Delete(path) => device.delete_tree(path).await.map(drop),
            &Operation::Collect(keep_count) => {
                device.collect_garbage(&GarbageOptions { keep_count, ..GarbageOptions::default() }).await.map(drop)
            }
        };
        if is_repeat && matches!(result, Err(FileError::NotFound { .. })) { Ok(()) } else { result }
    }

    async fn restart_device(&mut self, user: usize) {
        let device = self.devices[user].remove(0).device;
        if device.log.has_failed_blobs() && self.random.random_bool(0.5) {
            self.trace.push("the vault saves the failed append".into());
            device.log.save_failed_blobs();
        }
        let device = self.users[user].open_device_with(&self.users[user].bucket.phrase, device.home).await;
        self.devices[user].insert(0, device);
    }

    async fn run_step(&mut self, user: usize) {
        self.devices[user].rotate_left(self.random.random_range(0..2));
        if self.random.random_bool(0.15) {
            return Box::pin(self.run_share(user)).await;
        }
        let Some(operation) = self.choose_operation(user) else { return };
        let noted_versions = self.list_moved_versions(user, &operation).await;
        let append_count = self.random.random_bool(0.3).then(|| self.random.random_range(0..6));
        self.trace.push(format!("user {user}: {operation:?}, with a crash after {append_count:?} appends"));
        append_count.into_iter().for_each(|count| self.devices[user][0].device.log.fail_after(count));
        let result = Box::pin(self.run_operation(&self.devices[user][0], &operation, false)).await;
        if append_count.is_some() {
            self.restart_device(user).await;
        }
        if let Err(error) = result {
            assert!(append_count.is_some() && matches!(error, FileError::Client(_)), "{error}");
            Box::pin(self.run_operation(&self.devices[user][0], &operation, true)).await.unwrap();
        }
        self.apply_operation(user, operation);
        for (path, number, text) in noted_versions {
            match self.devices[user][0].read_text(&path.to_string(), Some(number)).await {
                Err(error) => assert!(error.to_string().contains("is ambiguous"), "{path} {number}: {error}"),
                Ok(restored) => assert_eq!(restored, text, "version {number} of {path}"),
            }
        }
    }

    /// Returns the new path, the number and the text of each current file in the folders that `operation` moves.
    async fn list_moved_versions(&self, user: usize, operation: &Operation) -> Vec<(VaultPath, u64, String)> {
        let (Operation::Rename(source, destination), mut versions) = (operation, Vec::new()) else { return Vec::new() };
        for root in self.buckets[user].folders.keys().filter(|root| root.is_within(source)) {
            for item in self.devices[user][0].list_tree(root, None).await.unwrap().into_result().unwrap() {
                let text = self.texts.lock().get(&item.node.content.compute_id()).cloned();
                versions.extend(text.map(|text| (item.path.rebase(source, destination).unwrap(), item.version, text)));
            }
        }
        versions
    }

    async fn run_share(&mut self, user: usize) {
        let is_shareable = |model: &Self, path: &VaultPath| {
            let Bucket { directories, folders, .. } = &model.buckets[user];
            directories.contains(path) && !folders.keys().any(|root| root.is_within(path))
        };
        let paths =
            Vec::from_iter(self.buckets[user].directories.iter().filter(|path| is_shareable(self, path)).cloned());
        let Some(path) = paths.choose(&mut self.random).cloned() else { return };
        let (index, is_abandoned) = (self.random.random_range(0..8), self.random.random_bool(0.3));
        let operation = self.choose_operation(user).filter(|_| !is_abandoned);
        self.trace
            .push(format!("user {user}: share {path}; at append {index}, abandons {is_abandoned} or {operation:?}"));
        let (device, other) = (&self.devices[user][0], &self.devices[user][1]);
        let result = if is_abandoned {
            device.device.log.fail_after(index);
            let result = Box::pin(device.create_share(&path)).await;
            let Device { home, log, .. } = self.devices[user].remove(0).device;
            if log.has_failed_blobs() {
                let remaining_step_count = self.delay_random.random_range(0..16);
                self.abandoned_shares.push(AbandonedShare { user, path: path.clone(), log, remaining_step_count });
            }
            let device = self.users[user].open_device_with(&self.users[user].bucket.phrase, home).await;
            self.devices[user].insert(0, device);
            result
        } else {
            let run_other = async {
                if let Some(operation) = &operation {
                    self.run_operation(other, operation, false).await.unwrap();
                }
            };
            let (result, other) = Box::pin(interleave(device, index, device.create_share(&path), run_other)).await;
            // `Attach` is the last append, so the other operation has preceded it.
            other.and(operation).into_iter().for_each(|operation| self.apply_operation(user, operation));
            assert!(result.is_ok() || !is_shareable(self, &path), "{result:?}");
            result
        };
        let Ok(attachment) = result else { return };
        self.apply_share(user, &path);
        let (member, member_path) =
            ((user + self.random.random_range(1..USER_COUNT)) % USER_COUNT, self.choose_path(&DIRECTORY_NAMES));
        if !self.list_tree(member).contains_key(&member_path) && self.locate_path(member, &member_path).0 == member {
            self.trace.push(format!("user {member}: accept {member_path}"));
            let (owner, device) = (&self.devices[user][0], &self.devices[member][0]);
            owner.add_member(&attachment, device).await;
            owner.allow_deletion(&attachment);
            device.vault().refresh().await.unwrap();
            device.attach_empty_directory(&attachment.share, &member_path, true).await.unwrap();
            self.attach_folder(member, member_path, self.buckets.len() - 1);
        }
    }

    /// Saves the failed appends that are due. The vault may reject a late `Attach`, but must lose nothing if it accepts one.
    async fn save_late_appends(&mut self) {
        let due = Vec::from_iter(self.abandoned_shares.extract_if(.., |share| share.remaining_step_count == 0));
        self.abandoned_shares.iter_mut().for_each(|share| share.remaining_step_count -= 1);
        for AbandonedShare { user, path, log, .. } in due {
            // The model has no folder without a directory, which an `Attach` of a removed empty one would create.
            if !self.buckets[user].directories.contains(&path) {
                continue;
            }
            log.save_failed_blobs();
            let vault = self.devices[user][0].vault();
            vault.refresh().await.unwrap();
            let is_attached = !self.buckets[user].folders.contains_key(&path)
                && vault.list_shares().iter().any(|attachment| attachment.path == path);
            self.trace.push(format!("user {user}: late append of share {path}, attached {is_attached}"));
            if is_attached {
                self.apply_share(user, &path);
            }
        }
    }

    /// Leaves the folders that their owners have deleted.
    async fn leave_deleted_folders(&mut self, user: usize) {
        for (path, folder) in self.buckets[user].folders.clone() {
            if self.buckets[folder].owner == USER_COUNT {
                self.devices[user][0].remove_tree(&path).await.unwrap();
                self.apply_operation(user, Operation::Remove(path));
            }
        }
    }

    async fn check_user(&self, user: usize, device: &UserDevice) {
        let (root, texts) = (VaultPath::default(), self.texts.lock().clone());
        let get_text = |node: &bucketlog_vault::files::Node| texts.get(&node.content.compute_id()).cloned();
        let items = device.list_tree(&root, None).await.unwrap().into_result().unwrap();
        let tree = BTreeMap::from_iter(items.into_iter().map(|item| (item.path, get_text(&item.node))));
        assert_eq!(tree, self.list_tree(user), "the current files of user {user}");
        let mut expected = BTreeSet::new();
        for (path, file, is_owner) in self.list_files(user) {
            let mut missing =
                BTreeSet::from_iter(file.texts.iter().chain(file.private_texts.iter().filter(|_| is_owner)).cloned());
            expected.extend(missing.iter().cloned());
            let history = device.list_history(&path).await.map_or(Vec::new(), |history| history.into_result().unwrap());
            for (_, version) in history {
                let Some(text) = version.node().and_then(|node| get_text(node)).filter(|text| missing.contains(text))
                else {
                    continue;
                };
                // Two files with one path may have a version from the same record.
                if device.read_text(&path.to_string(), Some(version.number)).await.ok().as_ref() == Some(&text) {
                    missing.remove(&text);
                }
            }
            assert!(missing.is_empty(), "user {user} cannot restore {missing:?} of {path}");
        }
        let history = device.list_history(&root).await.unwrap().into_result().unwrap();
        let restorable = BTreeSet::from_iter(history.iter().filter_map(|(_, version)| get_text(version.node()?)));
        assert_eq!(restorable, expected, "the restorable texts of user {user}");
    }
}

impl Drop for Model {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.trace.join("\n"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_user_has_exactly_the_files_and_versions_of_the_model() {
    let seeds = std::env::var("SHARE_MODEL_SEEDS").unwrap_or("0..4".into());
    let (start, end) = seeds.split_once("..").unwrap();
    // Seed 270 has a late `Attach`.
    for seed in (start.parse().unwrap()..end.parse().unwrap()).chain([270]) {
        let mut model = Model::new(seed).await;
        for step in 0..STEP_COUNT {
            // One user has most operations, so that they meet.
            let user = model.random.random_range(0..2 * USER_COUNT).saturating_sub(USER_COUNT);
            model.run_step(user).await;
            model.save_late_appends().await;
            for user in 0..USER_COUNT {
                model.leave_deleted_folders(user).await;
            }
            model.check_user(user, &model.devices[user][step % 2]).await;
        }
        for user in 0..USER_COUNT {
            model.check_user(user, &model.users[user].open_device().await).await;
        }
    }
}
