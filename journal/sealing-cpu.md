# The CPU cost of sealing

## Problem

A profile of the reference job on 43a9ebe2 gave sealing 45 of 253 us per event, because each of three regions seals every generation. On one thread and 2.7 million events, a region took 8.4 us per event:

| Step | Share |
|---|---|
| Encoding rows, and their integer sequences | 25% and 7% |
| Rendering the history as JSON, which the row writer parses again | 16% |
| Decoding the rows and comparing them with the history | 20% |
| The same once more, after the row dictionary has changed | 4% |
| Comparing the values that rows repeat with their columns | 8.5% |
| Columns and postings | 18% |

A region deletes its history afterwards, so it must first prove that its own rows equal that history.

## Options

| Option | Result |
|---|---|
| Followers skip the comparison | Rejected. A fault in one region's writer or memory would destroy its only good copy |
| Followers download the leader's file | Rejected. It sends every event across regions a second time |
| **Followers seal, and compare a SHA-256 with the leader's file** | Chosen. Sealing is deterministic, and the file holds the digest of its history. Equal bytes therefore inherit the leader's proof |
| **Rows from the log's templates and variables** | Chosen. `TemplateTranscoder` splits each template once. `RowBlockTest` requires the same bytes as from parsed JSON, so regions agree whichever path they take |

A different digest, a leader that cannot be reached, or one that has not sealed after four lookups all lead to the full comparison. Generations below 10,000 events, and compactions that drop
documents, never ask.

## Gains

CPU in us per event, on one thread of a busy machine. Each line includes those above it.

| Change | With the comparison | With the digest | Three regions (calculated) |
|---|---|---|---|
| Before | 8.4 | | 25.2 |
| Compare rows in place and only once, and remember the dictionary's first edges | 6.0 | | 18.0 |
| The leader's digest | 6.0 | 4.6-5.0 | 15.6 |
| Rows from templates | 5.3-5.5 | 3.1-3.8 | 12.3 |

Rows from templates gain less where the rows are compared, because the comparison still renders the history. That is deliberate: it checks the transcoder by an independent path.

The review had calculated 8 us for the digest and 14 us for the templates, of its 45. The whole job was not profiled again for this entry. In a local cluster of two regions, the follower's files
equalled the leader's for a generation in time order and for a sorted one.
