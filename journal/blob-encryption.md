# Blob encryption without nonce state

## Problem

Several devices write to one bucket without coordination, and a profile may be restored from a backup. One repeated
AES-GCM nonce under a key reveals the XOR of two plaintexts and allows forgery. The sequence number cannot serve as a
nonce, because the leader assigns it after the client has encrypted and signed.

## Options

| Option | Result |
|---|---|
| Counter nonces with a device prefix | Rejected without building: a restored or copied profile repeats its counter. |
| Random 96-bit nonces under one key | Rejected without building: the usual bound is 2^32 messages per key, and no device knows the total. |
| XChaCha20-Poly1305 with random nonces | Safe. The design study measured 0.8 GB/s at 64 KiB, against 14 GB/s for AES-256-GCM. |
| AES-256-GCM under a key derived from a random 256-bit salt | Chosen. Encrypting a blob, with key derivation and allocation, took 1.0-1.5 µs at 0 bytes, 1.4-2.1 µs at 4 KiB and 5.9-8.5 µs at 64 KiB (three runs of 20,000 on a loaded 32-vCPU VM). |

The envelope adds 49 bytes. The bucket ID is an input of the key derivation, so a blob does not decrypt elsewhere.

## Consequence for retries

Random salts make a second `append` of the same file a different entry, and the protocol's duplicate check works on
entry IDs. A user who retries after exit code 4 would get two copies whenever the first attempt was saved late.
Deriving the salt and write ID from the plaintext would fix that, but would show providers which blobs are equal and
would collapse two deliberate appends of equal bytes into one. Instead the profile keeps an entry that timed out, and
the next append of the same plaintext takes it. It is written only on failure, so a successful append pays no extra
sync; the cost is that SIGKILL and power loss are not covered.

## Wrong guess

Granting a key first looked like a policy entry and nothing more. The granted profile could then fetch blobs but not
decrypt them, so `grant` also produces an invitation that carries the data key.
