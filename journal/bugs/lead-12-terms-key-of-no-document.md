# lead-12: `terms` has the key 2^63 - 1 for the double 2^63

Status: fixed

- **Found by** a model tester who followed up the leads of others. Kind: wrong answer, in plain use.
- **How it showed.** An `unsigned_long` and a `double` that both hold 2^63 gave two buckets, one with a key that no document has.
- **Cause.** A whole double becomes a long so that types share buckets. The cast saturates at 2^63, and the comparison after it rounds back.
- **Fix.** In a target with both types, `Values.convertToUnsigned` gives a whole double from 2^63 to 2^64 the form of an `unsigned_long`, for bucket keys and `collapse`.
- **Test.** `system-tests/cases/search/lead_12_terms_key_of_no_document.py`.
