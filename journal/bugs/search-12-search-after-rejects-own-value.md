# search-12: `search_after` gets 400 for the previous page's sort value, because of a generation with another type

Status: fixed

**Found by:** A model tester of reads, pinned views and sealing.

**How it showed:** Generation 1 lacks a field, generation 2 has it as a `keyword`, and the empty generation 3 as an `ip`. Page 2
got 400: "'scanner-4' is not an IP string literal".

**Cause:** A generation without the field takes the newest definition, and parsed `search_after` by that type.

**Fix:** If the common type is `keyword`, a value that a generation cannot parse stays text, beside which its documents without a
value still sort. A real value of that generation still gets a 400 when it is compared. A `date` or `boolean` beside other numeric
types takes any number and the escaped markers.

**The same mistake elsewhere:** A generation that maps the field, but whose matches have no value, failed too, and is covered.

**Rejected:** Giving an unmapped generation the common type would miss that case.

**Cost:** None.

**Test:** `GenerationIndependenceTest.everyGenerationAcceptsTheSortValuesOfTheOthers`.
