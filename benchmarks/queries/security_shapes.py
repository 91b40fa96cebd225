"""Searches of security events."""
from __future__ import annotations

from collections.abc import Callable

from builders import Literals, Search

SECURITY_SHAPES: dict[str, Callable[[Literals], Search]] = {}
