# A rejected write counted as a connection's first

**Found by** code review, and confirmed by a unit test.

**How it showed.** After an invalid write, a connection's next write did not wait for the unanswered writes of its
client's other connections. Overlapping writes still waited, by another rule.

**Cause and fix.** The flag was set before the validation, and is now set after it.

**Test.** `VolumeClientTest.RejectedWriteIsNotTheFirstOfItsAttachment`.
