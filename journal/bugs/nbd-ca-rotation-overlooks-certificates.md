# `--rotate-nbd-ca finish` overlooked old certificates

**Found by** two independent testers, of tenants and of the review's leads (models).

**How it showed.** `finish` succeeded, and clients could not reconnect, if their credential also had a pre-shared key, or if `begin` had been forced.

**Cause.** The guard took the absence of evidence for evidence: certificates are issued offline for any credential, and a forced `begin` stored an empty list as complete.

**Fix.** Every credential from before `begin` counts, and after a forced one every credential. The refusal lists them. Recording each issued certificate would not cover those of earlier versions.

**Cost.** A zone with older credentials that use only pre-shared keys needs `--force`, after a look at the list.

**Test.** `test_nbd_ca_rotation_overlooks_certificate.py`.
