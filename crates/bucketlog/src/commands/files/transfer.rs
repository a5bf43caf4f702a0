//! `put`, `get`, `mv`, `rm` and `gc`.

use std::path::Path;

use anyhow::{Context as _, Result};
use bucketlog_client::{Error as ClientError, Refusal};
use bucketlog_vault::files::{
    FileError, GarbageOptions, GarbageReport, LocalCopy, Namespace, PutReport, Transfer, VaultPath,
};
use indicatif::HumanBytes;
use serde_json::{Value, json};

use super::{
    PutTarget, check_skipped, convert_error, describe_conflicts, format_path, report_kept, report_skipped,
    show_progress,
};
use crate::context::Context;
use crate::output::format_count;

pub async fn put_tree(context: &Context, namespace: &Namespace, local: &Path, remote: Option<VaultPath>) -> Result<()> {
    let remote = match remote {
        Some(remote) => remote,
        None => {
            let canonical = local.canonicalize().with_context(|| format!("cannot access {}", local.display()))?;
            VaultPath::parse(
                local.file_name().or(canonical.file_name()).context("pass REMOTE, the name to store it under")?,
            )?
        }
    };
    let Transfer { report, error } =
        show_progress(namespace, "Storing", namespace.run_put(local, &remote)).await.map_err(explain_resumption)?;
    let skipped = report_skipped(&report.skipped);
    if error.is_none() || report.version.is_some() {
        print_put_report(context, &report, skipped)?;
    }
    check_skipped(&report.skipped, error).map_err(explain_resumption)
}

fn explain_resumption(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(ClientError::Unavailable { .. }) => error.context("the upload stopped; the same command resumes it"),
        Some(ClientError::Refused { refusal: Refusal::Limit(_), .. }) => error.context(
            "the upload is incomplete; the same command resumes it, and `bucketlog gc --unfinished` deletes its data",
        ),
        _ => error,
    }
}

fn print_put_report(context: &Context, report: &PutReport, skipped: Value) -> Result<()> {
    let (path, size) = (format_path(&report.path), HumanBytes(report.byte_count));
    let files = format_count(report.file_count, "file");
    let mut text = match report.version {
        None if !report.skipped.is_empty() => format!("Nothing changed in {path}: {files}, {size}."),
        None => format!("{path} is up to date: {files}, {size}."),
        Some(version) => format!(
            "Saved {path} as version {version}: {files}, {size}. {} changed, {} removed, {} uploaded.",
            format_count(report.changed_count, "path"),
            report.removed_count,
            HumanBytes(report.uploaded_bytes)
        ),
    };
    if report.unseen_count > 0 {
        text += &format!(
            "\nKept {} that the local tree never had; `bucketlog get` downloads them.",
            format_count(report.unseen_count, "path")
        );
    }
    let (conflicts, conflict_text) = describe_conflicts(&report.conflicts);
    let json = json!({
        "path": report.path.to_string(),
        "version": report.version,
        "file_count": report.file_count,
        "byte_count": report.byte_count,
        "uploaded_bytes": report.uploaded_bytes,
        "changed_count": report.changed_count,
        "removed_count": report.removed_count,
        "unseen_count": report.unseen_count,
        "conflicts": conflicts,
        "skipped": skipped,
    });
    context.print_result(json, &(text + &conflict_text))
}

pub async fn get_tree(
    context: &Context,
    namespace: &Namespace,
    remote: &VaultPath,
    local: &Path,
    version: Option<u64>,
) -> Result<()> {
    let Transfer { report, error } =
        show_progress(namespace, "Restoring", namespace.run_get(remote, local, version)).await?;
    let mut text = format!("Restored {}, {}.", format_count(report.file_count, "file"), HumanBytes(report.byte_count));
    let mut copies = Vec::new();
    for LocalCopy { path, copy } in &report.copies {
        text += &format!("\nConflict: the local version of {path:?} is kept as {copy:?}");
        copies.push(json!({ "path": path.to_string_lossy(), "copy": copy.to_string_lossy() }));
    }
    let json = json!({
        "file_count": report.file_count,
        "byte_count": report.byte_count,
        "conflicts": copies,
        "kept": report_kept(&report.kept),
        "skipped": report_skipped(&report.skipped),
    });
    if error.is_none() || report.file_count > 0 {
        context.print_result(json, &text)?;
    }
    check_skipped(&report.skipped, error)
}

