# reports-4: a configuration file selects another `data_dir` than it seems to name

Status: fixed

- **Found by** a model reviewer. Kind: a node starts empty.
- **How it showed.** A file in Windows-1252 gave a directory with U+FFFD in its name. `~/data` and `${DATA}` became directories of those names.
- **Fix.** Invalid UTF-8 and such paths stop the node. Expanding them instead would move the data directory of a node that already has one.
- **Test.** `ConfigParserTest`.
