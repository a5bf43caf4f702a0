//! Random edits of two devices, under renames, sharing, collections, key changes, restarts and lost replies.
//!
//! Each file has at most one editor, so no conflict arises. After each flush every file has its last text, and the member
//! has exactly the shared files. `EDIT_MODEL_SEEDS=START..END` selects other seeds.

use std::collections::{BTreeMap, BTreeSet};

use bucketlog_vault::files::{Document, GarbageOptions, SaveState, VaultPath};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::identity::{create_devices, flush_all, flush_without_reply, refresh_all};
use crate::shares::interleave;
use crate::support::parse_path;
use crate::users::{User, UserDevice};

const STEP_COUNT: usize = 80;
const FILE_NAMES: [&str; 2] = ["f", "g"];
const DIRECTORY_NAMES: [&str; 4] = ["A", "B", "C", "D"];

struct File {
    /// Empty for the root.
    directory: &'static str,
    name: &'static str,
    /// `None` if the bucket lacks the file.
    saved_text: Option<String>,
    editor: Option<Editor>,
}

struct Editor {
    device: usize,
    /// `None` after a restart.
    document: Option<Document>,
    /// The text of the unsaved edit, or `None` for an unsaved removal.
    queued_text: Option<Option<String>>,
    /// True if the file has moved since the editor's last flush. A collection may drop that link.
    has_moved: bool,
    /// True if it starts a new file, which the rename of a file with a queued removal at that path does not move.
    is_new: bool,
}

struct Model {
    random: StdRng,
    owner: User,
    devices: Vec<UserDevice>,
    member: UserDevice,
    files: Vec<File>,
    /// The member's path of each directory, if it is shared.
    directories: BTreeMap<&'static str, Option<String>>,
    text_count: usize,
}

impl File {
    fn get_path(&self) -> String {
        format!("{}/{}", self.directory, self.name).trim_start_matches('/').to_owned()
    }

    fn has_queued_edit(&self) -> bool {
        self.editor.as_ref().is_some_and(|editor| editor.queued_text.is_some())
    }

    fn is_edited_on(&self, device: usize) -> bool {
        self.editor.as_ref().is_some_and(|editor| editor.device == device)
    }
}

impl Model {
    fn generate_text(&mut self) -> String {
        self.text_count += 1;
        format!("text {}", self.text_count)
    }

    fn select_file(&mut self, is_match: impl Fn(&File) -> bool) -> Option<usize> {
        (0..self.files.len()).filter(|index| is_match(&self.files[*index])).choose(&mut self.random)
    }

    /// Returns a file in an existing directory or the root, at a path that no other has.
    fn generate_file(&mut self) -> Option<File> {
        let directory = self.directories.keys().copied().chain([""]).choose(&mut self.random)?;
        let file = File { directory, name: FILE_NAMES.choose(&mut self.random)?, saved_text: None, editor: None };
        self.files.iter().all(|other| other.get_path() != file.get_path()).then_some(file)
    }

