# `--json` emits Rust escapes for some characters

Status: open. Rank 2. Promises: P2.

**Found by** an independent model-run test of the SDK.

**Symptom.** A text-direction or DEL character in a file name or a provider's region makes the output unparsable. One such region
breaks `providers --json` for everyone.

**Cause.** `print_line` applies `escape_text` to JSON that is already serialized.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/2-client/json-output-is-invalid.py).
