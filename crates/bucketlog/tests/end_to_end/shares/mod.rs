//! Shared folders between users who each have a vault and several devices.

mod access;
mod api;
mod archives;
mod moves;

use std::collections::BTreeMap;
use std::io::Write;
use std::process::Stdio;

use serde_json::Value;

use crate::files::RunningCommand;
use crate::harness::{User, list_files};

impl User {
    pub(crate) fn get_identity(&self) -> String {
        self.get_json(&["identity"])["identity"].as_str().unwrap().to_owned()
    }

    /// Shares `path` with `member`, who attaches it at `member_path`. Returns the invitation.
    pub(crate) fn share_folder(&self, path: &str, member: &User, member_path: &str, options: &[&str]) -> String {
        let result = self.get_json(&[&["share", path, &member.get_identity()], options].concat());
        let invitation = result["invitation"].as_str().unwrap();
        member.get_json(&["accept", invitation, member_path]);
        invitation.to_owned()
    }

    /// Returns the result of `shares` for `path`.
    fn get_share(&self, path: &str) -> Value {
        let result = self.get_json(&["shares"]);
        result["shares"].as_array().unwrap().iter().find(|share| share["path"] == path).unwrap().clone()
    }

    #[track_caller]
    pub(crate) fn put_text(&self, path: &str, text: &str) {
        self.get_stdout(&["put", "-", path], text.as_bytes());
    }

    #[track_caller]
    pub(crate) fn get_text(&self, path: &str) -> String {
        String::from_utf8(self.get_stdout(&["get", path, "-"], b"")).unwrap()
    }

    /// Returns the exit code of a `put -` whose stdin stays open while `command` runs.
    fn upload_during(&self, path: &str, command: impl FnOnce() -> Value) -> Option<i32> {
        let mut upload = RunningCommand(self.build_command(&["put", "-", path]).stdin(Stdio::piped()).spawn().unwrap());
        // This exceeds the pipe's buffer, so it returns only after the upload has selected its bucket.
        upload.0.stdin.as_mut().unwrap().write_all(&vec![0; 1 << 20]).unwrap();
        command();
        drop(upload.0.stdin.take());
        upload.0.wait().unwrap().code()
    }

    /// Lists the regular files at and below `root`.
    #[track_caller]
    fn list_remote_files(&self, root: &str) -> Vec<String> {
        let result = self.get_json(&["ls", root]);
        let files = result["files"].as_array().unwrap().iter().filter(|item| item["type"] == "file");
        files.map(|item| item["path"].as_str().unwrap().to_owned()).collect()
    }

    fn write_local_files(&self, files: &[(&str, &str)]) {
        for (name, text) in files {
            std::fs::create_dir_all(self.get_path(name).parent().unwrap()).unwrap();
            std::fs::write(self.get_path(name), text).unwrap();
        }
    }

    /// Asserts the files below `directory`, apart from those that `sync` has moved to `.bucketlog-kept`.
    #[track_caller]
    fn assert_local_files(&self, directory: &str, expected: &[(&str, &str)]) {
        let root = self.get_path(directory);
        let read_file = |path: std::path::PathBuf| {
            (path.strip_prefix(&root).unwrap().display().to_string(), std::fs::read_to_string(&path).unwrap())
        };
        let files = list_files(&root).into_iter().map(read_file).filter(|(name, _)| !name.contains(".bucketlog-kept"));
        let expected = expected.iter().map(|(name, text)| ((*name).to_owned(), (*text).to_owned()));
        assert_eq!(BTreeMap::from_iter(files), BTreeMap::from_iter(expected));
    }
}
