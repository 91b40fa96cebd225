"""The rules of checker.py. Each `check_*` function yields the violations of a record."""
