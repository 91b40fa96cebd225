#!/usr/bin/env python3
"""A deletion removes the intact copies of an index whose stored chunk is corrupt: the script of the missing chunk, with --corrupt."""
import pathlib
import runpy
import sys

sys.argv.append("--corrupt")
runpy.run_path(str(pathlib.Path(__file__).with_name("lead_3_deletion_trusts_unverified_commit.py")))
