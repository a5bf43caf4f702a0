"""Prints the tables of journal/write-roofline.md: operations per saved write times their unit costs."""

from dataclasses import dataclass, replace

PRIMARY_COUNT = 3


@dataclass(frozen=True)
class UnitCosts:
    """Microseconds of CPU time, from the output of `unit-costs`."""

    verification_by_batch_size: dict[int, float]
    signing: float
    short_blob_hash: float
    blob_hash_per_kib: float
    checksum_per_kib: float
    sha256_compression: float
    tls_per_kib: float
    tls_record: float
    tcp_per_kib: float
    packet: float
    cold_copy_per_kib: float
    wakeup: float
    sync: float
    handshake: float


@dataclass(frozen=True)
class Counts:
    """Operations per saved write, summed over its three providers."""

    blob_kib: float
    verification_count: float
    batch_size: int
    signing_count: float
    packet_count: float
    wakeup_count: float
    sync_count: float
    sha256_count: float = 190
    cold_copy_count: float = 8
    # Everything but blobs that a provider encrypts or decrypts.
    other_tls_kib: float = 9
    handshake_count: float = 0


PROCESSORS = {
    "Zen 3, without AVX-512": UnitCosts(
        verification_by_batch_size={2: 47.0, 8: 30.2, 13: 27.4, 31: 26.3},
        signing=10.2,
        short_blob_hash=1.2,
        blob_hash_per_kib=16.0 / 64,
        checksum_per_kib=0.18 / 4,
        sha256_compression=0.14 / 2,
        tls_per_kib=35.1 / 48 / 2,
        tls_record=0.96,
        tcp_per_kib=(12.1 - 8.6) / 48 / 2,
        packet=8.6,
        cold_copy_per_kib=1.55 / 4,
        wakeup=11.9,
        sync=44,
        handshake=101,
    ),
    # `wakeup` and `sync` are those of Zen 3, because this machine was busy and its directory was on tmpfs.
    "Zen 5, with AVX-512": UnitCosts(
        verification_by_batch_size={2: 24.6, 8: 11.5, 13: 10.3, 31: 7.4},
        signing=8.5,
        short_blob_hash=1.8,
        blob_hash_per_kib=8.4 / 64,
        checksum_per_kib=0.11 / 4,
        sha256_compression=0.13 / 2,
        tls_per_kib=12.9 / 48 / 2,
        tls_record=0.69,
        tcp_per_kib=(10.9 - 8.3) / 48 / 2,
        packet=8.3,
        cold_copy_per_kib=0.53 / 4,
        wakeup=11.9,
        sync=44,
        handshake=97,
    ),
}


def plan_counts(counts: Counts, verification_count: float, batch_size: int) -> Counts:
    """Applies the changes of journal/data-plane.md that every load shares."""
    return replace(
        counts, verification_count=verification_count, batch_size=batch_size, cold_copy_count=6, sha256_count=160
    )


SMALL = Counts(4, 3.25, 13, signing_count=0.14, packet_count=0.5, wakeup_count=0.3, sync_count=0.04)
FULL = Counts(0.95, 8, 31, signing_count=0.15, packet_count=4.2, wakeup_count=0.45, sync_count=0.15)
DEVICES = Counts(
    0.95, 8.4, 2, signing_count=3.5, packet_count=6.5, wakeup_count=12, sync_count=2, handshake_count=1 / 8
)
LARGE = Counts(60.6, 3.6, 8, signing_count=0.4, packet_count=3, wakeup_count=1.5, sync_count=0.15, cold_copy_count=9)
LOADS = {
    "4 KiB": (SMALL, plan_counts(SMALL, 1.45, 8)),
    "Full size": (FULL, plan_counts(FULL, 4.5, 31)),
    "Devices": (
        DEVICES,
        replace(plan_counts(DEVICES, 3.1, 8), signing_count=0.38, packet_count=3.7, wakeup_count=1.4, sync_count=0.38),
    ),
    "Real sizes": (LARGE, plan_counts(LARGE, 1.8, 8)),
}


def compute_costs(counts: Counts, units: UnitCosts) -> dict[str, float]:
    # The proposer decrypts a blob once and encrypts it twice, and each follower decrypts it.
    tls_kib = 5 * counts.blob_kib + counts.other_tls_kib
    blob_hash = max(units.short_blob_hash, counts.blob_kib * units.blob_hash_per_kib)
    costs = {
        "Signature checks": counts.verification_count * units.verification_by_batch_size[counts.batch_size],
        "Signing": counts.signing_count * units.signing,
        "Blob hashes and checksums": PRIMARY_COUNT * (blob_hash + counts.blob_kib * units.checksum_per_kib),
        "SHA-256": counts.sha256_count * units.sha256_compression,
        "TLS": tls_kib * units.tls_per_kib
        + counts.packet_count * units.tls_record
        + counts.handshake_count * units.handshake,
        "Copies": counts.cold_copy_count * counts.blob_kib * units.cold_copy_per_kib,
        "Socket calls": counts.packet_count * units.packet + tls_kib * units.tcp_per_kib,
        "Wake-ups": counts.wakeup_count * units.wakeup,
        "Syncs": counts.sync_count * units.sync,
    }
    return costs | {"**Roofline**": sum(costs.values())}


def print_table(title: str, units: UnitCosts) -> None:
    columns = [[compute_costs(counts, units) for counts in variants] for variants in LOADS.values()]
    print(f"| {title} | {' | '.join(LOADS)} |\n|---|{'--:|' * len(LOADS)}")
    for cause in columns[0][0]:
        cells = ("; ".join(f"{costs[cause]:.0f}" for costs in column) for column in columns)
        print(f"| {cause} | {' | '.join(cells)} |")
    print()


if __name__ == "__main__":
    for processor, unit_costs in PROCESSORS.items():
        print_table(processor, unit_costs)
