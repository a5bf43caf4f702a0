//! Writes that primaries save while a partition hides from them that an import has replaced their bucket.

use bucketlog::cluster::Signal;

use super::{get_file, start_large_cluster};
use crate::harness::{Owner, block_on, wait_until};
use crate::migration::list_other_providers;

#[test]
fn device_keeps_the_writes_that_a_partitioned_bucket_saved_after_its_import() {
    let cluster = start_large_cluster();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let [device, appender] = [(); 2].map(|()| cluster.recover_user(&phrase));
    ["edited", "removed", "deleted/file", "contested"].iter().for_each(|path| device.put_text(path, "archived"));
    appender.append_blob(b"archived");
    let member = cluster.create_owner().user;
    device.put_text("Trip/plan", "archived");
    device.share_folder("Trip", &member, "Trip", &[]);
    user.get_json(&["export", "archive"]);
    device.put_text("rolled-back", "text");
    user.get_json(&["audit", "--full"]);

    // The restart ends the primaries' connections to the ledger, which would otherwise buffer the fence.
    primaries.iter().for_each(|primary| cluster.pause_node(primary));
    cluster.kill_node("ledger-0");
    block_on(cluster.cluster.start_node("ledger-0")).unwrap();
    let destination = list_other_providers(&user, &primaries).join(",");
    user.get_json(&["import", "archive", "--roll-back", "--providers", &destination, "--timeout", "40s"]);
    user.put_text("contested", "current");
    cluster.kill_node("ledger-0");
    primaries.iter().for_each(|primary| cluster.cluster.signal_node(primary, Signal::CONT).unwrap());
    ["edited", "contested", "new/file", "Trip/plan"].iter().for_each(|path| device.put_text(path, "late"));
    device.get_json(&["rm", "removed", "--keep-history"]);
    device.get_json(&["rm", "deleted"]);
    let sequence = appender.append_blob(b"late");

    cluster.start_all();
    wait_until("the device has switched", || {
        let output = device.run_command(&["ls"], b"");
        String::from_utf8_lossy(&output.stderr).contains("now uses bucket 1").then_some(())
    });
    let files = user.get_json(&["ls"])["files"].take();
    let files = files.as_array().unwrap().iter().filter(|item| item["type"] == "file");
    let mut contents = Vec::from_iter(files.map(|item| get_file(&user, item["path"].as_str().unwrap())));
    contents.sort();
    assert_eq!(contents, ["current", "late", "late", "late", "late"]);
    assert_eq!(["edited", "new/file", "Trip/plan"].map(|path| get_file(&user, path)), ["late"; 3]);

    wait_until("the appender's command fails", || (!appender.run_command(&["ls"], b"").status.success()).then_some(()));
    appender.assert_failure(&["ls"], b"", 1, &format!("lacks the entries [{sequence}]"));
    appender.get_json(&["switch"]);
    assert_eq!(get_file(&appender, "edited"), "late");
}
