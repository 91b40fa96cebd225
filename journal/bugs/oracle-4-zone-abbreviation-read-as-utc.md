# oracle-4: a date with the zone abbreviation `BST` or `IST` is indexed as UTC

Status: open

- **Found by** a model tester of searches, mappings and clients.
- **Kind.** Wrong answer. Trigger: plain use, a date format with `z`.
- **Promise.** Date formats follow OpenSearch, and a date with an unusable part is malformed.
- **How it shows.** Under `yyyy-MM-dd HH:mm:ss z`, `2024-07-15 10:00:00 BST` and the same with `IST` get 201 and are indexed as 10:00 UTC. Neither
  abbreviation has that offset anywhere. `MST`, `CST` and `PST` in July get the offset of daylight time. OpenSearch 3.5 answers 400 to all five.
  Release 034bf420 has it too.
- **Cause.** From reading: the JDK resolves an English zone name to one region that has used it, and `CalendarSyntax` applies that region's rules
  without comparing the name with the result.
- **Suggested fix, not tried.** Treat the value as malformed unless the zone has that name at the resulting instant. Values that are already logged must keep their meaning.
- **Script.** `system-tests/cases/writes/oracle_4_zone_abbreviation_read_as_utc.py`
