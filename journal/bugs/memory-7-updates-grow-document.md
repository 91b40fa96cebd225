# memory-7: partial updates grow a document to eight times the size limit, and the node runs out of memory

Status: fixed

- **Found by** a model tester of memory limits.
- **How it showed.** Under a limit of 4 MiB, eight updates grew each of four documents to 32 MB. Four concurrent updates of 20 bytes then
  ended the node with OutOfMemoryError.
- **Cause.** Only the request was compared with the limit, and `prepared_writes` reserved 1 KiB for the stored source.
- **Fix.** `PrimaryWriter` answers 413 if the merged source exceeds the limit and has grown. A node prepares one record at a time that
  updates a stored source of 256 KiB or more.
- **Same mistake.** A tail merge can still join two versions into a larger document, since it must not drop either. Such a document, like one
  that has already grown, can be updated without growing, replaced and deleted.
- **Rejected.** The stored length is known only under the writer's lock, where a failed reservation would mean a 429 for plain use.
- **Cost.** Updates of large documents do not run in parallel on a node.
- **Test.** `WriteLimitsTest`.
