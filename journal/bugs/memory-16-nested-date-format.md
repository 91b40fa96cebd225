# memory-16: a date `format` with deeply nested optional sections gives 500

Status: fixed

- **Found by** a model tester of memory limits.
- **How it showed.** With 15,000 nested `[`, a `range` query and a `date_histogram` got 500 from a StackOverflowError.
- **Cause.** The JDK's formatter recurses once per section, and any depth was compiled.
- **Fix.** `DateFormat.checkNesting` refuses more than 64 levels in searches, mappings and templates.
- **Same mistake.** Stored mappings are not checked, so that they stay readable. See residual-39 for those.
- **Cost.** None.
- **Test.** `MappingSizeLimitTest`.
