# Client connections within their limit made a provider exit with `EMFILE`

Status: fixed. Rank 3. Promises: I3.

**Found by** an independent model-run test.

**Symptom.** With 1,024 open files and 192 workers, a provider held 800 descriptors before any client connected, and still admitted 256 connections. A journal read then failed, and it exited.

**Cause.** Admission reserved a constant 704 descriptors, of which the store's caches may take 512. It ignored what grows: four for each worker, three for each peer and two for each tunnel.

**Fix.** Each of those takes a `DescriptorPermit`, which lowers the limit on clients' connections, and evicts connections above it. Workers take at most a quarter of the shared
descriptors, so a provider with 1,024 runs 16 at most and logs that. A tunnel is refused if it would leave clients less than a quarter.

**Rejected.** Refusing the configuration would stop a default one on a large machine. Reserving for all registered providers would turn clients away for peers that share no bucket.

**Cost.** With a low limit, a provider admits that many fewer clients, and runs fewer workers.

**Limit.** Peers are never refused, and clients keep 16 connections. So with 1,024 open files, about 80 linked peers use up the shared descriptors, and further ones draw on the reserve.
A ledger node has no such caches, and does not count its providers' connections.

**Tests.** `many_workers_and_idle_clients_leave_descriptors_for_storage` and `reservations_evict_clients_and_return_their_descriptors`.
