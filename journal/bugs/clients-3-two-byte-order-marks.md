# clients-3: a source with two byte order marks is stored, and responses with it are invalid JSON

Status: fixed

- **Found by** a model tester of clients.
- **How it showed.** The item got 201, and every search or get that returned it had EF BB BF after `"_source":`.
- **Cause.** The coordinator removed one mark. Jackson skipped the second during validation, and it stayed in the stored bytes.
- **Fix.** `PrimaryWriter` refuses a source that still starts with a mark, for every endpoint. `SourceFilter.apply` drops the mark of a
  source that is already stored, and a tail merge still takes such a source.
- **Same mistake.** An update rewrites the source from its members, so no mark survives. Filtered sources are parsed and were valid.
- **Cost.** None. `DocumentValidationTest` expected the writer to store a mark, and now covers whitespace only.
- **Test.** `StoredEventTest`.
