# identity-8: a replaced and deleted version seems to return when three copies of an unfollowed index are united

Status: dismissed

- **Found by** the simulator, with seed 95001924 of `--local` at 82a604e6. It was an error of `LocalDataChecker`.
- **Trigger.** West unfollows an index, updates an id and is promoted. East mirrors that version, unfollows, writes the id twice and deletes it. Home, the first leader, has meanwhile put the id too.
  West merges home's tail, and east is then promoted.
- **How it showed.** The visible source equalled that of west's write, which east had replaced and deleted.
- **Cause.** West's write was an update, and its merge applied it to home's put. East never saw that put, so its delete spares the resulting document, as [the catalog](../../docs/catalog.md#what-a-follower-mirrors) promises.
  The simulator's documents have one field, so that document cannot be told from west's own. The checker allowed for this when it compared the update with the delete, but not with the writes that east's delete had removed.
- **Wrong guess.** That west's version wins the join once the delete is dropped. For a put, `SeparateDeletes.wasDeleted` prevents that ([workload-9](workload-9-untraced-seeds-with-local-data.md)).
- **Rejected.** Removing the seen update from the spared document. West's record no longer has the values that the update replaced, so the result would be a document that nobody wrote.
- **Change.** The checker's exemption also covers a write that such a delete follows in the same cluster. It still requires an update, an earlier put that the delete had not seen, and a delete from before the promotion.
- **Test.** `SeparateDeletesTest.deleteRemovesASeenWriteUnlessItIsJoinedWithAnUnseenPut` runs the sequence on real engines, with a put and with an update.
