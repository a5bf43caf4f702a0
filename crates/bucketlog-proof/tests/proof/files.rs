//! Proof and receipt files.

use bucketlog_proof::limits::MAX_FILE_BYTES;
use bucketlog_proof::*;
use serde_json::{Value, json};

use crate::fixture::{ENTRY_COUNT, Fixture, TIME_MS, derive_key};

/// Files of format version 1. They must remain valid in every later release.
const GENESIS: &str = include_str!("../data/network.json");
const PROOF: &str = include_str!("../data/proof.json");
const RECEIPT: &str = include_str!("../data/receipt.json");
const CONTINUITY: &str = include_str!("../data/continuity.json");

pub fn verify_text(text: &str) -> Result<FileSummary, VerifyError> {
    verify_file(text.as_bytes(), &serde_json::from_str(GENESIS).unwrap())
}

/// Returns every variant of `value` that has one alteration, at any depth.
pub fn list_alterations(value: &Value) -> Vec<Value> {
    let mut variants = Vec::new();
    match value {
        Value::Null => variants.extend([json!({}), json!(0)]),
        Value::Bool(flag) => variants.extend([json!(!flag), json!(u8::from(*flag))]),
        Value::Number(number) => {
            let number = number.as_u64().unwrap();
            variants.extend([number + 1, number.wrapping_sub(1), number + (1 << 32), number + 256].map(Value::from));
            variants.extend([json!(number as f64), json!(number.to_string())]);
        }
        Value::String(text) => {
            variants.extend([format!("{text}00"), format!(" {text}"), text[2..].to_owned()].map(Value::from));
            variants.push(json!({ text: null }));
            for (index, character) in text.char_indices() {
                let replacements = [if character == '0' { '1' } else { '0' }, character.to_ascii_uppercase()];
                variants
                    .extend(replacements.map(|new| json!(format!("{}{new}{}", &text[..index], &text[index + 1..]))));
            }
        }
        Value::Array(items) => {
            for (index, item) in items.iter().enumerate() {
                let splice = |new: &[Value]| json!([&items[..index], new, &items[index + 1..]].concat());
                variants.extend([splice(&[]), splice(&[item.clone(), item.clone()])]);
                variants.extend(list_alterations(item).into_iter().map(|altered| splice(&[altered])));
            }
        }
        Value::Object(fields) => {
            let set_field = |key: &str, new: Option<Value>| {
                let mut fields = fields.clone();
                fields.remove(key);
                fields.extend(new.map(|new| (key.to_owned(), new)));
                Value::Object(fields)
            };
            variants.extend([set_field("extra", Some(Value::Null)), fields.values().cloned().collect()]);
            for (key, field) in fields {
                variants.push(set_field(key, None));
                variants.extend(list_alterations(field).into_iter().map(|altered| set_field(key, Some(altered))));
            }
        }
    }
    variants.retain(|variant| variant != value);
    variants
}

#[test]
fn encoding_equals_stored_files() {
    let fixture = Fixture::new();
    let parse = |text: &str| serde_json::from_str::<Value>(text).unwrap();
    assert_eq!(serde_json::to_value(&fixture.genesis).unwrap(), parse(GENESIS));
    assert_eq!(parse(&fixture.build_proof_file(2).to_json()), parse(PROOF));
    assert_eq!(parse(&fixture.build_receipt_file(2).to_json()), parse(RECEIPT));
}

#[test]
fn summaries_describe_the_entry() {
    let fixture = Fixture::new();
    for index in 0..ENTRY_COUNT {
        let (entry_id, file) = (fixture.entries[index].header.id(), fixture.build_proof_file(index));
        let Ok(FileSummary::Proof(proof)) = verify_text(&file.to_json()) else { panic!("invalid proof {index}") };
        assert_eq!((proof.sequence, proof.entry_id, proof.root), (index as u64, entry_id, fixture.checkpoint.root));
        assert_eq!(proof.anchor.unwrap().time_ms, TIME_MS);
        assert!(proof.to_string().ends_with("anchored it at 2027-01-15T08:00:00.000Z in record 2."), "{proof}");
        let summary = verify_text(&ProofFile { anchor: None, ..file }.to_json()).unwrap();
        assert!(summary.to_string().contains("no ledger anchor"), "{summary}");

        let text = fixture.build_receipt_file(index).to_json();
        let Ok(FileSummary::Receipt(receipt)) = verify_text(&text) else { panic!("invalid receipt {index}") };
        assert_eq!((receipt.entry_id, receipt.provider), (entry_id, fixture.providers[1].public_key()));
        let receipt = file::ReceiptSummary { time_ms: u64::MAX, ..receipt };
        assert!(receipt.to_string().contains(&u64::MAX.to_string()), "{receipt}");
    }
}

#[test]
fn every_alteration_is_rejected() {
    let unanchored_proof = ProofFile { anchor: None, ..Fixture::new().build_proof_file(0) }.to_json();
    for text in [PROOF, RECEIPT, &unanchored_proof] {
        let variants = list_alterations(&serde_json::from_str(text).unwrap());
        assert!(variants.len() > 2000, "{} variants", variants.len());
        for variant in variants {
            assert!(verify_text(&variant.to_string()).is_err(), "{variant:#}");
        }
    }
}

#[test]
fn duplicate_key_is_rejected() {
    for key in ["index", "size", "epoch", "boot_id"] {
        let text = PROOF.replacen(&format!("\"{key}\":"), &format!("\"{key}\": 5, \"{key}\":"), 1);
        assert!(verify_text(&text).unwrap_err().to_string().contains("duplicate field"), "{key}");
    }
}

