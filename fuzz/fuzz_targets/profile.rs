//! Edits each file of a profile. Loading must not panic, and must never return an altered unconfirmed blob.

#![no_main]

use std::fs;
use std::sync::LazyLock;

use bucketlog_fuzz::{Edit, NETWORK, apply_edits};
use bucketlog_proof::{Digest, WriteId};
use bucketlog_vault::{BucketAccess, Keys, Profile, RecoveryPhrase, UnconfirmedWrite};

const FINGERPRINT: Digest = Digest([2; 32]);

static PHRASE: LazyLock<RecoveryPhrase> = LazyLock::new(|| ("abandon ".repeat(23) + "art").parse().unwrap());
static ACCESS: LazyLock<BucketAccess> = LazyLock::new(|| Keys::derive(&PHRASE).derive_owner_access());

libfuzzer_sys::fuzz_target!(|edits: [Vec<Edit>; 3]| {
    let directory = tempfile::tempdir().unwrap();
    let profile = Profile::new(directory.path().into());
    let write = UnconfirmedWrite { write_id: WriteId([3; 16]), blob: vec![4; 20], origin: None, members: None };
    profile.save_phrase(&PHRASE).unwrap();
    profile.save_access(&NETWORK, &ACCESS).unwrap();
    profile.store_unconfirmed_write(&NETWORK, &FINGERPRINT, write.clone()).unwrap();
    let network_directory = directory.path().join(format!("networks/{NETWORK}"));
    let unconfirmed_path = network_directory.join(format!("unconfirmed/{FINGERPRINT}-{}", write.write_id));
    let paths = [profile.get_phrase_path(), network_directory.join("bucket.json"), unconfirmed_path];
    for (path, edits) in paths.iter().zip(&edits) {
        let mut bytes = fs::read(path).unwrap();
        apply_edits(&mut bytes, edits);
        fs::write(path, bytes).unwrap();
    }
    // A damaged key file is an error, and is never taken for a missing one that would then be replaced.
    assert!(!matches!(profile.load_phrase(), Ok(None)));
    assert!(!matches!(profile.load_access(&NETWORK), Ok(None)));
    assert!(
        profile
            .lock_unconfirmed_write(&NETWORK, &FINGERPRINT)
            .unwrap()
            .is_none_or(|kept| kept.writes.iter().all(|stored| stored.blob == write.blob))
    );
});
