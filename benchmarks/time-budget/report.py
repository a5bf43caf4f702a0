#!/usr/bin/env python3
"""Merges the records of record.py into the tables of journal/time-budget.md."""

import argparse
import collections
import json
import lzma
import math
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

Record = dict[str, Any]
# The same as in record.py.
BINS_PER_LOG = 50
ROLES = ["provider", "ledger", "generator"]
LEDGER_PHASE = "Submission, until the first primary has the decision"
TAIL_FRACTION = 0.01
LISTED_PROVIDER_COUNT = 5
# A host counts as undisturbed if its hypervisor took fewer cores than this.
MAX_STEAL_CORES = 0.5


class Event(NamedTuple):
    """A line of a provider's trace. Times are milliseconds since the start of the load, on the coordinator's clock."""

    time: float
    name: str
    provider: str
    peer: str
    sync_start: float
    sync_end: float


class Trace(NamedTuple):
    latency: float
    phases: dict[str, float]
    # The time that the write spent at each provider on its critical path, or on its way to or from it.
    provider_times: dict[str, float]
    # The generator and the primaries.
    hosts: set[str]
    first_provider: str


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[max(math.ceil(fraction * len(ordered)) - 1, 0)] if ordered else math.nan


def get_mean(values: Sequence[float]) -> float:
    return sum(values) / len(values) if values else math.nan


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    def format_cell(value: object) -> str:
        if not isinstance(value, float):
            return str(value)
        return f"{value:,.{0 if abs(value) >= 100 else 1 if abs(value) >= 10 else 2}f}"

    print(f"\n| {' | '.join(header)} |\n|---|{'--:|' * (len(header) - 1)}")
    for row in rows:
        print(f"| {' | '.join(map(format_cell, row))} |")


def select_role(records: list[Record], role: str) -> list[Record]:
    return [record for record in records if record["host"].startswith(role)]


def list_probes(record: Record, seconds: range) -> list[list[float]]:
    return [probe for probe in record["probes"] if int(probe[0] - record["start_time"]) in seconds]


def get_clock_offset(record: Record) -> float:
    """Returns the seconds by which the host's clock is ahead, from the probes with the shortest round trips."""
    probes = [probe for probe in record["probes"] if probe[0] >= record["start_time"] - 10]
    return get_percentile((probe[2] for probe in sorted(probes, key=lambda probe: probe[1])[:9]), 0.5)


def get_rates(record: Record, seconds: range) -> dict[str, float]:
    """Returns the increase per second of each counter, and the largest value of each under `max.NAME`."""
    samples = [s for s in record["samples"] if seconds.start <= s["time"] - record["start_time"] < seconds.stop + 0.5]
    rates: dict[str, float] = collections.defaultdict(float)
    for previous, sample in zip(samples, samples[1:], strict=False):
        for name, value in sample.items():
            # A restarted process counts from 0.
            rates[name] += max(value - previous.get(name, value), 0) / (samples[-1]["time"] - samples[0]["time"])
            rates[f"max.{name}"] = max(rates[f"max.{name}"], value)
    busy = sum(rates[f"cpu.{state}"] for state in ["user", "nice", "system", "irq", "softirq"])
    rates["cpu.other_processes"] = busy - rates["process.user"] - rates["process.system"]
    round_trips = [1e3 * probe[1] for probe in list_probes(record, seconds)]
    rates |= {f"probe.p{percent}_ms": get_percentile(round_trips, percent / 100) for percent in [50, 99]}
    return rates


def merge_histograms(generators: list[Record], kind: str, seconds: range) -> collections.Counter[int]:
    merged: collections.Counter[int] = collections.Counter()
    for record in generators:
        for second in seconds:
            merged.update({int(key): n for key, n in record["histograms"].get(f"{kind}.{second}", {}).items()})
    return merged


