//! Paths inside a vault. No value of the type can name anything outside the directory that it is joined to.

use std::ffi::OsStr;
use std::ops::Range;
use std::str::FromStr;
use std::{fmt, io};
#[cfg(unix)]
use std::{os::unix::ffi::OsStrExt, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::{Result, VaultError};

const MAX_NAME_BYTES: usize = 255;
const MAX_PATH_BYTES: usize = 4096;
/// The longest suffix that a conflict copy's name keeps as its extension.
const MAX_EXTENSION_BYTES: usize = 16;

/// Names separated by `/`. A name is 1 to 255 bytes other than `/` and NUL, and is neither `.` nor `..`.
///
/// The default is the root. A directory sorts before its descendants.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct VaultPath(Vec<u8>);

impl VaultPath {
    /// Parses a path as typed: it ignores `.` and leading, trailing and repeated separators.
    pub fn parse(text: impl AsRef<OsStr>) -> Result<Self> {
        let names = text.as_ref().as_encoded_bytes().split(|byte| *byte == b'/');
        names.filter(|name| !matches!(*name, b"" | b".")).try_fold(Self::default(), |path, name| path.join(name))
    }

    /// Returns the path of the child `name`.
    pub fn join(&self, name: &[u8]) -> Result<Self> {
        let path = self.join_unchecked(name);
        if !is_valid_name(name) || path.0.len() > MAX_PATH_BYTES {
            return Err(VaultError::InvalidInput(format!(
                "invalid path {path}: a name has 1 to {MAX_NAME_BYTES} bytes and is not `..`, and a path has at most \
                 {MAX_PATH_BYTES} bytes"
            )));
        }
        Ok(path)
    }

    /// Returns the bytes of the path, without a leading separator.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns true for the root directory.
    pub fn is_root(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the last name, which is empty for the root.
    #[cfg(unix)]
    pub fn name(&self) -> &OsStr {
        OsStr::from_bytes(self.name_bytes())
    }

    /// Returns the bytes of the last name.
    pub fn name_bytes(&self) -> &[u8] {
        self.0.rsplit(|byte| *byte == b'/').next().unwrap_or_default()
    }

    /// Returns the containing directory, or `None` for the root.
    pub fn parent(&self) -> Option<Self> {
        let length = self.0.iter().rposition(|byte| *byte == b'/').unwrap_or(0);
        (!self.is_root()).then(|| Self(self.0[..length].to_vec()))
    }

    /// Returns this path, then each ancestor up to the root.
    pub fn list_ancestors(&self) -> impl Iterator<Item = Self> + use<> {
        std::iter::successors(Some(self.clone()), Self::parent)
    }

    /// Returns true if this path is `root` or one of its descendants.
    pub fn is_within(&self, root: &Self) -> bool {
        root.is_root() || matches!(self.0.strip_prefix(&root.0[..]), Some([] | [b'/', ..]))
    }

    /// Replaces `old_root`, which must be this path or one of its ancestors, by `new_root`. Fails if that is too long.
    pub fn rebase(&self, old_root: &Self, new_root: &Self) -> Result<Self> {
        let mut names = self.0[old_root.0.len()..].split(|byte| *byte == b'/').filter(|name| !name.is_empty());
        names.try_fold(new_root.clone(), |path, name| path.join(name))
    }

    /// Returns this path relative to `ancestor`, which must be this path or one of its ancestors.
    pub fn strip_prefix(&self, ancestor: &Self) -> Self {
        let rest = &self.0[ancestor.0.len()..];
        Self(rest.strip_prefix(b"/").unwrap_or(rest).to_vec())
    }

    /// Reverses [`Self::strip_prefix`]. The result may exceed the length that a record can store.
    pub fn add_prefix(&self, ancestor: &Self) -> Self {
        if self.is_root() { ancestor.clone() } else { ancestor.join_unchecked(&self.0) }
    }

    /// Returns the part after `ancestor`, which must be this path or one of its ancestors.
    #[cfg(unix)]
    pub fn strip_ancestor(&self, ancestor: &Self) -> &Path {
        let rest = &self.0[ancestor.0.len()..];
        Path::new(OsStr::from_bytes(rest.strip_prefix(b"/").unwrap_or(rest)))
    }

    /// Returns sort bounds that enclose exactly the descendants.
    pub fn get_descendant_range(&self) -> Range<Self> {
        match self.is_root() {
            true => Self(vec![0])..Self(vec![u8::MAX; MAX_NAME_BYTES + 1]),
            false => Self([&self.0, &b"/"[..]].concat())..Self([&self.0, &[b'/' + 1][..]].concat()),
        }
    }

    /// Returns sort bounds that enclose the conflict copies, unless their names are shortened.
    pub fn get_conflict_range(&self) -> Range<Self> {
        // `:` follows the digits in ASCII.
        self.to_conflict_path("0")..self.to_conflict_path(":")
    }

    /// Returns the sibling `stem (conflict LABEL).extension`.
    pub fn to_conflict_path(&self, label: &str) -> Self {
        let name = self.name_bytes();
        let is_extension = |index: &usize| *index > 0 && name.len() - index <= MAX_EXTENSION_BYTES;
        let stem_length = name.iter().rposition(|byte| *byte == b'.').filter(is_extension).unwrap_or(name.len());
        let (stem, extension) = name.split_at(stem_length);
        let suffix = [format!(" (conflict {label})").as_bytes(), extension].concat();
        let max_length = MAX_NAME_BYTES - suffix.len();
        let length =
            str::from_utf8(stem).map_or(stem.len().min(max_length), |stem| stem.floor_char_boundary(max_length));
        self.parent().unwrap_or_default().join_unchecked(&[&stem[..length], &suffix].concat())
    }

    /// Returns true if a conflict copy may have a shortened stem, and so be taken for that of another path.
    pub fn has_ambiguous_conflict_paths(&self) -> bool {
        // The shortening of another name drops up to 3 more bytes of a character.
        self.name_bytes().len() + " (conflict 18446744073709551615)".len() + 3 >= MAX_NAME_BYTES
    }

    fn join_unchecked(&self, name: &[u8]) -> Self {
        Self(if self.is_root() { name.to_vec() } else { [&self.0[..], b"/", name].concat() })
    }
}

fn is_valid_name(name: &[u8]) -> bool {
    !matches!(name, b"" | b"." | b"..") && name.len() <= MAX_NAME_BYTES && !name.contains(&0) && !name.contains(&b'/')
}

impl BorshDeserialize for VaultPath {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = Vec::<u8>::deserialize_reader(reader)?;
        // A conflict copy's name may extend a path of the maximum length.
        let is_valid = bytes.len() <= MAX_PATH_BYTES + MAX_NAME_BYTES
            && (bytes.is_empty() || bytes.split(|byte| *byte == b'/').all(is_valid_name));
        is_valid.then_some(Self(bytes)).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "invalid path"))
    }
}

