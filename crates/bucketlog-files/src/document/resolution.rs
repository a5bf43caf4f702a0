//! Finds an editor's file, and its last commit, in the catalog of one bucket. It performs no I/O.

use std::ops::Range;
use std::sync::atomic::Ordering;

use bucketlog_proof::BucketId;
use bucketlog_proof::bucket_index::get_first_index;

use crate::catalog::{Anchor, AppliedEdit, Catalog, PathRemoval};
use crate::queue::{EditorState, Move, QueuedEdit};
use crate::replica::Replica;
use crate::vault::Shared;
use crate::{
    Attachment, ContentId, Location, Presence, Share, Timestamp, VaultPath, Version, VersionState, VersionSummary,
};

/// The [`Location::version`] of a new file in a shared folder whose catalog the editor's process lacks.
pub(super) const UNKNOWN_VERSION: u64 = u64::MAX;
/// The [`PathRemoval::number`] of a shared file whose departure a rollback may hide. No record can show its return.
pub(super) const UNKNOWN_REMOVAL: u64 = 0;
/// The [`PathRemoval::number`] of a stored state whose last flush has found a possible departure. No record has it.
pub(super) const REFUSED_REMOVAL: u64 = u64::MAX;
/// An attachment may lack this many imports of its folder.
const MAX_UNRECORDED_IMPORTS: u32 = 16;

pub(super) struct Resolution {
    /// If its location is in another bucket, that one's catalog continues the resolution.
    pub state: EditorState,
    /// False if a fresh catalog with the history may give another result.
    pub is_exact: bool,
}

/// One resolution of one edit.
struct Resolver<'a> {
    shared: &'a Shared,
    replica: &'a Replica,
    edit: &'a QueuedEdit,
    /// The editor's last commit, if this bucket's edit table has one.
    commit: Option<AppliedEdit>,
}

impl Shared {
    /// Returns the state of an editor that starts now, at a `location` that is as of the last replay if it is in this bucket.
    pub(super) fn open_editor(&self, location: Location, base: Option<ContentId>) -> EditorState {
        let anchor = self.find_anchor(&self.state.read().catalog, &location);
        EditorState { anchor, ..self.create_editor_state(location, base) }
    }

    /// Returns the [`EditorState::anchor`] of `location`, if that is a known version in this bucket.
    fn find_anchor(&self, catalog: &Catalog, location: &Location) -> Option<(BucketId, Option<Anchor>)> {
        let is_known = location.share == self.get_share() && ![0, UNKNOWN_VERSION].contains(&location.version);
        is_known.then(|| (self.bucket, catalog.find_anchor(location)))
    }

    fn create_editor_state(&self, location: Location, base: Option<ContentId>) -> EditorState {
        let (signers, predecessor) = (vec![self.signing_key.public_key()], None);
        EditorState {
            revision: 0,
            location,
            anchor: None,
            own_location: None,
            base,
            is_base_pending: false,
            is_inferred: false,
            saved_index: 0,
            signers,
            predecessor,
            open_time: Timestamp::now(),
            removal: None,
        }
    }

    /// Returns `None` if the vault has no catalog yet, so that the bucket of `path` is unknown.
    pub(super) fn locate_new_file(&self, path: &VaultPath) -> Option<Location> {
        let (replica, share, presence) = (self.state.read(), self.get_share(), Presence::New);
        let version = self.has_verified_catalog().then(|| replica.log_size.saturating_sub(1));
        match replica.catalog.attachments.find_enclosing(path).filter(|_| share.is_none()) {
            Some(attachment) => Some(locate_in_share(attachment, path, UNKNOWN_VERSION)),
            None => {
                let version = version.or(share.map(|_| UNKNOWN_VERSION))?;
                Some(Location { share, path: path.clone(), version, presence })
            }
        }
    }

    /// Returns true if this handle resolves `edit`. That of the vault also resolves the edits of detached folders.
    pub(super) fn is_assigned(&self, edit: &QueuedEdit) -> bool {
        match (self.get_share(), edit.get_share()) {
            (None, Some(id)) => find_attachment(&self.state.read().catalog, id).is_none(),
            (own, share) => own == share,
        }
    }

