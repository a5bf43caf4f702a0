//! One bad path, pack or refusal stops nothing else.

use std::fs;

use bucketlog::cluster::ClusterOptions;
use bucketlog_proof::market::{MarketConfig, Plan};

use super::{MOUNT_NAMESPACE, can_mount, create_devices, start_devices};
use crate::files::RunningCommand;
use crate::harness::{TestCluster, User, list_files, wait_until};

fn start_devices_with(market: MarketConfig) -> (TestCluster, User, User) {
    create_devices(TestCluster::start_with(ClusterOptions {
        provider_count: 3,
        ledger_node_count: 1,
        market,
        ..Default::default()
    }))
}

/// Waits until `is_done`, and fails if `command` exits first.
#[track_caller]
fn wait_while_running(command: &mut RunningCommand, is_done: impl Fn() -> bool) {
    wait_until("the watched directory is synchronized", || {
        assert_eq!(command.0.try_wait().unwrap(), None);
        is_done().then_some(())
    });
}

#[test]
fn get_restores_all_files_outside_a_damaged_pack() {
    let (_cluster, device, _) = start_devices();
    device.run_script("mkdir tree; head -c $((40 * 1044480)) /dev/urandom | split -b 1044480 - tree/");
    device.run_script("bucketlog put tree; bucketlog export archive");
    let mut archive = fs::read(device.get_path("archive")).unwrap();
    archive[1_600_000] ^= 1;
    fs::write(device.get_path("archive"), archive).unwrap();
    device.run_script("expect_exit 3 bucketlog --archive archive get tree copy; grep 'skipped.*copy/' stderr");
    assert_eq!(list_files(&device.get_path("copy")).len(), 39);
}

#[test]
fn changes_reach_a_read_only_directory_and_an_unreadable_one_stops_nothing() {
    let (_cluster, first, second) = start_devices();
    // Root ignores permission bits unless it lacks these capabilities.
    let without_capabilities = ["setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"];
    let wrapper = if rustix::process::geteuid().is_root() { &without_capabilities[..] } else { &[] };
    first.run_script(
        "mkdir -p notes/{module,denied}; echo old > notes/module/old; chmod 555 notes/module; bucketlog sync notes",
    );
    second.run_script_under(wrapper, "bucketlog sync notes; chmod 0 notes/denied");
    first.run_script(
        "cd notes; chmod 755 module; mv module/old module/new; chmod 555 module; echo new | tee note denied/note",
    );
    first.run_script("bucketlog sync notes; chmod 755 notes/module");
    second.run_script_under(wrapper, "expect_exit 1 bucketlog sync notes; grep notes/denied stderr");
    assert_eq!(second.run_script("stat -c %a notes/module; chmod 755 notes/*/"), "555");
    assert_eq!(second.read_files("notes"), ["module/new=old", "note=new"]);
}

#[test]
fn file_over_the_quota_uses_none_of_it() {
    let initial_plan = Plan { quota_bytes: 8 << 20, monthly_write_bytes: 1 << 30 };
    let (_cluster, first, second) =
        start_devices_with(MarketConfig { initial_plan, ..MarketConfig::for_test_network() });
    second.run_script("mkdir notes; echo text > notes/remote; bucketlog sync notes tree");
    first.run_script(
        "mkdir notes; head -c 12M /dev/urandom > notes/video; yes | head -c 20M > notes/compressible; echo text > notes/local
        expect_exit 1 bucketlog sync notes tree; grep notes/video stderr; test -f notes/remote
        expect_exit 1 bucketlog put notes backup; bucketlog ls backup/local",
    );
    second.run_script("head -c 6M /dev/urandom > notes/photo; bucketlog sync notes tree");
    assert_eq!(second.run_script("ls notes | xargs"), "compressible local photo remote");
    let mut command = RunningCommand::spawn(&first, &["sync", "notes", "tree", "--watch"]);
    wait_while_running(&mut command, || first.get_path("notes/photo").exists());
    first.run_script("bucketlog fund --quota 32MiB");
    wait_while_running(&mut command, || second.run_command(&["ls", "tree/video"], b"").status.success());
}

