# clients-17: elasticdump dumps nothing from an index that has a field with `store: true`

Status: fixed

**Found by:** A model tester of clients and the REST API.

**How it showed:** `--type=data` exited with 1 and dumped 0 of 5 documents.

**Cause:** Its search has `stored_fields: ["*"]` with `_source: true`, and a pattern that selected a stored field got a 400.

**Fix:** A wildcard is accepted beside the whole source, which holds every stored value. The hits have no `fields`, as the manual
says. A stored field that is named, or selected without the whole source, still gets a 400.

**The same mistake elsewhere:** None.

**Rejected:** Returning `fields` would be a new feature, with a new format of hits between nodes.

**Cost:** None.

**Test:** `EdgeValueTest.storedFieldIsSelectableOnlyByAWildcardBesideTheWholeSource`.