    /// Returns the path of `location` in this handle's listing, which for the vault includes the shared folders.
    pub(super) fn get_listed_path(&self, edit: &QueuedEdit, location: &Location) -> Option<VaultPath> {
        match (self.get_share(), location.share) {
            (None, Some(id)) => Some(to_vault_path(&self.state.read().catalog, id, edit, location)),
            (own, share) => (own == share).then(|| location.path.clone()),
        }
    }

    /// Follows the file of an `edit` that [is assigned](Self::is_assigned), up to the last replay.
    pub(super) fn resolve_editor(&self, edit: &QueuedEdit, moves: &[Move]) -> Resolution {
        self.resolve_state(edit, moves, false)
    }

    /// Like [`Self::resolve_editor`], after [`crate::Vault::refresh_history`].
    pub(super) fn resolve_fresh_editor(&self, edit: &QueuedEdit, moves: &[Move]) -> Resolution {
        self.resolve_state(edit, moves, true)
    }

    /// Returns the current version's number, if it has the contents that the editor opened, saved last or is removing.
    pub(super) fn find_base(&self, edit: &QueuedEdit, state: &EditorState) -> Option<u64> {
        let (path, replica) = (&state.location.path, self.state.read());
        let (version, node) = replica.catalog.get_current(path)?;
        let (content_id, resolver) = (Some(node.content.compute_id()), Resolver::new(self, &replica, edit, state));
        let is_base = content_id == state.base && !resolver.may_have_untracked_edit(state);
        (is_base || content_id == edit.removed || is_earlier_edit(version, edit)).then_some(version.number)
    }

    /// Returns the number of the current version of `path`, if it is an earlier edit of the editor.
    pub(super) fn find_earlier_edit(&self, edit: &QueuedEdit, path: &VaultPath) -> Option<u64> {
        let replica = self.state.read();
        let (version, _) = replica.catalog.get_current(path)?;
        is_earlier_edit(version, edit).then_some(version.number)
    }

    /// Returns true if an import may have dropped the version of `state`. Without the history, it may err towards true.
    fn is_rolled_back(&self, catalog: &Catalog, state: &EditorState) -> bool {
        let is_replaced = |(bucket, _): &&(BucketId, _)| *bucket != self.bucket;
        state
            .anchor
            .as_ref()
            .filter(is_replaced)
            .is_some_and(|(_, anchor)| *anchor != catalog.find_anchor(&state.location))
    }

    fn has_verified_catalog(&self) -> bool {
        self.has_catalog.load(Ordering::Relaxed) && !self.is_unverified.load(Ordering::Relaxed)
    }

    fn resolve_state(&self, edit: &QueuedEdit, moves: &[Move], is_fresh: bool) -> Resolution {
        let replica = &*self.state.read();
        let Resolution { mut state, is_exact } = self.follow_state(replica, edit, moves, is_fresh);
        if edit.state.as_ref().is_some_and(|stored| self.may_have_lost_departure(stored, &state, moves)) {
            state.removal = Some(create_removal(&state.location, UNKNOWN_REMOVAL));
        }
        if state.anchor.is_none() || edit.state.as_ref().is_none_or(|stored| stored.location != state.location) {
            state.anchor = self.find_anchor(&replica.catalog, &state.location);
        }
        Resolution { state, is_exact }
    }

    /// Returns true if the file of `stored` had left this shared folder, or was leaving it, in a log that an import has
    /// replaced. `resolved` is the result of this log, which may lack that record.
    fn may_have_lost_departure(&self, stored: &EditorState, resolved: &EditorState, moves: &[Move]) -> bool {
        let share = self.get_share();
        if share.is_none() || [stored.location.share, resolved.location.share] != [share; 2] {
            return false;
        }
        let is_replaced = stored.anchor.as_ref().is_some_and(|(bucket, _)| *bucket != self.bucket);
        match stored.removal.as_ref().map(|removal| removal.number) {
            Some(REFUSED_REMOVAL) => is_replaced,
            // The editor's later write has ended any other removal.
            Some(number) if resolved.removal.is_some() => is_replaced || number == UNKNOWN_REMOVAL,
            _ => is_replaced && moves.iter().any(|item| apply_move(item, &stored.location).is_some()),
        }
    }

