# small-1: `_delete_by_query` refuses any query whose text contains `_index`

Status: fixed

- **Found by** a model's review of the change that made `_index` match aliases.
- **Kind.** Regression. Trigger: plain use before feature level 3, in a cluster with an alias.
- **How it shows.** `_delete_by_query?q=row_index:1000` gets 400. Conversely, the escaped name in `_ind\ex:current` passed the check, so its
  negation could delete the documents of that alias.
- **Cause.** `DeleteByQueryEndpoint` searched the query's JSON text for `_index`.
- **Fix.** `IndexAliases.mayBeQueriedBy` looks only where a query names a field: keys, `fields`, `default_field`, and the token before a colon
  in a query string. It uses Lucene's lexer and unescapes that token. The endpoint has no check of its own.
- **Same mistake.** Searches use the same method to decide whether to send the aliases to the shards. There a false positive cost only bytes.
- **Rejected.** A regular expression, which would repeat the lexer's rules for quotes and escapes.
- **Cost.** A query string that contains `_index` or a backslash is tokenized once more.
- **Test.** `DeleteByIndexQueryTest`; `IndexFieldTest` for searches.
