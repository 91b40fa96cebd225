# Results that depend on the checkpoint alone

## Problem

A bootstrapped copy must answer like the leader at the same checkpoint, although its segments, document order and purged
deletions differ. Lucene's and OpenSearch's defaults break that in six places.

| Source of difference | Usual approach | Choice | Cost |
|---|---|---|---|
| Ties | Document id | Index, shard, sequence number | One column read per competitive hit |
| Term statistics | Include deleted documents | Count live ones | A pass over the postings and norms of segments with deletions, for scored queries only |
| Query rewriting | Uses segment bounds, which can regroup a float sum | Choose per segment after rewriting | None |
| Sums | Kahan summation, which depends on order | Two error-free doubles, spilling to `BigDecimal` | 12 additions per value |
| Percentiles | t-digest, which depends on order | Counts per value, dropping low bits until 8,192 remain | Larger partial results |
| `terms` truncation | Per shard | Per shard too, although per node would send less | Placement cannot change a result |

Cardinality keeps the hashes with the most trailing zeros. HyperLogLog is order-independent too and about ten times
smaller, but needs a second, exact mode for small counts; adaptive sampling is one mechanism.

The average field length comes from norms, because a deleted document's exact length is recorded nowhere else. Norms are
exact up to 40 tokens, so scores of longer texts differ slightly from Lucene's, but never between copies.

## Evidence

`LayoutIndependenceTest` compares a tail, randomly flushed segments and one merged segment byte for byte, with values
that span 40 orders of magnitude. `ReplicatedSearchTest` compares a merged leader with its follower.

The first comparison with OpenSearch 3.5 found 260 differing responses.

- Fixed here: `search_after` refused a missing boolean's sort value; `sum_other_doc_count` included buckets below
  `min_doc_count`; range keys showed rounded floats; empty date statistics had a `sum_as_string`; an empty maximum sorted
  last.
- Kept, and listed in `docs/search.md`: boolean scores, versions after a delete, float rounding.
- Apparent faults of OpenSearch, which the generator now avoids: `"mode": "sum"` returns the wrong next page; `min` of an
  unmapped field empties its parent's buckets. A few valid sorts get a 500; the test tolerates under 1% of those.

Two later runs each had one difference, both in OpenSearch's `search_after` on a sparse date field. One appeared with a
seed that had passed before; sorting the source documents independently confirmed Convoy's page. The test now compares
Convoy's `search_after` page with the page that OpenSearch returns for the equivalent `from`.