def get_latency_ms(histogram: collections.Counter[int], fraction: float) -> float:
    """Returns the upper bound of the percentile's bin."""
    remaining = math.ceil(fraction * histogram.total())
    for latency_bin in sorted(histogram):
        if (remaining := remaining - histogram[latency_bin]) <= 0:
            return math.exp((latency_bin + 1) / BINS_PER_LOG) / 1e3
    return math.nan


def print_results(generators: list[Record], seconds: range) -> None:
    def count_saved(second: int) -> int:
        return sum(record["saved_counts"].get(str(second), 0) for record in generators)

    reports = [record["report"] for record in generators if record["report"]]
    print(f"{len(reports)} reports, {sum(map(count_saved, seconds)) / len(seconds):,.0f} saved writes/s")
    names = ["violation_count", "unsaved_count", "failed_read_count", "lapsed_receipt_count", "retry_count"]
    print(", ".join(f"{name} {sum(report.get(name, 0) for report in reports)}" for name in names))
    print("failed_device_count", sum(report.get("devices", {}).get("failed_device_count", 0) for report in reports))
    for group in ["affected", "unaffected"] if any(report["affected"]["saved_count"] for report in reports) else []:
        p50_ms, p99_ms = (get_percentile((r[group][f"saved_p{n}_ms"] for r in reports), 0.5) for n in [50, 99])
        max_ms = max(report[group]["saved_max_ms"] for report in reports)
        print(f"{group} buckets: p50 {p50_ms:.0f} ms, p99 {p99_ms:.0f} ms (median generator), slowest {max_ms:.0f} ms")
    histograms = {k: merge_histograms(generators, k, seconds) for k in ["write", "first_write", "read", "failed"]}
    rows = ([k, h.total(), *(get_latency_ms(h, f) for f in [0.5, 0.99, 0.999, 1])] for k, h in histograms.items() if h)
    print_table(["Operation", "Count", "p50, ms", "p99", "p99.9", "Slowest"], rows)
    timeline = [merge_histograms(generators, "write", range(second, second + 1)) for second in range(seconds.stop)]
    print(
        "\nThousands saved in each second:", *(round(count_saved(second) / 1e3) for second in range(seconds.stop + 5))
    )
    for percent in [50, 99]:
        print(f"p{percent} by the second of the start:", *(f"{get_latency_ms(h, percent / 100):.0f}" for h in timeline))


def print_run_phases(generators: list[Record], seconds: range) -> None:
    launch_time = min(record["launch_time"] for record in generators)
    phases = {
        "Bucket creation": [r["report"].get("bucket_creation_seconds", math.nan) for r in generators],
        "Setup": [r["prepared_time"] - launch_time for r in generators],
        "Drain, from the last arrival": [r["last_end_us"] / 1e6 - seconds.stop for r in generators],
        "Check": [r.get("exit_time", math.nan) - r["start_time"] - r["last_end_us"] / 1e6 for r in generators],
    }
    rows = (
        [name, *(get_percentile(times, f) for f in [0.5, 0.9, 1]), generators[times.index(max(times))]["host"]]
        for name, times in phases.items()
    )
    print_table(["Phase, s", "Half of the generators", "90%", "All", "Last"], rows)


def print_resources(records: list[Record], seconds: range, prefixes: tuple[str, ...]) -> None:
    for role in ROLES:
        rates = [get_rates(record, seconds) for record in select_role(records, role)]
        rows = []
        for name in sorted({name for host in rates for name in host if name.startswith(prefixes)}):
            values = [host[name] for host in rates]
            if max(values) >= 0.01:
                rows.append([name, get_mean(values), *(get_percentile(values, f) for f in [0.5, 0.9, 1])])
        print_table([f"{role}, per second", "Mean", "Median", "90%", "Most"], rows)


