#!/usr/bin/env python3
"""As check_split_catalog.py, but the leaders change policies, templates and policy names, and no merge may shorten a retention.

The policies keep data for days, so the check compares each document's `min_age` before and after the merge.
"""
import concurrent.futures
import math
import sys
import traceback
from typing import Any

import check_split_catalog
from check_split_catalog import NameHistory, parse_arguments, run_rounds

from common import call_api, send_request, start_cluster

RETENTION_OPERATIONS = ("put_policy", "put_policy", "delete_policy", "put_template", "delete_template", "name_policy")
OPERATIONS = ("write", "write", "write", "rollover", "delete_name", *RETENTION_OPERATIONS)


class RetentionHistory(NameHistory):
    def clear_deletions(self) -> None:
        super().clear_deletions()
        # By role, the retention of each document that the leader had at the end of its phase.
        self.days_by_role: dict[str, dict[str, float]] = {}

    def change_retention(self, port: int, role: str, operation: str) -> None:
        policy = f"{self.name}-{self.generator.choice('aab')}"
        if operation == "put_policy":
            self.send_change(port, role, "PUT", f"/_ilm/policy/{policy}", {"policy": {"phases": {
                **({"hot": {"actions": {"rollover": {"max_age": "1d"}}}} if self.is_stream else {}),
                "delete": {"min_age": f"{self.generator.randrange(10, 100)}d", "actions": {"delete": {}}}}}})
        elif operation == "delete_policy":
            self.send_change(port, role, "DELETE", f"/_ilm/policy/{policy}")
        elif operation == "put_template":
            self.send_change(port, role, "PUT", f"/_index_template/{self.name}", {
                "index_patterns": [self.name], "priority": 9, "template": {"settings": {"index.lifecycle.name": policy}},
                **({"data_stream": {}} if self.is_stream else {})})
        elif operation == "delete_template":
            self.send_change(port, role, "DELETE", f"/_index_template/{self.name}")
        else:
            target = self.generator.choice([self.name, *self.list_uuids(port, self.name)])
            self.send_change(port, role, "PUT", f"/{target}/_settings", {"index.lifecycle.name": self.generator.choice([policy, policy, None])})

    def read_retention_days(self, port: int) -> dict[str, float]:
        def read_days(settings: dict[str, Any]) -> float:
            policy = settings.get("index.lifecycle.name")
            status, response = send_request(port, "GET", f"/_ilm/policy/{policy}")
            phase = response[policy]["policy"]["phases"].get("delete") if status == 200 else None
            return int(phase["min_age"].removesuffix("d")) if phase else math.inf

        send_request(port, "POST", f"/{self.name}*/_refresh")
        days = {name: read_days(entry["settings"]) for name, entry in call_api(port, "GET", f"/{self.name}*/_settings?flat_settings=true").items()}
        return {hit["_id"]: days[hit["_index"]] for hit in call_api(port, "GET", f"/{self.name}*/_search?size=1000")["hits"]["hits"]}

    def run_operations(self, port: int, role: str) -> None:
        initial_days, shared_uuids = self.read_retention_days(port), self.list_uuids(port, self.name + "*").values()
        operations = self.generator.choices(OPERATIONS, k=self.generator.randrange(6))
        for operation in ["put_policy", "put_template", *operations] if role == "shared" else operations:
            if operation in RETENTION_OPERATIONS:
                self.change_retention(port, role, operation)
            else:
                self.run_operation(port, role, operation)
        # The later leader may shorten what the former one has neither written nor extended.
        self.days_by_role[role] = {key: days for key, days in self.read_retention_days(port).items()
                                   if role == "later" or days > initial_days.get(key, math.inf)
                                   or (key not in initial_days and self.documents[key].index_uuid not in shared_uuids)}

    def check_merge(self, ports: list[int]) -> list[str]:
        days_by_role, is_indeterminate = self.days_by_role, self.is_indeterminate
        reports = super().check_merge(ports)
        merged_days = self.read_retention_days(ports[0])
        violations = [f"{key}: {days} days on the {role} leader, {merged_days[key]} after the merge"
                      for role, role_days in days_by_role.items() for key, days in role_days.items() if merged_days.get(key, math.inf) < days]
        if violations and not is_indeterminate:
            reports.append("\n    ".join([f"{self.name}: {violations}", *self.operations]))
        return reports


if __name__ == "__main__":
    check_split_catalog.NameHistory = RetentionHistory
    try:
        parsed_arguments = parse_arguments()
        with start_cluster(parsed_arguments.regions, parsed_arguments.nodes) as local_cluster, \
                concurrent.futures.ThreadPoolExecutor(20) as thread_pool:
            total = run_rounds(local_cluster, parsed_arguments, thread_pool)
    except Exception as error:
        traceback.print_exc()
        print("SETUP ERROR:", repr(error))
        sys.exit(2)
    print(f"{'VIOLATION' if total else 'OK'}: {total} violations")
    sys.exit(int(bool(total)))
