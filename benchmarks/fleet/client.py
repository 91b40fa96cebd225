"""Requests to a fleet's nodes with the admin key."""

from __future__ import annotations

import base64
import json
import ssl
import urllib.request
from typing import Any

from inventory import Fleet, Machine


class Client:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.tls_context = ssl.create_default_context(cafile=fleet.secrets / "ca.crt")
        secret = (fleet.secrets / "admin.secret").read_text().strip()
        self.authorization = "Basic " + base64.b64encode(f"admin:{secret}".encode()).decode()

    def send_text(self, node: Machine, method: str, path: str, body: str | None = None, timeout_seconds: float = 30) -> str:
        """Raises OSError unless the status is 2xx."""
        headers = {"Authorization": self.authorization, "Content-Type": "application/json"}
        request = urllib.request.Request(self.fleet.get_url(node) + path, body.encode() if body else None, headers, method=method)
        with urllib.request.urlopen(request, timeout=timeout_seconds, context=self.tls_context) as response:
            return response.read().decode()

    def send_json(self, node: Machine, method: str, path: str, body: object = None) -> Any:
        return json.loads(self.send_text(node, method, path, None if body is None else json.dumps(body)))
