"""Applies every rule to a record. No rule can be switched off."""
from __future__ import annotations

from record import Record, Violation
from rules import catalog, cluster, erasure, merges, registers, responses, sets

CHECKS = (responses.check_write_responses, responses.check_read_responses, registers.check_registers, sets.check_sets,
          sets.check_deleted_documents, catalog.check_alias_writes, catalog.check_templates, catalog.check_backing_indices, cluster.check_leaders,
          cluster.check_leader_changes, cluster.check_write_counts, cluster.check_copies, merges.check_merges, merges.check_merged_again,
          erasure.check_erasure)


def list_violations(record: Record) -> list[Violation]:
    return [violation for check in CHECKS for violation in check(record)]
