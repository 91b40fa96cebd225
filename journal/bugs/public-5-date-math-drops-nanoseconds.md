# public-5: date math on `date_nanos` drops the digits below the millisecond

Status: fixed

- **Found by** a model tester who replayed scenarios from public bug reports. Kind: wrong answer, in plain use.
- **How it showed.** `lt: ANCHOR||+1s` missed a document that the same bound, written out, matched.
- **Cause.** The digits were parsed from the whole expression, which is no date.
- **Fix.** Without rounding, `DateMath.evaluateSubMillis` takes them from the anchor.
- **Test.** `system-tests/cases/search/public_5_date_math_drops_nanoseconds.py`.
