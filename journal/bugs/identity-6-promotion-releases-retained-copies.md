# identity-6: a former leader that begins an epoch before it has reported loses the tail of a deleted index

Status: suspected

- **Found by** a model's reading, as the remainder of [identity-5](identity-5-report-releases-retained-copies.md). It was not run. Kind: lost data.
- **Trigger.** An isolated leader deletes an index, and its successor writes in it. The former leader is restored or promoted again before it has reported to that successor.
- **How it would show.** The index is adopted again, without the former leader's last writes.
- **Cause.** `Leadership.promote` releases the retained copies, and so does the adoption of their UUID.
- **Not tried.** Reviving the retained entry, with its files, when a member offers its UUID. [overlap-3](overlap-3-adoption-revives-retained-copies.md) shows the risk: the files must go if the deletion stands.
