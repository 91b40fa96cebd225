"""Evaluates a rule of docs/alerts.yml with Prometheus's own `promtool` (CONVOY_PROMTOOL)."""
import json
import os
import pathlib
import subprocess
import tempfile

from faults import skip_case

PROMTOOL = os.environ.get("CONVOY_PROMTOOL") or skip_case("CONVOY_PROMTOOL is not set")
RULES_PATH = pathlib.Path(__file__).resolve().parents[3] / "docs/alerts.yml"


def is_firing(alert: str, series: dict[str, str], minute: int, evaluation_minutes: int = 1) -> bool:
    """`series` has one value per minute for each name, in the notation of `promtool test rules`."""
    test = {"interval": "1m", "input_series": [{"series": name, "values": values} for name, values in series.items()],
            "alert_rule_test": [{"eval_time": f"{minute}m", "alertname": alert, "exp_alerts": []}]}
    with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
        json.dump({"rule_files": [str(RULES_PATH)], "evaluation_interval": f"{evaluation_minutes}m", "tests": [test]}, file)
        file.flush()
        result = subprocess.run([PROMTOOL, "test", "rules", file.name], capture_output=True, text=True, check=False)
    if result.returncode != 0 and f'alertname="{alert}"' not in result.stdout + result.stderr:
        raise RuntimeError(f"promtool failed: {result.stdout}{result.stderr}")
    return result.returncode != 0
