//! Proofs and receipts verify offline, and no field of either can change.

use std::fs;

use serde_json::Value;

use crate::harness::{Owner, TestCluster, User, wait_until};

#[test]
fn altering_any_field_of_a_proof_or_receipt_exits_3() {
    let cluster = TestCluster::start();
    let Owner { user, .. } = cluster.create_owner();
    for plaintext in [b"first", b"other"] {
        user.append_blob(plaintext);
    }
    user.get_stdout(&["append", "-", "--receipt", "receipt.json"], b"third");
    let receipt: Value = serde_json::from_slice(&fs::read(user.get_path("receipt.json")).unwrap()).unwrap();
    let proof = wait_until("the checkpoint is anchored", || {
        Some(user.get_json(&["prove", "1"])).filter(|proof| !proof["anchor"].is_null())
    });
    assert_eq!(proof["index"], 1);
    assert!(proof["leaf"].is_string() && proof["size"].is_u64() && proof["root"].is_string());
    assert!(proof["path"].is_array());
    cluster.kill_all();

    let third_party = cluster.create_user();
    for file in [&proof, &receipt] {
        third_party.get_stdout(&["verify", "-"], file.to_string().as_bytes());
        let alterations = list_alterations(file);
        assert!(alterations.len() > 40, "{} alterations", alterations.len());
        for (description, altered) in alterations {
            let output = third_party.run_command(&["verify", "-"], altered.to_string().as_bytes());
            assert_eq!((output.status.code(), output.stdout), (Some(3), vec![]), "{description}");
        }
    }
    for malformed in [&b""[..], b"{}", b"\xff\xfe", &proof.to_string().as_bytes()[..100]] {
        third_party.assert_failure(&["verify", "-"], malformed, 3, "is not valid");
    }
    third_party.assert_failure(&["verify", "missing.json"], b"", 1, "cannot read missing.json");
    assert_eq!(third_party.home.path().read_dir().unwrap().count(), 0, "verify needs no profile");

    let mut other_genesis = cluster.cluster.genesis().clone();
    other_genesis.ledger_nodes.pop();
    fs::write(user.get_path("other.json"), serde_json::to_vec(&other_genesis).unwrap()).unwrap();
    let other_network_user = User::new(Some(user.get_path("other.json")));
    other_network_user.assert_failure(&["verify", "-"], proof.to_string().as_bytes(), 3, "network mismatch");
}

/// Returns copies of `value` in which one scalar is changed, one element or key is removed, or one is added.
fn list_alterations(value: &Value) -> Vec<(String, Value)> {
    let mut alterations = Vec::new();
    let mut add = |description: String, alter: &dyn Fn(&mut Value)| {
        let mut altered = value.clone();
        alter(&mut altered);
        alterations.push((description, altered));
    };
    match value {
        Value::Null => add(" = 0".into(), &|value| *value = 0.into()),
        Value::Bool(flag) => add(" negated".into(), &|value| *value = (!flag).into()),
        Value::Number(number) => add(" + 1".into(), &|value| *value = (number.as_u64().unwrap() + 1).into()),
        Value::String(text) => {
            for index in [0, text.len() - 1] {
                let digit = if &text[index..=index] == "0" { "1" } else { "0" };
                let altered = [&text[..index], digit, &text[index + 1..]].concat();
                add(format!(" character {index}"), &|value| *value = altered.clone().into());
            }
        }
        Value::Array(items) => {
            add(" extended".into(), &|value| value.as_array_mut().unwrap().push("00".repeat(32).into()));
            for (index, item) in items.iter().enumerate() {
                add(format!("/{index} removed"), &|value| drop(value.as_array_mut().unwrap().remove(index)));
                for (description, altered) in list_alterations(item) {
                    add(format!("/{index}{description}"), &|value| value[index] = altered.clone());
                }
            }
        }
        Value::Object(fields) => {
            add(" extended".into(), &|value| value["extra"] = 1.into());
            for (key, field) in fields {
                add(format!("/{key} removed"), &|value| drop(value.as_object_mut().unwrap().remove(key)));
                for (description, altered) in list_alterations(field) {
                    add(format!("/{key}{description}"), &|value| value[key] = altered.clone());
                }
            }
        }
    }
    alterations
}