impl FromStr for VaultPath {
    type Err = VaultError;

    fn from_str(text: &str) -> Result<Self> {
        Self::parse(text)
    }
}

/// Shows the root as `/`, and replaces bytes that are not UTF-8.
impl fmt::Display for VaultPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&String::from_utf8_lossy(if self.is_root() { b"/" } else { &self.0 }))
    }
}

impl fmt::Debug for VaultPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        cfg_select! {
            unix => OsStr::from_bytes(&self.0).fmt(formatter),
            _ => String::from_utf8_lossy(&self.0).fmt(formatter),
        }
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{decode, encode};

    use super::*;

    fn parse_path(text: &str) -> VaultPath {
        text.parse().unwrap()
    }

    #[test]
    fn parsing_normalizes_separators_and_rejects_escapes() {
        assert_eq!(parse_path("/./a//b/").as_bytes(), b"a/b");
        assert!(parse_path("/").is_root());
        for text in ["..", "a/../b", "a\0b", &"x".repeat(256), &"x/".repeat(2049)] {
            assert!(VaultPath::parse(text).is_err(), "{text}");
        }
    }

    #[test]
    fn decoding_rejects_paths_that_leave_a_directory() {
        for text in ["..", "/etc", "a/../..", "a//b", "a/", "./a", "a\0"] {
            assert!(decode::<VaultPath>(&encode(text)).is_err(), "{text}");
        }
        assert_eq!(decode::<VaultPath>(&encode("a/..b")).unwrap(), parse_path("a/..b"));
    }

    #[test]
    fn descendant_range_excludes_siblings_with_the_same_prefix() {
        let range = parse_path("a").get_descendant_range();
        let is_inside = |text| range.contains(&parse_path(text));
        assert_eq!(["a", "a.b", "a/b", "a/b/c", "a0"].map(is_inside), [false, false, true, true, false]);
        let last_path = VaultPath(vec![u8::MAX; MAX_NAME_BYTES]).join(b"x").unwrap();
        assert!(VaultPath::default().get_descendant_range().contains(&last_path));
    }

    #[test]
    fn conflict_path_keeps_the_extension_and_the_name_limit() {
        assert_eq!(parse_path("d/note.md").to_conflict_path("7"), parse_path("d/note (conflict 7).md"));
        assert_eq!(parse_path(".profile").to_conflict_path("7"), parse_path(".profile (conflict 7)"));
        let long_path = parse_path(&"é".repeat(127)).to_conflict_path("17");
        assert_eq!(parse_path(str::from_utf8(long_path.as_bytes()).unwrap()), long_path);
    }
}
