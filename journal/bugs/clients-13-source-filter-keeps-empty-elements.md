# clients-13: a `_source` filter returns emptied array elements as `{}`

Status: fixed

**Found by:** A model tester of clients and the REST API.

**How it showed:** Excluding `lines.price` left `{}` for an element with only a price. OpenSearch drops it.

**Cause:** `SourceCopier` opened every included container at once.

**Fix:** An element is opened only when it gets content, if some exclusion can match below the array. Other arrays are copied
whole. OpenSearch 3.5 was seen to make the same distinction.

**The same mistake elsewhere:** Gets use the same class.

**Cost:** None.

**Test:** `EdgeValueTest.sourceFilterDropsEmptyElementsOfAFilteredArray`.
