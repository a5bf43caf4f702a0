"""Verifies proofs, receipts and evidence as crates/bucketlog-proof/README.md specifies, with no code of the product.

Usage: verify_file.py NETWORK_FILE FILE...
"""

import hashlib
import json
import sys
from pathlib import Path
from typing import Any

from cryptography.exceptions import InvalidSignature
from ed25519_zebra import ed_verify  # type: ignore[import-untyped]
from file_encoding import encode_value, require

Json = dict[str, Any]

MAX_FILE_BYTES = 1 << 20
MAX_CONFIGURATION_CHANGES = 128
MAX_LEDGER_NODES = 7
# R is the identity and s is 0. ZIP-215 accepts that for exactly the keys of small order.
IDENTITY_SIGNATURE = b"\1" + bytes(63)
VOTE_TAG = b"\0"
CHECKPOINT_TAG = b"\2"
LOCKED_CHECKPOINT_TAG = b"\3"
# A file with a certificate has version 3. Any other has version 2 exactly if it has one of these keys or values.
VERSION_2_NAMES = ("lock_key", "fork", "lost_proof", "interrupted")


def hash_bytes(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def hash_tagged(name: str, data: bytes) -> bytes:
    return hash_bytes(f"bucketlog/{name}/1\0".encode() + data)


def hash_entry(entry: Json) -> bytes:
    return hash_tagged("entry", encode_value("EntryHeader", entry))


def hash_proposal(proposal: Json) -> bytes:
    return hash_tagged("proposal", encode_value("Proposal", proposal))


def have_equal_fields(first: Json, second: Json, *names: str) -> bool:
    return all(first[name] == second[name] for name in names)


def get_variant(value: Json, name: str) -> Json:
    require(name in value, f"variant: expected {name}")
    return dict(value[name])


def compute_root(leaf: bytes, index: int, size: int, path: list[str]) -> bytes:
    require(0 <= index < size, "index")
    node, siblings, last_index = hash_bytes(b"\0" + leaf), [bytes.fromhex(item) for item in path], size - 1
    while last_index > 0:
        if index % 2 == 1 or index < last_index:
            require(siblings, "path length")
            sibling = siblings.pop(0)
            node = hash_bytes(b"\1" + (sibling + node if index % 2 == 1 else node + sibling))
        index, last_index = index // 2, last_index // 2
    require(not siblings, "path length")
    return node


def verify_consistency(old_size: int, old_root: bytes, new_size: int, new_root: bytes, path: list[bytes]) -> None:
    """Checks an RFC 6962 consistency proof with the algorithm of RFC 9162, section 2.1.4.2."""
    require(old_size <= new_size, "order of sizes")
    if old_size in (0, new_size):
        require(not path, "consistency path length")
        require(old_size > 0 or old_root == hash_bytes(b""), "empty root")
        require(old_size < new_size or old_root == new_root, "root of an equal size")
        return
    require(path, "consistency path length")
    if old_size.bit_count() == 1:
        path = [old_root, *path]
    old_index, new_index = old_size - 1, new_size - 1
    while old_index % 2 == 1:
        old_index, new_index = old_index // 2, new_index // 2
    old_node = new_node = path[0]
    for sibling in path[1:]:
        require(new_index > 0, "consistency path length")
        if old_index % 2 == 1 or old_index == new_index:
            old_node, new_node = hash_bytes(b"\1" + sibling + old_node), hash_bytes(b"\1" + sibling + new_node)
            while old_index > 0 and old_index % 2 == 0:
                old_index, new_index = old_index // 2, new_index // 2
        else:
            new_node = hash_bytes(b"\1" + new_node + sibling)
        old_index, new_index = old_index // 2, new_index // 2
    require((old_node, new_node, new_index) == (old_root, new_root, 0), "consistency path")


def verify_signature(key: str, digest: bytes, signature: str) -> None:
    """Applies ZIP-215 and rejects keys of small order, as the format specifies. OpenSSL has other rules."""
    message, key_bytes = b"\x09bucketlog" + digest, bytes.fromhex(key)
    is_small_order = ed_verify(IDENTITY_SIGNATURE, message, key_bytes)
    if is_small_order or not ed_verify(bytes.fromhex(signature), message, key_bytes):
        raise InvalidSignature


def verify_checkpoint_conflict(conflict: Json) -> None:
    (first, second), prefix = conflict["checkpoints"], conflict["prefix"]
    require(have_equal_fields(first, second, "bucket"), "bucket")
    if prefix is None:
        is_round_conflict = have_equal_fields(first, second, "epoch", "round") and first != second
        require(is_round_conflict or first["size"] == second["size"] and first["root"] != second["root"], "conflict")
    else:
        path = [bytes.fromhex(item) for item in prefix["path"]]
        old_root, new_root = bytes.fromhex(prefix["root"]), bytes.fromhex(second["root"])
        verify_consistency(first["size"], old_root, second["size"], new_root, path)
        require(prefix["root"] != first["root"], "conflict")


def build_object(pairs: list[tuple[str, Any]]) -> Json:
    require(len(dict(pairs)) == len(pairs), "object: a key is repeated")
    return dict(pairs)


def parse_integer(text: str) -> int:
    require(text.isdigit(), "integer: it has a sign")
    return int(text)


def verify_majority(keys: dict[int, str], digest: bytes, signatures: list[Json]) -> None:
    indexes = [item["node_index"] for item in signatures]
    require(len(indexes) == len(keys) // 2 + 1 and indexes == sorted(keys.keys() & indexes), "ledger signers")
    for item in signatures:
        verify_signature(keys[item["node_index"]], digest, item["signature"])


def has_single_signer(value: Any) -> bool:
    return isinstance(value, dict) and ("node_index" in value or any(map(has_single_signer, value.values())))


class Verifier:
    """Each `verify_` method raises ValueError or InvalidSignature if its argument is invalid."""

    def __init__(self, genesis: Json) -> None:
        self.ledger_keys: list[str] = [node["key"] for node in genesis["ledger_nodes"]]
        self.network = hash_tagged("genesis", encode_value("key*", self.ledger_keys))
        self.requires_majority: bool = genesis.get("requires_majority", False)

    def verify_file(self, contents: bytes) -> bool:
        """Returns False if a record in the file has the signature of only one of several ledger nodes."""
        require(len(contents) <= MAX_FILE_BYTES, "file size")
        file = json.loads(contents.decode("utf-8-sig"), object_pairs_hook=build_object, parse_int=parse_integer)
        text = json.dumps(file)
        version = 3 if '"certificate"' in text else 2 if any(f'"{name}"' in text for name in VERSION_2_NAMES) else 1
        formats = {
            f"bucketlog/proof-file/{version}": ("ProofFile", self.verify_proof),
            f"bucketlog/receipt-file/{3 if version == 3 else 1}": ("ReceiptFile", self.verify_receipt),
            f"bucketlog/continuity-file/{version}": ("ContinuityFile", self.verify_continuity),
            f"bucketlog/evidence-file/{version}": ("EvidenceFile", self.verify_evidence),
        }
        require(isinstance(file, dict) and str(file.get("format")) in formats, "format")
        type_name, verify_contents = formats[file.pop("format")]
        encode_value(type_name, file)  # Validates every key and type.
        require(file["network"] == self.network.hex(), "network")
        verify_contents(file)
        return len(self.ledger_keys) == 1 or not has_single_signer(file)

    def verify_certificate(self, certificate: Json, digest: bytes) -> None:
        keys = dict(enumerate(self.ledger_keys))
        require(len(certificate["changes"]) <= MAX_CONFIGURATION_CHANGES, "change count")
        for number, change in enumerate(certificate["changes"], start=1):
            nodes = change["nodes"]
            data = self.network + encode_value("u32", number) + encode_value("NodeKey*", nodes)
            data += bytes.fromhex(change["addresses_hash"])
            verify_majority(keys, hash_tagged("ledger-configuration", data), change["signatures"])
            keys = {node["index"]: node["key"] for node in nodes}
            require(1 <= len(set(keys.values())) == len(nodes) <= MAX_LEDGER_NODES, "nodes")
            require(list(keys) == sorted(keys), "order of nodes")
        verify_majority(keys, digest, certificate["signatures"])

    def verify_record(self, proof: Json, variant: str) -> Json:
        """Returns the value of the proven record, which must be a `variant`."""
        head = proof["head"]
        data = self.network + encode_value("LedgerHead", head)
        if "certificate" in proof:
            self.verify_certificate(proof["certificate"], hash_bytes(b"bucketlog/ledger-head/2\0" + data))
        else:
            require(not self.requires_majority and proof["node_index"] < len(self.ledger_keys), "single signer")
            verify_signature(
                self.ledger_keys[proof["node_index"]], hash_tagged("ledger-head", data), proof["signature"]
            )
        leaf = b"\1" + encode_value("u64", proof["time_ms"]) + encode_value("Record", proof["record"])
        require(compute_root(leaf, proof["index"], head["size"], proof["path"]).hex() == head["root"], "record path")
        return get_variant(proof["record"], variant)

    def verify_verdict(self, proof: Json, provider: str, fault: str) -> Json:
        """Returns the value of the verdict's fault, which must be a `fault` of `provider`."""
        verdict = self.verify_record(proof, "verdict")
        require(verdict["provider"] == provider, "provider of the verdict")
        return get_variant(verdict["fault"], fault)

    def verify_statement(self, signed: Json, statement: bytes, record: Json | None = None) -> None:
        """With a bucket `record`, the signer must be one of its primaries."""
        require(record is None or signed["signer"] in record["primaries"], "signer")
        batch = encode_value("BatchPosition", signed["position"]) + encode_value("u32", signed["inclusion"]["size"])
        batch += compute_root(statement, **signed["inclusion"])
        verify_signature(signed["signer"], hash_tagged("batch", self.network + batch), signed["signature"])

    def verify_checkpoint(self, signed_checkpoint: Json, bucket_record: Json) -> Json:
        return self.verify_cosignatures(signed_checkpoint, self.verify_record(bucket_record, "bucket"))

    def verify_cosignatures(self, signed_checkpoint: Json, record: Json) -> Json:
        """Returns the checkpoint without its signatures."""
        checkpoint, signatures = signed_checkpoint["checkpoint"], signed_checkpoint["signatures"]
        require(have_equal_fields(checkpoint, record, "bucket", "epoch"), "checkpoint")
        require(signatures[0]["signer"] != signatures[1]["signer"], "signers")
        encoding = encode_value("Checkpoint", checkpoint)
        statements = [CHECKPOINT_TAG + encoding] * 2
        if "lock_key" in signed_checkpoint:
            lock = bytes.fromhex(signatures[0]["signer"] + signed_checkpoint["lock_key"])
            statements[1] = LOCKED_CHECKPOINT_TAG + encoding + lock
        for signed, statement in zip(signatures, statements, strict=True):
            self.verify_statement(signed, statement, record)
        return dict(checkpoint)

    def verify_proof(self, file: Json) -> None:
        checkpoint = self.verify_checkpoint(file["checkpoint"], file["bucket_record"])
        require(have_equal_fields(checkpoint, file["entry"], "bucket"), "bucket")
        require(have_equal_fields(checkpoint, file, "size", "root"), "size or root")
        leaf = bytes.fromhex(file["leaf"])
        prefix = b"\1" + bytes.fromhex(checkpoint["bucket"]) + encode_value("u64", file["index"])
        require(leaf[:41] == prefix and leaf[49:] == hash_entry(file["entry"]), "leaf")
        require(compute_root(leaf, file["index"], file["size"], file["path"]).hex() == file["root"], "path")
        if file["anchor"] is not None:
            anchor, inclusion = self.verify_record(file["anchor"]["record"], "anchor"), file["anchor"]["inclusion"]
            digest = hash_tagged("signed-checkpoint", encode_value("SignedCheckpoint", file["checkpoint"]))
            require(inclusion["size"] == anchor["checkpoint_count"], "anchor size")
            require(compute_root(digest, **inclusion).hex() == anchor["root"], "anchor path")

    def verify_receipt(self, file: Json) -> None:
        record, receipt = self.verify_record(file["bucket_record"], "bucket"), file["receipt"]
        proposal, inclusion = receipt["proposal"], receipt["inclusion"]
        require(have_equal_fields(file["entry"], record, "bucket"), "bucket")
        require(have_equal_fields(proposal, record, "bucket", "epoch"), "proposal")
        require(receipt["signature"]["signer"] == proposal["proposer"], "signer")
        require(inclusion["size"] == proposal["entry_count"], "entry count")
        require(compute_root(hash_entry(file["entry"]), **inclusion).hex() == proposal["entries_root"], "entry path")
        value = {name: proposal[name] for name in ("bucket", "epoch", "round")}
        value["proposal"] = hash_proposal(proposal).hex()
        self.verify_statement(receipt["signature"], VOTE_TAG + encode_value("RoundValue", value), record)

    def verify_continuity(self, file: Json) -> None:
        seal = self.verify_checkpoint(file["seal"]["checkpoint"], file["seal"]["bucket_record"])
        first = self.verify_checkpoint(file["first"]["checkpoint"], file["first"]["bucket_record"])
        require(seal["is_sealed"] and first["epoch"] > seal["epoch"], "seal")
        successor = seal | {"epoch": first["epoch"], "round": seal["round"] + 1, "is_sealed": False}
        require(first == successor, "first checkpoint")

    def verify_evidence(self, file: Json) -> None:
        [(kind, evidence)] = file["evidence"].items()
        if kind == "lapsed_receipt":
            self.verify_lapsed_receipt(evidence)
        elif kind == "fork":
            parts = (evidence["first"], evidence["second"])
            checkpoints = [self.verify_checkpoint(part["checkpoint"], part["bucket_record"]) for part in parts]
            verify_checkpoint_conflict({"checkpoints": checkpoints, "prefix": evidence["prefix"]})
        elif kind == "equivocation":
            self.verify_equivocation(evidence)
        else:
            self.verify_failed_challenge(evidence)

    def verify_lapsed_receipt(self, evidence: Json) -> None:
        self.verify_receipt(evidence)
        proposal = evidence["receipt"]["proposal"]
        self.verify_verdict(evidence["verdict"], proposal["proposer"], "lapsed_receipt")
        case = hash_tagged("dispute", hash_proposal(proposal) + hash_entry(evidence["entry"]))
        require(evidence["verdict"]["record"]["verdict"]["case"] == case.hex(), "case")

    def verify_equivocation(self, evidence: Json) -> None:
        [(kind, conflict)] = evidence["statements"].items()
        first, second = conflict["signatures"]
        require(have_equal_fields(first, second, "signer"), "signers")
        if kind == "votes":
            values = conflict["values"]
            require(have_equal_fields(values[0], values[1], "bucket", "epoch", "round"), "round")
            require(values[0]["proposal"] != values[1]["proposal"], "conflict")
            require(have_equal_fields(first["position"], second["position"], "incarnation"), "incarnation")
            statements = [VOTE_TAG + encode_value("RoundValue", value) for value in values]
        else:
            verify_checkpoint_conflict(conflict)
            statements = [CHECKPOINT_TAG + encode_value("Checkpoint", item) for item in conflict["checkpoints"]]
        self.verify_statement(first, statements[0])
        self.verify_statement(second, statements[1])
        if evidence["verdict"] is not None:
            fault = self.verify_verdict(evidence["verdict"], first["signer"], "equivocation")
            require(fault == evidence["statements"], "statements of the verdict")

    def verify_failed_challenge(self, evidence: Json) -> None:
        fault = self.verify_verdict(evidence["verdict"], evidence["provider"], "failed_challenge")
        request, bucket_record = fault["challenge"]["request"], evidence["bucket_record"]
        require(have_equal_fields(request, evidence, "provider"), "provider of the challenge")
        require(bucket_record["index"] == fault["bucket_record_index"], "bucket_record_index")
        self.verify_checkpoint(request["checkpoint"], bucket_record)
        require(evidence["provider"] in bucket_record["record"]["bucket"]["primaries"], "provider")
        if (vote := request["vote"]) is not None:
            require(vote["signature"]["signer"] == evidence["provider"], "signer of the vote")
            require(have_equal_fields(vote["value"], request["checkpoint"]["checkpoint"], "bucket", "epoch"), "vote")
            self.verify_statement(vote["signature"], VOTE_TAG + encode_value("RoundValue", vote["value"]))


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    verifier = Verifier(json.loads(Path(sys.argv[1]).read_bytes()))
    for name in sys.argv[2:]:
        try:
            has_majority = verifier.verify_file(Path(name).read_bytes())
        except (ValueError, InvalidSignature) as error:
            sys.exit(f"{name}: {str(error) or 'invalid signature'}")
        print(f"{name}: valid" + ("" if has_majority else ", but signed by only one ledger node"))


if __name__ == "__main__":
    main()