    fn follow_state(&self, replica: &Replica, edit: &QueuedEdit, moves: &[Move], is_fresh: bool) -> Resolution {
        let (catalog, last_number) = (&replica.catalog, replica.log_size.saturating_sub(1));
        let has_history = self.has_verified_catalog() && replica.has_history;
        let mut state = edit.state.clone().unwrap_or_else(|| self.infer_state(replica, edit));
        let moves = Vec::from_iter(moves.iter().filter(|item| item.source.share == state.location.share));
        if let Some(id) = state.location.share.filter(|_| self.get_share().is_none()) {
            if find_attachment(catalog, id).is_some() {
                return Resolution { state, is_exact: has_history };
            }
            // The edit of a folder that the user has left or deleted stays private, wherever its path leads later.
            let path = to_vault_path(catalog, id, edit, &state.location);
            let moved = find_unverified_destination(&state, moves.iter().copied());
            state.location =
                moved.unwrap_or(Location { share: None, path, version: last_number, presence: Presence::Removed });
            return Resolution { state, is_exact: is_fresh };
        }
        let resolver = Resolver::new(self, replica, edit, &state);
        if let Some(state) = resolver.resolve_unmoved(&state, &moves).filter(|_| self.has_verified_catalog()) {
            return Resolution { state, is_exact: true };
        }
        // Another process has seen more entries, or an import has rolled them back.
        let is_exact = has_history && (is_fresh || state.location.version <= last_number);
        // This log may have another file at that version, whose renames and shares do not apply to the editor's.
        if has_history && self.is_rolled_back(catalog, &state) {
            // In a folder, each removal and overwrite since the editor was opened may still be its file's departure.
            if state.location.share.is_some() {
                let versions = state.location.path.list_ancestors().flat_map(|path| catalog.get_versions(&path));
                // An editor that was opened offline has a version from long before.
                let anchor =
                    state.anchor.as_ref().and_then(|(_, anchor)| anchor.as_ref().filter(|_| state.base.is_some()));
                let start_time = anchor.map_or(state.open_time, |anchor| anchor.get_modified().min(state.open_time));
                let earlier = versions.filter(|version| version.time <= start_time).map(|version| version.number);
                let location = Location { version: earlier.max().unwrap_or(0), ..state.location.clone() };
                // A file that the path has got since then may be unrelated.
                let summaries = catalog.list_summaries(&location.path);
                let first_index = summaries.iter().rposition(|summary| summary.number <= location.version);
                let is_absent = state.base.is_some()
                    && first_index.is_none_or(|index| summaries[index..].iter().any(|summary| summary.node.is_none()));
                let (root, number) =
                    (location.path.clone(), if is_absent { UNKNOWN_REMOVAL } else { location.version + 1 });
                state.own_location = Some(location.clone());
                state.removal = Some(PathRemoval { location, root, number });
            }
            let commit = resolver.commit.filter(|commit| commit.index > state.saved_index);
            state.location.version = commit.map_or(last_number, |commit| commit.sequence);
            state.location.presence = Presence::Removed;
        }
        if state.location.version == UNKNOWN_VERSION {
            state.removal = find_undated_removal(catalog, &state.location);
        }
        state.location.version = match state.location.version {
            UNKNOWN_VERSION => estimate_version(catalog, &state).unwrap_or(last_number),
            version => version.min(last_number),
        };
        Resolution { state: resolver.resolve_moved(state, &moves), is_exact }
    }

    /// Derives the state of an edit without one from its path, at the time of the editor's first edit.
    fn infer_state(&self, replica: &Replica, edit: &QueuedEdit) -> EditorState {
        let (catalog, attachments) = (&replica.catalog, &replica.catalog.attachments);
        let log_size = edit.origin.map_or(0, |(_, size)| if size == 0 { replica.log_size } else { size });
        let version = log_size.saturating_sub(1);
        let is_origin = |attachment: &&Attachment| {
            let access = &attachment.share.access;
            let mut indexes =
                get_first_index(access.bucket_index)..access.bucket_index.saturating_add(MAX_UNRECORDED_IMPORTS);
            edit.path.is_within(&attachment.path)
                && indexes.any(|index| edit.origin.is_some_and(|(id, _)| id == BucketId::derive(&access.owner, index)))
        };
        // A document that was created, rather than opened, has the vault as its origin.
        let was_attached = |attachment: &&Attachment| {
            edit.base.is_none()
                && attachment.number.is_some_and(|number| number < log_size)
                && catalog.get_current(&attachment.path).is_some_and(|(directory, _)| directory.write_number < log_size)
        };
        let opened = attachments.list_shares().chain(attachments.list_former().rev()).find(is_origin);
        let location = match (opened, attachments.find_enclosing(&edit.path).filter(was_attached)) {
            (Some(attachment), _) => locate_in_share(attachment, &edit.path, version),
            (None, Some(attachment)) => locate_in_share(attachment, &edit.path, UNKNOWN_VERSION),
            (None, None) => Location { share: None, path: edit.path.clone(), version, presence: Presence::New },
        };
        let state = self.create_editor_state(location, edit.base);
        EditorState { is_base_pending: edit.base.is_some(), is_inferred: true, open_time: edit.modified, ..state }
    }
}

