"""Runs the Rust and Python examples against a temporary cluster. `.ci/run` builds them and generates the gRPC code."""

import json
import os
import subprocess
import sys
import tempfile
import threading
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


def wait_for_line(process: subprocess.Popen[str], prefix: str) -> str:
    """Returns the rest of the next line that starts with `prefix`."""
    assert process.stdout
    timer = threading.Timer(TIMEOUT_SECONDS, process.kill)
    timer.start()
    try:
        return next(line for line in process.stdout if line.startswith(prefix)).removeprefix(prefix).strip()
    finally:
        timer.cancel()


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

    def start_notes(self, profile: str, *phrase: str) -> subprocess.Popen[str]:
        command = [BUILD_DIRECTORY / "examples/notes", self.network_file, self.directory / profile, *phrase]
        process = subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process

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

    def test_sdk_example_writes_a_valid_proof(self) -> None:
        proof_file = self.directory / "proof.json"
        run_command(BUILD_DIRECTORY / "examples/append_and_prove", self.network_file, proof_file)
        output = run_command(
            BUILD_DIRECTORY / "bucketlog", "--network", self.network_file, "--json", "verify", proof_file
        )
        self.assertTrue(json.loads(output)["valid"])

    def test_notes_sync_live_in_both_directions(self) -> None:
        laptop = self.start_notes("laptop")
        phone = self.start_notes("phone", wait_for_line(laptop, "Recovery phrase:"))
        steps = [(laptop, phone, "milk", '"list": "milk"'), (phone, laptop, "eggs", '"list": "eggs"')]
        for writer, reader, text, expected in [*steps, (laptop, phone, "", '"list" was removed')]:
            print(f"list: {text}", file=writer.stdin, flush=True)
            self.assertEqual(wait_for_line(reader, expected), "")

    def test_notes_save_the_line_after_a_title(self) -> None:
        notes = self.start_notes("typing")
        print("list", file=notes.stdin, flush=True)
        wait_for_line(notes, 'Type the text of "list"')
        print("milk", file=notes.stdin, flush=True)
        wait_for_line(notes, '"list": "milk"')
        wait_for_line(notes, '"list" is saved')

    def test_notes_continue_in_an_imported_bucket(self) -> None:
        laptop = self.start_notes("importing laptop")
        phrase = wait_for_line(laptop, "Recovery phrase:")
        print("list: milk", file=laptop.stdin, flush=True)
        wait_for_line(laptop, '"list" is saved')
        command = [BUILD_DIRECTORY / "bucketlog", "--network", self.network_file, "--profile", self.directory / "cli"]
        subprocess.run(
            [*map(str, command), "init", "--recover"], input=phrase, text=True, capture_output=True, check=True
        )
        tablet = self.start_notes("typing tablet", phrase)
        wait_for_line(tablet, '"list": "milk"')
        print("plan", file=tablet.stdin, flush=True)
        wait_for_line(tablet, "Type the text")
        for action in ["export", "import"]:
            run_command(*command, action, self.directory / "archive")
        wait_for_line(laptop, "An import has replaced the bucket.")
        wait_for_line(laptop, '"list": "milk"')
        print("list: eggs", file=laptop.stdin, flush=True)
        phone = self.start_notes("new phone", phrase)
        wait_for_line(phone, '"list": "eggs"')
        print("typed during the import", file=tablet.stdin, flush=True)
        wait_for_line(phone, '"plan": "typed during the import"')

    def test_notes_start_offline_and_keep_an_edit_through_a_kill(self) -> None:
        notes = self.start_notes("offline")
        phrase = wait_for_line(notes, "Recovery phrase:")
        notes.communicate("list: milk\n", timeout=TIMEOUT_SECONDS)
        cluster_command = [BUILD_DIRECTORY / "bucketlog", "cluster", "--dir", self.network_file.parent]
        run_command(*cluster_command, "down")
        notes = self.start_notes("offline")
        wait_for_line(notes, '"list": "milk"')
        print("list: eggs", file=notes.stdin, flush=True)
        wait_for_line(notes, '"list": "eggs"')
        notes.kill()
        notes = self.start_notes("offline")
        run_command(*cluster_command, "up")
        wait_for_line(notes, '"list" is saved')
        self.assertEqual(wait_for_line(self.start_notes("online", phrase), '"list'), '": "eggs"')


if __name__ == "__main__":
    unittest.main()