#[test]
fn whitespace_key_order_and_byte_order_mark_are_ignored() {
    for text in [PROOF, RECEIPT] {
        let expected = verify_text(text).unwrap();
        let sorted = serde_json::from_str::<Value>(text).unwrap().to_string();
        for variant in [sorted, format!("\u{feff}\r\n{}\r\n", text.replace('\n', "\r\n").replace(' ', "\t "))] {
            assert_eq!(verify_text(&variant).as_ref(), Ok(&expected));
        }
    }
}

#[test]
fn valid_parts_of_other_proofs_are_rejected() {
    let fixture = Fixture::new();
    let (file, receipt_file) = (fixture.build_proof_file(2), fixture.build_receipt_file(2));
    let anchor = file.anchor.clone().unwrap();
    for bucket_record in [
        fixture.prove_record(Record::Bucket(BucketRecord { epoch: 1, ..fixture.record })),
        fixture.prove_record(Record::Bucket(BucketRecord { bucket: BucketId([1; 32]), ..fixture.record })),
        anchor.record.clone(),
    ] {
        assert!(ProofFile { bucket_record: bucket_record.clone(), ..file.clone() }.verify(&fixture.genesis).is_err());
        assert!(ReceiptFile { bucket_record, ..receipt_file.clone() }.verify(&fixture.genesis).is_err());
    }
    for variant in [
        ProofFile { entry: fixture.entries[3].header.clone(), ..file.clone() },
        ProofFile {
            checkpoint: fixture.sign_checkpoint([&fixture.providers[0], &fixture.providers[1]]),
            ..file.clone()
        },
        ProofFile { anchor: Some(AnchorProof { record: file.bucket_record.clone(), ..anchor }), ..file.clone() },
    ] {
        assert!(variant.verify(&fixture.genesis).is_err());
    }
}

#[test]
fn errors_name_the_cause() {
    let mut fixture = Fixture::new();
    let root = fixture.checkpoint.root.to_string();
    for (text, expected) in [
        (PROOF.replacen(&root, &root.to_uppercase(), 1), "/root is missing or not in canonical form"),
        (PROOF.replace("proof-file/1", "proof-file/4"), "unknown variant `bucketlog/proof-file/4`"),
        (PROOF.replacen("leaf", "\\u001b[2J", 1), "unknown field `\\u{1b}[2J`"),
        (" ".repeat(MAX_FILE_BYTES + 1), "file length"),
        (String::new(), "EOF"),
    ] {
        let message = verify_text(&text).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    fixture.genesis.ledger_nodes[0].key = derive_key(99).public_key();
    let message = verify_file(PROOF.as_bytes(), &fixture.genesis).unwrap_err().to_string();
    let (expected, actual) = (fixture.genesis.network_id(), fixture.network);
    assert_eq!(message, format!("network mismatch: expected {expected}, actual {actual}"));
}

/// Seals the fixture's log, and starts epoch 2 on other primaries with the checkpoint that `alter` leaves.
fn build_continuity_file(alter: fn(&mut Checkpoint, &mut Checkpoint)) -> file::ContinuityFile {
    let mut fixture = Fixture::new();
    let mut seal = Checkpoint { is_sealed: true, ..fixture.checkpoint };
    let mut first = seal.to_successor(2).unwrap();
    alter(&mut seal, &mut first);
    let [seal, first] = [(seal, [10, 11, 12]), (first, [12, 13, 14])].map(|(checkpoint, seeds)| {
        (fixture.checkpoint, fixture.providers) = (checkpoint, seeds.map(derive_key));
        let primaries = Primaries(fixture.providers.each_ref().map(SigningKey::public_key));
        let record = Record::Bucket(BucketRecord { epoch: checkpoint.epoch, primaries, ..fixture.record });
        file::EpochCheckpoint {
            checkpoint: fixture.get_signed_checkpoint(),
            bucket_record: fixture.prove_record(record),
        }
    });
    file::ContinuityFile::new(fixture.network, seal, first)
}

#[test]
fn continuity_file_needs_the_exact_successor_of_a_seal() {
    let text = build_continuity_file(|_, _| ()).to_json();
    assert_eq!(text, CONTINUITY);
    assert!(verify_text(&text).unwrap().to_string().contains("ended at size 7"));
    for variant in list_alterations(&serde_json::from_str(&text).unwrap()) {
        assert!(verify_text(&variant.to_string()).is_err(), "{variant}");
    }
    let signed_alterations: [fn(&mut Checkpoint, &mut Checkpoint); 7] = [
        |seal, _| seal.is_sealed = false,
        |seal, _| seal.epoch = 2,
        |_, first| first.size += 1,
        |_, first| first.root.0[0] ^= 1,
        |_, first| first.round += 1,
        |_, first| first.is_sealed = true,
        |_, first| first.byte_count -= 1,
    ];
    for (index, alter) in signed_alterations.into_iter().enumerate() {
        assert!(verify_text(&build_continuity_file(alter).to_json()).is_err(), "alteration {index}");
    }
}

pub fn write_stored_file(name: &str, text: &str) {
    std::fs::write(format!("{}/tests/data/{name}.json", env!("CARGO_MANIFEST_DIR")), text).unwrap();
}

#[test]
#[ignore = "replaces the committed files"]
fn generate_stored_files() {
    let fixture = Fixture::new();
    write_stored_file("proof", &fixture.build_proof_file(2).to_json());
    write_stored_file("receipt", &fixture.build_receipt_file(2).to_json());
    write_stored_file("continuity", &build_continuity_file(|_, _| ()).to_json());
}
