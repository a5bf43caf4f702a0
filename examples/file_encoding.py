"""Validates the JSON form of the structures in crates/bucketlog-proof/README.md, and encodes it with Borsh."""

import re
from decimal import Decimal
from typing import Any

INTEGER_LENGTHS = {"u8": 1, "u32": 4, "u64": 8}
HEX_LENGTHS = {"write_id": 16, "hash": 32, "key": 32, "signature": 64, "leaf": 81}

# Fields are `name:type`. `T?` is an option, `T*` a list, and `T*N` an array of N values.
STRUCTURES = {
    "InclusionPath": "index:u32 size:u32 path:hash*",
    "EntryHeader": "bucket:hash kind:EntryKind write_id:write_id writer:key blob_length:u32 blob_hash:hash",
    "Checkpoint": "bucket:hash epoch:u32 round:u64 size:u64 byte_count:u64 live_byte_count:u64 root:hash "
    "is_sealed:bool",
    "Proposal": "bucket:hash epoch:u32 round:u64 proposer:key parent:hash entry_count:u32 entries_root:hash "
    "time_ms:u64",
    "RoundValue": "bucket:hash epoch:u32 round:u64 proposal:hash",
    "BatchPosition": "incarnation:u32 boot_id:u32 journal_sequence:u64",
    "StatementSignature": "signer:key position:BatchPosition inclusion:InclusionPath signature:signature",
    "SignedCheckpoint": "checkpoint:Checkpoint signatures:StatementSignature*2",
    "Receipt": "proposal:Proposal signature:StatementSignature inclusion:InclusionPath",
    "BucketRecord": "bucket:hash owner:key epoch:u32 primaries:key*3",
    "AnchorRecord": "provider:key position:BatchPosition checkpoint_count:u32 root:hash",
    "LedgerHead": "size:u64 root:hash",
    "NodeKey": "index:u8 key:key",
    "NodeSignature": "node_index:u8 signature:signature",
    "ConfigurationChange": "nodes:NodeKey* addresses_hash:hash signatures:NodeSignature*",
    "Certificate": "changes:ConfigurationChange* signatures:NodeSignature*",
    "Verdict": "case:hash provider:key fault:Fault amount:credits sanction:Sanction",
    "LapsedReceipt": "start_time_ms:u64 is_saved_late:bool exemption:Exemption?",
    "ConflictingVotes": "values:RoundValue*2 signatures:StatementSignature*2",
    "ConflictingCheckpoints": "checkpoints:Checkpoint*2 signatures:StatementSignature*2 prefix:PrefixProof?",
    "PrefixProof": "root:hash path:hash*",
    "FailedChallenge": "challenge:Challenge bucket_record_index:u64 start_time_ms:u64 failure:ChallengeFailure",
    "Challenge": "request:ChallengeRequest primaries:key*3 seed:hash",
    "ChallengeRequest": "provider:key checkpoint:SignedCheckpoint bytes:ByteRange sample_count:u8 nonce:u32 "
    "vote:SignedVote?",
    "SignedVote": "value:RoundValue signature:StatementSignature",
    "ByteRange": "start:u64 end:u64",
    # The remaining structures exist only as JSON.
    "RecordProof": "record:Record time_ms:u64 index:u64 path:hash* head:LedgerHead certificate:Certificate",
    "SingleSignerProof": "record:Record time_ms:u64 index:u64 path:hash* head:LedgerHead node_index:u8 "
    "signature:signature",
    "AnchorProof": "inclusion:InclusionPath record:RecordProof",
    "EpochCheckpoint": "checkpoint:SignedCheckpoint bucket_record:RecordProof",
    "LapsedReceiptEvidence": "entry:EntryHeader receipt:Receipt bucket_record:RecordProof verdict:RecordProof",
    "EquivocationEvidence": "statements:Equivocation verdict:RecordProof?",
    "FailedChallengeEvidence": "provider:key bucket_record:RecordProof verdict:RecordProof",
    "ForkEvidence": "first:EpochCheckpoint second:EpochCheckpoint prefix:PrefixProof?",
    "ProofFile": "network:hash entry:EntryHeader bucket_record:RecordProof checkpoint:SignedCheckpoint size:u64 "
    "root:hash leaf:leaf index:u64 path:hash* anchor:AnchorProof?",
    "ReceiptFile": "network:hash entry:EntryHeader bucket_record:RecordProof receipt:Receipt",
    "ContinuityFile": "network:hash seal:EpochCheckpoint first:EpochCheckpoint",
    "EvidenceFile": "network:hash evidence:Evidence",
}

