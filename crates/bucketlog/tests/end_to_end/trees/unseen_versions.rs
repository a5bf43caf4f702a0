//! A version that a directory never had is not replaced or removed without a conflict copy.

use super::{MOUNT_NAMESPACE, can_mount, start_devices};

#[test]
fn copied_profile_counts_as_another_device() {
    let (cluster, first, _) = start_devices();
    let clone = cluster.create_user();
    first.run_script("mkdir tree; echo old > tree/plan; bucketlog put tree");
    clone.run_script(&format!("cp -a {}/. .", first.home.path().display()));
    first.run_script("echo first | tee tree/plan tree/added; bucketlog put tree");
    clone.run_script("echo clone > tree/plan; bucketlog put tree");
    assert_eq!(first.read_remote_files("tree"), ["added=first", "plan (conflict N)=first", "plan=clone"]);
}

#[test]
fn get_into_another_directory_does_not_hide_a_conflict() {
    let (_cluster, first, second) = start_devices();
    first.run_script("mkdir tree; echo old > tree/plan; bucketlog put tree");
    second.run_script("bucketlog get tree tree; echo second | tee tree/plan tree/added; bucketlog put tree");
    first.run_script("echo first > tree/plan; bucketlog get tree other; bucketlog get tree/plan -; bucketlog put tree");
    assert_eq!(first.read_remote_files("tree"), ["added=second", "plan (conflict N)=second", "plan=first"]);
}

#[test]
fn put_replaces_what_the_profile_stored_from_other_sources() {
    let (_cluster, device, _) = start_devices();
    device.run_script(
        "mkdir 1 2; echo 1 | tee 1/page 1/obsolete; echo 2 > 2/page; bucketlog put 1 site; bucketlog put 2 site",
    );
    assert_eq!(device.read_remote_files("site"), ["page=2"]);
    device.run_script("bucketlog put 1 site; bucketlog rm site/page; bucketlog put 1 site");
    assert_eq!(device.read_remote_files("site"), ["obsolete=1", "page=1"]);
    device.run_script("echo 3 > 1/page; rm 1/obsolete; bucketlog sync 1 site");
    assert_eq!(device.read_remote_files("site"), ["page=3"]);
}

#[test]
fn unmounted_file_system_causes_no_removal() {
    if !can_mount() {
        return;
    }
    let (_cluster, first, second) = start_devices();
    second.run_script("mkdir -p notes/photos; echo 1 > notes/photos/1; bucketlog sync notes synced");
    first.run_script_under(
        MOUNT_NAMESPACE,
        "mkdir -p notes/photos disk; mount -t tmpfs tmpfs disk; mount --bind disk notes/photos; echo 2 > disk/2
        bucketlog sync notes synced; bucketlog put notes stored; bucketlog put notes/photos root
        umount notes/photos; echo 3 > notes/note; echo stray > notes/photos/stray
        expect_exit 1 bucketlog sync notes synced; grep notes/photos stderr
        expect_exit 1 bucketlog put notes stored
        expect_exit 1 bucketlog put notes/photos root
        mount --bind disk notes/photos; rm disk/1; bucketlog sync notes synced",
    );
    assert_eq!(second.read_remote_files("synced"), ["note=3", "photos/2=2"]);
    assert_eq!(second.read_remote_files("stored"), ["note=3", "photos/1=1", "photos/2=2"]);
    assert_eq!(second.read_remote_files("root"), ["1=1", "2=2"]);
}

#[test]
fn directory_continues_after_the_import_of_an_older_archive() {
    let (_cluster, device, _) = start_devices();
    device.run_script(
        "mkdir notes; echo old | tee notes/{synced,unsynced,deleted}; bucketlog sync notes tree; bucketlog export archive
        echo new | tee notes/{synced,added}; bucketlog sync notes tree
        echo new > notes/unsynced; rm notes/deleted; bucketlog import archive --roll-back; bucketlog sync notes tree",
    );
    assert_eq!(
        device.read_remote_files("tree"),
        ["added=new", "synced (conflict N)=old", "synced=new", "unsynced=new"]
    );
}
