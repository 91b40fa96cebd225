# Component templates, aliases, addresses and highlighting

These are what an existing OpenSearch setup most often met as a 400. Each is compared with OpenSearch in the
differential test.

| Question | Rejected | Chosen |
|---|---|---|
| Where an alias lives | In each index's settings: resolving a name would scan all indices, and each rollover would have to copy it | A catalog resource that lists streams and indices. Followers mirror it without new code |
| An alias whose target a follower does not follow | Answer from the rest: a silent gap | 404 |
| Writes through an alias | A write index and its rollover would duplicate data streams, with a second case in tail recovery | 400 |
| When components are merged | When the template is stored: a changed component would not reach it | At each index creation; a changed component revalidates its templates |
| How an address is indexed | Two numeric columns or 128-bit points: a new column type in tails, segments and merges | A keyword of 32 hexadecimal digits. Its order is the address order, so a CIDR block is a term range |
| Where offsets for highlighting come from | The index: bytes for every event | Analyzing the source of the returned hits, with Lucene's unified highlighter |

The comparison found that a get through an alias must report the concrete index. OpenSearch refuses an address as a
sort's `missing` value; Convoy accepts it. OpenSearch cuts long sentences with its own break iterator, which was not
rebuilt, so fragments of long texts differ.
