"""Runs the Rust and Python examples against a temporary cluster. `.ci/run` builds them and generates the gRPC code."""

import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import provider_pb2
from cryptography.exceptions import InvalidSignature
from grpc_append import Client, send_append

EXAMPLES = Path(__file__).resolve().parent
BUILD_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", EXAMPLES.parent / "target")) / "debug"
TIMEOUT_SECONDS = 120


def run_command(*arguments: object) -> str:
    return subprocess.check_output([str(argument) for argument in arguments], text=True, timeout=TIMEOUT_SECONDS)


class ExampleTest(unittest.TestCase):
    directory: Path
    network_file: Path

    @classmethod
    def setUpClass(cls) -> None:
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.network_file = cls.directory / "cluster/network.json"
        cluster_command = [BUILD_DIRECTORY / "bucketlog", "cluster", "--dir", cls.network_file.parent]
        cls.addClassCleanup(run_command, *cluster_command, "down")
        run_command(*cluster_command, "up", "--providers", 3, "--ledger-nodes", 3)

    def test_python_example_saves_a_blob(self) -> None:
        output = run_command(sys.executable, EXAMPLES / "grpc_append.py", self.network_file, "ciphertext")
        self.assertIn("verified: entry 0 of bucket", output)

    def test_python_example_rejects_altered_replies_and_wrong_identities(self) -> None:
        client = Client(json.loads(self.network_file.read_bytes()))
        primaries = client.select_primaries()
        keys = [key for key, _ in primaries]
        bucket = client.create_bucket(keys)
        requests = [client.sign_append(bucket, blob) for blob in [b"first", b"second"]]
        client.call_nodes(primaries, lambda channel: send_append(channel, requests[0]))
        saved = client.call_nodes(primaries, lambda channel: send_append(channel, requests[1]))
        self.assertEqual(client.verify_saved(saved, requests[1].header, keys)[0], 1)
        self.assertRaises(ValueError, client.verify_saved, saved, requests[0].header, keys)
        self.assertRaises(InvalidSignature, client.open_channel, keys[0], primaries[1][1])
        reply = saved.checkpoint + saved.proof
        for index in range(len(reply)):
            altered = reply[:index] + bytes([reply[index] ^ 2]) + reply[index + 1 :]
            checkpoint, proof = altered[: len(saved.checkpoint)], altered[len(saved.checkpoint) :]
            with self.subTest(index), self.assertRaises((ValueError, IndexError, InvalidSignature)):
                client.verify_saved(provider_pb2.Saved(checkpoint=checkpoint, proof=proof), requests[1].header, keys)

    def test_api_example_saves_its_edits(self) -> None:
        output = run_command(BUILD_DIRECTORY / "examples/autosave", self.network_file, self.directory / "state", 3)
        self.assertGreater(float(output), 0)

    def test_sdk_example_writes_a_valid_proof(self) -> None:
        proof_file = self.directory / "proof.json"
        run_command(BUILD_DIRECTORY / "examples/append_and_prove", self.network_file, proof_file)
        output = run_command(
            BUILD_DIRECTORY / "bucketlog", "--network", self.network_file, "--json", "verify", proof_file
        )
        self.assertTrue(json.loads(output)["valid"])


if __name__ == "__main__":
    unittest.main()
