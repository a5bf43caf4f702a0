//! Files that appear complete or not at all, and that are durable when the function returns.

use std::fs::{DirBuilder, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use tempfile::NamedTempFile;

/// The mode of a file that holds a secret.
pub const PRIVATE_MODE: u32 = 0o600;
/// The mode of any other file, before the umask applies.
pub const PUBLIC_MODE: u32 = 0o666;

/// Creates `path`. Fails with [`io::ErrorKind::AlreadyExists`] if it exists, even under concurrent calls.
pub fn create_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    write_temporary_file(path, contents, mode)?.persist_noclobber(path)?;
    sync_parent(path)
}

/// Creates or replaces `path`.
pub fn replace_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    write_temporary_file(path, contents, mode)?.persist(path)?;
    sync_parent(path)
}

/// Creates `path` and its missing ancestors with mode 0700.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    let is_missing = |ancestor: &&Path| !ancestor.as_os_str().is_empty() && !ancestor.exists();
    let missing_directories: Vec<&Path> = path.ancestors().take_while(is_missing).collect();
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    missing_directories.into_iter().try_for_each(sync_parent)
}

/// Makes the creations, renames and removals in the directory `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

fn write_temporary_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(get_parent(path))?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    sync_directory(get_parent(path))
}

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
