//! Contents that are stored nowhere else are never overwritten or discarded.

use super::start_devices;

/// The kernel updates a file's times only at the first write to a dirty page.
#[test]
fn second_write_through_a_mapping_is_stored() {
    let (_cluster, first, second) = start_devices();
    first.run_script(
        r#"mkdir notes; printf old > notes/database
        python3 -c 'if True:
            import mmap, subprocess, time
            with open("notes/database", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
                mapping[:] = b"one"
                time.sleep(3.5)
                subprocess.run(["bucketlog", "sync", "notes", "tree"], check=True)
                mapping[:] = b"two"'
        bucketlog sync notes tree"#,
    );
    assert_eq!(second.read_remote_files("tree"), ["database=two"]);
}

#[test]
fn empty_remote_path_is_a_usage_error() {
    let (_cluster, device, _) = start_devices();
    device.run_script(
        r#"mkdir documents logs; echo text > documents/thesis; echo line > logs/log; bucketlog put documents
        expect_exit 2 bucketlog put logs ""
        expect_exit 2 bucketlog sync logs ""
        expect_exit 2 bucketlog gc "" --keep 0"#,
    );
    assert_eq!(device.read_remote_files("/"), ["documents/thesis=text"]);
}

#[test]
fn put_keeps_the_trees_that_other_sources_stored_below_its_target() {
    let (_cluster, device, _) = start_devices();
    device.run_script("mkdir documents logs; echo text > documents/thesis; echo line > logs/log");
    device.run_script("bucketlog put documents; bucketlog put logs /");
    assert_eq!(device.read_remote_files("/"), ["documents/thesis=text", "log=line"]);
}

#[test]
fn get_keeps_a_pipe_and_a_link_that_is_named_as_its_target() {
    let (_cluster, device, _) = start_devices();
    device.run_script(
        "mkdir tree copy; echo text | tee tree/pipe tree/file; bucketlog put tree; mkfifo copy/pipe; ln -s copy/pipe link
        expect_exit 1 bucketlog get tree/file copy/pipe
        expect_exit 1 bucketlog get tree/file link
        expect_exit 1 bucketlog get tree copy
        grep copy/pipe stderr; test -p copy/pipe; test -L link; cmp tree/file copy/file",
    );
}

#[test]
fn get_keeps_a_copy_of_each_local_edit_and_of_nothing_else() {
    let (_cluster, first, second) = start_devices();
    first.run_script("mkdir tree; echo old | tee tree/edited.md tree/stale.md; bucketlog put tree");
    second.run_script("bucketlog get tree tree; echo first edit > tree/edited.md");
    first.run_script("echo new > tree/stale.md; bucketlog put tree; bucketlog gc --keep 0");
    second.run_script("bucketlog get tree tree; echo second edit > tree/edited.md; bucketlog get tree/edited.md tree");
    let expected = [
        "edited (conflict local).md=first edit",
        "edited (conflict local-2).md=second edit",
        "edited.md=old",
        "stale.md=new",
    ];
    assert_eq!(second.read_files("tree"), expected);
}

#[test]
fn sync_keeps_and_reports_only_the_removed_files_that_the_bucket_cannot_restore() {
    let (_cluster, first, second) = start_devices();
    first.run_script(
        "mkdir notes; for name in deleted renamed; do echo $name > notes/$name; done; bucketlog sync notes tree",
    );
    second.sync_without_upload("notes");
    first.run_script(
        "mv notes/renamed notes/new; bucketlog sync notes tree; bucketlog rm tree/deleted; bucketlog gc --keep 0",
    );
    let kept = second.get_json(&["sync", "notes", "tree"])["kept"].take();
    assert_eq!(kept.as_array().unwrap().len(), 1);
    assert_eq!(std::fs::read_to_string(kept[0]["copy"].as_str().unwrap()).unwrap(), "deleted\n");
    second.sync_without_upload("notes");
    assert_eq!(second.run_script("ls notes"), "new");
}

#[test]
fn sync_of_a_backup_neither_removes_nor_restores_the_last_copy_of_a_deleted_file() {
    let (_cluster, device, _) = start_devices();
    device.run_script(
        "mkdir notes; echo text | tee notes/deleted notes/kept; bucketlog sync notes tree; cp -a notes backup",
    );
    device.run_script("bucketlog rm tree/deleted");
    device.sync_without_upload("backup");
    assert_eq!(device.read_files("backup"), ["deleted=text", "kept=text"]);
    device.run_script("bucketlog put backup/deleted tree");
    assert_eq!(device.read_remote_files("tree"), ["deleted=text", "kept=text"]);
}
