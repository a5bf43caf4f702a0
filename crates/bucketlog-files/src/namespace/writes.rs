//! Writes of files and directories.

use bucketlog_client::{Error, Source, UnavailableCause};
use bytes::Bytes;
use futures::stream::Stream;

use super::{Mount, Namespace};
use crate::error::{FileError, Result};
use crate::{FileVersion, Timestamp, VaultPath, WriteReport};

impl Namespace {
    /// Like [`crate::Vault::write_file`].
    pub async fn write_file(
        &self,
        path: &VaultPath,
        contents: impl Into<Bytes>,
        base: Option<FileVersion>,
    ) -> Result<WriteReport> {
        let contents = &contents.into();
        let write_file = |mount: Mount| async move {
            mount.vault.refresh_if_stale().await?;
            let path = mount.to_inner_path(path);
            let base = mount.to_inner_base(&path, base);
            Ok(mount.to_outer_report(mount.vault.write_file(&path, contents.clone(), base).await?))
        };
        self.route(path, None, write_file).await
    }

    /// Like [`crate::Vault::write_dated_stream`]. It fails with [`FileError::Attached`] if another device shares the file's
    /// folder during the upload.
    pub async fn write_dated_stream(
        &self,
        path: &VaultPath,
        pieces: impl Stream<Item = Result<Bytes>> + Send,
        expected_bytes: Option<u64>,
        base: Option<FileVersion>,
        modified: Option<Timestamp>,
    ) -> Result<WriteReport> {
        let report = self.write_pieces(path, pieces, expected_bytes, base, modified, false).await?;
        Ok(report.expect("there is no condition"))
    }

    /// Like [`Self::write_dated_stream`]. It returns `None`, and changes no path, unless `path` still has the contents of
    /// `base`, or without a `base` does not exist.
    ///
    /// While other devices keep extending the log, it fails with [`FileError::ChangingFolder`], and changes no path.
    pub async fn write_stream_if(
        &self,
        path: &VaultPath,
        pieces: impl Stream<Item = Result<Bytes>> + Send,
        expected_bytes: Option<u64>,
        base: Option<FileVersion>,
        modified: Option<Timestamp>,
    ) -> Result<Option<WriteReport>> {
        self.write_pieces(path, pieces, expected_bytes, base, modified, true).await
    }

    async fn write_pieces(
        &self,
        path: &VaultPath,
        pieces: impl Stream<Item = Result<Bytes>> + Send,
        expected_bytes: Option<u64>,
        base: Option<FileVersion>,
        modified: Option<Timestamp>,
        is_conditional: bool,
    ) -> Result<Option<WriteReport>> {
        let prepare_mount = |mount: Mount| async move {
            mount.vault.refresh_if_stale().await?;
            mount.vault.check_detached(&mount.to_inner_path(path))?;
            mount.check_write_access().map(|()| mount)
        };
        let mount = self.route(path, None, prepare_mount).await?;
        let inner_path = mount.to_inner_path(path);
        let base = mount.to_inner_base(&inner_path, base);
        match mount.vault.write_pieces(&inner_path, pieces, expected_bytes, base, modified, is_conditional).await {
            // The user's key changes when another of its devices is revoked. Unless the access has ended, a repeat succeeds.
            Err(error) if error.is_unauthorized() && mount.attachment.is_some() => {
                let check_access =
                    |mount: Mount| async move { mount.vault.refresh().await.and_then(|_| mount.check_write_access()) };
                self.route(path, None, check_access).await?;
                let cause = Source::new(FileError::InvalidInput(format!(
                    "the keys of {} changed during the upload",
                    mount.get_root()
                )));
                Err(Error::Unavailable(UnavailableCause::Application(cause)).into())
            }
            Err(error) => Err(mount.to_outer_error(error)),
            Ok(report) => Ok(report.map(|report| mount.to_outer_report(report))),
        }
    }

    /// Like [`crate::Vault::create_directory`].
    pub async fn create_directory(&self, path: &VaultPath) -> Result<u64> {
        let create_directory = |mount: Mount| async move {
            Ok(mount.to_outer_number(mount.vault.create_directory(&mount.to_inner_path(path)).await?))
        };
        self.route(path, None, create_directory).await
    }
}
