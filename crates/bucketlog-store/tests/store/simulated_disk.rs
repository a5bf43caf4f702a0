//! The simulated disk must lose what a real one may lose, or the crash tests would prove nothing.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;

use bucketlog_store::platform::{Caching, Fault, IoCounts, Platform, SimulatedPlatform};

/// Returns, for 200 seeds, the distinct contents of `/disk/file` after `write_files` and a power loss.
fn list_outcomes(write_files: impl Fn(&SimulatedPlatform)) -> BTreeSet<Option<Vec<u8>>> {
    let run_seed = |seed| {
        let platform = SimulatedPlatform::new(seed, &["disk"]);
        write_files(&platform);
        platform.cut_power();
        platform.read_files().remove(Path::new("/disk/file"))
    };
    (0..200).map(run_seed).collect()
}

/// Writes two sectors of `byte` to `name`, and syncs the file but not its directory.
fn write_file(platform: &SimulatedPlatform, name: &str, byte: u8) {
    let mut file = platform.open_directory("/disk".as_ref()).unwrap().create_file(name, Caching::Buffered).unwrap();
    file.write_at(&[byte; 1024], 0).and_then(|()| file.sync()).unwrap();
}

fn build_contents(sector_bytes: &[u8]) -> Option<Vec<u8>> {
    Some(sector_bytes.iter().flat_map(|&byte| [byte; 512]).collect())
}

#[test]
fn name_is_durable_only_after_a_sync_of_its_directory() {
    assert_eq!(list_outcomes(|platform| write_file(platform, "file", 1)), [None, build_contents(&[1, 1])].into());
    let outcomes = list_outcomes(|platform| {
        write_file(platform, "file", 1);
        let directory = platform.open_directory("/disk".as_ref()).unwrap();
        directory.sync().unwrap();
        write_file(platform, "other", 2);
        directory.rename("other", "file").unwrap();
    });
    assert_eq!(outcomes, [build_contents(&[1, 1]), build_contents(&[2, 2])].into());
}

#[test]
fn unsynced_write_keeps_any_subset_of_its_sectors_and_even_a_failed_sync_does_not_repeat_it() {
    for is_sync_failed in [false, true] {
        let outcomes = list_outcomes(|platform| {
            write_file(platform, "file", 1);
            let directory = platform.open_directory("/disk".as_ref()).unwrap();
            directory.sync().unwrap();
            let mut file = directory.open_writer("file").unwrap();
            file.write_at(&[2; 1024], 0).unwrap();
            if is_sync_failed {
                platform.schedule_fault(platform.get_step_count(), Fault::IoError);
                assert!(file.sync().is_err() && file.sync().is_ok());
            }
        });
        assert_eq!(outcomes, [[1, 1], [1, 2], [2, 1], [2, 2]].map(|bytes| build_contents(&bytes)).into());
    }
}

#[test]
fn disk_fills_fails_and_counts() {
    let platform = SimulatedPlatform::new(0, &["disk"]);
    let directory = platform.open_directory("/disk".as_ref()).unwrap();
    platform.set_free_bytes("disk", 5000);
    let mut writer = directory.create_file("file", Caching::Direct).unwrap();
    assert_eq!(writer.write_at(&[1; 8192], 0).unwrap_err().kind(), ErrorKind::StorageFull);
    assert_eq!(directory.get_available_bytes().unwrap(), 5000 - 4096);
    writer.sync().unwrap();

    let reader = directory.open_reader("file", Caching::Direct).unwrap();
    platform.add_bad_sectors("/disk/file".as_ref(), 600..601);
    assert!(reader.read_uncached(0, 512).is_ok() && reader.read_uncached(0, 513).is_err());
    writer.write_at(&[2; 512], 512).unwrap();
    assert_eq!(reader.read_uncached(511, 2).unwrap(), [1, 2][..]);
    let expected = IoCounts {
        read_count: 3,
        read_bytes: 1027,
        write_count: 2,
        written_bytes: 4608,
        sync_count: 1,
        metadata_count: 1,
    };
    assert_eq!(platform.get_counts("disk"), expected);

    platform.set_failed("disk", true);
    assert!(reader.read_uncached(0, 1).is_err() && directory.list_names().is_err());
    platform.set_failed("disk", false);
    let _lock = directory.try_lock(".").unwrap();
    assert_eq!(directory.try_lock(".").err().unwrap().kind(), ErrorKind::WouldBlock);
    platform.kill_process();
    assert!(writer.sync().is_err());
    platform.open_directory("/disk".as_ref()).unwrap().try_lock(".").unwrap();
}