impl<'a> Resolver<'a> {
    fn new(shared: &'a Shared, replica: &'a Replica, edit: &'a QueuedEdit, state: &EditorState) -> Self {
        let own_key = shared.signing_key.public_key();
        let find_commit = |signer| replica.catalog.edits.get_last_edit(edit.id.bind_signer(signer).editor);
        let commit = state.signers.iter().chain([&own_key]).filter_map(find_commit).max_by_key(|commit| commit.index);
        Self { shared, replica, edit, commit }
    }

    /// Returns the result if the current files determine it.
    fn resolve_unmoved(&self, state: &EditorState, moves: &[&Move]) -> Option<EditorState> {
        let (catalog, mut state) = (&self.replica.catalog, state.clone());
        let stored = Location { presence: Presence::Stored, ..state.location.clone() };
        if moves.iter().any(|item| apply_move(item, &stored).is_some()) {
            return None;
        }
        let current = catalog.get_current(&state.location.path);
        if let Some(commit) = self.commit.filter(|commit| commit.index > state.saved_index) {
            let (version, node) = current.filter(|(version, _)| version.write_number == commit.sequence)?;
            adopt_commit(
                &mut state,
                AppliedEdit { sequence: version.number, ..commit },
                Some(node.content.compute_id()),
            );
            return Some(state);
        }
        // After a rollback, an unrelated file may have the same path and version number.
        if state.location.share.is_some() && self.shared.is_rolled_back(catalog, &state) {
            return None;
        }
        let Location { version, presence, .. } = state.location;
        let is_last = version.saturating_add(1) == self.replica.log_size.max(1)
            && (presence != Presence::Stored || current.is_some());
        let is_unmoved = is_last || version < self.replica.log_size && catalog.is_unmoved(&state.location);
        let needs_history = state.is_inferred || !self.select_untracked_range().is_empty();
        let may_have_base = state.is_base_pending && presence != Presence::Stored && !is_last;
        (is_unmoved && !may_have_base && (self.commit.is_some() || !needs_history)).then_some(state)
    }

    /// Follows the logged events, or else the first of this device's `moves` that has removed the file.
    fn resolve_moved(&self, state: EditorState, moves: &[&Move]) -> EditorState {
        let follow_move = |item: &&Move| {
            let (source, mut state) = (&item.source, state.clone());
            self.follow_events(&mut state, source.version);
            let destination = apply_move(item, &state.location)?;
            if destination.share.is_some() && self.has_possible_substitution(&state) {
                return None;
            }
            let removed = if state.location.presence == Presence::Stored { &state.location.path } else { &source.path };
            let number =
                self.list_summaries(removed).into_iter().find(|summary| summary.number > source.version)?.number;
            // The move may have failed or been rolled back, and another record have removed the file since.
            let is_own_removal = |version: &Version| {
                (version.number, &version.state, version.time) == (number, &VersionState::Removed, item.time)
            };
            let is_moved = self.replica.catalog.get_versions(removed).iter().any(is_own_removal);
            is_moved.then_some(EditorState { location: destination, own_location: None, removal: None, ..state })
        };
        let mut later_moves = moves.iter().filter(|item| item.source.version >= state.location.version);
        let mut state = later_moves.find_map(follow_move).unwrap_or_else(|| {
            let mut state = state.clone();
            self.follow_events(&mut state, u64::MAX);
            state
        });
        // The commit has cancelled an edit, or was saved at the previous path just after a rename.
        if let Some(commit) = self.commit.filter(|commit| commit.index > state.saved_index) {
            (state.saved_index, state.base, state.is_base_pending) = (commit.index, None, false);
        }
        state
    }

