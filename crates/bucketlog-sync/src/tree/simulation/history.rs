//! The users' actions in their causal order, and the type, text and mode that each path must end with.
//!
//! An action precedes another if the same device made both, or if complete passes carried it to the other device first.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;
use std::path::Path;

use itertools::Itertools;

use super::oracle::{Item, Listing, Oracle, TextEvent, remove_conflict_labels};
use super::world::DEVICE_COUNT;

/// The [`Action::device`] of an `rm`, and of the contents of an imported archive.
pub(super) const BUCKET: usize = DEVICE_COUNT;

type ActionIds = BTreeSet<usize>;

#[derive(Default)]
pub(super) struct History {
    /// The index is the action's ID.
    actions: Vec<Action>,
    /// By device, the actions that its directory certainly reflects. The last set is the bucket's.
    known_ids: [ActionIds; DEVICE_COUNT + 1],
}

#[derive(Default)]
struct Action {
    device: usize,
    predecessors: ActionIds,
    events: Vec<TextEvent>,
    /// The item before and after the action, of each changed path and of its ancestors.
    changes: BTreeMap<String, [Option<Item>; 2]>,
    /// Includes the paths whose type has changed.
    removed_paths: BTreeSet<String>,
}

/// What a pass must exchange in order to be complete.
pub(super) struct PassStart {
    action_count: usize,
    stored_ids: ActionIds,
}

impl History {
    /// Returns the action's ID.
    pub fn record_action(&mut self, device: usize, events: Vec<TextEvent>, listings: [&Listing; 2]) -> usize {
        let paths = listings.into_iter().flat_map(Listing::keys);
        let changed = paths.filter(|path| listings[0].get(*path) != listings[1].get(*path));
        let paths = changed.flat_map(|path| Path::new(path).ancestors()).map(|path| path.to_str().unwrap());
        let to_change = |path: &str| (path.to_owned(), listings.map(|listing| listing.get(path).cloned()));
        let changes = paths.filter(|path| !path.is_empty()).map(to_change).collect();
        let is_removed = |(path, item): &(&String, &Item)| listings[1].get(*path).map(is_file) != Some(is_file(item));
        let removed_paths = listings[0].iter().filter(is_removed).map(|(path, _)| path.clone()).collect();
        let predecessors = self.known_ids[device].clone();
        self.actions.push(Action { device, predecessors, events, changes, removed_paths });
        self.known_ids[device].insert(self.actions.len() - 1);
        self.actions.len() - 1
    }

    /// After a power loss, the action has never happened.
    pub fn revert_action(&mut self, id: usize) {
        self.actions[id] = Action { device: self.actions[id].device, ..Action::default() };
    }

    pub fn count_actions(&self) -> usize {
        self.actions.len()
    }

    pub fn start_pass(&self) -> PassStart {
        PassStart { action_count: self.actions.len(), stored_ids: self.known_ids[BUCKET].clone() }
    }

    /// Records a `sync` that skipped nothing. A continuous one may have postponed a download.
    pub fn complete_pass(&mut self, device: usize, start: PassStart, is_continuous: bool) {
        if self.actions[start.action_count..].iter().all(|action| action.device != device) {
            let own_ids = self.list_unstored_ids(device);
            self.known_ids[BUCKET].extend(&own_ids);
            self.known_ids[device].extend(start.stored_ids.into_iter().chain(own_ids).filter(|_| !is_continuous));
        }
    }

    /// A copy has no bases until its first pass, so its unstored actions are concurrent with all others.
    pub fn remove_bases(&mut self, device: usize) {
        self.known_ids[device].clear();
        self.list_unstored_ids(device).into_iter().for_each(|id| self.actions[id].predecessors.clear());
    }

    /// After the import of an older archive, it and each directory count as concurrent changes of all their paths.
    /// `action_count` actions precede the archive.
    pub fn record_rollback(&mut self, archive: Listing, action_count: usize, devices: Vec<Listing>) {
        // A device whose removal of a path is not stored keeps its base. If its user creates the path again, the device
        // has changed nothing, and a removal in the archive applies.
        let archived_removals = self.actions[..action_count].iter().flat_map(|action| &action.removed_paths);
        let has_base = |path: &&String| (0..DEVICE_COUNT).any(|device| self.has_removed(device, path));
        let earlier_paths = archived_removals.filter(has_base).cloned().collect_vec();
        self.actions.iter_mut().for_each(|action| action.changes.clear());
        self.known_ids = Default::default();
        let paths: BTreeSet<&String> =
            devices.iter().chain([&archive]).flat_map(Listing::keys).chain(&earlier_paths).collect();
        for (device, listing) in devices.iter().chain([&archive]).enumerate() {
            let changes = paths.iter().map(|path| ((*path).clone(), [None, listing.get(*path).cloned()])).collect();
            self.actions.push(Action { device, changes, ..Action::default() });
        }
        self.known_ids[BUCKET].insert(self.actions.len() - 1);
        self.actions.last_mut().unwrap().events.push(TextEvent::Rollback { archive, devices });
    }

