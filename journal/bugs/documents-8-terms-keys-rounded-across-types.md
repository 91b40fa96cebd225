# documents-8: `terms` rounds the keys of a `long` generation if another one is a `float`, and returns a key twice

Status: fixed

- **Found by** a model tester of documents and searches.
- **Kind.** Wrong answer (minor).
- **Trigger.** Plain use: one generation maps a field as `long` and holds values above 2^53, and another with a match maps it as `float` or `double`.
- **Promise.** Values of different numeric types compare exactly across generations.
- **How it shows.** 2^53 and 2^53 + 1 get separate buckets with the same key, `9.007199254740992E15`. A client that indexes buckets by key loses one, and a
  query for the key finds the wrong documents. OpenSearch returns one bucket for both.
- **Cause.** `TermsAggregation.renderBuckets` converts every key to a double if the common type is floating-point, after the buckets were merged by their exact keys.
- **Fix.** A `Long` key is shown as an integer unless a double holds it exactly. It costs nothing.
- **Same mistake.** None found: queries, `search_after`, `cardinality` and `collapse` agreed with an exact model over mixed numeric types.
- **Test.** `GenerationIndependenceTest.longKeysStayExactBesideAFloat`
