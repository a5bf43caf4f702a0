//! Combines the reports of the buckets of one transfer.

use bucketlog_files::Mount;

use crate::{GetReport, PutReport, Skipped, SyncReport};

/// The result of one kind of transfer.
pub(super) trait Report: Clone {
    fn get_skipped(&mut self) -> &mut Vec<Skipped>;

    /// Makes the paths and versions those of the namespace.
    fn translate(self, mount: &Mount) -> Self;

    /// Adds the translated report of a shared folder.
    fn add_share(&mut self, other: Self);

    /// Adds the changes of an `earlier` transfer of the same tree.
    fn add_earlier(&mut self, earlier: Self);
}

impl Report for PutReport {
    fn get_skipped(&mut self) -> &mut Vec<Skipped> {
        &mut self.skipped
    }

    fn translate(self, mount: &Mount) -> Self {
        let conflicts = self.conflicts.iter().map(|conflict| mount.to_outer_conflict(conflict)).collect();
        let version = self.version.map(|number| mount.to_outer_number(number));
        Self { path: mount.to_outer_path(&self.path), version, conflicts, ..self }
    }

    fn add_share(&mut self, other: Self) {
        self.version = self.version.or(other.version);
        self.file_count += other.file_count;
        self.byte_count += other.byte_count;
        self.uploaded_bytes += other.uploaded_bytes;
        self.changed_count += other.changed_count;
        self.removed_count += other.removed_count;
        self.unseen_count += other.unseen_count;
        self.conflicts.extend(other.conflicts);
    }

    fn add_earlier(&mut self, earlier: Self) {
        self.add_share(Self { file_count: 0, byte_count: 0, unseen_count: 0, ..earlier });
    }
}

impl Report for GetReport {
    fn get_skipped(&mut self) -> &mut Vec<Skipped> {
        &mut self.skipped
    }

    fn translate(self, _: &Mount) -> Self {
        self
    }

    fn add_share(&mut self, other: Self) {
        self.file_count += other.file_count;
        self.byte_count += other.byte_count;
        self.copies.extend(other.copies);
        self.kept.extend(other.kept);
    }

    fn add_earlier(&mut self, earlier: Self) {
        self.add_share(Self { file_count: 0, byte_count: 0, ..earlier });
    }
}

impl Report for SyncReport {
    fn get_skipped(&mut self) -> &mut Vec<Skipped> {
        &mut self.skipped
    }

    fn translate(mut self, mount: &Mount) -> Self {
        let lists = [&mut self.uploaded, &mut self.removed_remotely, &mut self.downloaded, &mut self.removed_locally];
        lists.into_iter().flatten().for_each(|path| *path = mount.to_outer_path(path));
        self.conflicts.iter_mut().for_each(|conflict| *conflict = mount.to_outer_conflict(conflict));
        self
    }

    fn add_share(&mut self, other: Self) {
        self.uploaded.extend(other.uploaded);
        self.removed_remotely.extend(other.removed_remotely);
        self.downloaded.extend(other.downloaded);
        self.removed_locally.extend(other.removed_locally);
        self.conflicts.extend(other.conflicts);
        self.kept.extend(other.kept);
    }

    fn add_earlier(&mut self, earlier: Self) {
        self.add_share(earlier);
        for paths in [&mut self.uploaded, &mut self.removed_remotely, &mut self.downloaded, &mut self.removed_locally] {
            paths.sort();
            paths.dedup();
        }
    }
}
