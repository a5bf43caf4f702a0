#!/usr/bin/env python3
"""Checks a `bucketlog-bench run --history FILE` record against the promises of docs/reference/guarantees.md.

It shares no code with the load generator's own checker, and sees only what clients sent and received. It prints one
JSON object, and exits 3 if there is a violation. Memory is about 0.7 KB per operation.
"""

import argparse
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

RECEIPT_DEADLINE_US = 30_000_000
MAX_EXAMPLE_COUNT = 10


class Operation(NamedTuple):
    """One line of the history. A missing integer is -1."""

    op: str
    bucket: int
    device: int
    start_us: int
    end_us: int
    receipt_us: int
    result: str
    sequence: int
    deleted_sequence: int
    blob_hash: str
    epoch: int
    size: int
    root: str


Violations = Iterator[tuple[str, Operation]]


def check_log(operations: list[Operation]) -> Violations:
    """Each size has one root, each sequence number has one blob, and each blob was sent and has one sequence number."""
    appends = {item.blob_hash: item for item in operations if item.op == "append" and item.result != "dropped"}
    roots: dict[int, str] = {}
    blob_hashes: dict[int, str] = {}
    sequences: dict[str, int] = {}
    for item in operations:
        if item.result == "failed":
            yield "failed_operation", item
        if item.size > 0 and roots.setdefault(item.size, item.root) != item.root:
            yield "two_roots", item
        if item.result != "ok" or item.op in ("migrate", "audit", "read_head"):
            continue
        if not 0 <= item.sequence < item.size:
            yield "entry_outside_checkpoint", item
        if blob_hashes.setdefault(item.sequence, item.blob_hash) != item.blob_hash:
            yield "two_blobs_at_one_sequence", item
        if sequences.setdefault(item.blob_hash, item.sequence) != item.sequence:
            yield "blob_at_two_sequences", item
        if item.blob_hash not in appends or appends[item.blob_hash].start_us > item.end_us:
            yield "blob_never_sent", item
    # Only an append with an unknown result can occupy a sequence number that no client saw.
    largest = max(operations, key=lambda item: item.size)
    if largest.size - len(blob_hashes) > len(appends.keys() - sequences.keys()):
        yield "gap", largest


def check_order(operations: list[Operation]) -> Violations:
    """Compares each operation with those that ended before it started."""
    completed = [item for item in operations if item.size >= 0]
    ended = sorted(completed, key=lambda item: item.end_us, reverse=True)
    device_sizes: dict[int, int] = defaultdict(int)
    seen_size = saved_size = 0
    for item in sorted(completed, key=lambda item: item.start_us):
        while ended and ended[-1].end_us < item.start_us:
            earlier = ended.pop()
            device_sizes[earlier.device] = max(device_sizes[earlier.device], earlier.size)
            seen_size = max(seen_size, earlier.size)
            saved_size = max(saved_size, earlier.sequence + 1 if earlier.op == "append" else 0)
        if item.op == "append" and item.sequence < seen_size:
            yield "write_below_earlier_checkpoint", item
        if item.op.startswith("read") and item.size < device_sizes[item.device]:
            yield "stale_read", item
        if item.op == "read_latest" and item.sequence + 1 < device_sizes[item.device]:
            yield "stale_latest_entry", item
        if item.op in ("read_fresh", "read_head", "audit") and item.size < saved_size:
            yield "stale_fresh_read", item


def check_deletions(operations: list[Operation]) -> Violations:
    """A read shows a blob as deleted if its checkpoint includes the deletion, and only if a client sent one."""
    deletions = {
        item.deleted_sequence: item for item in operations if item.op == "append" and item.deleted_sequence >= 0
    }
    for item in operations:
        if item.op.startswith("read") and item.result == "ok":
            deletion = deletions.get(item.sequence)
            if item.deleted_sequence >= 0 and (deletion is None or deletion.start_us > item.end_us):
                yield "deleted_without_request", item
            if item.deleted_sequence < 0 and deletion is not None and 0 <= deletion.sequence < item.size:
                yield "blob_outlives_deletion", item


def check_epochs(operations: list[Operation]) -> Violations:
    """No epoch has a checkpoint below one of an earlier epoch, or below its own first checkpoint."""
    first_sizes = {item.epoch: item.size for item in operations if item.op == "migrate" and item.result == "ok"}
    previous_size = 0
    for item in sorted((item for item in operations if item.size > 0), key=lambda item: (item.epoch, item.size)):
        if item.size < max(previous_size, first_sizes.get(item.epoch, 0)):
            yield "epoch_does_not_extend_predecessor", item
        previous_size = item.size
    for item in operations:
        if any(item.epoch < epoch and item.size > size for epoch, size in first_sizes.items()):
            yield "entry_dropped_at_cutover", item


def is_receipt_overdue(item: Operation) -> bool:
    """An overdue receipt is no violation by itself: it needs evidence, which the history does not contain."""
    return item.receipt_us >= 0 and (item.result != "ok" or item.end_us - item.receipt_us > RECEIPT_DEADLINE_US)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_file")
    buckets: dict[int, list[Operation]] = defaultdict(list)
    with open(parser.parse_args().history_file) as file:
        for line in map(json.loads, file):
            values = (-1 if line[name] is None else line[name] for name in Operation._fields)
            buckets[line["bucket"]].append(Operation._make(values))
    counts: Counter[str] = Counter()
    violations: Counter[str] = Counter()
    examples = []
    for operations in buckets.values():
        for item in operations:
            kind = "delete" if item.op == "append" and item.deleted_sequence >= 0 else item.op
            counts[f"{kind} {item.result}"] += 1
            counts["overdue receipt"] += is_receipt_overdue(item)
        for check in (check_log, check_order, check_deletions, check_epochs):
            for name, item in check(operations):
                violations[name] += 1
                if violations[name] <= MAX_EXAMPLE_COUNT:
                    examples.append({"violation": name, **item._asdict()})
    print(json.dumps({"violations": violations, "counts": dict(sorted(counts.items())), "examples": examples}))
    return 3 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
