"""Creates a bucket, appends a blob and verifies that it is saved, with stock gRPC tools and the published .proto files.

    pip install -r examples/requirements.txt
    python -m grpc_tools.protoc -I crates/bucketlog-rpc/proto --python_out=examples --grpc_python_out=examples \\
        ledger.proto provider.proto
    python examples/grpc_append.py ~/.local/share/bucketlog/cluster/network.json "some ciphertext"

crates/bucketlog-rpc/README.md specifies the calls and certificates, and crates/bucketlog-proof/README.md the signed
bytes. The example uses a new key each time, does not encrypt, and needs a test network, where a new account has
credits.
"""

import io
import json
import os
import ssl
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TypeVar

import grpc
import ledger_pb2
import ledger_pb2_grpc
import provider_pb2
import provider_pb2_grpc
from blake3 import blake3
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ed25519
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from file_encoding import require
from verify_file import Json, Verifier, compute_root, hash_bytes, hash_tagged, verify_signature

IDENTITY_EXTENSION = x509.ObjectIdentifier("2.25.7094686100906863719")
SERVER_NAME = "bucketlog"
TIMEOUT_SECONDS = 10
ATTEMPT_COUNT = 20

CHECKPOINT_LAYOUT = "bucket epoch:4 round:8 size:8 byte_count:8 live_byte_count:8 root flags:1"
SEALED_FLAG, LOCKED_FLAG = 1, 2
CREATE_BUCKETS_OPERATION = b"\1"
BLOB_ENTRY = b"\0"
ACTIVE_PROVIDER = b"\0"

Result = TypeVar("Result")


class RefusedError(Exception):
    """A provider refused the append."""


def encode_u32(value: int) -> bytes:
    return value.to_bytes(4, "little")


def read_fields(stream: io.BytesIO, layout: str) -> Json:
    """Reads the fields that `layout` names: `name:N` is an integer of N bytes, and `name` is a hash or key."""
    fields = (field.partition(":") for field in layout.split())
    return {
        name: int.from_bytes(stream.read(int(length)), "little") if length else stream.read(32).hex()
        for name, _, length in fields
    }


def read_path(stream: io.BytesIO) -> list[str]:
    length = read_fields(stream, "length:4")["length"]
    require(length <= 64, "path length")
    return [stream.read(32).hex() for _ in range(length)]


def read_statement_signature(stream: io.BytesIO) -> Json:
    signed = read_fields(stream, "signer")
    signed["position"] = read_fields(stream, "incarnation:4 boot_id:4 journal_sequence:8")
    signed["inclusion"] = read_fields(stream, "index:4 size:4") | {"path": read_path(stream)}
    return signed | {"signature": stream.read(64).hex()}


