# Two identities got one private key

**Found by** an independent tester of the tools (a model).

**How it showed.** Two runs of `tenant certificate` with one `--dir` used the same key, so a revoked tenant's key opened
the other tenant's volume with that tenant's public certificate.

**Cause.** The code shared the rule for nodes, which keep their key when `init` renews a certificate.

**Fix.** A tenant's certificate always gets a new key. The other writers of keys were checked: a node's directory is
named by its id, and a pre-shared key is never taken from an existing file.

**Tests.** `test_certificate_key_reuse.py`.
