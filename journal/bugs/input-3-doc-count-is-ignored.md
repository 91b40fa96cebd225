# input-3: `_doc_count` is accepted and ignored

Status: fixed

- **Found by** a model reviewer of public bug reports.
- **How it showed.** A rollup's document with `"_doc_count": 40` counted once in a bucket. OpenSearch counts it 40 times.
- **Cause.** The key was an ordinary field.
- **Fix.** A client's write whose result has that top-level key gets 400, under any mapping. Merges and copies still take documents that an earlier release acknowledged.
- **Same mistake.** OpenSearch's other metadata keys change no result, or were already refused.
- **Rejected.** Listing it among the metadata fields would make stored mappings unreadable and merges fail. Weighting buckets would change the meaning of logged documents.
- **Cost.** One string comparison per key of a new layout. A stored document with the key must be replaced instead of updated.
- **Test.** `DocCountTest`.