    /// Returns true if the user of `device` has removed or replaced `path` since its last complete pass.
    pub fn has_removed(&self, device: usize, path: &str) -> bool {
        self.list_unstored_ids(device).into_iter().any(|id| self.actions[id].removed_paths.contains(path))
    }

    /// Returns true if the user of `device` has renamed a file to `path` since its last complete pass.
    pub fn has_renamed_to(&self, device: usize, path: &str) -> bool {
        let mut events = self.list_unstored_ids(device).into_iter().flat_map(|id| &self.actions[id].events);
        events.any(|event| matches!(event, TextEvent::Rename { destination, .. } if destination == path))
    }

    fn build_oracle(&self) -> Oracle {
        let mut oracle = Oracle::default();
        self.actions.iter().flat_map(|action| &action.events).for_each(|event| oracle.record_event(event));
        oracle
    }

    pub fn check_result(&self, listing: &Listing) -> Result<(), String> {
        self.build_oracle().check_result(listing)?;
        let changed_paths = self.actions.iter().flat_map(|action| action.changes.keys());
        for path in changed_paths.chain(listing.keys()).collect::<BTreeSet<_>>() {
            let (original, actual) = (remove_conflict_labels(path), listing.get(path));
            let changes: Vec<Change<'_>> = if *path == original {
                let ids = self.actions.iter().positions(|action| action.changes.contains_key(path)).collect_vec();
                let actions = self.find_concurrent_suffix(&ids).iter().map(|id| &self.actions[*id]);
                actions.map(|action| (action.device, &action.changes[path])).collect()
            } else {
                let changes = self.actions.iter().flat_map(|action| action.changes.iter().zip(repeat(action.device)));
                let changes = changes.filter(|((path, _), _)| remove_conflict_labels(path) == original);
                changes.map(|((_, items), device)| (device, items)).collect()
            };
            if !(has_known_mode(&changes, actual) && (*path != original || is_valid_merge(&changes, actual))) {
                return Err(format!("wrong item: {path} is {actual:?} after the changes {changes:?}"));
            }
        }
        Ok(())
    }

    /// Returns the shortest suffix of `ids` whose actions all follow all of the others.
    fn find_concurrent_suffix<'a>(&self, ids: &'a [usize]) -> &'a [usize] {
        let is_ordered = |(earlier, later): (&usize, &usize)| self.actions[*later].predecessors.contains(earlier);
        let is_start = |index: &usize| ids[..*index].iter().cartesian_product(&ids[*index..]).all(is_ordered);
        &ids[(0..ids.len()).rfind(is_start).unwrap_or(0)..]
    }

    fn list_unstored_ids(&self, device: usize) -> Vec<usize> {
        let ids = self.actions.iter().positions(|action| action.device == device);
        ids.filter(|id| !self.known_ids[BUCKET].contains(id)).collect()
    }
}

/// A device, and an item before and after its action.
type Change<'a> = (usize, &'a [Option<Item>; 2]);

fn is_file((text, _): &Item) -> bool {
    text.is_some()
}

/// Returns false if `actual` has a type and mode that none of the `changes` has.
fn has_known_mode(changes: &[Change<'_>], actual: Option<&Item>) -> bool {
    let mut items = changes.iter().flat_map(|(_, items)| items.iter().flatten());
    actual.is_none_or(|actual| items.any(|item| is_file(item) == is_file(actual) && item.1 == actual.1))
}

/// A single change must be the result. Among several, so must a text or a mode that only one device has changed, unless
/// the path was also created or removed.
fn is_valid_merge(changes: &[Change<'_>], actual: Option<&Item>) -> bool {
    if let [(_, [_, expected])] = changes {
        return actual == expected.as_ref();
    }
    let edits = changes.iter().map(|(device, [before, after])| {
        let (before, after) = (before.as_ref()?, after.as_ref()?);
        (is_file(before) == is_file(after)).then_some((device, before, after))
    });
    let Some(edits) = edits.collect::<Option<Vec<_>>>() else {
        let is_removal = |(_, [before, after]): &Change<'_>| {
            after.as_ref().is_none_or(|after| before.as_ref().is_some_and(|before| is_file(before) != is_file(after)))
        };
        return actual.is_some() || changes.iter().any(is_removal);
    };
    let Some(actual) = actual else { return false };
    let writes = edits.iter().filter(|(_, before, after)| before.0 != after.0).collect_vec();
    let mode_changes = edits.iter().filter(|(_, before, after)| before.1 != after.1).collect_vec();
    let [last_write, last_mode_change] = [writes, mode_changes]
        .map(|list| list.iter().map(|edit| edit.0).all_equal().then(|| list.last().unwrap_or(&&edits[0]).2));
    last_write.is_none_or(|item| item.0 == actual.0 && last_mode_change.is_none_or(|item| item.1 == actual.1))
}
