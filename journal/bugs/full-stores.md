# A brief fault on full stores

## Problem

Three of eight servers crashed for 5 s, three times, while each of 48 volumes allocated one block. In the simulator, zones that
were 94, 96 and 99% full then had 2, 2 and 11 volumes with one copy, a minute after every server had returned. A
replica that has missed one new block cannot catch up on a server with less than 5% free, because recovery must not use the reserve.

One cause was a plain mistake: when deletions freed the space, nothing planned the blocked volumes' rejoins again.

## Options

| Option | Verdict |
|---|---|
| Let a former member catch up inside the reserve, since it would have stored those blocks without the fault | Simplest, but it breaks the promise that recovery leaves 5% |
| Hold writes of new blocks while a member of a full server is away | It turns a brief fault into a stall of unknown length |
| Move other replicas off the returning server | Chosen where another server has space |
| Let a volume with three copies give one up | Chosen otherwise. Two volumes with two copies survive any server's loss; one with three and one with one do not |

The second copy of a volume also needs only 5% free now, even if it lacks over half of the data.

## Result

No volume has one copy at 88 to 99% (`sim/cluster/full_store_test.cc`). At 99%, 16 of the 48 have two until capacity is added,
against 14 with two and 11 with one before. Either way a zone above 95% loses third copies in a brief fault: a replica
that cannot catch up is deleted once its volume has two others, which is what brings its server back above the reserve.
