# A write that waited for space stopped the overwrites after it

**Found by** an independent tester of histories (a model), on real processes.

**How it showed.** On a full server, exactly 255 overwrites succeeded after a write of new blocks began to wait. The next hung
until the moves ended.

**Cause.** The refusal was not final, so the write kept its request number, and with it the watermark.

**Fix.** From format 4 on the head refuses that number for good, and the gateway gives the write a new one for each attempt. An
abandoned write is dropped instead.

**Options.** The gateway cannot renumber by itself: a delayed copy of the old number could then take effect too.

**Cost.** A new reply status. In format 3 the bug remains. A first write of a connection, and one after a split, still wait for
all earlier ones.

**Tests.** `test_many_overwrites_continue_while_a_write_waits`, `RequestWindowTest.WriteThatAwaitsSpaceDoesNotHoldTheWatermark`.
