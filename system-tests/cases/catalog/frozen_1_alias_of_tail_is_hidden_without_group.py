"""Without a group, the successor's first write to an alias of the tail creates an index or a stream that hides the alias for good.

Promise: A complete read has every write that was acknowledged under its name.
Steps: cut home off. There, create two aliases and write to them. Promote east, write to the same names, and heal.
Expected: each name reads both documents, and later writes go to the alias's member. Actual: it has only east's.
--control creates the aliases before the partition.
"""
from _name_collision import check_collision

from scenarios import run_case

run_case(lambda cluster, home, east: check_collision(cluster, home, east, is_alias_in_tail=True), region_count=2)
