"""The test runner behind bin/test and bin/test-cases. See docs/testing.md."""
