//! Edited envelopes and invitations must be rejected, and a parsed recovery phrase must print as itself.

#![no_main]

use std::sync::LazyLock;

use bucketlog_fuzz::{Edit, NETWORK, apply_edits};
use bucketlog_vault::{BlobCipher, Invitation, Keys, RecoveryPhrase};

static PHRASE: LazyLock<String> = LazyLock::new(|| "abandon ".repeat(23) + "art");
static KEYS: LazyLock<Keys> = LazyLock::new(|| Keys::derive(&PHRASE.parse().unwrap()));
static INVITATION: LazyLock<String> =
    LazyLock::new(|| Invitation::create(&KEYS, 0, &NETWORK, KEYS.signing_key().public_key()).unwrap().to_string());

libfuzzer_sys::fuzz_target!(|input: (&[u8], Vec<Edit>)| {
    let (plaintext, edits) = input;
    let edit_bytes = |original: &[u8]| {
        let mut bytes = original.to_vec();
        apply_edits(&mut bytes, &edits);
        bytes
    };
    let edit_text = |original: &str| String::from_utf8_lossy(&edit_bytes(original.as_bytes())).into_owned();

    let cipher = BlobCipher::new(&KEYS.derive_owner_access());
    let envelope = cipher.encrypt_blob(plaintext).unwrap();
    let edited = edit_bytes(&envelope);
    assert_eq!(cipher.decrypt_blob(&edited).ok().as_deref(), (edited == envelope).then_some(plaintext));

    if let Ok(invitation) = edit_text(&INVITATION).parse::<Invitation>() {
        assert_eq!(invitation.accept(&KEYS, &NETWORK).is_ok(), invitation.to_string() == *INVITATION);
    }
    if let Ok(phrase) = edit_text(&PHRASE).parse::<RecoveryPhrase>() {
        let words = phrase.expose_words();
        assert_eq!(words.parse::<RecoveryPhrase>().unwrap().expose_words(), words);
    }
});
