# liveness-2: a leader without a group takes no writes after a switchover that its target abandons

Status: suspected

- **Found by** the simulator, with `--local`. Kind: stall. It was not run on real processes.
- **How it shows.** The leader has voted for the target of a switchover, the target never begins its epoch, and nobody repeats the promotion. Writes stop.
- **Seeds.** 97002918 and 97001285, near 6ab3ed4c: the target's controller fails over just before the vote. 96006313 at beb91dd2: the leader ends in the same state, but why
  the target stopped was not traced. That run has two refused promotions, so first check whether the refusal for an unfollowed index can come after the vote.
- **Undecided.** The failed request tells its sender to repeat it, and the simulated operator does not. If that is all, the operator is wrong, and not the product.
