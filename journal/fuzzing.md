# Fuzzing decoders and requests

## Method

A seeded mutator overwrites and removes bytes, inserts extreme varints, and replaces values in JSON trees. Accepted inputs join the
corpus. A call must return or throw a clean error, and allocate at most 256 MiB, which the JVM counts per thread. Allocation is
deterministic, whereas a time limit would fail on a busy machine. A coverage-guided fuzzer would reach deeper, but needs an agent; it
was not tried.

Message decoders are found by their signature, so a new one is fuzzed without registration. Those that need a session's state, such as
the body of a replication frame, are protected only by the frame's checksum.

## Findings

| Input | Fault | Fix |
|---|---|---|
| Record | Decoding did not end, or wrote hundreds of megabytes, because dictionary edges can form a cycle | The operation's declared source length bounds the walk |
| Record | Index errors, and zstd's own exceptions | `CorruptDataException`; a block's length is checked against its frame first |
| Segment with recomputed checksums | A replaced sequence number or a term length allocated a gigabyte | Counts and lengths are checked against the history and the term limit |
| Search | `missing: "Infinity"` in a sum, and a date pattern with `p`, caused internal errors | 400 |

Damaged segments whose checksums were left alone always failed cleanly or gave the same answer. With recomputed checksums the reader
can still throw an unchecked exception or answer wrongly. Validating every offset would slow each search, and no damage produces such a
file, so the test requires only a bounded cost. The bulk parser and the source parser showed no fault.

The last row, the term length and the large sources appeared only at 100 times the default number of inputs, so run
`-Dfuzz.scale=100` after changing a format.