    /// Applies the editor's commits and the events of its file, up to the sequence number `end`.
    fn follow_events(&self, state: &mut EditorState, end: u64) {
        let is_own = |share: &Share| self.shared.initial_keyring.is_owner(&share.access.owner);
        let own_share = state.location.share;
        while state.location.share == own_share {
            let mut summaries = self.list_summaries(&state.location.path);
            summaries.retain(|summary| summary.number <= end);
            let Location { version, presence, .. } = state.location;
            let previous = summaries.iter().rfind(|summary| summary.number <= version);
            // An import has rolled the version back, or the catalog lacks the history. In a folder, 0 is before any version.
            if presence == Presence::Stored && version > 0 && previous.is_none_or(|summary| summary.node.is_none()) {
                state.location.presence = Presence::Removed;
            }
            adopt_pending_base(state, &summaries);
            let commit = match self.commit {
                Some(commit) if commit.sequence > end => self.find_earlier_commit(&state.location.path, end),
                commit => commit.or_else(|| self.find_untracked_commit(state, &summaries)),
            };
            if let Some(commit) = commit.filter(|commit| commit.index > state.saved_index)
                && let Some(summary) = summaries.iter().rfind(|summary| summary.number == commit.sequence)
            {
                adopt_commit(state, commit, summary.node.map(|node| node.content_id));
            }
            // A new file follows a missing ancestor from its creation on, unless it has moved before.
            let creation = self.find_ancestor_creation(&state.location, end, is_own);
            let trace_path = |may_enter_share: bool| {
                let is_entered = |share: &Share| may_enter_share && is_own(share);
                self.replica.catalog.trace_path(&state.location, creation.unwrap_or(end), is_entered)
            };
            let (mut location, mut removal) = trace_path(true);
            if location.share != own_share && self.has_possible_substitution(state) {
                (location, removal) = trace_path(false);
            }
            state.removal = removal.filter(|_| own_share.is_some()).or(state.removal.take());
            if let Some(number) = creation.filter(|_| location == state.location) {
                location.version = number;
            }
            let previous = std::mem::replace(&mut state.location, location);
            if previous == state.location {
                break;
            } else if state.own_location.as_ref().is_none_or(|own| own.share != own_share) {
                state.own_location = Some(previous);
            }
        }
    }

    /// Returns true if another file may have taken the path of the editor's. The editor then follows it into no shared folder.
    fn has_possible_substitution(&self, state: &EditorState) -> bool {
        let overwrites = self.replica.catalog.list_file_versions(state.get_own_location()).overwrites;
        overwrites.iter().any(|overwrite| overwrite.is_possible_substitution)
    }

    /// Returns the first sequence number after that of a new file's `location`, up to `end`, that created one of its missing
    /// ancestors. Another device's directory may be unrelated, so it counts only if the user shares it under the same path.
    fn find_ancestor_creation(&self, location: &Location, end: u64, is_own: impl Fn(&Share) -> bool) -> Option<u64> {
        let catalog = &self.replica.catalog;
        let ancestors = location.path.list_ancestors().skip(1).filter(|_| location.presence == Presence::New);
        let histories = Vec::from_iter(ancestors.map(|ancestor| (self.list_summaries(&ancestor), ancestor)));
        let is_shared_in_place = |version: u64| {
            let summaries = histories.iter().flat_map(|(summaries, _)| summaries);
            let removals = summaries.filter(|summary| summary.number > version && summary.node.is_none());
            let end = removals.map(|summary| summary.number).fold(end, u64::min);
            catalog.follow_path_until(&Location { version, ..location.clone() }, end, &is_own).share != location.share
        };
        let find_creation = |(summaries, ancestor): &(Vec<VersionSummary>, VaultPath)| {
            let is_own_write = |number: u64| {
                let mut versions = catalog.get_versions(ancestor).iter();
                versions.any(|version| version.number == number && version.device == self.shared.device)
            };
            let is_creation = |index: &usize| {
                summaries[*index].node.is_some() && (*index == 0 || summaries[index - 1].node.is_none())
            };
            let numbers = (0..summaries.len()).filter(is_creation).map(|index| summaries[index].number);
            let mut numbers = numbers.filter(|number| *number > location.version && *number <= end);
            numbers.find(|number| is_own_write(*number) || is_shared_in_place(*number))
        };
        histories.iter().filter_map(find_creation).min()
    }

    fn list_summaries(&self, path: &VaultPath) -> Vec<VersionSummary> {
        self.replica.catalog.list_summaries(path)
    }

