//! Autosave and ignore rules.

use super::start_devices;

#[test]
fn alternating_autosaves_leave_one_conflict_copy() {
    let (_cluster, first, second) = start_devices();
    for index in 0..10 {
        for (device, name) in [(&first, "first"), (&second, "second")] {
            device.run_script(&format!("mkdir -p notes; echo {name} {index} > notes/note.md"));
        }
        first.run_script("bucketlog sync notes tree");
        second.run_script("bucketlog sync notes tree");
    }
    assert_eq!(second.read_files("notes"), ["note (conflict N).md=first 9", "note.md=second 9"]);
}

#[test]
fn sync_ignores_the_temporary_files_of_editors_and_put_stores_them() {
    let (_cluster, device, _) = start_devices();
    device.run_script("mkdir notes; cd notes; echo text | tee note .note.swp note~ '#note#' '.~lock.note#' '~$note'");
    device.run_script("bucketlog sync notes synced; bucketlog put notes stored");
    assert_eq!(device.read_remote_files("synced"), ["note=text"]);
    assert_eq!(device.read_remote_files("stored").len(), 6);
}

#[test]
fn ignored_paths_are_neither_uploaded_nor_downloaded_nor_removed() {
    let (_cluster, first, second) = start_devices();
    first.run_script(
        "mkdir -p notes/{build,nested}; echo old | tee notes/{build/old,old.log}; bucketlog sync notes tree",
    );
    second.run_script(
        "echo remote > remote.log; bucketlog put remote.log tree; bucketlog put remote.log tree/build/remote",
    );
    first.run_script(
        r"cd notes; printf '\xef\xbb\xbf*.log \r\n\r\n# comment\r\n/build/\r\n.bucketlogignore' > .bucketlogignore
        printf '!kept.log\r!*~' > nested/.bucketlogignore
        rm -r build; echo new | tee old.log nested/{new.log,kept.log,kept~,build}; bucketlog sync . tree",
    );
    assert_eq!(first.run_script("ls notes | xargs"), "nested old.log");
    let expected = [
        "build/old=old",
        "build/remote=remote",
        "nested/build=new",
        "nested/kept.log=new",
        "nested/kept~=new",
        "old.log=old",
        "remote.log=remote",
    ];
    assert_eq!(first.read_remote_files("tree"), expected);
}

#[test]
fn invalid_ignore_file_skips_its_directory() {
    let (_cluster, device, _) = start_devices();
    device.run_script(
        r"mkdir -p notes/keys; echo text | tee notes/note notes/keys/secret; printf 'secret\n[z-a]' > notes/keys/.bucketlogignore
        expect_exit 1 bucketlog sync notes tree; grep 'notes/keys.*line 2' stderr",
    );
    assert_eq!(device.read_remote_files("tree"), ["note=text"]);
}
