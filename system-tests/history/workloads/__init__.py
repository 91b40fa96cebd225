"""The clients of check_linearizability.py. Each module has a counterpart of the same name in `rules`."""
