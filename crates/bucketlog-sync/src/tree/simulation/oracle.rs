//! The texts that must and must not remain, and their paths. It sees only the users' actions and the final directories.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

/// The text of a file, or `None` for a directory, and the mode.
pub(super) type Item = (Option<String>, u32);
/// By relative path.
pub(super) type Listing = BTreeMap<String, Item>;

/// Lists `root` without the staging directories.
pub(super) fn list_tree(root: &Path) -> Listing {
    let (mut listing, mut directories) = (Listing::new(), vec![root.to_owned()]);
    while let Some(directory) = directories.pop() {
        for entry in directory.read_dir().into_iter().flatten().map(Result::unwrap) {
            let (path, metadata) = (entry.path(), entry.metadata().unwrap());
            if !entry.file_name().to_str().unwrap().starts_with('.') {
                let text = metadata.is_file().then(|| read_text(&path, metadata.len()));
                listing
                    .insert(path.strip_prefix(root).unwrap().to_str().unwrap().into(), (text, metadata.mode() & 0o777));
                directories.extend(metadata.is_dir().then_some(path));
            }
        }
    }
    listing
}

fn read_text(path: &Path, length: u64) -> String {
    let mut bytes = vec![0; length as usize];
    File::open(path).unwrap().read_exact_at(&mut bytes, 0).unwrap();
    String::from_utf8(bytes).unwrap()
}

/// Returns the path of which `path` is a conflict copy, or `path` itself.
pub(super) fn remove_conflict_labels(path: &str) -> String {
    path.split_once(" (conflict ").map_or(path, |(original, _)| original).to_owned()
}

pub(super) enum TextEvent {
    Write {
        path: String,
        text: String,
    },
    Removal {
        path: String,
        text: String,
    },
    /// An `rm` of a path that a copy lacks. It is no new removal if a user has already removed or renamed the file.
    Confirmation {
        path: String,
        text: String,
    },
    Rename {
        source: String,
        destination: String,
        text: String,
    },
    Rollback {
        archive: Listing,
        devices: Vec<Listing>,
    },
}

/// Each edit writes a text that no other edit writes.
#[derive(Default)]
pub(super) struct Oracle {
    /// The texts that no user has overwritten or deleted.
    required_texts: BTreeSet<String>,
    /// The pairs of a path and a text that a user has overwritten, deleted or renamed.
    removed_files: BTreeSet<(String, String)>,
    /// How often users have put a text at a path. Another than the first is a new edit.
    creation_counts: BTreeMap<(String, String), usize>,
    /// The paths, without conflict labels, at which users have put each text. The value is true if it must still be there.
    locations: BTreeMap<(String, String), bool>,
}

impl Oracle {
    pub fn record_event(&mut self, event: &TextEvent) {
        match event {
            TextEvent::Write { path, text } => self.record_write(path, text),
            TextEvent::Removal { path, text } => self.record_removal(path, text),
            TextEvent::Rename { source, destination, text } => self.record_rename(source, destination, text),
            TextEvent::Confirmation { path, text } => {
                if !self.removed_files.contains(&(path.clone(), text.clone())) {
                    self.record_event(&TextEvent::Removal { path: path.clone(), text: text.clone() });
                }
            }
            TextEvent::Rollback { archive, devices } => self.record_rollback(archive, devices),
        }
        if let TextEvent::Removal { path, text } | TextEvent::Rename { source: path, text, .. } = event {
            self.locations.insert((remove_conflict_labels(path), text.clone()), false);
        }
        if let TextEvent::Write { path, text } | TextEvent::Rename { destination: path, text, .. } = event {
            self.locations.entry((remove_conflict_labels(path), text.clone())).or_insert(true);
        }
    }

    fn record_write(&mut self, path: &str, text: &str) {
        self.required_texts.insert(text.into());
        self.creation_counts.insert((path.into(), text.into()), 1);
    }

    fn record_removal(&mut self, path: &str, text: &str) {
        self.required_texts.remove(text);
        self.removed_files.insert((path.into(), text.into()));
    }

    fn record_rename(&mut self, source: &str, destination: &str, text: &str) {
        self.removed_files.insert((source.into(), text.into()));
        // A conflict created the file if no user did.
        self.creation_counts.entry((source.into(), text.into())).or_insert(1);
        let file = (destination.to_owned(), text.to_owned());
        let has_existed = self.removed_files.contains(&file);
        *self.creation_counts.entry(file).or_insert(has_existed.into()) += 1;
    }

    /// The import of an older archive is the owner's request to restore its files. It abandons the later entries, so
    /// only the texts in the archive and on the devices remain.
    fn record_rollback(&mut self, archive: &Listing, devices: &[Listing]) {
        let texts = devices.iter().chain([archive]).flat_map(Listing::values).filter_map(|(text, _)| text.as_ref());
        let texts: BTreeSet<&String> = texts.collect();
        self.required_texts.retain(|text| texts.contains(text));
        let locations: BTreeSet<_> = devices.iter().chain([archive]).flat_map(list_locations).collect();
        self.locations.iter_mut().for_each(|(location, is_required)| *is_required &= locations.contains(location));
        // New conflicts reuse the abandoned version numbers in their names.
        self.removed_files.retain(|(path, _)| !path.contains("(conflict"));
        // Each device stores its files again, unless the archive has them.
        for (path, (text, _)) in devices.iter().chain([archive]).flatten() {
            let Some(file) = text.clone().map(|text| (path.clone(), text)) else { continue };
            self.removed_files.remove(&file);
            if archive.get(path).is_none_or(|(archived, _)| archived != text) {
                *self.creation_counts.entry(file).or_insert(1) += 1;
            }
        }
    }

    pub fn check_result(&self, listing: &Listing) -> Result<(), String> {
        let files = listing.iter().filter_map(|(path, (text, _))| Some((path.clone(), text.clone()?)));
        let files: Vec<(String, String)> = files.collect();
        if let Some(text) = self.required_texts.iter().find(|text| !files.iter().any(|file| file.1 == **text)) {
            return Err(format!("lost edit: {text} is not in {files:?}"));
        }
        let locations: BTreeSet<_> = list_locations(listing).collect();
        if let Some(location) = locations.iter().find(|location| !self.locations.contains_key(location)) {
            return Err(format!("wrong path: no user has created {location:?}"));
        }
        if let Some((location, _)) = self.locations.iter().find(|item| *item.1 && !locations.contains(item.0)) {
            return Err(format!("lost edit: {location:?} is not in {files:?}"));
        }
        // Two devices that have moved one text to one path may each move it on to the same conflict copy.
        let count_creations = |(path, text): &(String, String)| -> usize {
            let paths =
                BTreeSet::from([path.as_str(), path.rsplit_once(" (conflict local").map_or(path, |parts| parts.0)]);
            paths.into_iter().filter_map(|path| self.creation_counts.get(&(path.into(), text.clone()))).sum()
        };
        let has_returned = |file: &&_| self.removed_files.contains(*file) && count_creations(file) <= 1;
        files.iter().find(has_returned).map_or(Ok(()), |file| Err(format!("returned file: {file:?}")))
    }
}

fn list_locations(listing: &Listing) -> impl Iterator<Item = (String, String)> {
    listing.iter().filter_map(|(path, (text, _))| Some((remove_conflict_labels(path), text.clone()?)))
}
