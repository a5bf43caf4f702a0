//! Ignore rules, in the syntax of gitignore(5).
//!
//! A directory may have several versions of its rules: the local file, its conflict copies, and the stored files that
//! are not downloaded yet. A path is ignored if any of them ignores it.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{File, Metadata};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use bucketlog_files::VaultPath;
use ignore::gitignore::{Gitignore, GitignoreBuilder};

use super::displace::KEPT_DIRECTORY_NAME;
use super::{PathMapping, SkipReason, is_temporary_name, wait_for_writes};

/// Its rules apply to its directory and all below, and override those of outer directories.
pub(crate) const IGNORE_FILE_NAME: &str = ".bucketlogignore";
pub(crate) const MAX_IGNORE_FILE_BYTES: u64 = 1 << 20;
/// The longest expected pause between two steps of one save of an ignore file.
pub(crate) const MAX_SAVE_TIME: Duration = Duration::from_millis(500);
const MAX_LOAD_ATTEMPTS: usize = 3;

/// The swap, lock and backup files of Vim, Emacs, Kate, GNOME, JetBrains, Chromium, LibreOffice and Microsoft Office.
static EDITOR_RULES: LazyLock<Gitignore> = LazyLock::new(|| {
    let patterns = r"*.swp .*.sw[a-px] *~ .#* \#*# *.kate-swp .goutputstream-* *___jb_tmp___ *___jb_old___ *.crswap
        .~lock.*# ~$*";
    parse_rules(patterns.split_whitespace()).expect("the patterns are valid")
});

#[derive(Clone, Default)]
pub(crate) struct IgnoreRules {
    pub includes_editor_rules: bool,
    /// The root of the shared folder that is scanned. Its members write the files in it, so those cannot include a path that
    /// a file outside it ignores.
    pub shared_root: Option<VaultPath>,
    /// By directory, each file with its path. A file from the vault has none.
    files: BTreeMap<VaultPath, Vec<(Option<VaultPath>, Gitignore)>>,
    /// By directory, why a file from the vault cannot be loaded.
    errors: BTreeMap<VaultPath, String>,
    /// The files of the local directories above `root`, innermost first, each with the relative path of `root`.
    outer_files: Vec<(PathBuf, Gitignore)>,
    root: VaultPath,
    /// The local paths above the scanned tree that were tried, each with whether it had a file.
    pub(super) ancestor_files: BTreeMap<PathBuf, bool>,
}

impl IgnoreRules {
    pub fn add_stored_file(&mut self, path: &VaultPath, rules: Result<Gitignore, String>) {
        let directory = path.parent().unwrap_or_default();
        match rules {
            Ok(rules) => self.files.entry(directory).or_default().push((None, rules)),
            Err(message) => drop(self.errors.insert(directory, message)),
        }
    }

    /// Adds the local files above `mapping.local`. Fails if one within `state_root` ignores that path itself. A file
    /// outside it that does has no effect, because the user has named the path.
    pub fn load_ancestors(&mut self, mapping: &PathMapping, state_root: &VaultPath) -> io::Result<()> {
        let mut root = mapping.clone();
        while let Some(parent) = root.parent().filter(|_| root.remote != *state_root) {
            root = parent;
            self.check_directory(&root.remote)?;
            self.ancestor_files.insert(root.local.join(IGNORE_FILE_NAME), false);
            for entry in root.local.read_dir()? {
                let entry = entry?;
                let path = root.remote.join(entry.file_name().as_encoded_bytes()).map_err(io::Error::other)?;
                if let Some(rules) = self.load_local_file(&path, &entry.path())? {
                    self.add_local_file(path, rules);
                    self.ancestor_files.insert(entry.path(), true);
                }
            }
        }
        let is_directory = mapping.local.is_dir();
        let mut paths = mapping.remote.list_ancestors().take_while(|path| path != state_root);
        if paths.any(|path| self.is_ignored(&path, is_directory || path != mapping.remote)) {
            return Err(io::Error::other(format!("a {IGNORE_FILE_NAME} of {} ignores it", root.local.display())));
        }
        for directory in root.local.ancestors().skip(1) {
            let path = directory.join(IGNORE_FILE_NAME);
            let has_file = path.try_exists()?;
            self.ancestor_files.insert(path.clone(), has_file);
            if !has_file {
                continue;
            }
            let rules = load_ignore_file(&path).map_err(|error| describe_error(&path, error))?;
            let prefix = root.local.strip_prefix(directory).expect("directory is an ancestor");
            // No rule names this child, so only one for all children matches it.
            let probe = if root.local.is_dir() { prefix.join("\0") } else { prefix.into() };
            if !rules.matched_path_or_any_parents(probe, false).is_ignore() {
                self.outer_files.push((prefix.into(), rules));
            } else if !self.is_shared_outer_file(prefix, &root.remote) {
                break;
            }
        }
        self.root = root.remote;
        Ok(())
    }

