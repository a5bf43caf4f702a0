# `--json` emits Rust escapes for some characters

Status: fixed. Rank 2. Promises: P2.

**Found by** an independent model-run test of the SDK.

**Symptom.** A text-direction or DEL character in a file name or a provider's region makes the output unparsable. One such region
breaks `providers --json` for everyone.

**Cause.** `print_line` applies `escape_text` to JSON that is already serialized.

**Fix.** `print_json` escapes the same characters as `\uXXXX`.

**Failed attempts.** None.

**Cost.** None.

**Test.** `json_result_keeps_characters_that_a_terminal_must_not_receive` in `crates/bucketlog/tests/end_to_end/commands.rs`,
and a unit test in `output.rs`.
