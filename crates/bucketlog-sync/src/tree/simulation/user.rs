//! Changes a device's directory at random, and records the changes in the oracle.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Trace;
use super::history::History;
use super::oracle::{Listing, TextEvent, list_tree};

/// A mount point on some devices. Users change only what is below it.
pub(super) const MOUNT_NAME: &str = "m";
/// Few names cause many conflicts, also between files and directories.
const PATHS: [&str; 10] = ["a", "b", "c", "a/a", "a/b", "b/a", "a/a/a", "m/a", "m/b", "m/a/a"];

pub(super) struct Users {
    random: StdRng,
    pub history: History,
    pub trace: Trace,
    write_count: usize,
    /// Those of the action in progress.
    events: Vec<TextEvent>,
}

pub(super) struct ActionSummary {
    pub id: usize,
    /// False if `sync` has nothing to store.
    pub is_edit: bool,
    pub written_path: Option<PathBuf>,
    /// The directory afterwards.
    pub listing: Listing,
}

impl Users {
    pub fn new(random: StdRng) -> Self {
        Self { random, history: History::default(), trace: Trace::default(), write_count: 0, events: Vec::new() }
    }

    pub fn run_action(&mut self, device: usize, root: &Path, time: Duration, may_remove: bool) -> ActionSummary {
        let previous = list_tree(root);
        let is_edit = self.change_directory(device, root, &previous, time, may_remove);
        let (listing, events) = (list_tree(root), std::mem::take(&mut self.events));
        let written_path =
            if let Some(TextEvent::Write { path, .. }) = events.last() { Some(root.join(path)) } else { None };
        let id = self.history.record_action(device, events, [&previous, &listing]);
        ActionSummary { id, is_edit, written_path, listing }
    }

    /// Returns false if the change is no edit for `sync`.
    fn change_directory(
        &mut self,
        device: usize,
        root: &Path,
        listing: &Listing,
        time: Duration,
        may_remove: bool,
    ) -> bool {
        let new_path = *PATHS.choose(&mut self.random).unwrap();
        let existing = listing.iter().filter(|(path, _)| *path != MOUNT_NAME).choose(&mut self.random);
        let set_time = |path: &str| File::open(root.join(path)).unwrap().set_modified(UNIX_EPOCH + time).unwrap();
        match (self.random.random_range(0..12), existing) {
            (0..2, Some((path, _))) if may_remove => {
                self.trace.record_event("delete", device, path);
                self.remove_tree(root, listing, path);
            }
            (2..4, Some((path, _))) if may_remove && !is_within(path, new_path) && !is_within(new_path, path) => {
                self.trace.record_event("rename", device, (path, new_path));
                self.prepare_destination(root, listing, new_path);
                self.remove_tree(root, listing, new_path);
                for (source, text) in list_files(listing, path) {
                    let destination = source.replacen(path, new_path, 1);
                    self.events.push(TextEvent::Rename { source: source.clone(), destination, text: text.clone() });
                }
                fs::rename(root.join(path), root.join(new_path)).unwrap();
            }
            (4, Some((path, (_, mode)))) => {
                self.trace.record_event("chmod", device, path);
                fs::set_permissions(root.join(path), Permissions::from_mode(mode ^ 0o044)).unwrap();
            }
            (5, Some((path, _))) => {
                self.trace.record_event("touch", device, path);
                set_time(path);
                return false;
            }
            (action, existing) => {
                let edited = existing.filter(|(_, (text, _))| action < 8 && text.is_some());
                let path = edited.map_or(new_path, |(path, _)| path);
                if !may_remove && !list_obstacles(listing, path).is_empty() {
                    return false;
                }
                self.write_count += 1;
                // All texts have one length, so that only the time or the contents show an edit.
                let text = format!("{:04}", self.write_count);
                self.trace.record_event("write", device, (path, &text));
                self.prepare_destination(root, listing, path);
                match listing.get(path) {
                    Some((Some(old_text), _)) => self.record_removal(path, old_text),
                    _ => self.remove_tree(root, listing, path),
                }
                self.events.push(TextEvent::Write { path: path.into(), text: text.clone() });
                fs::write(root.join(path), text).unwrap();
                set_time(path);
            }
        }
        true
    }

    /// Makes the parent of `path` a directory.
    fn prepare_destination(&mut self, root: &Path, listing: &Listing, path: &str) {
        for file in list_obstacles(listing, path).into_iter().filter(|obstacle| *obstacle != path) {
            self.remove_tree(root, listing, file);
        }
        fs::create_dir_all(root.join(path).parent().unwrap()).unwrap();
    }

    fn record_removal(&mut self, path: &str, text: &str) {
        self.events.push(TextEvent::Removal { path: path.into(), text: text.into() });
    }

    fn remove_tree(&mut self, root: &Path, listing: &Listing, path: &str) {
        list_files(listing, path).for_each(|(path, text)| self.record_removal(path, text));
        match listing.get(path) {
            Some((Some(_), _)) => fs::remove_file(root.join(path)).unwrap(),
            Some((None, _)) => fs::remove_dir_all(root.join(path)).unwrap(),
            None => {}
        }
    }
}

fn is_within(path: &str, directory: &str) -> bool {
    Path::new(path).starts_with(directory)
}

/// Lists what must be removed before a file can be written at `path`.
fn list_obstacles<'a>(listing: &'a Listing, path: &str) -> Vec<&'a String> {
    let is_obstacle = |other: &String, is_file: bool| is_within(path, other) && is_file != (other == path);
    listing.iter().filter(|(other, (text, _))| is_obstacle(other, text.is_some())).map(|(other, _)| other).collect()
}

/// Lists the path and text of each file at or below `directory`.
pub(super) fn list_files<'a>(listing: &'a Listing, directory: &str) -> impl Iterator<Item = (&'a String, &'a String)> {
    let items = listing.iter().filter(move |(path, _)| is_within(path, directory));
    items.filter_map(|(path, (text, _))| Some((path, text.as_ref()?)))
}
