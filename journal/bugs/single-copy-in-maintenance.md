# Maintenance disabled `single_copy_delay`

**Found by** an independent tester of healing (a model).

**How it showed.** With one member down for maintenance and another failed, the volume kept one copy until
`replace_delay`.

**Cause.** One condition exempted a server in maintenance from both delays.

**Fix.** It is exempt only from replacement.

**Tests.** `test_single_copy_delay.py`.
