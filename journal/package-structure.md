# Package structure

The controller had grown to 107 classes in one package, 69 of them in one cycle. `server.search` mixed REST, coordination, local reads and paging in 54
classes, and endpoints lay in seven packages. The split was a pure move. A program on the compiler's tree API listed every reference, and added only the
imports and the `public` modifiers that the new packages need. That also priced each option before it was applied.

| Package | Option | Members made public | Result |
|---|---|---|---|
| `protocol.replication`, 58 classes | By topic: `damage` and `disk` | 150, of which 83 are the internals of `ShardCopy` and its peers | Rejected. It also makes three new cycles |
| | Only the classes that do not reach the state machine: `log`, `message`, and `boot` above it | 99, of which 9 are in the state machine | Chosen. 39 classes remain |
| `index.engine.segment`, 46 | `sealed` | 74 | Rejected. Hot and sealed writers use each other |
| | `encoding`, below both | 48 | Chosen |
| `protocol.controller` | Ten topics | About 380 | Chosen, although nine of them form a cycle |

Nearly every rule takes a `Transaction`, and `Transaction` maintains the counters of placement and merging, so no move alone breaks the controller's cycle.
`Retention`, `StoreCommands`, `ClusterSettings` and the restore rules also import from `failover`, `store` and `snapshot`. The test therefore freezes the
dependencies that are in a cycle today, and fails on any other. The server has none.
