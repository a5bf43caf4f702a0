# The costs of a write, and the changes that lowered them

Three providers took 217 µs per write, where NATS JetStream takes 159. On a Zen 3 processor, 40 µs were signature checks, of which 16 decompressed points, and
10.5 µs were AES-GCM without the vector instructions that the processor has.
