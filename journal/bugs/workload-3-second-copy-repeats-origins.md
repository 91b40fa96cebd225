# workload-3: a second unfollowed copy repeats the generated ids and tokens of a deleted one

Status: fixed

- **Found by** the simulator, with `--local`. It was not run on real processes.
- **How it showed.** A follower unfollowed an index, wrote, deleted it, followed it again and unfollowed it again. Its next writes had the UUID,
  branch and sequence numbers of the deleted ones, which make up a generated id and a token.
- **Cause.** A follower's branch changed only with its leader's.
- **Fix.** From feature level 3, a follower begins an incarnation when a user deletes an unfollowed stream or plain index.
- **Cost.** The leader then begins an incarnation too.
- **Test.** `UnfollowedCopyTest.secondUnfollowedCopyHasAnotherBranch`.
