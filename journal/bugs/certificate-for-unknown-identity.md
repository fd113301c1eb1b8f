# A certificate for a mistyped identity opened another tenant's volumes

**Found by** an independent tester of the tools (a model).

**How it showed.** `tenant certificate vm2` succeeded although no such credential existed. When another tenant later got
`vm2`, the certificate opened its volumes.

**Cause.** The command used only `secrets.toml`.

**Fix.** It asks the cluster, and so no longer works offline. For those that 0.2.0 has issued, a new credential
refuses certificates from over an hour before its creation. The hour allows for the clocks of two machines.

**Tests.** `test_certificate_of_unknown_identity_opens_no_later_credential` and `CredentialTest`.
