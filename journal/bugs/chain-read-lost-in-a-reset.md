# A reset between two members stalled a lone read for 0.3 s

**Found by** an independent tester of the data path (a model).

**How it showed.** With TCP resets injected between the storage servers, 26 reads in 75 s took 0.3 to 0.45 s. With 0.3.0 none did.

**Cause.** A read that [follows the chain](../design/chain-reads.md) was resent only by the gateway, which does not see that connection close, and so waited for its timeout.

**Fix.** A member remembers the last eight reads that it has passed on, and sends those of the last 300 ms once more when the connection closes. To the
protocol that is a delayed duplicate. A shorter timeout in the gateway would have needed a timer for each read, and would resend under load.

**Cost.** About 100 bytes for each remembered read, and up to eight needless reads of each active volume after a reset. A read that two resets hit in a row still waits for the gateway.

**Test.** `ReadThatAResetLosesBetweenMembersAwaitsNoTimeout`.
