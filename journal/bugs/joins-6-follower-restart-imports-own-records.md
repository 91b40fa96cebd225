# joins-6: a follower's restart makes the leader import its own records

Status: fixed

- **Found by** a model's measurement of availability at 43a9ebe2. Kind: refused reads; no data was affected.
- **How it shows.** One restart of east took home from 48 to 173 generations, and failed 217 fresh searches there and 224 in west.
- **Cause.** A restarted follower is a tail source while it follows. It can pull past the lineage in the leader's request, and then answers with the leader's own records.
  `TailImport` took any records for a tail: it flagged the index, waited 3 s and rolled the stream over.
- **Fix.** If the holder's log ends in the current epoch and beyond the request, the primary waits until it has applied its log. The page is dropped if that log has the
  holder's lineage and the page's digest. That costs one empty step on the writer.
- **Rejected.** Comparing only the lineages, at once. With that prototype 0 of 6 restarts rolled a stream over, against 1 of 2 without it. But a follower can have a
  record that the primary has not applied, an unfollowed copy from before feature level 3 can have equal lineages with other records, and a compacted holder answers with documents.
  Asking again could go on for as long as the shard is busy.
- **Test.** `FlagDelayTest`