    /// Returns the editor's last write of `path` up to the sequence number `end`. The edit table has only its last commit.
    fn find_earlier_commit(&self, path: &VaultPath, end: u64) -> Option<AppliedEdit> {
        let mut versions = self.replica.catalog.get_versions(path).iter();
        let version = versions.rfind(|version| version.number <= end && is_earlier_edit(version, self.edit))?;
        Some(AppliedEdit { index: version.edit?.index, sequence: version.number })
    }

    /// Looks for the editor's last commit among the `summaries` of its path that the edit table does not cover.
    fn find_untracked_commit(&self, state: &EditorState, summaries: &[VersionSummary]) -> Option<AppliedEdit> {
        let (edit, numbers) = (self.edit, self.select_untracked_range());
        if numbers.is_empty() && !state.is_inferred {
            return None;
        }
        let content_id = edit.get_content_id();
        let get_commit = |version: &Version| {
            let index = match version.edit {
                Some(id) => (id.editor == edit.id.editor).then_some(id.index),
                None => {
                    let is_own_removal = version.state == VersionState::Removed && version.device == self.shared.device;
                    (content_id.is_none() && is_own_removal && version.time >= edit.modified).then_some(edit.id.index)
                }
            };
            Some(AppliedEdit { index: index?, sequence: version.number })
        };
        let is_edit = |summary: &&VersionSummary| {
            summary.node.is_some_and(|node| (Some(node.content_id), node.modified) == (content_id, edit.modified))
        };
        let saved = summaries.iter().find(is_edit).map(|summary| summary.number);
        let versions = self.replica.catalog.get_versions(&state.location.path).iter();
        let commits = versions.filter(|version| numbers.contains(&version.number)).filter_map(get_commit);
        commits
            .chain(saved.map(|sequence| AppliedEdit { index: edit.id.index, sequence }))
            .max_by_key(|item| item.index)
    }

    /// Returns the sequence numbers at which the editor may have a commit although the edit table does not show it.
    fn select_untracked_range(&self) -> Range<u64> {
        let (edit, table_start) = (self.edit, self.replica.catalog.edits.start());
        match edit.origin {
            _ if self.commit.is_some() => 0..0,
            Some((bucket, log_size)) if bucket == self.shared.bucket => log_size..table_start,
            None if edit.contents.is_some() || edit.has_version_2_attempt => 0..u64::MAX,
            _ => 0..table_start,
        }
    }

    /// Returns true if a version that the edit table does not cover, and that follows the base, may be the editor's.
    fn may_have_untracked_edit(&self, state: &EditorState) -> bool {
        let (edit, catalog, path) = (self.edit, &self.replica.catalog, &state.location.path);
        let numbers = self.select_untracked_range();
        if edit.origin.is_none() || edit.id.index <= state.saved_index.saturating_add(1) || numbers.is_empty() {
            return false;
        }
        let versions = catalog.get_versions(path);
        let is_own_version = |version: &Version| match version.edit {
            Some(id) => id.editor == edit.id.editor,
            None => version.state == VersionState::Removed && version.device == self.shared.device,
        };
        // An edit follows its base, and one that equals its base has replaced nothing.
        let differs_from_base = |summary: &VersionSummary| summary.node.map(|node| node.content_id) != state.base;
        let later_summaries = self.list_summaries(path).into_iter().skip_while(differs_from_base);
        // A compaction drops the writers of discarded versions.
        later_summaries
            .filter(differs_from_base)
            .map(|summary| summary.number)
            .filter(|number| numbers.contains(number))
            .any(|number| versions.iter().find(|version| version.number == number).is_none_or(is_own_version))
    }
}

pub(super) fn create_removal(location: &Location, number: u64) -> PathRemoval {
    PathRemoval { location: location.clone(), root: location.path.clone(), number }
}

/// `commit` has written the contents `content_id` at the editor's path, or removed the file.
fn adopt_commit(state: &mut EditorState, commit: AppliedEdit, content_id: Option<ContentId>) {
    (state.saved_index, state.base, state.is_base_pending) = (commit.index, content_id, false);
    state.location.version = commit.sequence;
    state.removal.take_if(|_| content_id.is_some());
    state.own_location.take_if(|_| content_id.is_some());
    state.location.presence = if content_id.is_some() { Presence::Stored } else { Presence::New };
}

