# Cinder recorded a failure for a change that took effect

**Found by** an independent tester of OpenStack and NVMe (a model), with real Cinder services.

**How it showed.** While the chain was stalled, a deletion returned the volume to `available`, and an extension kept the old size.
Both took effect later, and the grown volume could not be cloned.

**Cause.** The API answered 422 for a committed change, which the driver took for a refusal.

**Fix.** The API now says that it is pending, and the driver reports success. For an outcome that stays unknown, a later extension
or clone takes Cinder's size as a minimum.

**Cost.** A detached volume can have its old size for a while after Cinder reports the new one.

**Tests.** `test_busy_volume_is_deleted_later.py`, `test_failed_extend_breaks_clones.py`.