#[test]
fn file_over_the_local_free_space_stops_no_other() {
    if !can_mount() {
        return;
    }
    let (_cluster, first, second) = start_devices();
    first.run_script(
        "mkdir notes; head -c 8M /dev/urandom > notes/large; echo text > notes/small; bucketlog sync notes",
    );
    second.run_script_under(
        MOUNT_NAMESPACE,
        r#"mkdir notes; mount -t tmpfs -o size=3m tmpfs notes
        expect_exit 1 bucketlog sync notes; grep 'notes/large.*No space' stderr; test "$(ls -A notes)" = small"#,
    );
}

#[test]
fn read_only_device_with_a_stray_file_keeps_watching() {
    let (cluster, owner, _) = start_devices();
    let reader = cluster.create_user();
    reader.join_bucket(&owner, &["--read-only"]);
    reader.run_script("mkdir notes; echo text > notes/stray");
    let mut command = RunningCommand::spawn(&reader, &["sync", "notes", "tree", "--watch"]);
    for name in ["notes/first", "notes/second"] {
        owner.run_script(&format!("mkdir -p notes; echo text > {name}; bucketlog sync notes tree"));
        wait_while_running(&mut command, || reader.get_path(name).exists());
        reader.run_script("chmod 700 notes");
    }
}

#[test]
fn watch_outlasts_the_end_of_a_term() {
    let billing_period_ms = 200.try_into().unwrap();
    let (_cluster, first, second) =
        start_devices_with(MarketConfig { initial_term_ms: 0, billing_period_ms, ..MarketConfig::for_test_network() });
    wait_until("the term ends", || (!first.run_command(&["append", "-"], b"text").status.success()).then_some(()));
    first.run_script("mkdir notes; echo text > notes/note");
    let mut command = first.build_command(&["sync", "notes", "--watch"]);
    let mut command = RunningCommand(command.stderr(fs::File::create(first.get_path("log")).unwrap()).spawn().unwrap());
    wait_while_running(&mut command, || fs::read_to_string(first.get_path("log")).unwrap().contains("term has ended"));
    second.run_script("bucketlog fund --term 1h");
    wait_while_running(&mut command, || second.run_command(&["ls", "note"], b"").status.success());
}

fn start_devices_with_small_quota() -> (TestCluster, User, User) {
    let initial_plan = Plan { quota_bytes: 8 << 20, monthly_write_bytes: 1 << 30 };
    start_devices_with(MarketConfig { initial_plan, ..MarketConfig::for_test_network() })
}

#[test]
fn small_files_over_the_quota_stop_no_edit() {
    let (_cluster, device, _) = start_devices_with_small_quota();
    device.run_script(
        "mkdir notes; head -c 7M /dev/urandom > notes/video; bucketlog sync notes tree
        head -c 2M /dev/urandom | split -b 1000 -a 3 - notes/; echo new > notes/diary
        expect_exit 1 bucketlog sync notes tree 2> /dev/null; bucketlog ls tree/aaa",
    );
    assert_eq!(device.run_script("bucketlog get tree/diary -"), "new");
}

#[test]
fn rm_fails_until_the_contents_are_deleted() {
    let (_cluster, device, _) = start_devices_with_small_quota();
    device.run_script(
        "mkdir tree; head -c 600K /dev/urandom > tree/secret; head -c 300K /dev/urandom > tree/other; bucketlog put tree
        head -c 7130K /dev/urandom > video; bucketlog put video
        expect_exit 1 bucketlog --json rm tree/secret; grep 'contents remain' stderr
        expect_exit 1 bucketlog rm tree/secret; grep 'contents remain' stderr
        bucketlog fund --quota 32MiB; bucketlog rm tree/secret | grep 'Deleted 1 pack'",
    );
}

#[test]
fn watch_outlasts_a_full_output_disk() {
    let (_cluster, first, second) = start_devices();
    let mut command = second.build_command(&["sync", "notes", "tree", "--watch"]);
    let mut command = RunningCommand(command.stdout(fs::File::create("/dev/full").unwrap()).spawn().unwrap());
    for name in ["notes/first", "notes/second"] {
        first.run_script(&format!("mkdir -p notes; echo text > {name}; bucketlog sync notes tree"));
        wait_while_running(&mut command, || second.get_path(name).exists());
    }
}
