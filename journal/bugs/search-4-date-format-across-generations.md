# search-4: a date query misses the generations with another `format` if the newest generation lacks the field

Status: fixed

**Found by:** A model tester of reads, pinned views and sealing.

**How it showed:** Two generations mapped `due` as `dd/MM/yyyy` and `yyyy-MM-dd`, and a `term` query found 10 events. After a
rollover to a generation without the field it found 5.

**Cause:** `FieldResolver` collected definitions as a side effect of compiling, and stopped after the first mapping that accepted
the request. A query on an unmapped field asks for no definition, so each generation knew only its own format.

**Fix:** The resolver collects every date field with a format other than the default, and every sort key, before it compiles.

**The same mistake elsewhere:** This also covers wildcards in field names, a compile that a rejection ends early, and the limit on
compiled bytes.

**Rejected:** Asking for the definitions of unmapped fields in each query type would miss wildcards, which expand over one
mapping.

**Cost:** A search over differing mappings passes once over their fields, and sends the definitions of such date fields to the
nodes.

**Test:** `GenerationIndependenceTest.datesMatchInEveryFormatIfTheNewestGenerationLacksTheField`.
