//! Files that appear complete or not at all, and that are durable when the function returns.
//!
//! Modes and directory syncs apply on Unix only.
#![warn(missing_docs)]

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::path::Path;

use tempfile::NamedTempFile;

/// The mode of a file that holds a secret.
pub const PRIVATE_MODE: u32 = 0o600;
/// The mode of any other file, before the umask applies.
pub const PUBLIC_MODE: u32 = 0o666;

/// Creates `path`. Fails with [`io::ErrorKind::AlreadyExists`] if it exists, even under concurrent calls.
pub fn create_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let file = write_temporary_file(path, contents, mode)?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    sync_directory(get_parent(path))
}

/// Creates or replaces `path`. Concurrent calls are safe, because each has its own temporary file.
pub fn replace_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let mut file = write_temporary_file(path, contents, mode)?;
    commit_file(file.as_file(), file.path(), path)?;
    file.disable_cleanup(true);
    Ok(())
}

/// Creates or replaces `path` with what `write_contents` writes, and returns the open file.
///
/// The caller must exclude other writers. The temporary file has a fixed name, so crashes leave at most one.
pub fn replace_locked_file(path: &Path, write_contents: impl FnOnce(&File) -> io::Result<()>) -> io::Result<File> {
    let temporary_path = path.with_extension("temporary");
    let file = File::create(&temporary_path)?;
    write_contents(&file)?;
    commit_file(&file, &temporary_path, path).map(|()| file)
}

/// Syncs `file`, and renames it from `temporary_path` to `path` in the same directory.
pub fn commit_file(file: &File, temporary_path: &Path, path: &Path) -> io::Result<()> {
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    sync_directory(get_parent(path))
}

/// Creates `path` and its missing ancestors.
pub fn create_directory(path: &Path) -> io::Result<()> {
    create_directory_with_mode(path, 0o777)
}

/// Creates `path` and its missing ancestors with mode 0700.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    create_directory_with_mode(path, 0o700)
}

/// Makes the creations, renames and removals in the directory `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    if cfg!(unix) { File::open(path)?.sync_all() } else { Ok(()) }
}

#[cfg_attr(not(unix), allow(unused_variables))]
fn create_directory_with_mode(path: &Path, mode: u32) -> io::Result<()> {
    let is_missing = |ancestor: &&Path| !ancestor.as_os_str().is_empty() && !ancestor.exists();
    let missing_directories: Vec<&Path> = path.ancestors().take_while(is_missing).collect();
    let mut builder = DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, mode);
    builder.recursive(true).create(path)?;
    missing_directories.into_iter().map(get_parent).try_for_each(sync_directory)
}

#[cfg_attr(not(unix), allow(unused_variables, unused_mut))]
fn write_temporary_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    let mut builder = tempfile::Builder::new();
    #[cfg(unix)]
    builder.permissions(std::os::unix::fs::PermissionsExt::from_mode(mode));
    let mut file = builder.tempfile_in(get_parent(path))?;
    file.write_all(contents).map(|()| file)
}

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
