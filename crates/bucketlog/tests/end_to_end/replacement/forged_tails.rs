//! Unconfirmed entries that a revoked device adds to an archive, with the issuer key that it keeps.

use std::fs;

use bucketlog_client::generate_write_id;
use bucketlog_proof::file::archive::{ArchiveScanner, ArchiveTrailer, ArchiveWriter};
use bucketlog_proof::{Entry, EntryKind, decode};
use bucketlog_vault::{BlobCipher, Keys};

use crate::harness::{Owner, TestCluster};

/// Returns `archive` with one more entry, and with a trailer that does not claim freshness.
fn add_unconfirmed_entry(cluster: &TestCluster, archive: &[u8], keys: &Keys) -> Vec<u8> {
    let mut scanner = ArchiveScanner::new(archive).unwrap();
    let mut offset = scanner.offset() as usize;
    while scanner.verify_next().unwrap().is_none() {
        offset = scanner.offset() as usize;
    }
    let frame_length = u32::from_le_bytes(archive[offset..][..4].try_into().unwrap()) as usize;
    let mut claims = decode::<ArchiveTrailer>(&archive[offset + 5..][..frame_length - 1]).unwrap().claims;
    claims.is_fresh = false;
    let (access, genesis) = (keys.derive_owner_access(), cluster.cluster.genesis().clone());
    let trailer = ArchiveTrailer::sign(claims, keys.signing_key(), &genesis.network_id());
    let blob = BlobCipher::new(&access).encrypt_blob(b"forged").unwrap();
    let entry = Entry::new(access.bucket(), EntryKind::Blob, generate_write_id(), access.owner, blob.into()).unwrap();
    let mut writer = ArchiveWriter::resume(archive[..offset].to_vec(), genesis, scanner.log().clone(), offset as u64);
    writer.write_tail(&[entry], keys.signing_key()).unwrap();
    writer.finish(trailer).unwrap().0
}

#[test]
fn import_copies_no_entry_that_a_revoked_device_has_added() {
    let cluster = TestCluster::start_minimal();
    let Owner { user, phrase, primaries } = cluster.create_owner();
    let stolen = cluster.create_user();
    stolen.get_json_with_stdin(&["init", "--recover", "--device-name", "stolen"], &phrase);
    let saved_sequence = user.append_blob(b"saved");
    user.get_json(&["devices", "revoke", "stolen"]);
    let sequence = user.get_json(&["export", "archive"])["size"].to_string();
    let archive = fs::read(user.get_path("archive")).unwrap();
    fs::write(user.get_path("forged"), add_unconfirmed_entry(&cluster, &archive, &stolen.load_keys(&cluster))).unwrap();

    primaries[1..].iter().for_each(|primary| cluster.kill_node(primary));
    user.assert_failure(&["import", "forged", "--timeout", "5s"], b"", 1, "a revoked device may have added");
    cluster.start_all();
    user.get_json(&["head"]);
    // The second import replaces another bucket than the archive's.
    for options in [&[][..], &["--roll-back"]] {
        user.get_json(&[&["import", "forged"], options].concat());
        assert_ne!(user.run_command(&["read", &sequence], b"").stdout, b"forged");
        assert_eq!(user.read_blob(saved_sequence), b"saved");
    }
}
