# Audits passed a mostly deleted bucket after hardly any live sample

Status: fixed. Rank 2. Promises: E17, B10, B18.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** `audit` passed after 5 samples instead of 459, and `account audit` counted positions in deleted blobs.

**Cause.** Positions are drawn from all bytes ever written.

**Fix.** `audit` reads every entry if it gets too few live samples. `account audit` asks for enough samples that the
expected live ones reach the requested number, up to 4 times as many, and otherwise reports the bucket as inconclusive.
A release challenge grows to 64 samples.

**Failed attempts.** Rejected: recording each answer's live count needs a new record, and could not make a mostly
deleted bucket auditable either.

**Cost.** A larger download or deposit. A release challenge can still miss every live byte if under about 1% are live;
drawing from live bytes needs a new proof format.

**Test.** `audits_do_not_pass_a_dropped_blob_behind_collapsed_bytes`.
