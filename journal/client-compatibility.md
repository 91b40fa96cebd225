# What clients send and expect by default

With real programs, every bulk of the high-level Java clients, and so of Flink, was stored and then failed on the response key `_checkpoint`. Spring Data,
pino and winston failed on defaults that they spell out.

## The checkpoint token

| Option | Outcome |
|---|---|
| Only a header | Rejected: it breaks every program that follows the manual |
| Omit the key by `User-Agent` | A program on the low-level client has the same one, and would lose the key |
| Omit it by `User-Agent` and the `timeout` parameter, which the high-level clients always send | Chosen, with a cluster setting for proxies |

A token grows by about 17 characters per shard, so a bulk to 400 streams needs about 7 KB (calculated). That exceeds the 4 KiB that proxies often allow for response headers,
and would turn a stored bulk into a 502. Above 2,048 characters the header therefore has the token of epoch 0 that `_delete_by_query` already uses: it is stronger and slower.

## Defaults

`Options.removeDefaults` drops an option only if its text is the default, so any other value is still refused by name. Accepting the keys with any value was rejected, because
`escape` or `phrase_slop` would change results. Running the clients found more than reading their failures had: a create has `version: -4`, an update has its condition
in the body, and `match` has four options for fuzzy terms.

`wrapper` queries are expanded on the coordinator. Compiling them on the shards would hide the inner query from the code that looks for `_index` clauses and numeric ids.

`require_alias` and `require_data_stream` are checked in the receiving cluster's catalog. Where that may be behind, the answer is 503, since shippers discard a 404.

## A second check against the product

One request per promised type, query, aggregation and diagnostic endpoint, on one node. All 42 component templates of ECS 9.7.0-dev load, and their composition takes a document with each of its 2,301 fields.
It has 3,430 mapped paths, so its own `total_fields.limit` of 3,000 had to be raised. `_cat/allocation` and the creation dates of `_cat/indices` were missing, and are built.

Still refused, each by name: `norms: false` on `text` and `index.query.default_field`, which would change results; `geo_shape` queries, where `geo_polygon` works; scripts with `lang: expression`;
the slow log's index settings, which are one cluster setting here; `GET /_nodes`, `_cat/tasks`, `_cat/count` and `_cat/aliases`.

A bulk in 49 spellings and a configuration file in 31 were never misread. The one ordinary form that is refused is a space between date and time, which the default date format does not have.

## A malformed action line

Such a line fails its own item, together with its source and any further lines that start no object. One exception keeps a
document from running as an action: where the failed item's source could stand, a `delete` line, or an action line that another
follows, gets 400 as an item of its own. So does an action that lacks the line feed before it, together with its source.
