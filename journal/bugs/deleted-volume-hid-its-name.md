# A cached, deleted volume hid the next one of its name

**Found by** code review, and confirmed by a unit test.

**How it showed.** A gateway reported a volume as nonexistent if a deleted one of that name had a higher id. An import
can cause that, because it renames a volume that it created earlier.

**Cause and fix.** The lookup stopped at the highest id. It now skips deleted volumes.

**Test.** `ClientTableTest.OlderVolumeTakesTheNameOfADeletedOne`.
