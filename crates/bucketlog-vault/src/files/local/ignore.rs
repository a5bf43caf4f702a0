//! Ignore rules, in the syntax of gitignore(5).

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::LazyLock;

use ignore::gitignore::{Gitignore, GitignoreBuilder};

use super::displace::KEPT_DIRECTORY_NAME;
use super::is_temporary_name;
use crate::files::VaultPath;

/// Its rules apply to its directory and all below, and override those of outer directories.
pub(super) const IGNORE_FILE_NAME: &str = ".bucketlogignore";
const MAX_IGNORE_FILE_BYTES: u64 = 1 << 20;

/// The swap, lock and backup files of Vim, Emacs, Kate, GNOME, JetBrains, Chromium, LibreOffice and Microsoft Office.
static EDITOR_RULES: LazyLock<Gitignore> = LazyLock::new(|| {
    let patterns = r"*.swp .*.sw[a-px] *~ .#* \#*# *.kate-swp .goutputstream-* *___jb_tmp___ *___jb_old___ *.crswap
        .~lock.*# ~$*";
    parse_rules(patterns.split_whitespace()).expect("the patterns are valid")
});

pub(super) struct IgnoreRules {
    /// By the directory of the ignore file.
    pub files: BTreeMap<VaultPath, Gitignore>,
    pub includes_editor_rules: bool,
}

impl IgnoreRules {
    /// Returns true if a rule matches `path` itself. The caller checks its ancestors.
    pub fn is_ignored(&self, path: &VaultPath, is_directory: bool) -> bool {
        if path.name() == KEPT_DIRECTORY_NAME || is_temporary_name(path.name()) {
            return true;
        }
        for directory in (!self.files.is_empty()).then(|| path.list_ancestors().skip(1)).into_iter().flatten() {
            let Some(rules) = self.files.get(&directory) else { continue };
            let result = rules.matched(path.strip_ancestor(&directory), is_directory);
            if !result.is_none() {
                return result.is_ignore();
            }
        }
        self.includes_editor_rules && !is_directory && EDITOR_RULES.matched(path.name(), false).is_ignore()
    }
}

pub(super) fn load_ignore_file(path: &Path) -> io::Result<Gitignore> {
    let parse_file = || {
        let metadata = path.metadata()?;
        if !metadata.is_file() || metadata.len() > MAX_IGNORE_FILE_BYTES {
            return Err(io::Error::other(format!("expected a file of at most {MAX_IGNORE_FILE_BYTES} bytes")));
        }
        let text = std::fs::read_to_string(path)?;
        parse_rules(text.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r')))
    };
    parse_file().map_err(|error| io::Error::other(format!("cannot load {IGNORE_FILE_NAME}: {error}")))
}

fn parse_rules<'a>(lines: impl Iterator<Item = &'a str>) -> io::Result<Gitignore> {
    let mut builder = GitignoreBuilder::new(".");
    for (line, number) in lines.zip(1..) {
        builder.add_line(None, line).map_err(|error| io::Error::other(format!("line {number}: {error}")))?;
    }
    builder.build().map_err(io::Error::other)
}