/// Continues at the version among the `summaries` of the editor's path that has the contents that it opened.
fn adopt_pending_base(state: &mut EditorState, summaries: &[VersionSummary]) {
    if !state.is_base_pending || state.location.presence == Presence::Stored {
        return;
    }
    let bases = summaries.iter().filter(|summary| summary.node.map(|node| node.content_id) == state.base);
    let (numbers, version) = (bases.map(|summary| summary.number), state.location.version);
    let earlier = numbers.clone().rfind(|number| state.is_inferred && *number <= version);
    if let Some(version) = earlier.or_else(|| numbers.clone().find(|number| *number >= version)) {
        (state.location.version, state.location.presence, state.is_base_pending) = (version, Presence::Stored, false);
        (state.own_location, state.removal) = (None, None);
    }
}

/// Returns a [`Location::version`] at which the ancestors of a new file were as at the editor's `open_time`, if one of them
/// has a version.
fn estimate_version(catalog: &Catalog, state: &EditorState) -> Option<u64> {
    let ancestors = Vec::from_iter(state.location.path.list_ancestors().skip(1));
    let versions = || ancestors.iter().flat_map(|path| catalog.get_versions(path));
    // A time in the future is from a wrong clock.
    let later_times = state.open_time..=Timestamp::now();
    let later = versions().filter(|version| later_times.contains(&version.time)).map(|version| version.number).min();
    let earlier = versions().map(|version| version.number).filter(|number| later.is_none_or(|later| *number < later));
    earlier.max().or_else(|| later?.checked_sub(1))
}

/// Returns the removal of a new file's missing ancestor, if a compaction has dropped the time that [`estimate_version`] needs.
fn find_undated_removal(catalog: &Catalog, location: &Location) -> Option<PathRemoval> {
    location.path.list_ancestors().skip(1).find_map(|root| {
        let number = catalog.list_summaries(&root).pop().filter(|summary| summary.node.is_none())?.number;
        let is_dated = catalog.get_versions(&root).iter().any(|version| version.number == number);
        (!is_dated).then(|| PathRemoval { location: location.clone(), root, number })
    })
}

/// Returns where the first of `moves` has copied the file of `state`, for a folder whose log cannot show the removal. A
/// move into another folder counts only if it is known to be saved.
pub(super) fn find_unverified_destination<'a>(
    state: &EditorState,
    moves: impl IntoIterator<Item = &'a Move>,
) -> Option<Location> {
    let mut moves = moves.into_iter().filter(|item| item.is_saved || item.destination.share.is_none());
    moves.find_map(|item| match state.location.version {
        UNKNOWN_VERSION if item.time >= state.open_time => {
            apply_move(item, &Location { version: 0, ..state.location.clone() })
        }
        _ => apply_move(item, &state.location),
    })
}

/// Returns where `item` has copied the file of `location`, if that was in its tree.
fn apply_move(Move { source, destination, .. }: &Move, location: &Location) -> Option<Location> {
    let is_included = match location.presence {
        Presence::Stored => true,
        Presence::New => location.path != source.path,
        Presence::Removed => false,
    };
    let precedes_move = location.share == source.share && location.version <= source.version;
    if !is_included || !precedes_move || !location.path.is_within(&source.path) {
        return None;
    }
    let path = location.path.rebase(&source.path, &destination.path).ok()?;
    Some(Location { path, presence: location.presence, ..destination.clone() })
}

fn is_earlier_edit(version: &Version, edit: &QueuedEdit) -> bool {
    version.edit.is_some_and(|id| id.editor == edit.id.editor && id.index < edit.id.index)
}

fn locate_in_share(attachment: &Attachment, path: &VaultPath, version: u64) -> Location {
    let share = Some(attachment.share.get_id());
    Location { share, path: path.strip_prefix(&attachment.path), version, presence: Presence::New }
}

fn find_attachment(catalog: &Catalog, id: BucketId) -> Option<&Attachment> {
    catalog.attachments.get_share(&id).filter(|attachment| attachment.number.is_some())
}

/// Returns the path of a `location` in the folder `id` below that folder's latest path.
fn to_vault_path(catalog: &Catalog, id: BucketId, edit: &QueuedEdit, location: &Location) -> VaultPath {
    let find_former = || catalog.attachments.list_former().rfind(|former| former.share.get_id() == id);
    let attachment = find_attachment(catalog, id).or_else(find_former);
    attachment.map_or_else(|| edit.path.clone(), |attachment| location.path.add_prefix(&attachment.path))
}
