# Name expressions and atomic catalog requests

## Problem

Five functions parsed name lists, and only the one for searches knew exclusions. `DELETE
/_data_stream/trips-*,-trips-audit*` deleted `trips-audit`. A request sent one command per name, so a 400 for one name
left the others deleted.

## Decisions

- **One parser**, `NameExpression`, and two resolutions. Reads expand aliases and streams to indices. Deletions and alias
  changes match only a thing's own name, since a wildcard that reaches indices through an alias deletes more than it shows.
- **A batch command** runs inside the controller's existing rollback. Validating on the receiving node first would need
  no new command, but races with other requests. Repeated fields in each command would be atomic too, but every new
  command would have to remember them. While a node of the first release remains, the commands are sent in order and stop
  at the first failure.
- **Date math is refused**, not implemented. Backing index names hold no date, and a name that depends on a node's wall
  clock would bring that clock back into deletions.

The batch alone did not make rejections harmless. `timeout=soon` on a creation or rollover, and `flat_settings=maybe` on a
settings change, were parsed after the commit. `create=true` was checked against the node's state, so two concurrent
requests could both pass. `RejectedRequestTest` takes its routes from the router and fails for one without a case.

## Differences from OpenSearch 3.5

The recorded answers in `names.txt` showed that OpenSearch ignores an exclusion that names a stream or an alias without a
wildcard: `trips-*,-trips-a` still returns `trips-a`. Convoy removes it, as its manual always said. The recording also
found five cases that reading the code had not: `allow_no_indices=false` applies to each pattern, a mapping or settings
change without a match is a 404, resetting an unknown setting is a 400, an index without a matching setting is omitted, and
one missing alias in a list is a 404.
