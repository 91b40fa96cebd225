# reports-1: a highlight fails, ends at a NUL character or is the whole of a long value

Status: fixed

- **Found by** a model reviewer, from Grafana's requests. Kind: wrong answer.
- **How it showed.** `fragment_size: 2147483647` got 500. With `number_of_fragments: 0`, a value ended at a NUL. A value without a sentence end gave one
  fragment of 1.6 million characters.
- **Cause.** Lucene adds the size to an offset, separates values by NUL, and ends passages only between sentences.
- **Fix.** The size is capped at the analyzed length, the NUL splitter is left out, and `FragmentFormatter` splits a passage that is over 500 characters too long.
  Splitting every long sentence, as OpenSearch does, would have changed documented results.
- **Test.** `HighlightTest`.
