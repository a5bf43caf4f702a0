"""Checks that verify_file.py and `bucketlog verify` agree on the stored files and on altered copies of them."""

import json
import os
import re
import subprocess
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cryptography.exceptions import InvalidSignature
from file_encoding import ENUMERATIONS
from verify_file import MAX_FILE_BYTES, Verifier, verify_signature

REPOSITORY = Path(__file__).resolve().parent.parent
DATA_DIRECTORY = REPOSITORY / "crates/bucketlog-proof/tests/data"
EXECUTABLE = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target")) / "debug/bucketlog"
INVALID_EXIT_CODE = 3

# The only alterations that leave a file valid: they drop an optional part or reorder statements of equal standing.
VALID_ALTERATIONS = {
    "proof.json": {"/anchor: null"},
    "conflicting-votes.json": {"/evidence/equivocation/verdict: null"},
    "certified-proof.json": {"/checkpoint/signatures: reversed"},
    "continuity.json": {"/seal/checkpoint/signatures: reversed", "/first/checkpoint/signatures: reversed"},
}


def list_replacements(value: Any) -> dict[str, Any]:
    """Returns the values that replace `value`, by description."""
    if value is None:
        return {"false": False}
    if isinstance(value, bool):
        return {"negated": not value, "integer": int(value)}
    if isinstance(value, int):
        return {"incremented": value + 1, "fraction": float(value), "string": str(value), "wrapped": value + 2**64}
    if isinstance(value, list):
        return {"shortened": value[:-1], "extended": [*value, *(value[-1:] or ["00" * 32])], "reversed": value[::-1]}
    if isinstance(value, dict):
        removals = {f"without {name}": {key: value[key] for key in value if key != name} for name in value}
        return {"null": None, "unknown key": value | {"unknown": 0}, "array": list(value.values()), **removals}
    if re.fullmatch("[0-9a-f]{32,}", value):
        return {"bit flipped": f"{int(value[0], 16) ^ 1:x}{value[1:]}", "uppercase": value.upper()}
    variants = {name: name for names in ENUMERATIONS.values() if value in names for name in names}
    return variants | {"prefixed": f"0{value}", "suffixed": f"{value}0", "object": {value: None}}


def alter_values(value: Any, path: str = "") -> Iterator[tuple[str, Any]]:
    """Yields a description and a copy of `value` for each replacement of each nested value."""
    for description, replacement in list_replacements(value).items():
        yield f"{path}: {description}", replacement
    if isinstance(value, dict):
        for key, item in value.items():
            for description, altered in alter_values(item, f"{path}/{key}"):
                yield description, value | {key: altered}
    elif isinstance(value, list):
        for index, item in enumerate(value):
            for description, altered in alter_values(item, f"{path}/{index}"):
                yield description, [*value[:index], altered, *value[index + 1 :]]


def list_cases(path: Path) -> Iterator[tuple[str, str, bool]]:
    """Yields the description, the text and the expected validity of each copy of the file."""
    value = json.loads(path.read_bytes())
    text = json.dumps(value)
    yield "unaltered", text, True
    yield "byte order mark, CRLF, sorted keys", "\ufeff" + json.dumps(value, indent="\r\n", sort_keys=True), True
    yield "largest size", text.ljust(MAX_FILE_BYTES), True
    yield "oversized", text.ljust(MAX_FILE_BYTES + 1), False
    yield "trailing value", text + "{}", False
    for match in re.finditer(r'"\w+": (\d+|"[^"]*")', text):
        yield f"repeated key at {match.start()}", f"{text[: match.end()]}, {text[match.start() :]}", False
    if ": 0," in text:
        yield "negative zero", text.replace(": 0,", ": -0,", 1), False
    for description, altered in alter_values(value):
        if json.dumps(altered) != text:
            yield description, json.dumps(altered), description in VALID_ALTERATIONS.get(path.name, ())


def is_valid_in_python(network_file: Path, text: str) -> bool:
    try:
        Verifier(json.loads(network_file.read_bytes())).verify_file(text.encode())
    except (ValueError, InvalidSignature):
        return False
    return True


def run_verify_command(network_file: Path, text: str) -> int:
    command = [str(EXECUTABLE), "--network", str(network_file), "verify", "-"]
    return subprocess.run(command, input=text.encode(), capture_output=True, timeout=120).returncode


def is_valid_signature(key: str, signature: str) -> bool:
    try:
        verify_signature(key, bytes([7] * 32), signature)
    except (ValueError, InvalidSignature):
        return False
    return True


class AgreementTest(unittest.TestCase):
    def test_verifiers_agree_on_specially_constructed_signatures(self) -> None:
        """A test of bucketlog-proof checks that the file has the Rust verifier's results."""
        cases = [line.split() for line in (DATA_DIRECTORY / "signatures.txt").read_text().splitlines()]
        self.assertEqual(len(cases), 138)
        for key, signature, expected in cases:
            with self.subTest(key=key, signature=signature):
                self.assertEqual(is_valid_signature(key, signature), expected == "true")

    def test_verifier_knows_every_documented_entry_kind(self) -> None:
        (line,) = re.findall(
            r"^EntryKind .*", (REPOSITORY / "crates/bucketlog-proof/README.md").read_text(), re.MULTILINE
        )
        expected = {name: (int(tag), None) for tag, name in re.findall(r"(\d+) (\w+)", line)}
        self.assertEqual(ENUMERATIONS["EntryKind"], expected)

    def test_verifiers_agree_on_valid_and_altered_files(self) -> None:
        paths = sorted(path for path in DATA_DIRECTORY.glob("*.json") if path.name != "network.json")
        self.assertGreaterEqual(len(paths), 7)
        executor = self.enterContext(ThreadPoolExecutor(4))
        for path in paths:
            network_file, cases = path.with_name("network.json"), list(list_cases(path))
            exit_codes = [executor.submit(run_verify_command, network_file, text) for _, text, _ in cases]
            for (description, text, is_valid), exit_code in zip(cases, exit_codes, strict=True):
                with self.subTest(f"{path.name} {description}"):
                    actual = (is_valid_in_python(network_file, text), exit_code.result())
                    self.assertEqual(actual, (is_valid, 0 if is_valid else INVALID_EXIT_CODE))


if __name__ == "__main__":
    unittest.main()
