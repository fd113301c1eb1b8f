# Two refusals named no remedy, and two limits were documented wrongly

**Found by** an independent tester of the limits (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After readers on over 48 gateways, `volume rename` was refused for good | It has no `--force`, and the error named no other way | The error names `volume attach`. With 50 real gateways, the renaming succeeded after it | `RefusalForUnlistedReadersNamesTheCommandThatEndsIt` |
| A token file with a byte order mark was refused as not printable | Editors hide the mark | The error names it | `ErrorNamesAByteOrderMark` |
| The 33rd revert beside an absent replica was refused, where the docs said that the 17th waits | They had the limit of format 3 | The docs | |
| `tenant certificate` refused an identity of over 64 characters, where the docs allowed 128 | An X.509 common name has at most 64 | The docs | |