# Each variant has its tag and the type of its value. `Record` lists only the variants that a valid file can contain.
ENUMERATIONS: dict[str, dict[str, tuple[int, str | None]]] = {
    "EntryKind": {"blob": (0, None), "policy": (1, None), "delete": (2, None), "collapse": (3, None)},
    "Record": {"bucket": (1, "BucketRecord"), "anchor": (3, "AnchorRecord"), "verdict": (6, "Verdict")},
    "Fault": {
        "lapsed_receipt": (0, "LapsedReceipt"),
        "equivocation": (1, "Equivocation"),
        "failed_challenge": (2, "FailedChallenge"),
    },
    "Sanction": {"none": (0, None), "suspension": (1, None), "eviction": (2, None)},
    "Exemption": {
        "ledger_outage": (0, None),
        "migration": (1, None),
        "peer_offline": (2, None),
        "disk_loss": (3, None),
        "uncorroborated": (4, None),
        "few_witnesses": (5, None),
        "lost_proof": (6, None),
    },
    "Equivocation": {"votes": (0, "ConflictingVotes"), "checkpoints": (1, "ConflictingCheckpoints")},
    "ChallengeFailure": {
        "unanswered": (0, None),
        "declared_loss": (1, None),
        "offline": (2, None),
        "disk_loss": (3, None),
        "uncommitted": (4, None),
        "interrupted": (5, None),
    },
    "Evidence": {
        "lapsed_receipt": (0, "LapsedReceiptEvidence"),
        "equivocation": (1, "EquivocationEvidence"),
        "failed_challenge": (2, "FailedChallengeEvidence"),
        "fork": (3, "ForkEvidence"),
    },
}


def require(condition: object, description: str) -> None:
    if not condition:
        raise ValueError(f"invalid {description}")


def encode_value(type_name: str, value: Any) -> bytes:
    """Raises ValueError unless `value` is exactly the JSON form of `type_name`."""
    if type_name.endswith("?"):
        return b"\0" if value is None else b"\1" + encode_value(type_name[:-1], value)
    if "*" in type_name:
        item_type, length = type_name.split("*")
        require(isinstance(value, list) and length in ("", str(len(value))), type_name)
        prefix = b"" if length else encode_value("u32", len(value))
        return prefix + b"".join(encode_value(item_type, item) for item in value)
    if type_name == "SignedCheckpoint" and isinstance(value, dict) and "lock_key" in value:
        return encode_locked_checkpoint(value)
    if type_name == "RecordProof" and isinstance(value, dict) and "node_index" in value:
        type_name = "SingleSignerProof"
    if type_name in STRUCTURES:
        fields = dict(field.split(":") for field in STRUCTURES[type_name].split())
        require(isinstance(value, dict) and value.keys() == fields.keys(), f"keys of {type_name}")
        return b"".join(encode_value(field_type, value[name]) for name, field_type in fields.items())
    if type_name in ENUMERATIONS:
        return encode_variant(type_name, value)
    return encode_scalar(type_name, value)


def encode_locked_checkpoint(value: dict[str, Any]) -> bytes:
    encoding = bytearray(encode_value("SignedCheckpoint", {key: value[key] for key in value if key != "lock_key"}))
    encoding[len(encode_value("Checkpoint", value["checkpoint"])) - 1] += 2
    return bytes(encoding) + encode_value("hash", value["lock_key"])


def encode_variant(type_name: str, value: Any) -> bytes:
    for name, (tag, value_type) in ENUMERATIONS[type_name].items():
        if value_type is None and value == name:
            return bytes([tag])
        if value_type is not None and isinstance(value, dict) and list(value) == [name]:
            return bytes([tag]) + encode_value(value_type, value[name])
    raise ValueError(f"invalid variant of {type_name}")


def encode_scalar(type_name: str, value: Any) -> bytes:
    if type_name == "bool":
        require(isinstance(value, bool), type_name)
        return bytes([value])
    if length := INTEGER_LENGTHS.get(type_name):
        require(type(value) is int and 0 <= value < 256**length, type_name)
        return int(value).to_bytes(length, "little")
    require(isinstance(value, str), type_name)
    if type_name == "credits":
        require(re.fullmatch(r"(0|[1-9][0-9]*)(\.[0-9]{0,8}[1-9])?", value) and Decimal(value) < 2**32, type_name)
        return int(Decimal(value) * 10**9).to_bytes(16, "little")
    require(re.fullmatch("[0-9a-f]*", value) and len(value) == 2 * HEX_LENGTHS[type_name], type_name)
    return bytes.fromhex(value)
