# Charging compilation to the search's budget

**Problem.** A query was charged only after it had been compiled, and compiling never checked the deadline. Four threads per core could each hold 64 MiB outside every budget
([limit-1](bugs/limit-1-concurrent-fuzzy-searches.md)), compile for minutes ([limit-6](bugs/limit-6-compilation-ignores-timeout.md)), or do so on an I/O thread ([limit-13](bugs/limit-13-small-search-stalls-http-thread.md)).

**Choice.** `CompilationAccount.runCompilation` binds an account to the thread wherever a request is compiled: in the coordinator's planning, for each mapping on a node, and for each filter of an aggregation.
Each clause and term is a step. The account checks the deadline every 8 steps and reserves heap by the MiB, so a small query never touches the budget.

| Option | Why not |
|---|---|
| A budget in `FieldLookup` | A plan keeps its lookup, and outlives the budget of the trial that compiled it |
| One `QuerySize` for a whole request | Its limit of 64 MiB would refuse `filters` that fit the budget |
| Throwing the budget's own exception | Lenient queries and `compileSuperset` take a `ConvoyException` for an invalid clause, so a timeout would have changed the answer. The account wraps it until the compilation has ended |

**Cost.** Two scoped bindings for the planning of a read, one for each compiled plan, and a lookup per step. It was not benchmarked.

**Tests.** `limit-searches.txt` has each field type, query and aggregation at its limits. `RequestFuzzTest` mutates them for every type, and fails if a search allocates 768 MiB or computes for 5 s between two checks of its budget.
On 0.4.0 that caught twelve searches and the `flattened` documents: the shapes of limit-2 to limit-7, limit-9 and dependency-1, and the uncharged fuzzy clauses of limit-1. `OverloadSoakTest` sends them at once, which ended a node of 0.4.0.
A limit of 256 MiB was too low, since allocation includes garbage. Neither test has the many indices or hits of limit-8, -10, -11, -12 and -14, or limit-13's I/O thread; those have only their scripts and unit tests.

Parsed mappings are shared between searches, so the node charges each once ([limit-10](bugs/limit-10-search-over-many-mappings.md)).
