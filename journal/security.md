# Credentials and certificates

## Generated secrets only

Shippers such as rsyslog support only basic authentication, which suggests users with passwords. A chosen password needs
a slow hash, on the order of 100 ms. Authorization runs on an I/O thread before the body is read, so that would need a
thread pool, a cache of verified passwords with invalidation, and a rate limit against callers who send wrong ones.

Convoy has one kind of credential instead: a name and a generated 192-bit secret. Elasticsearch's `ApiKey` header and
the `Basic` header both carry `base64(name:secret)`, so a key works with either scheme, and one SHA-256 verifies it.
Nothing about a verification is cached, so a deleted key fails as soon as the node has the new state. The cost is that
an existing password cannot be carried over.

## The first key

| Option | Problem |
|---|---|
| Print a key on first start | Puts a secret in a log |
| Allow anonymous requests until a key exists | Leaves the cluster open in between |
| Store it in the catalog at start-up | Unusable without a controller quorum, which is when an operator needs it |
| **Its hash is a file on every node** | Changing it takes a rolling restart |

A node that has not yet joined its cluster knows no other key. It answers 503 and not 401, because shippers retry the
first and may discard events on the second.

## Cluster identity

Mutual TLS alone would let a follower's node claim to be part of the leader cluster and send Raft messages. The
certificate's organizational unit therefore names the cluster, and the handshake is checked against it. One authority
per cluster would also work, but each added cluster would change the trust files of all the others.

## Failing closed

Handlers check the index names that they touch. A handler of a cluster-wide endpoint has no name to check, so a key with
`admin` on one index could have changed templates or created keys. The authorizer therefore demands the privilege on `*`
for every admin or follow route without an index in its path. A new route gets the strict rule without further code.

## Following by index pattern

The `follow` privilege of an API key governs only pausing and resuming. What a follower can read was decided by its node
certificate, which gave it everything, API key hashes and the right to announce a new epoch included.

| Option | Problem |
|---|---|
| The follower presents an API key | A secret in the follower's cluster settings, and a catalog lookup on every connection |
| A cluster setting on the leader, by cluster name | Settings are not mirrored, so a failover would lift the limit; a forgotten setting allows everything |
| **Patterns in the certificate, as `OU=follow:PATTERN`** | Changing them takes new certificates and a rolling restart |

The dispatcher refuses such a peer every action that is not listed as enforcing the scope, so a new action fails closed.
The filtered catalog is marked partial: otherwise a follower that later got a full certificate and was promoted would
present the indices it never saw as deleted. The bucket is outside Convoy's control; presigned URLs would close that, at
the price of a round trip to the leader per chunk, and were not built.

## Gaps that a later review found

| Gap | Fix | Rejected |
|---|---|---|
| A `write` key learned values from the `total` of `_delete_by_query` with range queries | The route needs `read` and `write` on the same name | Hiding `total`: `deleted` tells the same |
| A shipper's key could empty its stream | `create_doc`, checked per item | A check per route, which cannot see into a bulk |
| A partner's node received the admin secret that is also valid on the leader | A secret per `--follow` cluster | A secret per cluster, which would break a failover for admin scripts |
| `c*` granted `convoy-conflicts`, and so sources of every index | Only the exact name or `*` grants it | Renaming it, which breaks existing queries |
| Under a company's authority, any certificate with an OU was a cluster with full access | Such clusters must be named in the node's configuration | A marker in the certificate, which would invalidate every existing one |
| Data files were readable by all users | The data directory is closed to them | A `UMask` in the unit, which protects only those who copy it |

## The manual, followed literally

From the release archive and `docs/deployment.md`, with loopback addresses, MinIO, and plain processes instead of systemd:
two secured clusters of three nodes, and rsyslog writing 1,000 events per second while all six nodes restarted in turn.
A restart took 8 to 10 s until green. Both clusters counted exactly the 57,200 lines sent, and no log held a warning or a secret.

Of 55 variants of a bulk and 26 of a configuration file, in other encodings, line ends and spellings, none was misread.
A timestamp with a space instead of `T` is refused with the format's name, as in OpenSearch.
