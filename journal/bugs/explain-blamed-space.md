# `volume explain` blamed space beside an empty server

**Found by** an earlier check of the product (a model), which left only a note.

**How it showed.** The only spare server was draining, or in maintenance during another server's drain. The explanation said that no other server had 0 B free, and advised adding one.

**Cause.** Every failed placement was reported as a lack of space.

**Fix.** The explanation names a server that has the space but is draining, in maintenance, held down or unreachable, with the command that ends that.
`status` still lists the volume under the problem `space`, whose text names no cause.

**Test.** `test_explanation_names_the_empty_server_that_takes_no_copy`, which also runs the advised command.
