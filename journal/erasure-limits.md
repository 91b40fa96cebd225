# What erasure and the bucket cannot promise

A review listed four caveats of the manual. Old versions in the bucket are [fixed](bugs/bucket-10-versions-escape-erasure.md). This file has the other three.

## The id and timestamp of a deleted document stay

A cluster or a backup can return at any time with an older version of the document. The merge must then answer "was this id deleted after this version?", or the document comes back.
Any stored data that answers this for an id also tells a reader of the disk whether that id existed. Removing duplicates asks the same of an event's id and timestamp.

| Option | Why it is no fix |
|---|---|
| Drop a tombstone once every member has passed it | A member can later be restored from before it. `Purges` did this, and no release enabled it |
| Drop it after a fixed time | The same, for any backup or outage that is older |
| Store a hash of the id, with or without a key | The cluster needs the key to compare, so a reader of its disks has it. Personal data such as an address or a phone number can be enumerated. It would hide only ids that cannot be guessed, at the price of a new format |

So a tombstone lives as long as its index, and the limits say to keep personal data out of ids.

## `_erasure` cannot list an upload that has yet to arrive

A node sends a `PutObject` and dies, or repeats it after a timeout. The store can carry out the first request at any later time. Until then, the store and every node are in the same state
as if the request had been lost, so no listing or query at the time of `_erasure` can tell the two apart.

| Option | Why it is no fix |
|---|---|
| Fence the sender | A conditional write tests only its own key, and a new chunk's key is absent in both cases. Static credentials cannot be revoked for one term |
| Leave an empty object under each key, and write with `If-None-Match` | The successor does not know the keys of a dead primary. Recording each one first costs a controller command per chunk, and an object that stays forever |
| Stay pending for a fixed time | S3 states no bound on when an accepted request takes effect. It would only move the window |
| List the store during each `_erasure` | [It does](bugs/known-12-erasure-omits-detectable-data.md), and finds an object that has arrived, but not one that arrives next |

The object is still erased: the primary lists a compacted shard again within 10 minutes and then every 6 hours, inside the default erasure delay.

## `ListBucket` shows a limited partner every index

The manual told operators to grant `ListBucket` on remote buckets, with an exception for limited partners. No follower lists a remote bucket, so the manual now asks for `GetObject` alone, and
`ObjectCommitStoreTest.importNeedsNoListingOfTheLeadersBucket` keeps that true. A missing object then looks like a denied one, which [costs at most a few repairs](object-store.md#retries-that-cannot-succeed).

Convoy cannot stop a bucket's owner from granting more: the partner's credentials never reach the leader, and a check on the partner's side binds only an honest one. Encrypting each index's objects under its own key would
make a listing harmless. It was not built, because it needs key distribution and a new object format to guard against a permission that nothing asks for.
