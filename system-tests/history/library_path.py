"""Importing this module makes cases/lib importable, and selects the launcher of this checkout unless $CONVOY names another."""
import os
import pathlib
import sys

ROOT_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
os.environ.setdefault("CONVOY", str(ROOT_DIRECTORY / "bin/convoy"))
sys.path.append(str(ROOT_DIRECTORY / "system-tests/cases/lib"))