    fn select_free_directory(&mut self) -> Option<&'static str> {
        DIRECTORY_NAMES.into_iter().filter(|name| !self.directories.contains_key(name)).choose(&mut self.random)
    }

    fn get_share(&self, directory: &str) -> Option<&String> {
        self.directories.get(directory)?.as_ref()
    }

    /// Returns `None` if the selected operation does not apply.
    async fn run_step(&mut self) -> Option<()> {
        let device = self.random.random_range(0..2);
        match self.random.random_range(0..22) {
            0 | 1 => {
                let name = self.select_free_directory()?;
                println!("{device} creates {name}");
                self.devices[device].create_directory(&parse_path(name)).await.unwrap();
                self.directories.insert(name, None);
            }
            2..5 => self.write_file(device).await?,
            5..8 => self.open_document(device).await?,
            8..12 => self.edit_document().await?,
            12 | 13 => self.flush_device(device).await,
            14..17 => self.rename_file(device).await?,
            17 | 18 => self.rename_directory(device).await?,
            19 => {
                let private = self.directories.iter().filter(|(_, share)| share.is_none());
                let (name, member_path) = (*private.choose(&mut self.random)?.0, self.generate_text());
                println!("{device} shares {name}");
                self.devices[device].share_with(name, &self.member, &member_path).await;
                self.directories.insert(name, Some(member_path));
            }
            20 => {
                if self.files.iter().filter_map(|file| file.editor.as_ref()).any(|editor| editor.has_moved) {
                    return None;
                }
                println!("{device} collects");
                let options = GarbageOptions { keep_count: Some(0), ..Default::default() };
                self.devices[device].collect_garbage(&options).await.unwrap();
            }
            _ => self.restart_device(device).await,
        }
        Some(())
    }

    /// Stores a new file, or replaces one without a queued edit and closes its editor.
    async fn write_file(&mut self, device: usize) -> Option<()> {
        if let Some(file) = self.generate_file() {
            self.files.push(file);
        }
        let (index, text) = (self.files.iter().rposition(|file| !file.has_queued_edit())?, self.generate_text());
        let file = &mut self.files[index];
        println!("{device} writes {text} to {}", file.get_path());
        self.devices[device].write_text(&file.get_path(), &text).await;
        (file.saved_text, file.editor) = (Some(text), None);
        Some(())
    }

    /// Opens a new file, a saved one, or one with an edit that this device has queued.
    async fn open_document(&mut self, device: usize) -> Option<()> {
        // An edit whose reply was lost is still queued, and hides later versions from its device.
        if self.list_unsaved(device).await != self.list_queued(device) {
            self.flush_device(device).await;
        }
        if let Some(file) = self.generate_file().filter(|_| self.random.random_bool(0.3)) {
            println!("{device} creates a document {}", file.get_path());
            let document = Some(self.devices[device].create_document(&parse_path(&file.get_path())));
            let editor = Some(Editor { device, document, queued_text: None, has_moved: false, is_new: true });
            self.files.push(File { editor, ..file });
            return Some(());
        }
        let index = self.select_file(|file| !file.has_queued_edit() || file.is_edited_on(device))?;
        let file = &mut self.files[index];
        println!("{device} opens {}", file.get_path());
        let document = self.devices[device].open_document(&parse_path(&file.get_path())).await.unwrap();
        let previous = file.editor.take().map(|old| (old.queued_text, old.has_moved, old.is_new));
        let (queued_text, has_moved, is_new) = previous.unwrap_or_default();
        let is_new = is_new || queued_text == Some(None);
        let expected = queued_text.as_ref().unwrap_or(&file.saved_text);
        assert_eq!(document.contents().map(|contents| str::from_utf8(contents).unwrap()), expected.as_deref());
        file.editor = Some(Editor { device, document: Some(document), queued_text, has_moved, is_new });
        Some(())
    }

    async fn edit_document(&mut self) -> Option<()> {
        let index = self.select_file(|file| file.editor.as_ref().is_some_and(|editor| editor.document.is_some()))?;
        let text = Some(self.generate_text()).filter(|_| self.random.random_bool(0.9));
        println!("the editor of {} queues {text:?}", self.files[index].get_path());
        let editor = self.files[index].editor.as_mut()?;
        match text.clone() {
            Some(text) => editor.document.as_mut()?.queue_contents(text).await.unwrap(),
            None => editor.document.as_mut()?.queue_removal().await.unwrap(),
        }
        editor.queued_text = Some(text);
        Some(())
    }

    async fn flush_device(&mut self, device: usize) {
        let has_reply = self.random.random_bool(0.6) || self.list_unsaved(device).await != self.list_queued(device);
        println!("{device} flushes, has_reply {has_reply}");
        match has_reply {
            true => flush_all(&self.devices[device]).await,
            false => flush_without_reply(&self.devices[device]).await,
        }
        for file in &mut self.files {
            if let Some(editor) = file.editor.as_mut().filter(|editor| editor.device == device)
                && let Some(text) = editor.queued_text.take()
            {
                (file.saved_text, editor.has_moved, editor.is_new) = (text, false, false);
            }
        }
        self.check_files(&self.devices[1 - device]).await;
    }

    /// Only the editor's own device moves a file to another bucket.
    async fn rename_file(&mut self, device: usize) -> Option<()> {
        let is_movable =
            |file: &File| file.saved_text.is_some() && !file.editor.as_ref().is_some_and(|editor| editor.is_new);
        let (target, index) = (self.generate_file()?, self.select_file(is_movable)?);
        let file = &self.files[index];
        let is_across = self.get_share(file.directory) != self.get_share(target.directory);
        let device = file.editor.as_ref().filter(|_| is_across).map_or(device, |editor| editor.device);
        self.complete_flush(device).await;
        let file = Some(&mut self.files[index]).filter(|file| file.saved_text.is_some())?;
        println!("{device} renames {} to {}", file.get_path(), target.get_path());
        assert_eq!(self.devices[device].rename_path(&file.get_path(), &target.get_path()).await.kept, []);
        (file.directory, file.name) = (target.directory, target.name);
        file.editor.iter_mut().for_each(|editor| editor.has_moved = true);
        Some(())
    }

    async fn rename_directory(&mut self, device: usize) -> Option<()> {
        let (target, source) = (self.select_free_directory()?, *self.directories.keys().choose(&mut self.random)?);
        self.complete_flush(device).await;
        println!("{device} renames {source} to {target}");
        self.devices[device].rename_path(source, target).await;
        let share = self.directories.remove(source)?;
        self.directories.insert(target, share);
        for file in self.files.iter_mut().filter(|file| file.directory == source) {
            file.directory = target;
            file.editor.iter_mut().for_each(|editor| editor.has_moved = true);
        }
        Some(())
    }

    /// Takes an open file out of its shared folder without a link, possibly while its edit is in flight. No version in the
    /// folder may then have that edit or the next one, which must stay queued.
    async fn withdraw_file(&mut self) -> Option<()> {
        let is_open = |file: &File| file.editor.as_ref().is_some_and(|editor| editor.document.is_some());
        let shared_names = Vec::from_iter(self.directories.iter().filter(|item| item.1.is_some()).map(|item| *item.0));
        let index = self.select_file(|file| is_open(file) && shared_names.contains(&file.directory))?;
        let device = self.files[index].editor.as_ref()?.device;
        for device in [0, 1] {
            self.complete_flush(device).await;
            flush_all(&self.devices[device]).await;
        }
        self.files[index].saved_text.as_ref()?;
        let (file, mover) = (self.files.remove(index), self.random.random_range(0..2));
        let (path, is_in_flight) = (parse_path(&file.get_path()), mover != device && self.random.random_bool(0.5));
        let (mut document, process) = (file.editor?.document?, &self.devices[device]);
        println!("{mover} withdraws {path}, is_in_flight {is_in_flight}");
        let remove_file = async { self.devices[mover].remove_tree(&path).await.unwrap() };
        if is_in_flight {
            document.queue_contents("secret in flight").await.unwrap();
            interleave(process, 0, process.flush_queue(), remove_file).await.1.unwrap();
        } else {
            remove_file.await;
        }
        document.queue_contents("secret").await.unwrap();
        let error = process.flush_queue().await.unwrap().pop().unwrap().result.unwrap_err();
        assert!(error.to_string().contains("out of its shared folder"), "{error}");
        assert_eq!(process.open_document(&path).await.unwrap().contents().unwrap(), "secret");
        process.discard_queued_edits(&path).await.unwrap();
        let history = self.member.list_history(&VaultPath::default()).await.unwrap().into_result().unwrap();
        let sizes = history.iter().filter_map(|(_, version)| Some(version.node()?.size() as usize));
        assert!(sizes.into_iter().all(|size| size != "secret in flight".len()), "the member has the edit");
        self.check_files(process).await;
        Some(())
    }

    /// A rename may save its device's edits, so the model does that first.
    async fn complete_flush(&mut self, device: usize) {
        if !self.list_queued(device).is_empty() {
            self.flush_device(device).await;
        }
    }

    async fn restart_device(&mut self, device: usize) {
        let (home, changes_key) = (self.devices.remove(device).device.home, self.random.random_bool(0.5));
        println!("{device} restarts, changes_key {changes_key}");
        let process = match changes_key {
            true => self.owner.enroll_device(home).await,
            false => self.owner.open_device_with(&self.owner.bucket.phrase, home).await,
        };
        self.devices.insert(device, process);
        // The other documents stay open in the previous process.
        for editor in self.files.iter_mut().filter_map(|file| file.editor.as_mut()) {
            if editor.device == device && self.random.random_bool(0.5) {
                editor.document = None;
            }
        }
    }

    fn list_queued(&self, device: usize) -> BTreeSet<String> {
        self.files
            .iter()
            .filter(|file| file.is_edited_on(device) && file.has_queued_edit())
            .map(File::get_path)
            .collect()
    }

    /// Returns the paths that the listing of `device` has as unsaved, which must include those of the model.
    async fn list_unsaved(&self, device: usize) -> BTreeSet<String> {
        let process = &self.devices[device];
        // Without the history, a listing may lack a rename that precedes the latest snapshot.
        process.list_history(&VaultPath::default()).await.unwrap().into_result().unwrap();
        refresh_all(process).await;
        let states = process.list_document_states(&VaultPath::default()).await.unwrap().into_iter();
        let unsaved = states.filter(|(_, (_, state))| *state != SaveState::Saved).map(|(path, _)| path.to_string());
        let (unsaved, queued) = (BTreeSet::from_iter(unsaved), self.list_queued(device));
        assert!(unsaved.is_superset(&queued), "the listing has {unsaved:?} as unsaved, expected {queued:?}");
        unsaved
    }

    async fn check_files(&self, device: &UserDevice) {
        let (mut expected, mut shared) = (BTreeSet::new(), BTreeSet::new());
        for (file, text) in self.files.iter().filter_map(|file| Some((file, file.saved_text.as_ref()?))) {
            expected.insert(format!("{}={text}", file.get_path()));
            shared.extend(self.get_share(file.directory).map(|root| format!("{root}/{}={text}", file.name)));
        }
        assert_eq!(BTreeSet::from_iter(self.member.read_files().await), shared, "the member's files differ");
        assert_eq!(BTreeSet::from_iter(device.read_files().await), expected, "the owner's files differ");
    }
}

#[tokio::test(start_paused = true)]
async fn each_edit_is_saved_once_in_its_own_file() {
    run_seeds(false).await;
}

#[tokio::test(start_paused = true)]
async fn no_edit_reaches_a_shared_folder_that_its_file_has_left() {
    run_seeds(true).await;
}

async fn run_seeds(withdraws_files: bool) {
    let seeds = std::env::var("EDIT_MODEL_SEEDS").unwrap_or("0..8".into());
    let (start, end) = seeds.split_once("..").unwrap();
    for seed in start.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let ((owner, devices, member), random) = (create_devices().await, StdRng::seed_from_u64(seed));
        let (files, directories, text_count) = Default::default();
        let mut model = Model { random, owner, devices: devices.into(), member, files, directories, text_count };
        for step_index in 0..STEP_COUNT {
            Box::pin(model.run_step()).await;
            if withdraws_files && step_index % 8 == 7 {
                Box::pin(model.withdraw_file()).await;
            }
        }
        for device in [0, 0, 1, 1] {
            model.flush_device(device).await;
        }
        model.check_files(&model.owner.open_device().await).await;
    }
}
