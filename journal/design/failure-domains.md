# Rows, racks and hosts

## Problem

Placement knew only racks. With three hosts in one rack, half of the volumes had all three copies on one host,
and status said "safe". A cut of two rows of racks also took all copies of some volumes, because no level stood
above racks.

## What identifies a host

| Option | Verdict |
|---|---|
| A `host` key in each node's file, sent at registration | Servers that `f22f599` recorded have none until their files are rewritten, so the unsafe volumes would stay unsafe after the upgrade, silently |
| The machine id | The same, and cloned images and local clusters share one |
| The host part of the server's address | Chosen. Every record has it, an inventory gives a host one address, and two inventory entries with one address are one machine too |

The address alone proved insufficient. A host name can resolve to several addresses, a node file can name another
interface, and an address can change while some of the host's servers still run. Status then counted one host as
two. Node files now carry the inventory's name too, and servers are on one host if a chain of equal names or equal
addresses connects them. The name alone would split a host whose older servers have no name yet from its new ones.

A machine that is listed twice under different names and addresses counts as two hosts.

## Choosing servers

A candidate has a conflict count for each level: the peers in its row, its rack and its host. The counts are
compared lexicographically, before load. A weighted sum was the first idea, but needs weights that outrank
each other for any number of peers. Choosing greedily is optimal because the domains nest.

Placement samples about 30 servers and scans all only if the best sample has more conflicts than the available
domains force. That bound counts only domains that have an available server. Otherwise each temporary member of a
cut of two of three rows would scan the whole zone.

A zone without rows has one unnamed row, so no code asks whether rows exist. An inventory with rows on only some
hosts is refused: the unnamed row would count as a domain of its own, and status would overstate what the zone survives.

## Status

The leader counts volumes by the number of distinct rows, racks and hosts of their reachable copies, a table of at
most a few dozen entries. The zone survives one domain less than the lowest count. The figure therefore falls during a
fault, and shows existing volumes' real spread instead of the zone's possible one.

## Repair

Repair had waited until every volume was healthy, and moved a volume once in ten minutes. A volume on one host needs
two moves, and one server in maintenance stopped all of them. It now waits only for the end of a correlated fault, and a
volume may move three times before the limit applies.