pub async fn rename_tree(
    context: &Context,
    namespace: &Namespace,
    source: &VaultPath,
    target: PutTarget,
) -> Result<()> {
    namespace.refresh_path(&target.path).await.map_err(convert_error)?;
    let is_directory = target.is_directory
        || namespace.get_item(&target.path).is_some_and(|item| item.node.is_directory())
            && !namespace.is_interrupted_rename(source, &target.path).await.map_err(convert_error)?;
    let destination = match is_directory && !source.is_root() {
        true => target.path.join(source.name_bytes())?,
        false => target.path,
    };
    let report = namespace.rename_tree(source, &destination).await.map_err(convert_error)?;
    let (conflicts, conflict_text) = describe_conflicts(&report.conflicts);
    let mut text =
        format!("Renamed {} to {} as version {}.", format_path(source), format_path(&destination), report.version);
    for path in &report.kept {
        text += &format!("\n{} also stays, because another device has just changed it.", format_path(path));
    }
    let json = json!({
        "path": destination.to_string(),
        "version": report.version,
        "moved_count": report.path_count,
        "kept": Vec::from_iter(report.kept.iter().map(VaultPath::to_string)),
        "conflicts": conflicts,
    });
    context.print_result(json, &(text + &conflict_text))
}

pub async fn remove_tree(
    context: &Context,
    namespace: &Namespace,
    remote: &VaultPath,
    keeps_history: bool,
) -> Result<()> {
    if keeps_history {
        let removed_count = namespace.remove_tree(remote).await.map_err(convert_error)?;
        let text = format!("Removed {}. `bucketlog history` lists the versions.", format_count(removed_count, "path"));
        return context.print_result(json!({ "removed_count": removed_count, "keeps_history": true }), &text);
    }
    let (removed_count, report) = match show_progress(namespace, "Rewriting", namespace.delete_tree(remote)).await {
        // In another user's folder, the history is that user's.
        Err(error)
            if matches!(error.downcast_ref(), Some(FileError::DeletionNotGranted))
                && namespace.find_attachment(remote).is_some() =>
        {
            return Box::pin(remove_tree(context, namespace, remote, true)).await;
        }
        result => result?,
    };
    let (mut json, text) = describe_garbage(&report);
    json["removed_count"] = removed_count.into();
    context
        .print_result(json, &format!("Removed {} with all versions. {text}", format_count(removed_count, "path")))?;
    check_garbage(&report)
}

pub async fn collect_garbage(
    context: &Context,
    namespace: &Namespace,
    path: VaultPath,
    keep_count: Option<u32>,
    includes_unfinished: bool,
) -> Result<()> {
    let options = GarbageOptions { path, keep_count, includes_unfinished };
    let report = show_progress(namespace, "Rewriting", namespace.collect_garbage(&options)).await?;
    let (json, mut text) = describe_garbage(&report);
    if keep_count.is_none() {
        text += "\nAll old versions are kept; `--keep 0` deletes them.";
    }
    context.print_result(json, &text)?;
    check_garbage(&report)
}

fn check_garbage(report: &GarbageReport) -> Result<()> {
    anyhow::ensure!(
        !report.lacks_quota,
        "some deleted contents remain stored, because the quota leaves no room to rewrite their packs; delete more or \
         raise it with `bucketlog fund`, and then repeat the command"
    );
    Ok(())
}

fn describe_garbage(report: &GarbageReport) -> (Value, String) {
    let GarbageReport { deleted_pack_count, rewritten_bytes, unfinished_pack_count, lacks_quota } = *report;
    let mut text = format!(
        "Deleted {}, after moving {} to new ones.",
        format_count(deleted_pack_count, "pack"),
        HumanBytes(rewritten_bytes)
    );
    if unfinished_pack_count > 0 {
        text += &format!(
            "\nKept {unfinished_pack_count} packs of unfinished uploads; `bucketlog gc --unfinished` deletes them."
        );
    }
    let json = json!({
        "deleted_pack_count": deleted_pack_count,
        "rewritten_bytes": rewritten_bytes,
        "unfinished_pack_count": unfinished_pack_count,
        "lacks_quota": lacks_quota,
    });
    (json, text)
}