def load_events(providers: list[Record]) -> dict[str, list[Event]]:
    lines = [(record, [line.split(",") for line in record["trace"].splitlines()]) for record in providers]
    hosts = {fields[0][3]: record["host"] for record, fields in lines if fields}
    events = collections.defaultdict(list)
    for record, all_fields in lines:
        origin_ms = 1e3 * (record["start_time"] + get_clock_offset(record))
        for time_us, name, write, _, peer, *sync_us in (fields for fields in all_fields if len(fields) == 7):
            time, sync_start, sync_end = (int(value or 0) / 1e3 - origin_ms for value in [time_us, *sync_us])
            events[write].append(Event(time, name, record["host"], hosts.get(peer, peer), sync_start, sync_end))
    return events


def build_trace(generator: str, start: float, submit: float, end: float, events: list[Event]) -> Trace | None:
    """Follows the critical path back from the first reply. Returns None if an event on it is missing."""
    phases: dict[str, float] = collections.defaultdict(float)
    provider_times: dict[str, float] = collections.defaultdict(float)

    def find_events(name: str, provider: str | None = None) -> list[Event]:
        return sorted(event for event in events if event.name == name and provider in {None, event.provider})

    def add_phase(name: str, duration: float, *providers: str) -> None:
        phases[name] += duration
        for provider in providers:
            provider_times[provider] += duration / len(providers)

    def add_visit(first: Event, last: Event) -> None:
        sync_start, sync_end = (min(max(time, first.time), last.time) for time in [last.sync_start, last.sync_end])
        add_phase("3 steps, until each one's sync starts", sync_start - first.time, first.provider)
        add_phase("3 syncs", sync_end - sync_start, first.provider)
        add_phase("From each sync until its output", last.time - sync_end, first.provider)

    try:
        append, saved, proposal = (find_events(name)[0] for name in ["append", "saved", "proposal_sent"])
        leader = proposal.provider
        arrival = min(find_events("append", leader) + find_events("forward_received", leader))
        add_phase("Client, until the SDK has the write", submit - start)
        add_phase("Request, until a step takes it", append.time - submit, append.provider)
        add_phase("Forwarding and retries", arrival.time - append.time, append.provider, leader)
        add_visit(arrival, proposal)
        if decisions := [event for event in find_events("decision") if event.time <= saved.time]:
            submission = find_events("submission")[0]
            add_phase("First vote, and the wait for the second", submission.time - proposal.time, leader)
            add_phase(LEDGER_PHASE, decisions[0].time - submission.time, leader)
            add_phase("Co-signing after the ledger", saved.time - decisions[0].time, leader)
        else:
            first_votes = {event.peer: event for event in reversed(find_events("vote_received", leader))}
            vote = max(first_votes.values())
            received, sent = (find_events(name, vote.peer)[0] for name in ["proposal_received", "vote_sent"])
            add_phase("Proposal, until the last follower's step", received.time - proposal.time, vote.peer)
            add_visit(received, sent)
            add_phase("Vote, until the leader's step", vote.time - sent.time, vote.peer, leader)
            if saved.provider == leader:
                add_visit(vote, saved)
            else:
                add_phase("Forwarding and retries", saved.time - vote.time, leader, saved.provider)
        add_phase("Reply, until it is verified", end - saved.time, saved.provider)
    except (IndexError, ValueError):
        return None
    return Trace(
        end - start, phases, provider_times, {generator, *(event.provider for event in events)}, append.provider
    )


