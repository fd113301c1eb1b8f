# The driver allowed a sparse copy through encryption

**Found by** code review (a model). It was not run, because that needs os-brick and dm-crypt on the host.

**How it showed.** By Cinder's code, a retype between encrypted types skips zeroes in the plaintext, which then read as noise.

**Cause.** The driver reported `sparse_copy_volume`, and Cinder applies it also above an encryptor.

**Fix.** It no longer reports it.

**Cost.** A volume that is migrated into the backend is fully allocated.

**Tests.** `check_capacity` in `test_cinder.py`.
