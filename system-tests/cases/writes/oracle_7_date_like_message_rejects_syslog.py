"""With the template of docs/deployment.md, one syslog message that looks like a date makes its generation refuse every other message.

Promise: The deployment steps work as written.
Steps: put the template from the manual. Send events in the shape of its rsyslog configuration: one message, a rollover, the message
"2027-01-09", and 100 further ones.
Expected: all 100 are stored. Actual: each gets 400, which rsyslog does not retry.
--control sends an ordinary message in place of the date.
"""
import json
import re
import sys
from pathlib import Path

from common import call_api
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv
MANUAL_PATH = Path(__file__).resolve().parents[3] / "docs" / "deployment.md"
MESSAGE_COUNT = 100


def send_messages(port, messages):
    """Returns the status of each item."""
    events = [{"@timestamp": "2027-01-09T11:00:00+00:00", "host": "gate", "message": message} for message in messages]
    body = "".join('{"create": {}}\n' + json.dumps(event) + "\n" for event in events)
    return [item["create"]["status"] for item in call_api(port, "POST", "/logs-syslog/_bulk", body)["items"]]


def check_messages(cluster):
    port = cluster.get_port("home")
    template = re.search(r"_index_template/logs\"[^']*'([^']*)'", MANUAL_PATH.read_text()).group(1)
    call_api(port, "PUT", "/_index_template/logs", template)
    send_messages(port, ["started"])
    call_api(port, "POST", "/logs-syslog/_rollover")
    send_messages(port, ["rotated" if IS_CONTROL else "2027-01-09"])
    statuses = send_messages(port, [f"login {serial}" for serial in range(MESSAGE_COUNT)])
    return 400 in statuses, f"{statuses.count(400)} of {MESSAGE_COUNT} messages got 400"


run_fault_scenario(check_messages, 1, 1)