    /// Returns true if a rule matches `path` itself. The caller checks its ancestors.
    pub(super) fn is_ignored(&self, path: &VaultPath, is_directory: bool) -> bool {
        self.is_ignored_without(path, is_directory, &BTreeSet::new())
    }

    /// Returns true if an ignore file that the user sees in the transferred directory, or an editor rule, matches `path`.
    pub(super) fn has_local_rule(&self, path: &VaultPath, is_directory: bool) -> bool {
        let mut files = path.list_ancestors().skip(1).filter_map(|directory| self.files.get_key_value(&directory));
        let default_rules = Self { includes_editor_rules: self.includes_editor_rules, ..Self::default() };
        default_rules.is_ignored(path, is_directory)
            || find_copy_source(path).is_some_and(|source| self.has_local_rule(&source, is_directory))
            || files.any(|(directory, files)| {
                files.iter().any(|(file, rules)| {
                    file.is_some() && rules.matched(path.strip_ancestor(directory), is_directory).is_ignore()
                })
            })
    }

    /// Lists those of `removed_files` that match `path`, unless other rules ignore it too.
    pub(super) fn list_required_files(
        &self,
        path: &VaultPath,
        is_directory: bool,
        removed_files: &BTreeSet<&VaultPath>,
    ) -> Vec<&VaultPath> {
        if self.is_ignored_without(path, is_directory, removed_files) {
            return Vec::new();
        }
        let files = path.list_ancestors().skip(1).filter_map(|directory| self.files.get_key_value(&directory));
        let matching = files.flat_map(|(directory, files)| {
            files.iter().filter(|(_, rules)| rules.matched(path.strip_ancestor(directory), is_directory).is_ignore())
        });
        matching.filter_map(|(file, _)| file.as_ref()).filter(|file| removed_files.contains(file)).collect()
    }

    /// Fails if the vault has invalid rules for `directory`.
    pub(super) fn check_directory(&self, directory: &VaultPath) -> io::Result<()> {
        self.errors.get(directory).map_or(Ok(()), |message| Err(io::Error::other(message.clone())))
    }

    /// Returns `None` unless `path` is an ignore file.
    pub(super) fn load_local_file(&self, path: &VaultPath, local_path: &Path) -> io::Result<Option<Gitignore>> {
        if !is_ignore_file_name(path.name()) {
            return Ok(None);
        }
        let mut files = path.parent().and_then(|directory| self.files.get(&directory)).into_iter().flatten();
        match load_ignore_file(local_path) {
            // An interrupted download has installed a link before its target.
            Err(error) if error.kind() == io::ErrorKind::NotFound && files.any(|(path, _)| path.is_none()) => Ok(None),
            result => result.map(Some).map_err(|error| describe_error(path.name().as_ref(), error)),
        }
    }

    pub(super) fn list_local_files(&self) -> impl Iterator<Item = &VaultPath> {
        self.files.values().flatten().filter_map(|(path, _)| path.as_ref())
    }

    pub(super) fn add_local_file(&mut self, path: VaultPath, rules: Gitignore) {
        self.files.entry(path.parent().unwrap_or_default()).or_default().push((Some(path), rules));
    }

    fn is_ignored_without(&self, path: &VaultPath, is_directory: bool, removed_files: &BTreeSet<&VaultPath>) -> bool {
        if path.name() == KEPT_DIRECTORY_NAME || is_temporary_name(path.name()) {
            return true;
        }
        // `get` also replaces ignored files, and keeps their contents in conflict copies.
        if find_copy_source(path).is_some_and(|source| self.is_ignored_without(&source, is_directory, removed_files)) {
            return true;
        }
        let mut is_included = false;
        for directory in (!self.files.is_empty()).then(|| path.list_ancestors().skip(1)).into_iter().flatten() {
            let is_shared = self.shared_root.as_ref().is_some_and(|root| directory.is_within(root));
            if is_shared && is_included {
                continue;
            }
            let files = self.files.get(&directory).into_iter().flatten();
            let mut files = files.filter(|(file, _)| file.as_ref().is_none_or(|file| !removed_files.contains(file)));
            let mut results =
                files.clone().map(|(_, rules)| rules.matched(path.strip_ancestor(&directory), is_directory));
            if results.clone().any(|result| result.is_ignore()) {
                return true;
            }
            if results.all(|result| result.is_whitelist()) && files.any(|(file, _)| file.is_some()) {
                if !is_shared {
                    return false;
                }
                is_included = true;
            }
        }
        for (prefix, rules) in &self.outer_files {
            let result = rules.matched(prefix.join(path.strip_ancestor(&self.root)), is_directory);
            if result.is_none() {
                continue;
            }
            if !self.is_shared_outer_file(prefix, &self.root) || result.is_ignore() && !is_included {
                return result.is_ignore();
            }
            is_included = true;
        }
        !is_included
            && self.includes_editor_rules
            && !is_directory
            && EDITOR_RULES.matched(path.name(), false).is_ignore()
    }

