# Proof files

## Problem

A proof must be checkable offline, readable by people and scripts, and invalid after any change to a field. JSON parsers
accept several spellings of one value, so valid signatures alone do not give the last property.

## Decision

The verifier parses the file into its types, serializes them again, and requires both JSON values to be equal. One
comparison rejects uppercase hex, an omitted `null`, an array in place of an object and `{"blob": null}` in place of
`"blob"`, all of which serde accepts. Whitespace and key order never reach it. The typed parse reads the text, because a
generic JSON value silently keeps the last of two equal keys.

Comparing bytes with the canonical text would reject files that an editor or `jq` reformatted. A strict deserializer for
each type would have to be remembered for every new field.

A test applies every single alteration, at every depth, to three files. Two changes leave a file valid, because what
remains is still true: replacing the anchor with `null`, and, without an anchor, swapping the two co-signatures.

## Found in review

- An empty `LogRange` returned a byte count that nothing authenticated. It is now valid only at the end of the log,
  where the checkpoint gives that count.
- `verify_prefix` accepted any root for a new tree of size 0.
- Mismatch errors printed 12 hex digits, so a change in a later digit gave two equal values.

The MMR itself agreed on the first run with ct-merkle, with the 196 RFC 6962 vectors, and with the RFC's recursive
definitions at sizes up to 2^64 - 1. Some vectors hold hashes of the wrong length, which `Digest` cannot represent. The
test counts those as rejected, except for consistency roots, which it hashes to 32 bytes: one valid vector uses the
12-byte root `don't care 2`.