def print_traces(records: list[Record], seconds: range) -> None:
    providers, traces, write_count = select_role(records, "provider"), [], 0
    events = load_events(providers)
    for record in select_role(records, "generator"):
        offset_ms = 1e3 * get_clock_offset(record)
        for write, *times_us, _ in (write for write in record["writes"] if write[1] // 10**6 in seconds):
            start, submit, end = (time_us / 1e3 - offset_ms for time_us in times_us)
            write_count += 1
            if trace := build_trace(record["host"], start, submit, end, events[write]):
                traces.append(trace)
    print(f"\n{len(traces)} complete traces of {write_count} sampled writes")
    if not traces:
        return
    tail = sorted(traces, key=lambda trace: -trace.latency)[: math.ceil(TAIL_FRACTION * len(traces))]

    def describe_phase(name: str) -> list[object]:
        values, slow = ([t.phases.get(name, 0) if name else t.latency for t in group] for group in [traces, tail])
        return [
            name or "All",
            get_percentile(values, 0.5),
            get_percentile(values, 0.99),
            *map(get_mean, [values, slow]),
        ]

    names = [*dict.fromkeys(name for trace in traces for name in trace.phases), ""]
    print_table(["Phase of a write, ms", "p50", "p99", "Mean", "Mean of the slowest 1%"], map(describe_phase, names))
    if decided := [trace for trace in traces if LEDGER_PHASE in trace.phases]:
        columns = {name: [trace.phases.get(name, 0) for trace in decided] for name in names if name}
        columns["All"] = [trace.latency for trace in decided]
        print_table(
            [f"Phase of the {len(decided)} writes that the ledger decided, ms", "p50", "p99"],
            (
                [name, *(get_percentile(values, f) for f in [0.5, 0.99])]
                for name, values in columns.items()
                if any(values)
            ),
        )
    undisturbed = {r["host"] for r in records if get_rates(r, seconds)["cpu.steal"] < MAX_STEAL_CORES}
    latencies = [trace.latency for trace in traces if trace.hosts <= undisturbed]
    p50_ms, p99_ms = (get_percentile(latencies, fraction) for fraction in [0.5, 0.99])
    print(
        f"\n{len(latencies)} traces of {len(undisturbed)} undisturbed hosts: p50 {p50_ms:.0f} ms, p99 {p99_ms:.0f} ms"
    )
    culprits = collections.Counter(max(t.provider_times, key=t.provider_times.__getitem__) for t in tail)
    slow_hosts = {host for host, _ in culprits.most_common(LISTED_PROVIDER_COUNT)}
    led_count = sum(trace.first_provider in slow_hosts for trace in tail)
    print(f"{led_count / len(tail):.0%} of the slowest 1% were first sent to one of the first five providers below")
    ranking = sorted(providers, key=lambda record: -culprits[record["host"]])
    counters = ["process.user", "process.system", "cpu.other_processes", "cpu.steal", "probe.p99_ms"]
    rows = []
    for record in [*ranking[:LISTED_PROVIDER_COUNT], ranking[len(ranking) // 2]]:
        rates, host = get_rates(record, seconds), record["host"]
        latencies = [trace.latency for trace in traces if host in trace.hosts]
        percentiles = [get_percentile(latencies, fraction) for fraction in [0.5, 0.99]]
        disk_ms = rates["disk.write_ms"] / max(rates["disk.writes"], 1)
        share = f"{culprits[host] / len(tail):.0%}"
        rows.append([host, share, len(latencies), *percentiles, disk_ms, *(rates[name] for name in counters)])
    header = ["Provider", "Share of the slowest 1%", "Traced writes", "Their p50", "p99", "Disk write, ms", *counters]
    print_table(header, rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", nargs="+", type=Path, help="the files of one run")
    parser.add_argument(
        "--seconds", nargs=2, type=int, required=True, help="the measured part of the load, from its start"
    )
    parser.add_argument("--resources", default="cpu.,process.,probe.", help="comma-separated prefixes of counters")
    arguments = parser.parse_args()
    records = [json.loads(lzma.decompress(path.read_bytes())) for path in arguments.records]
    seconds = range(*arguments.seconds)
    for record in select_role(records, "generator"):
        if record["exit_code"] != 0:
            print(f"{record['host']} exited with {record['exit_code']}: {record['log'][-300:]!r}")
    records = [record for record in records if "log" not in record or record.get("histograms")]
    print(f"{len(records)} hosts, {sum(record['has_avx512'] for record in records)} with AVX-512")
    print_results(select_role(records, "generator"), seconds)
    print_run_phases(select_role(records, "generator"), seconds)
    print_traces(records, seconds)
    print_resources(records, seconds, tuple(arguments.resources.split(",")))


if __name__ == "__main__":
    main()
