"""The errors that planted_errors.py gives to the checker."""
