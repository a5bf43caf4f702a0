# Signature libraries

## Problem

A saved write needs about 4 verifications with the writer's key, up to 9 with providers' keys, and, in the load
generator, 1 key derivation. With ed25519-zebra as Cargo builds it by default, 13 single verifications cost about
500 µs. The goal of 100,000 writes/s on 32 cores allows 320 µs for everything.

All parties must also accept exactly the same signatures, in a batch or alone. Otherwise a dishonest signer could make
two honest primaries disagree about a vote.

## Measurements

`cargo run --release --manifest-path benchmarks/signatures/Cargo.toml` gives the IFMA column. `RUSTFLAGS=` before it
gives the AVX2 column. AMD EPYC (Zen 5) virtual machine, rustc 1.95, 32-byte messages. The machine was heavily loaded,
so each figure is the minimum of 5 alternating runs of 25 passes. The slowest run was typically 10% to 45% above it.
Figures are µs per key or signature.

| Operation | aws-lc-rs 1.20 | graviola 0.4 | zebra 5.0, AVX2 | zebra 5.0, IFMA | solana-ed25519 0.3 |
|---|---|---|---|---|---|
| Derive a key from a seed | 6.1 | 6.0 | 14.7 | 14.9 | |
| Sign | 6.5 | 6.2 | 15.5 | 15.0 | |
| Verify | 29.8 | 29.5 | 39.1 | **24.8** | 29.4 |
| Verify, key already decompressed | | | 35.4 | 20.5 | |

aws-lc-rs verified in 29.8 µs in one build and never under 43 µs in the other, although the flag does not affect it.
The cause was not found.

| Batch size | 2 | 3 | 4 | 8 | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|---|---|---|
| Distinct keys, zebra, AVX2 | 32.5 | 27.7 | 25.3 | 21.7 | 20.6 | 21.4 | 21.5 | 17.2 | 16.2 |
| Distinct keys, solana | 30.7 | 25.8 | 23.8 | 20.5 | 19.3 | 19.8 | 20.5 | 16.4 | 15.4 |
| Distinct keys, zebra, IFMA | 20.8 | 18.4 | 16.8 | 15.1 | 15.2 | 16.0 | 16.8 | 12.0 | 11.8 |
| One key, zebra, AVX2 | 27.2 | 21.7 | 18.0 | 13.2 | 10.6 | 9.3 | 8.7 | 9.9 | 8.1 |
| One key, solana | 26.1 | 19.8 | 16.9 | 12.4 | 10.3 | 8.9 | 8.7 | 9.6 | 7.9 |
| One key, zebra, IFMA | 17.6 | 14.0 | 11.9 | 9.1 | 7.8 | 7.1 | 6.6 | 8.1 | 6.0 |

Decompressing one point costs 3.7 µs and has no vector implementation. That is a floor of 7.4 µs per signature with
distinct keys and 3.7 µs with one key, so the largest batches are within a factor of 1.6 of it.

## Decisions

**Compile the IFMA backend: 37% less per single verification, 22% to 36% less in batches.** curve25519-dalek 5.1 omits
that backend unless the whole build targets AVX-512, so the default build used AVX2 on this CPU. The flag
`--cfg curve25519_dalek_backend="avx512"` compiles both on stable Rust and selects one at run time.
`.cargo/config.toml` sets it for x86-64 only, because dalek's build script fails with it elsewhere. A build that does
not read that file, such as a crate that depends on the SDK, works and uses AVX2. The signature tests pass under
valgrind, whose CPU has no AVX-512. Version 5.0 of dalek had a wrong-result bug in this backend; zebra 5.0.1 requires 5.1.

**Keep aws-lc-rs for signing.** graviola is within the noise, and panics on a CPU without the features that it requires.

**Make the cache first-in, first-out.** With quick_cache's defaults, a full cache leaves 3% of its capacity to new
items, so most of a large preloaded batch would be evicted and then verified a second time. This was found by reading
its source. `full_cache_keeps_preloaded_signatures` covers it.

**Reject small-order keys in every verification**, by comparing bytes with their 14 encodings. ZIP-215 accepts them, and
one signature by such a key is valid for every message. Rejecting them only at registration would miss writer keys.

**After a failed batch, verify its signatures one at a time.** Batches hold at most 31 signatures, so one invalid
signature costs at most 31 single verifications. A sender who spoils every batch raises the cost to between 37 and
46 µs per signature, which is under twice that of no batching.

## Rejected

| Option | Reason |
|---|---|
| `-C target-cpu=native` | One run: 30.2 µs per verification against 24.3 µs with the flag alone, which is within the noise. The binary would crash on older CPUs. |
| solana-ed25519 | Its half-size scalars beat zebra on AVX2 by 25%, but it has no IFMA backend. Its rules are also stricter, so it cannot be chosen per CPU. |
| aws-lc-rs or graviola to verify | Slower than IFMA, with no batch interface and no ZIP-215 rules. |
| Bisecting a failed batch | Not built. It verifies each signature once or twice more at 15 µs or more, against 25 µs singly. |
| Caching decompressed provider keys | Saves 4.3 µs, but only outside batches, because zebra's batch interface takes bytes. |
| Caching `2^128 * A` per provider key and using dalek's group operations | 16.6 µs against 24.8 µs, but the project would own an Ed25519 verifier. A batch of 4 is as cheap. |

## Eight signatures at a time

With 60 providers, verification still took 24% of their CPU, and half of that was point decompression. The claim above that
decompression sets a floor was wrong: dalek vectorizes *within* one point operation, but a library can also put eight
*different* points into the lanes of a vector. Two crates do. Same machine and method, distinct keys, µs per signature:

| Batch size | 1 | 2 | 4 | 8 | 16 | 32 | 64 | 256 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| zebra, IFMA | 31.2 | 29.2 | 18.6 | 17.2 | 16.8 | 17.0 | 16.2 | 14.1 |
| **commonware-cryptography-curve25519 2026.10, IFMA** | 74.0 | 55.4 | 19.1 | 9.8 | 7.2 | 6.0 | 5.7 | 5.3 |
| zebra, AVX2 | 54.9 | 34.8 | 26.5 | 22.5 | 20.6 | 19.8 | 23.2 | 19.6 |
| commonware, detection patched out | 172 | 117 | 51.1 | 34.8 | 31.5 | 30.6 | 29.2 | 21.6 |

- **Chosen: commonware for 5 or more signatures on a CPU with IFMA, and zebra otherwise.** The first version used commonware on
  every CPU. It would have cost half as much again on Zen 3, which the last two rows showed only afterwards.
- ed25519-simd 0.1 reports 4 µs, but compiles only if the whole binary requires AVX-512. It was not measured.
- **Batches of 256 lost much of the gain in the provider**: 21% of its CPU instead of 25%. The library builds 10 KB of tables per
  signature, which evicted the cache and caused page faults. A batch now has at most 31 signatures, whose 63 points fill 8 vectors.
- The library verifies only messages with a length-prefixed namespace, so every signed message now starts with `0x09 bucketlog`.
- Its makers label it alpha. Single signatures, and so all offline verification, still use zebra, and a failed batch is decided by
  zebra. The tests compare both on every ZIP-215 edge case and flip each bit of a batch member.
- Its crates compile only with others of the same release, although their version ranges allow more. All ten are pinned.

## Verifying fewer signatures

The proposer's vote cannot be left unverified at the followers, which an earlier plan assumed. A cheat could give them different
proposals with false signatures and fall silent. Neither follower can then submit, and neither may yield: to each, the state looks
like that of a slow honest proposer that has co-signed, with the other follower lying.
