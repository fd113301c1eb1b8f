# A dirty bitmap needed the config service

**Found by** an independent tester of the tools (a model).

**How it showed.** In a config outage, three of four connections that selected `qemu:dirty-bitmap:OLDER` were refused after 10 s, while the same export opened without it.

**Cause.** The meta context options looked the snapshots up on the thread that had accepted the connection. Only the volume's own thread has its cached record.

**Fix.** They move the negotiation to that thread, as the export options do.

**Test.** `test_dirty_bitmap_needs_config_service.py`.
