"""Verifies proof and receipt files as docs/formats.md specifies, sharing no code with the Rust verifier.

Usage: verify_file.py NETWORK_FILE FILE...

This is an example of the byte formats. Unlike `bucketlog verify`, it ignores unknown keys and the case of hex digits,
and OpenSSL's Ed25519 differs from the specified rules on keys and signatures that honest signers never create.
"""

import hashlib
import json
import sys
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

Json = dict[str, Any]


def require(condition: bool, description: str) -> None:
    if not condition:
        raise ValueError(f"invalid {description}")


def encode_fields(value: Json, layout: str) -> bytes:
    """Concatenates the fields that `layout` names: `name:N` is an integer of N bytes, and `name` is hex."""
    fields = (field.partition(":") for field in layout.split())
    return b"".join(
        value[name].to_bytes(int(length), "little") if length else bytes.fromhex(value[name])
        for name, _, length in fields
    )


def hash_bytes(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def hash_tagged(name: str, data: bytes) -> bytes:
    return hash_bytes(f"bucketlog/{name}/1\0".encode() + data)


def compute_root(leaf: bytes, index: int, size: int, path: list[str]) -> bytes:
    require(0 <= index < size, "index")
    node, siblings, last_index = hash_bytes(b"\0" + leaf), [bytes.fromhex(item) for item in path], size - 1
    while last_index > 0:
        if index % 2 == 1:
            node = hash_bytes(b"\1" + siblings.pop(0) + node)
        elif index < last_index:
            node = hash_bytes(b"\1" + node + siblings.pop(0))
        index, last_index = index // 2, last_index // 2
    require(not siblings, "path length")
    return node


def verify_signature(key: str, digest: bytes, signature: str) -> None:
    Ed25519PublicKey.from_public_bytes(bytes.fromhex(key)).verify(bytes.fromhex(signature), digest)


def encode_position(position: Json) -> bytes:
    return encode_fields(position, "incarnation:4 boot_id:4 journal_sequence:8")


def encode_statement_signature(signed: Json) -> bytes:
    path = signed["inclusion"]["path"]
    inclusion = encode_fields(signed["inclusion"], "index:4 size:4") + len(path).to_bytes(4, "little")
    inclusion += bytes.fromhex("".join(path))
    position = encode_position(signed["position"])
    return bytes.fromhex(signed["signer"]) + position + inclusion + bytes.fromhex(signed["signature"])


class Verifier:
    def __init__(self, genesis: Json) -> None:
        self.ledger_keys: list[str] = [node["key"] for node in genesis["ledger_nodes"]]
        keys = len(self.ledger_keys).to_bytes(4, "little") + bytes.fromhex("".join(self.ledger_keys))
        self.network = hash_tagged("genesis", keys)

    def verify_file(self, file: Json) -> None:
        require(file["network"] == self.network.hex(), "network")
        entry = file["entry"] | {"kind": ["blob", "policy", "delete"].index(file["entry"]["kind"])}
        entry_id = hash_tagged("entry", encode_fields(entry, "bucket kind:1 write_id writer blob_length:4 blob_hash"))
        record = file["bucket_record"]["record"]["bucket"]
        primaries = bytes.fromhex("".join(record["primaries"]))
        self.verify_record(file["bucket_record"], b"\1" + encode_fields(record, "bucket owner epoch:4") + primaries)
        require(record["bucket"] == entry["bucket"], "bucket")
        if file["format"] == "bucketlog/proof-file/1":
            self.verify_proof(file, entry_id, record)
        else:
            require(file["format"] == "bucketlog/receipt-file/1", "format")
            self.verify_receipt(file["receipt"], entry_id, record)

    def verify_record(self, proof: Json, record: bytes) -> None:
        head = proof["head"]
        digest = hash_tagged("ledger-head", self.network + encode_fields(head, "size:8 root"))
        verify_signature(self.ledger_keys[proof["node_index"]], digest, proof["signature"])
        leaf = b"\1" + encode_fields(proof, "time_ms:8") + record
        require(compute_root(leaf, proof["index"], head["size"], proof["path"]).hex() == head["root"], "record path")

    def verify_statement(self, signed: Json, statement: bytes, record: Json) -> None:
        require(signed["signer"] in record["primaries"], "signer")
        batch = encode_position(signed["position"]) + encode_fields(signed["inclusion"], "size:4")
        batch += compute_root(statement, **signed["inclusion"])
        verify_signature(signed["signer"], hash_tagged("batch", self.network + batch), signed["signature"])

    def verify_proof(self, file: Json, entry_id: bytes, record: Json) -> None:
        checkpoint, signatures = file["checkpoint"]["checkpoint"], file["checkpoint"]["signatures"]
        require(all(checkpoint[key] == record[key] for key in ("bucket", "epoch")), "checkpoint")
        require(len(signatures) == 2 and signatures[0]["signer"] != signatures[1]["signer"], "signers")
        encoded = encode_fields(
            checkpoint, "bucket epoch:4 round:8 size:8 byte_count:8 live_byte_count:8 root is_sealed:1"
        )
        for signed in signatures:
            self.verify_statement(signed, b"\2" + encoded, record)
        require(all(checkpoint[key] == file[key] for key in ("size", "root")), "size or root")
        leaf = bytes.fromhex(file["leaf"])
        prefix = b"\1" + bytes.fromhex(record["bucket"]) + encode_fields(file, "index:8")
        require(leaf[:41] == prefix and leaf[49:] == entry_id, "leaf")
        require(compute_root(leaf, file["index"], file["size"], file["path"]).hex() == file["root"], "path")
        if file["anchor"] is not None:
            encoded += b"".join(map(encode_statement_signature, signatures))
            self.verify_anchor(file["anchor"], hash_tagged("signed-checkpoint", encoded))

    def verify_anchor(self, proof: Json, checkpoint_digest: bytes) -> None:
        anchor = proof["record"]["record"]["anchor"]
        encoded = bytes.fromhex(anchor["provider"]) + encode_position(anchor["position"])
        self.verify_record(proof["record"], b"\3" + encoded + encode_fields(anchor, "checkpoint_count:4 root"))
        require(proof["inclusion"]["size"] == anchor["checkpoint_count"], "anchor size")
        require(compute_root(checkpoint_digest, **proof["inclusion"]).hex() == anchor["root"], "anchor path")

    def verify_receipt(self, receipt: Json, entry_id: bytes, record: Json) -> None:
        proposal = receipt["proposal"]
        require(all(proposal[key] == record[key] for key in ("bucket", "epoch")), "proposal")
        require(receipt["signature"]["signer"] == proposal["proposer"], "signer")
        require(receipt["inclusion"]["size"] == proposal["entry_count"], "entry count")
        require(compute_root(entry_id, **receipt["inclusion"]).hex() == proposal["entries_root"], "entry path")
        prefix = encode_fields(proposal, "bucket epoch:4 round:8")
        suffix = encode_fields(proposal, "proposer parent entry_count:4 entries_root time_ms:8")
        self.verify_statement(receipt["signature"], b"\0" + prefix + hash_tagged("proposal", prefix + suffix), record)


if __name__ == "__main__":
    verifier = Verifier(json.loads(Path(sys.argv[1]).read_bytes()))
    for name in sys.argv[2:]:
        verifier.verify_file(json.loads(Path(name).read_bytes()))
        print(f"{name}: valid")
