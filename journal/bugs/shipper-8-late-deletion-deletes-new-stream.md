# shipper-8: a deletion runs after its 503, and deletes a later stream of that name

Status: fixed

- **Found by** a model tester of clients and connectors, on real processes, while following up [shipper-7](shipper-7-late-write-replaces-later-one.md). Kind: lost data.
  Trigger: a node is cut off while its command is in flight, and the name is used again before the partition ends.
- **Promise.** After a 503, a catalog request has either changed all its targets or none (api.md, "Conventions"). An acknowledged write survives.
- **How it shows.** `DELETE /_data_stream/NAME` gets 503 after 30 s. The operator repeats it on another node, and a shipper's next event creates the stream again.
  When the partition ends, the controller runs the first command and deletes the new stream. No client is told, and only an undelete brings the events back.
  By reading, `purge=true` on the first request prevents that too. It showed with a one-way and a two-way partition of the link emulator, which delivers held bytes as TCP does.
  The script's slow link only widens the moment in which the command is in flight.
- **Cause, by reading.** `CommandRequest` has no deadline, and the controller keeps a silent connection for 90 s. `delete_stream` names the stream, whereas `delete_index` has a UUID.
  The receipts of `command_id` recognize only the node's own retries.
- **Fix.** Every command of a user carries a [request lease](../request-leases.md), which the controller tests on arrival and in its loop. A node reports a failure, also a 4xx of its own retry,
  only once the leases of its unanswered attempts have ended. A generation's UUID in `delete_stream` would have covered this command alone.
- **Same mistake, by reading.** Every command that names its target. A late one replaces a newer template, policy or setting, which can shorten a retention; moves an alias back;
  or revokes a new key of the same name.
- **Script.** `system-tests/cases/catalog/shipper_8_late_deletion_deletes_new_stream.py`
