//! The RFC 6962 test vectors of <https://github.com/transparency-dev/merkle> (`testdata`).

use std::path::{Path, PathBuf};
use std::{env, fs};

use base64::prelude::{BASE64_STANDARD, Engine};
use bucketlog_proof::Digest;
use bucketlog_proof::mmr::{hash_leaf, verify_consistency, verify_inclusion};
use serde_json::Value;

const DIRECTORY_VARIABLE: &str = "BUCKETLOG_RFC6962_VECTORS";
const VECTOR_COUNT: usize = 196;

fn list_json_files(path: &Path) -> Vec<PathBuf> {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().flat_map(|entry| list_json_files(&entry.unwrap().path())).collect();
    }
    path.extension().is_some_and(|extension| extension == "json").then(|| path.to_owned()).into_iter().collect()
}

fn decode_bytes(value: &Value) -> Vec<u8> {
    BASE64_STANDARD.decode(value.as_str().unwrap_or_default()).unwrap()
}

/// Returns `None` for a hash of the wrong length, which [`Digest`] cannot represent.
fn decode_digest(value: &Value) -> Option<Digest> {
    decode_bytes(value).try_into().ok().map(Digest)
}

/// Some consistency vectors use short placeholder roots. Hashing them preserves equality and runs the verifier.
fn decode_root(value: &Value) -> Digest {
    decode_digest(value).unwrap_or_else(|| hash_leaf(&decode_bytes(value)))
}

fn verify_vector(vector: &Value) -> Option<()> {
    let get_number = |key: &str| vector[key].as_u64().unwrap();
    let path: Vec<Digest> =
        vector["proof"].as_array().into_iter().flatten().map(decode_digest).collect::<Option<_>>()?;
    if vector.get("leafIdx").is_some() {
        let (leaf_hash, root) = (decode_digest(&vector["leafHash"])?, decode_digest(&vector["root"])?);
        return verify_inclusion(leaf_hash, get_number("leafIdx"), get_number("treeSize"), &path, &root).ok();
    }
    let (old_root, root) = (decode_root(&vector["root1"]), decode_root(&vector["root2"]));
    verify_consistency((get_number("size1"), &old_root), (get_number("size2"), &root), &path).ok()
}

#[test]
fn verifiers_agree_with_rfc6962_vectors() {
    let Some(directory) = env::var_os(DIRECTORY_VARIABLE) else {
        eprintln!("skipped: {DIRECTORY_VARIABLE} is not set");
        return;
    };
    let files = list_json_files(directory.as_ref());
    assert_eq!(files.len(), VECTOR_COUNT);
    for file in files {
        let vector: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
        assert_eq!(verify_vector(&vector).is_none(), vector["wantErr"].as_bool().unwrap(), "{}", file.display());
    }
}
