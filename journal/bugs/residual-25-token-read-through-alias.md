# residual-25: a `min_checkpoint` read lacks the write if the former name of its renamed index is now an alias

Status: fixed

- **Found by** a model's reading of [history-6](history-6-token-of-renamed-index.md), and shown by a test of the real classes. Kind: wrong answer.
- **How it showed.** A merge adopts the token's index under a recovered name. A read of an alias that has the former name gets 200 without the write.
- **Cause.** `MinCheckpoint.findOmittedName` compared the former name only with the indices and streams of the read.
- **Fix.** A read of all targets of that alias counts as a read of the name.
- **Cost.** With such a token, a read that names those targets directly gets 503 too. The error names the index to add.
- **Test.** `ReadCoordinatorTest.minCheckpointIsRefusedThroughAnAliasThatHasTheFormerNameOfItsIndex`.
