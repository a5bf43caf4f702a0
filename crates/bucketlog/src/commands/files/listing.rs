//! `ls` and `history`.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use bucketlog_vault::files::devices::get_writer_name;
use bucketlog_vault::files::{
    Content, FileError, Item, Namespace, Node, Partial, Timestamp, VaultPath, Version, VersionState,
};
use serde_json::{Value, json};

use super::{convert_error, format_path};
use crate::commands::devices::list_known_devices;
use crate::context::Context;
use crate::output::{format_table, print_diagnostic, print_json, print_line};

/// The start of the year 10000, which RFC 3339 cannot express.
const MAX_FORMATTED_SECONDS: u64 = 253_402_300_800;

pub async fn list_tree(
    context: &Context,
    namespace: &Namespace,
    root: &VaultPath,
    depth: Option<usize>,
    version: Option<u64>,
) -> Result<()> {
    let Partial { value: mut items, mut failures } = namespace.list_tree(root, version).await.map_err(convert_error)?;
    let max_depth = depth.map_or(usize::MAX, |depth| count_names(root).saturating_add(depth));
    items.retain(|item| count_names(&item.path) <= max_depth && !(item.path == *root && item.node.is_directory()));
    failures.retain(|(path, _)| count_names(path) < max_depth);
    if context.json {
        print_json_list("files", items.iter().map(|item| describe_item(&item.path, item.version, Some(&item.node))))?;
        return check_shares(failures);
    }
    let to_row = |Item { path, node, .. }: &Item| {
        [format!("{:03o}", node.mode), node.size().to_string(), format_time(node.modified), format_name(path, node)]
    };
    print_line(&format_table(["MODE", "BYTES", "MODIFIED", "PATH"], items.iter().map(to_row)))?;
    check_shares(failures)
}

pub async fn list_history(context: &Context, namespace: &Namespace, root: &VaultPath) -> Result<()> {
    let Partial { value: history, failures } = namespace.list_history(root).await.map_err(convert_error)?;
    let devices = list_known_devices(context).await;
    let get_state_name = |version: &Version| match version.state {
        VersionState::Stored(_) => "stored",
        VersionState::Discarded => "discarded",
        VersionState::Removed => "removed",
    };
    if context.json {
        let to_json = |(path, version): &(VaultPath, Version)| {
            let mut json = describe_item(path, version.number, version.node().map(AsRef::as_ref));
            json["state"] = get_state_name(version).into();
            json["time"] = format_time(version.time).into();
            json["device"] = format!("{:016x}", version.device).into();
            json["device_name"] = get_writer_name(&devices, version.device).into();
            json
        };
        return print_json_list("versions", history.iter().map(to_json)).and_then(|()| check_shares(failures));
    }
    let to_row = |(path, version): &(VaultPath, Version)| {
        let (size, name) = match version.node() {
            Some(node) => (node.size().to_string(), format_name(path, node)),
            None => ("-".to_owned(), format_path(path)),
        };
        let device = get_writer_name(&devices, version.device);
        [version.number.to_string(), format_time(version.time), device, get_state_name(version).to_owned(), size, name]
    };
    print_line(&format_table(["VERSION", "TIME", "DEVICE", "STATE", "BYTES", "PATH"], history.iter().map(to_row)))?;
    check_shares(failures)
}

/// Names the shared folders that a listing lacks, and fails unless the user has no access to them.
fn check_shares(failures: Vec<(VaultPath, FileError)>) -> Result<()> {
    for (path, error) in &failures {
        print_diagnostic(&format!("warning: the files in {} are not listed: {error}", format_path(path)));
    }
    Partial { value: (), failures }.into_result().map_err(convert_error)
}

/// Serializes one element at a time, because a tree of `Value`s takes ten times the memory of its text.
fn print_json_list(key: &str, elements: impl Iterator<Item = Value>) -> Result<()> {
    let elements: Vec<String> = elements.map(|element| element.to_string()).collect();
    print_json(&format!("{{\"{key}\":[{}]}}", elements.join(",")))
}

fn describe_item(path: &VaultPath, version: u64, node: Option<&Node>) -> Value {
    let mut json = json!({ "path": path.to_string(), "version": version });
    if str::from_utf8(path.as_bytes()).is_err() {
        json["path_hex"] = hex::encode(path.as_bytes()).into();
    }
    let Some(node) = node else { return json };
    json["size"] = node.size().into();
    json["mode"] = node.mode.into();
    json["modified"] = format_time(node.modified).into();
    json["type"] = match &node.content {
        Content::File { .. } => "file",
        Content::Directory => "directory",
        Content::Symlink { target } => {
            json["target"] = String::from_utf8_lossy(target).into();
            "symlink"
        }
    }
    .into();
    json
}

fn count_names(path: &VaultPath) -> usize {
    path.as_bytes().split(|byte| *byte == b'/').filter(|name| !name.is_empty()).count()
}

fn format_name(path: &VaultPath, node: &Node) -> String {
    match &node.content {
        Content::File { .. } => format_path(path),
        Content::Directory => format_path(path) + "/",
        Content::Symlink { target } => format!("{} -> {}", format_path(path), String::from_utf8_lossy(target)),
    }
}

/// Returns RFC 3339 in UTC, or `@SECONDS` outside the years 1970 to 9999.
fn format_time(time: Timestamp) -> String {
    match u64::try_from(time.seconds) {
        Ok(seconds @ ..MAX_FORMATTED_SECONDS) => {
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds)).to_string()
        }
        _ => format!("@{}", time.seconds),
    }
}