class Client:
    """One Ed25519 key, which is the bucket's owner and its payer."""

    def __init__(self, genesis: Json) -> None:
        self.verifier = Verifier(genesis)
        self.network = self.verifier.network
        nodes = genesis["membership"]["nodes"] if "membership" in genesis else genesis["ledger_nodes"]
        self.ledger_nodes = [(node["key"], node["address"]) for node in nodes]
        self.key = ed25519.Ed25519PrivateKey.generate()
        self.public_key = self.key.public_key().public_bytes_raw()

    def sign_message(self, name: str, data: bytes) -> bytes:
        return self.key.sign(b"\x09bucketlog" + hash_tagged(name, self.network + data))

    def open_channel(self, node_key: str, address: str) -> grpc.Channel:
        """Fetches the node's certificate, checks that `node_key` signed it, and makes it the channel's only root."""
        host, _, port = address.rpartition(":")
        pem = ssl.get_server_certificate((host.strip("[]"), int(port)), timeout=TIMEOUT_SECONDS).encode()
        certificate = x509.load_pem_x509_certificate(pem)
        identity = certificate.extensions.get_extension_for_oid(IDENTITY_EXTENSION).value.public_bytes()
        key_info = certificate.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
        digest = hash_tagged("tls-certificate", self.network + encode_u32(len(key_info)) + key_info)
        verify_signature(node_key, digest, identity[-64:].hex())
        credentials = grpc.ssl_channel_credentials(pem)
        options = [("grpc.ssl_target_name_override", SERVER_NAME), ("grpc.enable_http_proxy", 0)]
        return grpc.secure_channel(address, credentials, options)

    def call_nodes(self, nodes: Sequence[tuple[str, str]], call: Callable[[grpc.Channel], Result]) -> Result:
        """Tries `nodes` in turn. That is safe, because every call is idempotent."""
        last_error: Exception | None = None
        for attempt in range(ATTEMPT_COUNT):
            time.sleep(attempt // len(nodes) / 10)
            try:
                with self.open_channel(*nodes[attempt % len(nodes)]) as channel:
                    return call(channel)
            except (OSError, grpc.RpcError, RefusedError) as error:
                # This status is final. A node also gives it to stubs that were generated for an earlier release.
                if isinstance(error, grpc.RpcError) and error.code() == grpc.StatusCode.INVALID_ARGUMENT:
                    raise RuntimeError(f"the node refused the call: {error.details()}") from error
                last_error = error
        raise RuntimeError(f"no node answered in {ATTEMPT_COUNT} attempts; is the cluster up?") from last_error

    def select_primaries(self) -> list[tuple[str, str]]:
        """Returns the keys and addresses of three active providers of different operators."""
        response = self.call_nodes(
            self.ledger_nodes,
            lambda channel: ledger_pb2_grpc.LedgerStub(channel).ListProviders(ledger_pb2.Empty(), TIMEOUT_SECONDS),
        )
        by_operator = {}
        for record in response.records:
            stream = io.BytesIO(record)
            fields = read_fields(stream, "provider operator address_length:4")
            address = stream.read(fields["address_length"]).decode()
            read_fields(stream, "incarnation:4")
            if stream.read(1) == ACTIVE_PROVIDER:
                by_operator[fields["operator"]] = (fields["provider"], address)
        require(len(by_operator) >= 3, "network: it has fewer than three active operators")
        return list(by_operator.values())[:3]

    def create_bucket(self, primary_keys: Sequence[str]) -> bytes:
        """Creates this key's bucket 0, and returns its ID."""
        request = encode_u32(0) + bytes.fromhex("".join(primary_keys))
        signed_request = self.public_key + request + self.sign_message("bucket-request", request)
        operation = CREATE_BUCKETS_OPERATION + encode_u32(1) + signed_request
        transaction = self.public_key + operation + self.sign_message("transaction", operation)
        submission = ledger_pb2.SubmitRequest(transaction=transaction)
        response = self.call_nodes(
            self.ledger_nodes, lambda channel: ledger_pb2_grpc.LedgerStub(channel).Submit(submission, TIMEOUT_SECONDS)
        )
        result = response.buckets.results[0]
        require(result.HasField("record"), f"bucket request: {result.rejection}")
        return hash_tagged("bucket", self.public_key + encode_u32(0))

    def sign_append(self, bucket: bytes, blob: bytes) -> provider_pb2.AppendRequest:
        write_id = os.urandom(16)
        header = bucket + BLOB_ENTRY + write_id + self.public_key + encode_u32(len(blob)) + blake3(blob).digest()
        # The signature covers a tree of entry IDs. This one has one leaf, at index 0 and with an empty path.
        signature = self.sign_message("entry-list", encode_u32(1) + hash_bytes(b"\0" + hash_tagged("entry", header)))
        inclusion = encode_u32(0) + encode_u32(1) + encode_u32(0)
        return provider_pb2.AppendRequest(request_id=1, header=header, blob=blob, signature=inclusion + signature)

    def verify_saved(self, saved: provider_pb2.Saved, header: bytes, primary_keys: Sequence[str]) -> tuple[int, Json]:
        """Checks that two primaries signed a checkpoint that contains the entry. Returns its sequence and that."""
        stream, bucket = io.BytesIO(saved.checkpoint), header[:32]
        checkpoint = read_fields(stream, CHECKPOINT_LAYOUT)
        flags = checkpoint.pop("flags")
        checkpoint["is_sealed"] = bool(flags & SEALED_FLAG)
        signed: Json = {"checkpoint": checkpoint, "signatures": [read_statement_signature(stream) for _ in range(2)]}
        if flags & LOCKED_FLAG:
            signed |= read_fields(stream, "lock_key")
        self.verifier.verify_cosignatures(signed, {"bucket": bucket.hex(), "epoch": 0, "primaries": primary_keys})
        stream = io.BytesIO(saved.proof)
        sequence: int = read_fields(stream, "sequence:8 byte_offset:8")["sequence"]
        leaf = b"\1" + bucket + saved.proof[:16] + hash_tagged("entry", header)
        require(compute_root(leaf, sequence, checkpoint["size"], read_path(stream)).hex() == checkpoint["root"], "path")
        return sequence, checkpoint


def send_append(channel: grpc.Channel, request: provider_pb2.AppendRequest) -> provider_pb2.Saved:
    """Returns the final reply, after any receipts."""
    stub = provider_pb2_grpc.ProviderStub(channel)
    for batch in stub.Append(iter([provider_pb2.AppendBatch(requests=[request])]), TIMEOUT_SECONDS):
        for response in batch.responses:
            if response.HasField("saved"):
                return response.saved
            if response.HasField("refusal"):
                raise RefusedError(str(response.refusal))
    raise RefusedError("the stream ended without a final reply")


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit("usage: grpc_append.py NETWORK_FILE TEXT")
    client = Client(json.loads(Path(sys.argv[1]).read_bytes()))
    primaries = client.select_primaries()
    primary_keys = [key for key, _ in primaries]
    bucket = client.create_bucket(primary_keys)
    request = client.sign_append(bucket, os.fsencode(sys.argv[2]))
    saved = client.call_nodes(primaries, lambda channel: send_append(channel, request))
    sequence, checkpoint = client.verify_saved(saved, request.header, primary_keys)
    print(f"verified: entry {sequence} of bucket {bucket.hex()} is saved under root {checkpoint['root']}")


if __name__ == "__main__":
    main()
