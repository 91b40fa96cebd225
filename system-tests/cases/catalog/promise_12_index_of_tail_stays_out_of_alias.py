"""Complete reads of a name lack the tail's documents if the successor has made that name an alias.

Promise: A complete read has every write that was acknowledged under its name.
Steps: cut home off, and create an index and a stream there by writes. Promote east, make both names aliases, write to them, and heal.
Expected: each name reads both documents. Actual: home's are only in NAME-recovered-...
--control creates the aliases before the partition.
"""
from _name_collision import check_collision

from scenarios import run_case

run_case(lambda cluster, home, east: check_collision(cluster, home, east, is_alias_in_tail=False), region_count=2)
