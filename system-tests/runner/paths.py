"""The directories of the checkout that the runner uses."""
import pathlib

ROOT_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
CASES_DIRECTORY = ROOT_DIRECTORY / "system-tests/cases"
TARGET_DIRECTORY = ROOT_DIRECTORY / "system-tests/target"
