# consent-2: a restricted follower's earlier `accept_loss` covers a later restore of its leader

Status: fixed

- **Found by** a model's reading, and shown by a unit test. It was not run on real processes. Kind: lost data.
- **Trigger.** A restricted follower has accepted a loss. Its leader is then restored with a clock that is behind, and so begins a lower incarnation.
- **Cause.** The consent held while the follower's incarnation was unchanged, and a follower keeps the highest one that it has seen. It could then discard the only copy of writes that the leader had forgotten.
- **Fix.** The consent also ends when the leader's completion id changes. That id is random, and a booted leader draws a new one.
- **Cost.** If the leader becomes incomplete before the follower has discarded its tails, the operator must repeat the call.
- **Test.** `AbandonedTailsTest.consentDoesNotCoverARestoreToALowerIncarnation`
