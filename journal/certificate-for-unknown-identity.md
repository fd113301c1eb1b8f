# A certificate for a mistyped identity opened another tenant's volumes

**Found by** an independent tester of the tools (a model).

**How it showed.** `tenant certificate vm2` succeeded although no such credential existed. When another tenant later got
`vm2`, the certificate opened its volumes.

**Cause.** The command used only `secrets.toml`.

**Fix.** It asks the cluster, and so no longer works offline. Rejecting certificates that are older than their
credential would compare the clocks of two machines, for two commands that run within a second.

**Tests.** `test_certificate_of_unknown_identity_opens_no_later_credential`.
