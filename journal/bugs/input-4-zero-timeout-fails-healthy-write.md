# input-4: `timeout=0s` fails writes to a healthy shard

Status: fixed

- **Found by** a model reviewer of public bug reports.
- **How it showed.** 83 of 300 writes got 503 "may have been stored". OpenSearch stores all.
- **Cause.** One deadline bounded both the wait for an unavailable shard and the write itself.
- **Fix.** `WriteOptions` raises a timeout to 1 s. That also covers the other waits of a healthy cluster: for a new index, an idle copy and a forwarded write.
- **Rejected.** A primary without a majority holds the write, just like one that is syncing it, so the coordinator cannot tell them apart. Waiting for
  every sent write until the controller reports a failed node would let `timeout=1s` take as long as failure detection, and without a controller for ever.
- **Cost.** A shorter timeout reports an unavailable shard after 1 s. A write that takes longer than its timeout still gets 503.
- **Test.** `SingleNodeApiTest.zeroTimeoutDoesNotFailAWriteToAHealthyShard`.
