# alias-1: the checker counts a follower that skipped an alias's target as a holder of the change

Status: dismissed

- **Found by** the simulator: seed 160010740 at 10fdf433 fails `ACKNOWLEDGED_CATALOG_CHANGES_STAY`. Kind: checker error, at a limit that the docs did not state.
- **Trace.** West leads without a group, after a forced promotion, and adds `plain` to an alias at 73.9 s. Home has a local `plain`, so it mirrors the alias but skips the index. East follows an earlier epoch.
  West loses its disks at 89.5 s. Home's promotion drops the member, which must not pass to the local index ([catalog-14](catalog-14-mirrored-alias-reads-local-index.md)). Home then adopts east's `plain` under a recovered name, with east's older removal.
- **The promise.** Without a group, docs/catalog.md acknowledges a change once the leader holds it, and that leader was lost. The settings of a skipped index are lost in the same way, which the checker already allowed.
  The page now states both.
- **Correction.** For a change that was acknowledged without a group, a follower whose own index has the target's name is no holder. Changes in a group are checked as before. With this alone, the seed passes at 10fdf433.
- **Not built.** The promotion could keep the change for the adoption. The follower does not know which index the name meant, so the change could pass to another index of that name, which would be a wrong answer.
- **Later.** [known-22](known-22-skipped-index-loses-its-changes.md) keeps the change with its index's UUID. The correction now applies only below feature level 5.
- **Review.** A second model, which did not write the correction, read it against docs/catalog.md and confirmed it. A related case in a group is [alias-2](alias-2-member-without-group-counts-as-holder.md).
