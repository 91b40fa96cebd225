# clients-8: an alias swap whose `remove` names a missing index is half applied

Status: fixed

- **Found by** a model tester of clients.
- **How it showed.** `POST /_aliases` removed `routes` from the misspelled `routes-v01` and added it to `routes-v2`. It got 200, and a count
  through the alias doubled.
- **Cause.** The targets of a `remove` were not resolved, and only a request without any change failed.
- **Fix.** A name in a `remove` must exist or be a target of a selected alias, so a target that the cluster lacks can still be removed.
  Otherwise the request gets 404 and changes nothing.
- **Same mistake.** A pattern that matches nothing gets 404 too, also in `DELETE /{target}/_alias/{name}`. A backing index or an alias as the
  target, and an unknown action with an empty object, were skipped and now get 400. Removing an alias from an existing index that lacks it
  still has no effect, as in OpenSearch, because the first run of a swap script depends on that.
- **Cost.** None.
- **Test.** `AliasEndpointsTest`.
