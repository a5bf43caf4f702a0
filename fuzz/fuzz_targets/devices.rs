//! Edited device keys, recovery keys, pairing messages and device sets must be rejected without a panic.

#![no_main]

use std::sync::LazyLock;

use bucketlog_fuzz::{Edit, NETWORK, apply_edits};
use bucketlog_proof::devices::{Device, DeviceConsent, DeviceOperation, DeviceSet};
use bucketlog_proof::{SigningKey, decode, encode};
use bucketlog_vault::device::NameRequest;
use bucketlog_vault::files::pairing::PairingCode;
use bucketlog_vault::{DeviceCredential, DeviceName, Keys, RecoveryKey};

const SEED: [u8; 32] = [5; 32];

static KEYS: LazyLock<Keys> = LazyLock::new(|| Keys::derive(&("abandon ".repeat(23) + "art").parse().unwrap()));

libfuzzer_sys::fuzz_target!(|input: (&str, Vec<Edit>)| {
    let (text, edits) = input;
    let edit_bytes = |mut bytes: Vec<u8>| {
        apply_edits(&mut bytes, &edits);
        bytes
    };
    text.parse::<RecoveryKey>().ok();
    if let Ok(code) = text.parse::<PairingCode>() {
        assert!(code.to_string().parse() == Ok(code));
    }
    if let Ok(name) = text.parse::<DeviceName>() {
        name.with_number(100).as_str().parse::<DeviceName>().unwrap();
    }

    let (group, key) = (KEYS.generate_group(None), SigningKey::from_seed(&SEED));
    let secrets = KEYS.derive_device_secrets(NETWORK, 0, Vec::new(), group.clone());
    let credential = DeviceCredential { seed: SEED, secrets };
    let edited = edit_bytes(credential.expose_text().into());
    assert!(String::from_utf8_lossy(&edited).parse().ok().is_none_or(|parsed: DeviceCredential| parsed == credential));

    let name = NameRequest { name: "phone".parse().unwrap(), allows_suffix: false };
    let enrollment = KEYS.build_enrollment(DeviceConsent::sign(&key, &NETWORK, KEYS.owner_key()), &name.name, &group);
    let operation = encode(&DeviceOperation::Enroll(enrollment.clone().into()));
    decode(&edit_bytes(operation)).map(|operation: DeviceOperation| operation.check_limits()).ok();
    let device = Device {
        key: key.public_key(),
        enrolled_by: KEYS.owner_key(),
        enrollment_time_ms: 0,
        encrypted_name: enrollment.encrypted_name,
        sealed_secret: enrollment.sealed_secret,
    };
    let (devices, revoked_devices) = (vec![device], Vec::new());
    let set = DeviceSet { version: 1, revocation_version: 0, group: enrollment.group, devices, revoked_devices };
    if let Ok(set) = decode::<DeviceSet>(&edit_bytes(encode(&set))) {
        for keys in [&*KEYS, &credential.to_keys()] {
            keys.build_revocation(&set, &[]);
            set.devices.iter().for_each(|device| drop(keys.decrypt_device_name(device)));
        }
    }

    let code = PairingCode::generate();
    let (offer, message) = code.start_offer(&NETWORK, KEYS.owner_key());
    code.answer_offer(&NETWORK, &edit_bytes(message.clone()), &key, &name).ok();
    let (channel, request) = code.answer_offer(&NETWORK, &message, &key, &name).unwrap();
    let edited = edit_bytes(request.clone());
    assert_eq!(offer.open_request(&edited).is_ok(), edited == request);
    channel.decrypt_result(&edited).err().unwrap();
});