    /// Returns true if the directory from which `prefix` leads to `root` is in the shared folder.
    fn is_shared_outer_file(&self, prefix: &Path, root: &VaultPath) -> bool {
        let directory = root.list_ancestors().nth(prefix.iter().count());
        directory
            .zip(self.shared_root.as_ref())
            .is_some_and(|(directory, shared_root)| directory.is_within(shared_root))
    }
}

/// Returns the path of which `path` is a local conflict copy.
fn find_copy_source(path: &VaultPath) -> Option<VaultPath> {
    const LABEL_PREFIX: &[u8] = b" (conflict local";
    let name = path.name().as_encoded_bytes();
    let start = name.windows(LABEL_PREFIX.len()).rposition(|window| window == LABEL_PREFIX)?;
    let end = start + name[start..].iter().position(|byte| *byte == b')')?;
    path.parent()?.join(&[&name[..start], &name[end + 1..]].concat()).ok()
}

/// Returns true also for a conflict copy, whose rules some device has relied on.
pub(crate) fn is_ignore_file_name(name: &OsStr) -> bool {
    let suffix = name.as_encoded_bytes().strip_prefix(IGNORE_FILE_NAME.as_bytes());
    suffix.is_some_and(|suffix| suffix.is_empty() || suffix.starts_with(b" (conflict ") && suffix.ends_with(b")"))
}

/// Waits for the end of a save that may be in progress, because a part of the rules would let ignored files through.
pub(crate) fn load_ignore_file(path: &Path) -> io::Result<Gitignore> {
    let get_state = |metadata: &Metadata| (metadata.len(), metadata.modified().ok());
    for _ in 0..MAX_LOAD_ATTEMPTS {
        let metadata = path.metadata()?;
        if !metadata.is_file() || metadata.len() > MAX_IGNORE_FILE_BYTES {
            return Err(io::Error::other(format!("expected a file of at most {MAX_IGNORE_FILE_BYTES} bytes")));
        }
        let age = metadata.modified()?.elapsed().unwrap_or_else(|error| error.duration());
        std::thread::sleep(MAX_SAVE_TIME.saturating_sub(age));
        let bytes = std::fs::read(path)?;
        wait_for_writes(&File::open(path)?);
        if get_state(&path.metadata()?) == get_state(&metadata) {
            return parse_ignore_file(&bytes);
        }
    }
    Err(io::Error::other(SkipReason::Changing.to_string()))
}

pub(crate) fn parse_ignore_file(bytes: &[u8]) -> io::Result<Gitignore> {
    let text = str::from_utf8(bytes).map_err(io::Error::other)?;
    // ASCII text in UTF-16 without a byte order mark is valid UTF-8, and its rules would match no name.
    if text.contains('\0') {
        return Err(io::Error::other("it contains a NUL byte, as UTF-16 text does; save it as UTF-8"));
    }
    parse_rules(text.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r')))
}

fn describe_error(path: &Path, error: io::Error) -> io::Error {
    io::Error::other(format!("cannot load {}: {error}", path.display()))
}

/// The `ignore` crate reads `{a,b}` as an alternation, unlike git. In a character class, it has no escapes.
fn escape_braces(line: &str) -> String {
    let (mut escaped, mut rest) = (String::new(), line);
    while let Some(first) = rest.chars().next() {
        let length = match first {
            '\\' => rest.chars().take(2).map(char::len_utf8).sum(),
            '[' => {
                // The first member may be `]`.
                let start = if rest[1..].starts_with(['!', '^']) { 3 } else { 2 };
                rest.bytes().skip(start).position(|byte| byte == b']').map_or(1, |index| start + index + 1)
            }
            _ => first.len_utf8(),
        };
        escaped.extend(matches!(first, '{' | '}').then_some('\\'));
        escaped += &rest[..length];
        rest = &rest[length..];
    }
    escaped
}

fn parse_rules<'a>(lines: impl Iterator<Item = &'a str>) -> io::Result<Gitignore> {
    let mut builder = GitignoreBuilder::new(".");
    for (line, number) in lines.zip(1..) {
        builder
            .add_line(None, &escape_braces(line))
            .map_err(|error| io::Error::other(format!("line {number}: {error}")))?;
    }
    builder.build().map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rules_in_utf16_without_a_byte_order_mark_are_rejected() {
        for to_bytes in [u16::to_le_bytes, u16::to_be_bytes] {
            let bytes = Vec::from_iter("secret.txt\r\n".encode_utf16().flat_map(to_bytes));
            assert!(parse_ignore_file(&bytes).unwrap_err().to_string().contains("save it as UTF-8"));
        }
    }

    #[test]
    fn rules_are_loaded_no_earlier_than_the_end_of_a_save() {
        let file = tempfile::NamedTempFile::new().unwrap();
        load_ignore_file(file.path()).unwrap();
        assert!(file.path().metadata().unwrap().modified().unwrap().elapsed().unwrap() >= MAX_SAVE_TIME);
    }
}
