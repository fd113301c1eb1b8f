# A failed link stalled reads for 20 s, and evicted a healthy server

**Found by** seed 7300082422 on `c874eb1`: only the config leader received the packets of one member.

**How it showed.** The leader evicted a healthy member and kept the faulty one. It then delegated the replacement to the head, whose
probes got no answer. Ten seconds later it took the change over, and at once delegated the next.

**Causes.**

1. Nothing ended a delegated change when a link between its old members failed, and stall reports caused no evaluation during any change.
2. The faulty server's two links are confirmed about 100 ms apart. After the first, both ends have one failed link and accuse each other,
   so the later member lost.
3. The faulty server hears the others, so at times it withdrew its own report of a link. That restarted the link's timer, although the other
   end still reported it.

**Fix.** A confirmed link failure in a stalled chain cancels the delegated change, as a lost participant does, and the urgent change follows.
Links that are reported but not yet confirmed break the tie. A link's timer restarts only when neither end reports it.

**Wrong guess.** The trace suggested that the third cause alone explained the eviction. With it fixed, a scripted fault still evicted a healthy server
at two of the three positions in the chain. Waiting for the second link instead would have added a delay to every real failure of a single link.

**Tests.** `OneWayFaultTest`, at each position.
