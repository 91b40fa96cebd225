# A short wait after a boot

## Problem

A cluster that boots may have been restored from a backup, and so may have forgotten a grant or a vote. It waited one write lease, 15 s, which every restart of a
leader with one controller added to its outage.

## Decision

The wait ends once every other member of the group has said, after the boot, that it knows of no rival to the current leader (`BootWait`).

- A lease that counts on a forgotten grant also counts on its holder's grant to itself, which the holder has stored. So a rival holder would say so.
- A forgotten vote counts only in the memory of a candidate. A member that answers has no election, and ignores responses to its earlier vote requests.
- The current leader can still hold a forgotten grant. The booted cluster therefore records one to it, which lasts until the full wait would have ended.
- A deposed Raft leader can answer from an old state. The answer carries the age of its last confirmed leadership, and counts only if that follows the boot.
- A member that is itself waiting gives no such answer, so simultaneous boots take the full wait.

The wait still lasts 4 s, because nodes that outlived the boot keep their write lease until their catalog lease ends. It also lasts until the checks against
the object store have ended, since those can reveal a restore.

A majority of answers would not do: the one silent member could be the rival whose lease counts on the forgotten grant.
