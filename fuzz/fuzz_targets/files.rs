//! An edited proof, receipt or evidence file must be invalid, or hold the same JSON value as the original.

#![no_main]

use bucketlog_fuzz::{Edit, apply_edits};
use bucketlog_proof::verify_file;
use serde_json::Value;

const GENESIS: &str = include_str!("../../crates/bucketlog-proof/tests/data/network.json");
const PROOF: &str = include_str!("../../crates/bucketlog-proof/tests/data/proof.json");
const RECEIPT: &str = include_str!("../../crates/bucketlog-proof/tests/data/receipt.json");
const LAPSE: &str = include_str!("../../crates/bucketlog-proof/tests/data/lapsed-receipt.json");
const FORK: &str = include_str!("../../crates/bucketlog-proof/tests/data/conflicting-checkpoints.json");

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Edit>)| {
    let (file_index, edits) = input;
    let original = [PROOF, RECEIPT, LAPSE, FORK][usize::from(file_index) % 4];
    let mut bytes = original.as_bytes().to_vec();
    apply_edits(&mut bytes, &edits);
    match verify_file(&bytes, &serde_json::from_str(GENESIS).unwrap()) {
        Ok(_) => assert_eq!(parse_claims(str::from_utf8(&bytes).unwrap()), parse_claims(original)),
        Err(error) => assert!(!error.to_string().contains(char::is_control), "{error:?}"),
    }
});

/// Parses a file without its anchor, which is optional.
fn parse_claims(text: &str) -> Value {
    let mut value: Value = serde_json::from_str(text.trim_start_matches('\u{feff}')).unwrap();
    value["anchor"] = Value::Null;
    value
}
