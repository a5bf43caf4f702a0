# An overload by new devices lapses receipts

Status: open. Rank 3. Promises: W6, and possibly B6.

**Found by** the benchmark's checker, with 3 of 36,588 writes that were seen saved 30 to 31 s after their receipts.

**Symptom.** Three providers and five ledger nodes share one core. At 300 new sessions per second, the slowest write took 28.7 s. At 400,
saves fell from 1,200 to under 60 per second for over a minute, and about 500 to 700 receipts lapsed. The 40 verdicts that the checker
printed had the exemption `LedgerOutage`. It found no lost write or fork. In two runs it found no evidence for 2 and 10 receipts.

**Cause.** Not confirmed. The exemptions show that the ledger was starved too. A device repeats a late request at the other primaries, so
the handshakes probably grow with the delay and take the CPU from rounds. The generator also saturated its threads, which may explain
the missing evidence.

**Fix.** None was attempted. The next step is a profile of a run in which the ledger and the generator have enough cores.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/device-overload-lapses-receipts.py).
