# An overload by new devices lapses receipts

Status: fixed. Rank 3. Promises: W6, and possibly B6.

**Found by** the benchmark's checker, with 3 of 36,588 writes that were seen saved 30 to 31 s after their receipts.

**Symptom.** Three providers and five ledger nodes share one core. At 300 new sessions per second, the slowest write took 28.7 s. At 400,
saves fell from 1,200 to under 60 per second for over a minute, and about 500 to 700 receipts lapsed. The 40 verdicts that the checker
printed had the exemption `LedgerOutage`. It found no lost write or fork. In two runs it found no evidence for 2 and 10 receipts.

**Cause.** Every device got a handshake, and repeated each late write at the other primaries over further connections, so handshakes and refusals took the CPU from rounds. Receipts
were still sent before those rounds. The simulator shows the same collapse without a gate for new devices.

**First fix.** [The admission controller](../admission-controller.md) refuses excess devices before their handshake, and they back off. Under load, a receipt [waits for its checkpoint](../receipt-timing.md).
That fixes the simulated collapse. With it, the script passed 4 of 6 runs on a machine with a load average of over 100, and lapsed 1 and 6 receipts in the others. In the run with 6, the generator itself hardly ran for over a minute. Its 18 runs with
two other versions of the controller passed. On an idle machine, [saves still collapsed](../admission-controller.md#result) at 3.75 times the capacity, because [the generator was saturated](../device-backlog.md).

[An independent run](../promise-check.md#overload) at `975befc2` lapsed 2 receipts of 115,441 writes, with a power loss, a pause and a ledger failover. Its load was about 2.3 times the rate of its saves.

**Second cause.** Both of those receipts came from a provider just before it lost power. Their devices needed another primary, to repeat the entry or to see it saved. To the gate they were new devices,
so each attempt had the same small chance as any other, and they backed off for up to 8 s between attempts. That run's logs were not kept, so this is inferred from its times. The simulator and real processes both reproduce it.

**Second fix.** Once a receipt is 3 s old and its append is unsaved, the device connects without that backoff, and says so in its `ClientHello`. [A provider admits it whatever its load](../admission-controller.md#overdue-receipts).

**A later failure.** On a very busy machine, the script lapsed 4 receipts while the generator had run out of descriptors. Each refused device then opened up to three connections at once.
With [one handshake at a time](../shared-handshakes.md), four runs passed without that error. They had a less busy machine, so that cause is not proven.

**Cost.** An overloaded provider refuses new devices, and a write under load gets its receipt only with its checkpoint. A device with an overdue receipt offers one more ALPN name. [The cost of refused devices](../device-backlog.md) has the measurements.

**Test.** `devices_with_receipts_of_a_failed_primary_are_admitted_during_an_overload`, `three_times_the_capacity_in_new_devices_costs_only_the_excess`, and
[the script](../../tests/known-bugs/fixed/device-overload-lapses-receipts.py).
