# `snapshot export v@s - | gzip` saved one line of text

**Found by** an independent tester of the tools (a model).

**How it showed.** The command exited with 0, and wrote a file named `-`. `x.vhd` was written raw.

**Cause.** Every name was a path, and every unknown extension meant raw.

**Fix.** Both exports and `config backup` refuse `-`, and the exports refuse the extensions of other image formats without `--format`. Streaming would be a feature,
and could not be compared afterwards. A new `FILE` also no longer appears empty for a moment, except on file systems without `RENAME_NOREPLACE`.

**Test.** `test_names_that_suggest_another_output_are_refused`.
