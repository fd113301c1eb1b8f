# A migrated guest saw wrong data, and another hung

**Found by** an independent tester of the clients (a model): once each in 776 live migrations during `resize --reconnect`.

**Wrong guess.** We suspected a lost write at the handover.

**Cause, very likely.** Another tester (a model) migrated guests on a local file, without Catena: 14 of 82 crashed or hung.
With a RAM size that is no multiple of 256 KiB, none of 1,633 migrations on Catena failed, across 3,853 resizes and 176 node
kills. QEMU 7.2's TCG thus appears to lose dirty pages. That tester did not use libvirt and never saw the mismatch itself.

**Change.** None in the product. The test guests now have 256 MiB + 8 KiB, so that the emulator cannot fail the migration test.
