# Journal

Each entry describes the code at the time when it was written, and `docs/` describes the present.
`scripts/index_journal.py` writes this index.

## Design decisions

The problem, each option with its numbers, and the choice.

- [adaptive-polling](design/adaptive-polling.md): Blocking or polling
- [admin-http](design/admin-http.md): HTTP for the admin API, metrics and etcd
- [ambiguous-log-tail](design/ambiguous-log-tail.md): Two cases that one disk cannot decide
- [api-tokens](design/api-tokens.md): Tokens for tenants and monitors
- [attachments-remaining-faults](design/attachments-remaining-faults.md): Attachments without a record
- [attachments](design/attachments.md): Attachments: who a client is
- [backfill-congestion](design/backfill-congestion.md): Backfill on a congested network
- [backfill-streaming](design/backfill-streaming.md): Backfill without a round trip per batch
- [background-work](design/background-work.md): The work that no request needs
- [backlog-drain](design/backlog-drain.md): Draining the backlog after a stall
- [backup-chains](design/backup-chains.md): How an increment knows its base
- [block-checksum](design/block-checksum.md): A block checksum that guest data cannot cancel
- [bootstrap](design/bootstrap.md): An empty metadata store waits for a command
- [brief-pauses](design/brief-pauses.md): Brief pauses of healthy hosts
- [build-and-test-times](design/build-and-test-times.md): Build and test times
- [capacity-simulator](design/capacity-simulator.md): A simulator with capacity
- [chain-change](design/chain-change.md): One etcd write and two flushes per chain change
- [chain-reads](design/chain-reads.md): A lone read follows the chain
- [cinder-driver](design/cinder-driver.md): The Cinder driver
- [clones-in-the-gateway](design/clones-in-the-gateway.md): Clones, flattening and backup live in the gateway
- [config-availability](design/config-availability.md): Answering within 2 s without a leader
- [config-chain-changes](design/config-chain-changes.md): Chain changes in the config leader
- [config-components](design/config-components.md): Splitting the config leader into components
- [config-failure-detection](design/config-failure-detection.md): Failure detection
- [config-overload](design/config-overload.md): Overload of the config service
- [config-rollback](design/config-rollback.md): Detecting a rolled-back config store
- [config-throughput](design/config-throughput.md): Chain changes per second
- [configuration-files](design/configuration-files.md): Configuration files and credentials
- [cost-of-a-wake-up](design/cost-of-a-wake-up.md): The cost of one wake-up
- [coverage-and-repair](design/coverage-and-repair.md): What a replica covers, and how a damaged block is repaired
- [credential-rotation](design/credential-rotation.md): Rotating a credential beside running machines
- [data-path-trade-offs](design/data-path-trade-offs.md): Trade-offs of the data path
- [delegated-change](design/delegated-change.md): The head runs the changes of a working chain
- [deployment-changes](design/deployment-changes.md): Changing a running deployment
- [discard](design/discard.md): Discarding freed space
- [discarded-history](design/discarded-history.md): Discarded history must not return
- [disk-io](design/disk-io.md): Disk requests
- [distinct-id-types](design/distinct-id-types.md): Distinct types for volume ids, epochs and log indexes
- [distributed-drill](design/distributed-drill.md): The drill on separate machines
- [etcd-packed-log](design/etcd-packed-log.md): One etcd value per commit
- [etcd-store](design/etcd-store.md): The metadata store on etcd
- [exclusions](design/exclusions.md): The survivors of an outage change their own chains
- [expected-id](design/expected-id.md): A change of a reused name carries the id
- [failure-detection](design/failure-detection.md): Finding slow and hung servers by probes
- [failure-domains](design/failure-domains.md): Rows, racks and hosts
- [fair-sharing](design/fair-sharing.md): Sharing disks and links
- [format-gate](design/format-gate.md): One gate for format 3
- [freshness-stamps](design/freshness-stamps.md): Freshness stamps, and when a loss must be accepted
- [gateway-flow-control](design/gateway-flow-control.md): Large writes beside a quiet volume
- [gateway-memory](design/gateway-memory.md): Bounding a gateway's memory
- [gateway-retries](design/gateway-retries.md): Holding guest I/O through faults
- [gateway-threads-and-reads](design/gateway-threads-and-reads.md): Gateway threads, and which member serves reads
- [guest-view](design/guest-view.md): What guests experience, in status
- [heal-cost](design/heal-cost.md): What a heal costs, and what sets its duration
- [host-setup](design/host-setup.md): Mount points and the gateway's user
- [image-import](design/image-import.md): Imports that are right or refused
- [load-generator](design/load-generator.md): The load generator
- [load-relief](design/load-relief.md): Moving busy volumes off slow servers
- [local-clusters](design/local-clusters.md): Local clusters
- [lone-write-cost](design/lone-write-cost.md): The cost of a lone write
- [lost-blocks](design/lost-blocks.md): Damage on more than one server
- [mass-faults](design/mass-faults.md): The leader's work in a mass fault
- [metadata-backup](design/metadata-backup.md): Backup of the metadata
- [node-authentication](design/node-authentication.md): Authentication between nodes
- [nvme-target](design/nvme-target.md): The NVMe/TCP target
- [one-size-per-epoch](design/one-size-per-epoch.md): Each epoch has one size
- [outage-onset](design/outage-onset.md): The first second of a mass outage
- [outage-verdict-limits](design/outage-verdict-limits.md): Blips, a new leader, and what the outage verdict still misses
- [outage-verdict](design/outage-verdict.md): One verdict on a mass outage, by polls
- [ownership-in-the-gateway](design/ownership-in-the-gateway.md): Ownership in the gateway
- [ownership](design/ownership.md): Exclusive ownership
- [recovery-grants](design/recovery-grants.md): Bandwidth grants
- [recovery-guards](design/recovery-guards.md): What each guard of recovery gains
- [recovery-ledger](design/recovery-ledger.md): One ledger for the space that recovery takes
- [recovery-pacing](design/recovery-pacing.md): Pacing rejoins and resumed volumes
- [recovery-scheduler](design/recovery-scheduler.md): Structure of the recovery scheduler, placement and the heal deadline
- [rejoin-cost](design/rejoin-cost.md): What a rejoin costs, and how fast rejoins start
- [release-after-0.3.0](design/release-after-0.3.0.md): Which commit is 0.3.0
- [resident-map](design/resident-map.md): Reads without a map page
- [server-skip](design/server-skip.md): Resuming after a power loss without the missing servers
- [short-change](design/short-change.md): From a verdict to resumed I/O
- [simulator](design/simulator.md): The deterministic simulator
- [slow-disk](design/slow-disk.md): A slow disk must not stop the event loop
- [slow-server-drill](design/slow-server-drill.md): The slow-server drill, and stricter verdicts
- [slow-servers](design/slow-servers.md): Slow servers, and load that looks like failure
- [snapshot-catalog](design/snapshot-catalog.md): The config service stores no snapshot table
- [snapshot-merge-pacing](design/snapshot-merge-pacing.md): Pacing the merge of a deleted snapshot
- [snapshots-in-the-chain](design/snapshots-in-the-chain.md): Snapshots in the chain
- [socket-io](design/socket-io.md): Socket I/O
- [space-credit](design/space-credit.md): Space credit between chain members
- [space-pressure](design/space-pressure.md): Space pressure
- [sparse-transfers](design/sparse-transfers.md): Exports and imports in proportion to the data
- [starved-hosts](design/starved-hosts.md): Detection on hosts that lack processor time
- [store-ageing](design/store-ageing.md): Allocation in a full, aged store
- [store-bulk-scheduling](design/store-bulk-scheduling.md): Small commits beside bulk data
- [store-design](design/store-design.md): The local store: write once, with a paged map
- [store-group-commit](design/store-group-commit.md): How a group commit reaches the disk
- [store-layers](design/store-layers.md): Layers in the store
- [storm-latency](design/storm-latency.md): Write latency through a storm
- [transfer-offload](design/transfer-offload.md): Worker threads for TLS and sockets
- [upgrade-test](design/upgrade-test.md): Testing the upgrade from f22f599
- [using-store-layers](design/using-store-layers.md): What the code above the store must do to use its layers
- [volume-rename](design/volume-rename.md): Renaming a volume

## Reports

Measurements and reviews of the whole system.

- [a-thousand-servers-on-one-machine](reports/a-thousand-servers-on-one-machine.md): 1,000 servers and 140,000 volumes on one machine
- [assumptions-review](reports/assumptions-review.md): Review of the assumptions about other software
- [baseline](reports/baseline.md): Baseline
- [caveats-review](reports/caveats-review.md): Review of the documented caveats
- [contradictions-in-the-documents](reports/contradictions-in-the-documents.md): Contradictions in the documents
- [cost-of-the-fixes-of-0.4.0](reports/cost-of-the-fixes-of-0.4.0.md): What the first fixes of 0.4.0 cost together
- [cost-of-the-fixes](reports/cost-of-the-fixes.md): What the fixes of 0.2.1 cost on the I/O path
- [damage-with-snapshots-and-clones](reports/damage-with-snapshots-and-clones.md): The simulator's damage and full-disk phases with snapshots and clones
- [data-path-table](reports/data-path-table.md): One request, one volume and one server
- [design-review](reports/design-review.md): Design review
- [drills-at-d712349](reports/drills-at-d712349.md): The drills on one machine at `d712349`
- [figures-of-0.3.0](reports/figures-of-0.3.0.md): Measuring 0.3.0 beside Ceph
- [figures-of-earlier-releases](reports/figures-of-earlier-releases.md): The figures of earlier releases
- [full-zone-of-0.4.0](reports/full-zone-of-0.4.0.md): The full zone with 0.3.0 and 0.4.0
- [full-zone-with-snapshots](reports/full-zone-with-snapshots.md): The full zone with tenants, snapshots and three faults
- [independent-check-of-0.3.0](reports/independent-check-of-0.3.0.md): The independent check of version 0.3.0
- [independent-check-of-0.4.0](reports/independent-check-of-0.4.0.md): The independent check of version 0.4.0
- [independent-check](reports/independent-check.md): An independent check of the promises
- [long-checks](reports/long-checks.md): Results of the checks that `make test` does not run
- [ownership-on-real-processes](reports/ownership-on-real-processes.md): An attempt to break ownership on real processes
- [performance-limits](reports/performance-limits.md): What bounds the missed targets
- [promise-3-on-separate-machines](reports/promise-3-on-separate-machines.md): Promise 3 and a power loss on separate machines
- [review-of-changed-checks-2](reports/review-of-changed-checks-2.md): Second review of changed checks
- [review-of-changed-checks-3](reports/review-of-changed-checks-3.md): Third review of changed checks
- [review-of-changed-checks-4](reports/review-of-changed-checks-4.md): Fourth review of changed checks
- [review-of-changed-checks](reports/review-of-changed-checks.md): Review of changed checks
- [scale-of-the-first-release](reports/scale-of-the-first-release.md): The runs on separate machines for the first release
- [separate-machines](reports/separate-machines.md): From one machine to the full zone
- [slow-servers-in-two-releases](reports/slow-servers-in-two-releases.md): Slow and dead servers in 0.1.0 and 0.2.0
- [snapshot-figures](reports/snapshot-figures.md): What snapshots and clones cost, on an idle machine
- [snapshots-under-faults](reports/snapshots-under-faults.md): Snapshots, clones and exclusions under faults
- [store-real-size](reports/store-real-size.md): The store at real size
- [tests-of-the-known-issues](reports/tests-of-the-known-issues.md): The tests of the known issues
- [where-the-time-goes](reports/where-the-time-goes.md): Where the time goes in the full zone

## Bugs

The symptom, the cause and the fix, or why there is none yet.

- [abandoned-backlog](bugs/abandoned-backlog.md): An abandoned write replaced an acknowledged one
- [abandoned-replica-at-the-gap-limit](bugs/abandoned-replica-at-the-gap-limit.md): A replica of an abandoned change kept the only spare server out of its chain
- [abandoned-work](bugs/abandoned-work.md): The faults of abandoned work
- [abandoned-write-beside-open-connection](bugs/abandoned-write-beside-open-connection.md): An abandoned write followed a later one of an open connection
- [abandoned-write-in-a-proxy](bugs/abandoned-write-in-a-proxy.md): A write that a proxy holds follows the first write of the next connection (open)
- [access-that-was-only-documented](bugs/access-that-was-only-documented.md): Four kinds of access that the manual only warned of
- [added-server-in-every-chain](bugs/added-server-in-every-chain.md): An added server was in every new chain
- [advice-for-unreadable-holder](bugs/advice-for-unreadable-holder.md): `volume explain` advised removing the last holder of a block
- [anonymous-reader](bugs/anonymous-reader.md): A TLS reader made the next machine of its host start fenced
- [anonymous-successor](bugs/anonymous-successor.md): After a gateway restart, an older anonymous client overwrote the later one
- [answers-of-rolled-back-store](bugs/answers-of-rolled-back-store.md): A leader gave answers from a lost store as current
- [attach-evicted-session](bugs/attach-evicted-session.md): `volume attach` left an evicted session fenced
- [attach-fenced-its-client](bugs/attach-fenced-its-client.md): `volume attach` fenced the only client of the gateway that it named
- [attach-missed-client](bugs/attach-missed-client.md): `volume attach` missed a client that connected in a partition
- [attach-selected-lost-client](bugs/attach-selected-lost-client.md): `volume attach` selected a remote client that no longer existed
- [audit-scenarios-outside-ci](bugs/audit-scenarios-outside-ci.md): Faults of the audit itself
- [backfill-from-a-discarded-state](bugs/backfill-from-a-discarded-state.md): A replica that was backfilled from a discarded state passed as merely behind
- [backlog-starvation](bugs/backlog-starvation.md): A connection's first write waited for as long as a sibling read
- [blank-disk-outdated-the-original](bugs/blank-disk-outdated-the-original.md): A missed server's blank disk made its original stale
- [blank-etcd-member-asks-itself](bugs/blank-etcd-member-asks-itself.md): A blank etcd member blamed its own address
- [blank-survivors-leave-a-successor-open](bugs/blank-survivors-leave-a-successor-open.md): A volume waits for the operator after an exclusion whose survivors had blank disks
- [blocked-beside-free-space](bugs/blocked-beside-free-space.md): A volume stayed at two copies in a zone that was 69% full
- [blocked-drain-restart](bugs/blocked-drain-restart.md): A restart during a blocked drain left two copies
- [catch-up-floor](bugs/catch-up-floor.md): One restart at 93% full left two copies
- [catch-ups-behind-moves](bugs/catch-ups-behind-moves.md): Catch-ups of a few blocks waited minutes for moves
- [certificate-for-unknown-identity](bugs/certificate-for-unknown-identity.md): A certificate for a mistyped identity opened another tenant's volumes
- [certificate-key-reuse](bugs/certificate-key-reuse.md): Two identities got one private key
- [chain-read-lost-in-a-reset](bugs/chain-read-lost-in-a-reset.md): A reset between two members stalled a lone read for 0.3 s
- [chance-delays](bugs/chance-delays.md): Chance delays dropped healthy servers
- [change-waited-for-a-hung-disk](bugs/change-waited-for-a-hung-disk.md): A volume that was being moved waited for a hung disk
- [changing-import-source](bugs/changing-import-source.md): An import accepted a source that changed
- [cinder-cleanup-deleted-next-attempt](bugs/cinder-cleanup-deleted-next-attempt.md): The cleanup of a failed creation deleted an available volume
- [cinder-connections-shared-an-export](bugs/cinder-connections-shared-an-export.md): Connections of one host inherited or ended each other's export
- [cinder-crash-left-an-export](bugs/cinder-crash-left-an-export.md): The export of a crashed Cinder service blocked its volume
- [cinder-detach-left-an-export](bugs/cinder-detach-left-an-export.md): A detached host could still write
- [cinder-disagreed-after-stall](bugs/cinder-disagreed-after-stall.md): Cinder recorded a failure for a change that took effect
- [cinder-sparse-copy](bugs/cinder-sparse-copy.md): The driver allowed a sparse copy through encryption
- [cinder-update-leaked-an-export](bugs/cinder-update-leaked-an-export.md): An attachment that was updated to another host leaked its export
- [cinder-upload-ended-an-attachment](bugs/cinder-upload-ended-an-attachment.md): An upload beside a stale reservation ended the instance's export
- [client-between-check-and-deletion](bugs/client-between-check-and-deletion.md): A client that started during an unforced deletion lost its volume
- [clients-of-one-proxy](bugs/clients-of-one-proxy.md): Open: the clients of one local proxy write together
- [clone-depth-counts-flattened-ancestors](bugs/clone-depth-counts-flattened-ancestors.md): A clone with 2 ancestors was refused as having 10
- [clone-described-without-its-parent](bugs/clone-described-without-its-parent.md): A clone was described without looking at its parent
- [close-after-disconnect](bugs/close-after-disconnect.md): Requests before `NBD_CMD_DISC` were dropped
- [closure-stalled-clones](bugs/closure-stalled-clones.md): A config outage during the deletion of a parent stalled its clones
- [cold-zone](bugs/cold-zone.md): The first seconds of a drill on one machine were slow
- [command-check-ignored-unknown-outcomes](bugs/command-check-ignored-unknown-outcomes.md): The simulator blamed a refused deletion for the effect of a revert
- [command-outcome](bugs/command-outcome.md): A command's answer and its effect differed
- [commits-during-a-checkpoint](bugs/commits-during-a-checkpoint.md): The log in etcd exceeded its bound after a slow checkpoint
- [concurrent-clones-exceeded-volume-limit](bugs/concurrent-clones-exceeded-volume-limit.md): Concurrent clones passed a tenant's limit of volumes
- [concurrent-exports](bugs/concurrent-exports.md): Two exports to one path both succeeded
- [confirmation-without-resumption](bugs/confirmation-without-resumption.md): `volume confirm` said that a volume resumes while it still waited
- [cookie-base](bugs/cookie-base.md): An older remote TLS client overwrote the current writer
- [copies-of-the-log-were-one-way](bugs/copies-of-the-log-were-one-way.md): The leader's notes about a log did not follow it backwards
- [copy-during-read-errors](bugs/copy-during-read-errors.md): Read errors during a drain destroyed intact data
- [corrupt-migrated-guest](bugs/corrupt-migrated-guest.md): A migrated guest saw wrong data, and another hung
- [crash-loop](bugs/crash-loop.md): Servers in a crash loop were never replaced
- [credentials-at-start](bugs/credentials-at-start.md): A gateway refused valid credentials just after its start
- [credentials-lost-with-etcd](bugs/credentials-lost-with-etcd.md): After a loss of etcd, TLS guests waited while the status was OK
- [credit-starvation](bugs/credit-starvation.md): Lightly written volumes kept all credit
- [daemon-returned-as-new-client](bugs/daemon-returned-as-new-client.md): An outdated daemon or worker returned as a new client
- [damage-in-joined-range](bugs/damage-in-joined-range.md): New damage inside a joined range counted as already asked for
- [damaged-replica-filled-the-spare-server](bugs/damaged-replica-filled-the-spare-server.md): A former copy with lost map pages kept its volume at two copies
- [damaged-uncommitted-record](bugs/damaged-uncommitted-record.md): Bit flips that shortened two logs
- [dashboard-broke-words](bugs/dashboard-broke-words.md): The dashboard's volume list broke words at 1,280 pixels
- [dashboard-hides-the-worst-volume](bugs/dashboard-hides-the-worst-volume.md): The dashboard hid the worst volume, and compared a rate with the wrong budget
- [deadline-in-maintenance](bugs/deadline-in-maintenance.md): Maintenance missed a deadline
- [deadline-of-a-preserved-replica](bugs/deadline-of-a-preserved-replica.md): A preserved replica made the heal deadline count as missed
- [deadline-of-volumes-that-await-the-operator](bugs/deadline-of-volumes-that-await-the-operator.md): `status` promised a heal for volumes that wait for the operator
- [decreasing-usage-totals](bugs/decreasing-usage-totals.md): Billing totals decreased after a deletion
- [delayed-connection](bugs/delayed-connection.md): A delayed connection outranked a later client, or started fenced
- [delayed-delete-order](bugs/delayed-delete-order.md): A returning server deleted the only intact copy of a block
- [delayed-handover](bugs/delayed-handover.md): A stopping server kept a chain for seconds
- [delayed-lookup](bugs/delayed-lookup.md): A client whose lookup had waited overwrote a later one
- [delete-order-after-abandoned-change](bugs/delete-order-after-abandoned-change.md): An abandoned chain change sent a delete order that damage had outdated
- [delete-order-beside-two-copies](bugs/delete-order-beside-two-copies.md): A pending delete order ran after the chain had lost a copy
- [delete-order-lost-in-rebuild](bugs/delete-order-lost-in-rebuild.md): A rebuild forgot the replica of a pending delete order
- [deleted-export-blocked-deletion](bugs/deleted-export-blocked-deletion.md): A detached volume could not be deleted while its host was down
- [deleted-name-records](bugs/deleted-name-records.md): Records of deleted names grow without a bound (open)
- [deleted-snapshot-stays-readable](bugs/deleted-snapshot-stays-readable.md): A reader kept reading a deleted snapshot that had a clone
- [deleted-volume-hid-its-name](bugs/deleted-volume-hid-its-name.md): A cached, deleted volume hid the next one of its name
- [deleted-volume-on-a-removed-server](bugs/deleted-volume-on-a-removed-server.md): A removed server brought back a deleted volume
- [deletion-beyond-a-partition](bugs/deletion-beyond-a-partition.md): `volume delete` removed the disk of a VM beyond a partition
- [deletion-misses-reader-of-old-servers](bugs/deletion-misses-reader-of-old-servers.md): During an upgrade, an unforced deletion missed a reader on a silent gateway
- [deletion-refused-after-a-chain-change](bugs/deletion-refused-after-a-chain-change.md): An unforced deletion was refused although the volume had no client
- [departed-clients](bugs/departed-clients.md): The records of departed remote clients slowed a gateway thread
- [differently-joined-damage](bugs/differently-joined-damage.md): A volume with over 32 lost ranges never got its third copy
- [dirty-bitmap-on-the-wrong-thread](bugs/dirty-bitmap-on-the-wrong-thread.md): A dirty bitmap needed the config service
- [discard-before-the-log-is-confirmed](bugs/discard-before-the-log-is-confirmed.md): A discard after a restart tore an acknowledged group
- [discard-that-freed-no-space](bugs/discard-that-freed-no-space.md): A volume stayed at one copy although another was to give up its third
- [disconnecting-reader](bugs/disconnecting-reader.md): A stopped reader blocked every later client of its volume
- [divergent-etcd-leader](bugs/divergent-etcd-leader.md): No change succeeded after a divergent etcd member had won an election
- [divergent-etcd-member](bugs/divergent-etcd-member.md): One etcd member stayed divergent, and its replica led on it
- [divergent-source-during-a-scan](bugs/divergent-source-during-a-scan.md): A repair took a discarded write from a replica that was being emptied
- [dns-outage](bugs/dns-outage.md): A DNS outage blocked a node's event loop
- [drain-of-failed-server](bugs/drain-of-failed-server.md): The drain of a failed server never ended
- [drained-servers-blocked-restart](bugs/drained-servers-blocked-restart.md): Drained servers that were off kept a restarted zone closed
- [duplicate-gateway](bugs/duplicate-gateway.md): Two gateways with one id displaced each other
- [elections-postponed-recovery](bugs/elections-postponed-recovery.md): Elections postponed replacements and the scrub
- [elections-without-a-fault](bugs/elections-without-a-fault.md): Starved config hosts caused elections
- [emptied-replica-in-one-seed](bugs/emptied-replica-in-one-seed.md): A replica was emptied without an order, in one seed
- [empty-metadata-records](bugs/empty-metadata-records.md): etcd lost two kinds of record that were empty
- [empty-name-prefix](bugs/empty-name-prefix.md): `volume delete "" --count 2` deleted the volumes 0 and 1
- [ending-owner-held-readers](bugs/ending-owner-held-readers.md): An owner that never finished ending held every new reader
- [endless-rejoin](bugs/endless-rejoin.md): A server that reached only the config service kept its volumes at two copies
- [endless-temporary-members](bugs/endless-temporary-members.md): A volume at the reserve tried one temporary member after another
- [enospc-after-a-pause-in-a-fast-fill](bugs/enospc-after-a-pause-in-a-fast-fill.md): A pause during a fast fill caused `ENOSPC` in a zone that was 85% full
- [etcd-founding-token](bugs/etcd-founding-token.md): A disk of an earlier etcd cluster joined the next one
- [etcd-join-with-member-down](bugs/etcd-join-with-member-down.md): With one of five etcd members down, no other could be replaced
- [etcd-leader-loses-large-packets](bugs/etcd-leader-loses-large-packets.md): No change committed while the host of etcd's leader lost large packets
- [evicted-attachment](bugs/evicted-attachment.md): `volume delete` missed a client whose session was evicted
- [excluded-last-server](bugs/excluded-last-server.md): Writes waited 30 s beside a server with free space
- [exclusion-sealed-healthy-chain](bugs/exclusion-sealed-healthy-chain.md): An outdated exclusion notice stopped a healthy chain
- [exhausted-store-newest-first](bugs/exhausted-store-newest-first.md): A store that 0.3.0 had filled stayed full if its snapshots were deleted newest first
- [exited-client-outdated-successor](bugs/exited-client-outdated-successor.md): The requests of an exited client outdated its successor
- [explain-blamed-space](bugs/explain-blamed-space.md): `volume explain` blamed space beside an empty server
- [export-age-uses-wall-clock](bugs/export-age-uses-wall-clock.md): An export's age depended on the gateway's wall clock
- [export-from-other-cluster](bugs/export-from-other-cluster.md): An export returned another cluster's volume
- [export-of-resized-volume](bugs/export-of-resized-volume.md): An export held half of a resized volume
- [export-to-a-dash](bugs/export-to-a-dash.md): `snapshot export v@s - | gzip` saved one line of text
- [export-to-full-target](bugs/export-to-full-target.md): An export to a full file system replaced the backup with zeroes
- [export-with-transient-writer](bugs/export-with-transient-writer.md): An export held a state that never existed
- [export-without-reachable-member](bugs/export-without-reachable-member.md): `volume export` fails while the leader hears no member (open)
- [failed-backup-job](bugs/failed-backup-job.md): The documented backup overwrote the previous one
- [failed-durable-write](bugs/failed-durable-write.md): A failed flush was retried as part of a durable write
- [failed-link-during-delegated-change](bugs/failed-link-during-delegated-change.md): A failed link stalled reads for 20 s, and evicted a healthy server
- [false-data-loss-report](bugs/false-data-loss-report.md): `status` reported intact blocks as lost
- [false-loss-after-a-rebuild](bugs/false-loss-after-a-rebuild.md): The first change after a rebuild reported a loss that had not happened
- [false-loss-from-merged-rollbacks](bugs/false-loss-from-merged-rollbacks.md): A merged rollback was taken for evidence of a loss
- [false-verdict-of-slowness-at-the-onset-of-an-overload](bugs/false-verdict-of-slowness-at-the-onset-of-an-overload.md): A healthy server was judged slow at the onset of an overload
- [faulty-source-blamed-joiners](bugs/faulty-source-blamed-joiners.md): Draining a cut-off server held down the healthy ones
- [fence-across-rollback](bugs/fence-across-rollback.md): A rollback that removed a fence
- [fence-of-a-missing-gateway](bugs/fence-of-a-missing-gateway.md): A fence that only a missing gateway knew
- [fenced-write-took-effect-after-an-attachment](bugs/fenced-write-took-effect-after-an-attachment.md): A refused write took effect after `volume attach`, in format 2
- [flattenings-kept-their-bandwidth](bugs/flattenings-kept-their-bandwidth.md): Flattenings stopped each other, and filled the reserve
- [flush-after-lost-writes](bugs/flush-after-lost-writes.md): A flush succeeded after the client's writes were gone
- [forced-export-of-a-written-volume](bugs/forced-export-of-a-written-volume.md): Replacing a backup accepted a volume that was being written
- [forecast-ignores-snapshots](bugs/forecast-ignores-snapshots.md): Overwrites above a snapshot were missing from the space forecast
- [forgotten-revocation](bugs/forgotten-revocation.md): A rebuild let a revoked credential be resumed
- [forgotten-start-id](bugs/forgotten-start-id.md): After 4,096 killed remote clients, the oldest returned as the newest
- [format-1-session](bugs/format-1-session.md): A reader removed a fence of version 0.1.0
- [former-config-host-with-blank-disk](bugs/former-config-host-with-blank-disk.md): The former host of a config replica evicted its successor
- [former-copy-deleted-unverified](bugs/former-copy-deleted-unverified.md): A former copy was deleted beside members that nobody had read
- [former-name-opened-renamed-volume](bugs/former-name-opened-renamed-volume.md): A former name opened the renamed volume
- [frequent-pauses](bugs/frequent-pauses.md): A server that paused every two seconds stayed in its chains
- [frequent-scrubs-restarted-the-repair](bugs/frequent-scrubs-restarted-the-repair.md): Frequent scrubs kept lost blocks unreported, and a former replica undeleted
- [freshness-search-exceeded-its-memory](bugs/freshness-search-exceeded-its-memory.md): The largest search of the freshness model exceeded its memory
- [fsck-omitted-findings](bugs/fsck-omitted-findings.md): `fsck` passed a destroyed block 0, and lost its report to one bad store
- [full-member-with-a-late-status](bugs/full-member-with-a-late-status.md): The last step of a move recorded a full member as partial
- [full-store-outside-its-chain](bugs/full-store-outside-its-chain.md): A store that 0.3.0 has filled stays full if it has left its chain (open)
- [full-stores](bugs/full-stores.md): A brief fault on full stores
- [gap-in-an-overload](bugs/gap-in-an-overload.md): An overload was taken for a mass outage
- [gap-limit-on-a-new-disk](bugs/gap-limit-on-a-new-disk.md): A new copy went again and again to a server that refused it
- [gap-limit](bugs/gap-limit.md): A replica forgot writes beyond 64 gaps
- [gateway-lost-in-rebuild](bugs/gateway-lost-in-rebuild.md): After a rebuild, `status` missed a gateway that was down
- [gateway-restart-before-verification](bugs/gateway-restart-before-verification.md): An export failed if the gateway restarted just before its verification
- [gateway-waits-after-a-slow-start](bugs/gateway-waits-after-a-slow-start.md): A gateway did not reach the first leader for seconds
- [guard-on-last-report](bugs/guard-on-last-report.md): An unforced deletion trusted the leader's last report
- [half-open-connection](bugs/half-open-connection.md): A reset of one end of a TLS connection changed who may write
- [handover-lapsed](bugs/handover-lapsed.md): A handover did not let the next write through
- [head-restart-in-partition](bugs/head-restart-in-partition.md): The newest client was fenced after its head had restarted
- [heal-deadline-omits-trims](bugs/heal-deadline-omits-trims.md): The heal deadline counted no trims above a snapshot
- [heal-deadline-that-cannot-be-met](bugs/heal-deadline-that-cannot-be-met.md): The status kept a heal deadline that it could not meet
- [healthy-end-of-failed-link](bugs/healthy-end-of-failed-link.md): The healthy end of a failed link was evicted
- [held-down-last-resort](bugs/held-down-last-resort.md): A write waited beside a server that was held down
- [held-down-partial-replica](bugs/held-down-partial-replica.md): A held-down server's partial replica was deleted before its replacement
- [hidden-processes](bugs/hidden-processes.md): Open: what a gateway cannot learn about a hidden process
- [hole-during-a-revert](bugs/hole-during-a-revert.md): A clone's block status reported a hole during a revert
- [host-shutdown-order](bugs/host-shutdown-order.md): A host's shutdown lost its guests' unflushed data
- [http-client-without-descriptors](bugs/http-client-without-descriptors.md): A config follower without file descriptors aborted when it campaigned
- [hung-background-reads](bugs/hung-background-reads.md): A disk whose reads hung counted as a copy
- [hung-copy-destination](bugs/hung-copy-destination.md): A destination whose disk hung kept its copy
- [hung-idle-disk](bugs/hung-idle-disk.md): The hung disk of an idle server counted as a copy
- [hung-reads](bugs/hung-reads.md): A head whose reads hung was never dropped
- [idle-client-of-the-first-release](bugs/idle-client-of-the-first-release.md): A fenced VM of 0.1.0 that idles through the upgrade can write again
- [idle-connection-probes](bugs/idle-connection-probes.md): A gateway probed all idle connections at once
- [idle-export-kept-old-size](bugs/idle-export-kept-old-size.md): An idle NVMe host on a cut-off gateway never learned of a resize
- [idle-gateway-is-critical](bugs/idle-gateway-is-critical.md): A stopped gateway without clients made the status critical
- [image-path-was-not-utf8](bugs/image-path-was-not-utf8.md): A VMDK or VHD below a path that is not UTF-8 could not be read
- [import-cleanup](bugs/import-cleanup.md): A failed or terminated import left its volume
- [import-under-reserved-name](bugs/import-under-reserved-name.md): An import discarded its whole copy and named a false cause
- [import-with-qemu-warning](bugs/import-with-qemu-warning.md): A warning of qemu-img failed the import of an intact image
- [increment-on-a-wrong-base](bugs/increment-on-a-wrong-base.md): Backups that exited with 0 and did not restore
- [indistinguishable-clients](bugs/indistinguishable-clients.md): Open: clients that the gateway cannot tell apart
- [init-node-identity](bugs/init-node-identity.md): `catena init` renumbered servers, reused an id and assigned a port in use
- [init-permuted-config-ids](bugs/init-permuted-config-ids.md): One `init` with wrong host names renumbered the config replicas
- [init-removed-nodes](bugs/init-removed-nodes.md): `init` removed the nodes of a mistyped host
- [interrupted-creation-and-tenant-deletion](bugs/interrupted-creation-and-tenant-deletion.md): Two API changes were not safe to repeat with their idempotency key
- [interrupted-etcd-founding](bugs/interrupted-etcd-founding.md): etcd members that were killed during the founding never formed a cluster
- [interrupted-open](bugs/interrupted-open.md): A chain change between two session records let an older client overwrite a newer one
- [interrupted-repair](bugs/interrupted-repair.md): An interrupted repair left its sources marked as asked
- [invalid-nqn](bugs/invalid-nqn.md): One NQN cut a gateway thread off from the config service
- [inventory-false-override](bugs/inventory-false-override.md): A host's `nbd_loopback = false` was ignored
- [joined-lost-ranges](bugs/joined-lost-ranges.md): The advice for lost blocks destroyed intact ones
- [lag-from-before-a-return](bugs/lag-from-before-a-return.md): A returning server was convicted for its outage
- [large-metadata-backup](bugs/large-metadata-backup.md): A metadata backup of over 16 MiB could not be restored
- [lasting-hot-volume](bugs/lasting-hot-volume.md): A hot volume's servers were dropped as slow
- [lasting-slow-server](bugs/lasting-slow-server.md): The scheduler waited for ever for a slow server
- [late-and-false-verdicts](bugs/late-and-false-verdicts.md): Open: late verdicts on a hang, and verdicts on healthy servers
- [late-crash-ends-an-exclusion](bugs/late-crash-ends-an-exclusion.md): One late crash leaves a power loss's chain changes to the leader
- [late-deadline-warning](bugs/late-deadline-warning.md): The status reported a missed heal deadline only afterwards
- [late-etcd-founders-wait-for-each-other](bugs/late-etcd-founders-wait-for-each-other.md): Two late founders of five etcd members waited for each other
- [late-flatten-steps](bugs/late-flatten-steps.md): Late flattening steps filled three servers to 100%
- [late-handover](bugs/late-handover.md): A failed handover took effect after an attachment
- [late-link-report](bugs/late-link-report.md): A late report confirmed the failure of a congested link
- [late-session](bugs/late-session.md): A killed client overwrote the virtual machine that replaced it
- [late-verdict-in-a-starved-zone](bugs/late-verdict-in-a-starved-zone.md): A mass cut in a starved zone was found late, and in several verdicts
- [leader-host-restart](bugs/leader-host-restart.md): Restarting the leader's host stalled the guests of its servers
- [leader-with-faulty-links](bugs/leader-with-faulty-links.md): A leader with faulty links stalled failovers
- [live-owner-expired](bugs/live-owner-expired.md): A running machine lost its volume to a second start
- [local-cluster-access](bugs/local-cluster-access.md): A local cluster was open to every local user
- [lone-member-during-move](bugs/lone-member-during-move.md): The audit's lone member was not alone
- [loopback-listen-address](bugs/loopback-listen-address.md): A server listened on 127.0.1.1 and never registered
- [lost-block-affects-a-whole-clone](bugs/lost-block-affects-a-whole-clone.md): One lost block, or a lost parent, affected a whole clone
- [lost-client-id](bugs/lost-client-id.md): The loss of the `clients` file lifted a fence
- [lost-clients-file](bugs/lost-clients-file.md): The loss of the file of clients stopped the running machines
- [lost-confirmation](bugs/lost-confirmation.md): `volume confirm` succeeded before it had any lasting effect
- [lost-page-beyond-end](bugs/lost-page-beyond-end.md): A lost map page made blocks beyond the volume's end unreadable
- [lost-parent-cannot-be-deleted](bugs/lost-parent-cannot-be-deleted.md): A parent without replicas could not be deleted
- [memory-of-a-stalled-server](bugs/memory-of-a-stalled-server.md): A server's memory grew for as long as a stall lasted
- [memory-of-waiting-volumes](bugs/memory-of-waiting-volumes.md): Stalled and rate-limited volumes held the memory of the others
- [merge-member-limit](bugs/merge-member-limit.md): A merge of 8 members admitted no further holder
- [merged-discards-outlasted-the-timeout](bugs/merged-discards-outlasted-the-timeout.md): Merged discards outlasted Linux's NVMe timeout on a limited volume
- [merged-rollbacks](bugs/merged-rollbacks.md): A ninth rollback that made a valid replica divergent
- [merging-page-damage-outdates-an-intact-replica](bugs/merging-page-damage-outdates-an-intact-replica.md): Damage that a merge finds makes a returning member lose its intact blocks
- [message-sizes](bugs/message-sizes.md): Messages that outgrew their limit
- [metadata-overflow](bugs/metadata-overflow.md): Writes and trims exhausted a store's metadata areas
- [migrated-outdated-machine](bugs/migrated-outdated-machine.md): Migrating an outdated machine let it write again
- [misleading-limits-and-refusals](bugs/misleading-limits-and-refusals.md): Two refusals named no remedy, and two limits were documented wrongly
- [misleading-status](bugs/misleading-status.md): Status that misled an operator
- [missed-blocks-after-an-election](bugs/missed-blocks-after-an-election.md): The drill failed `copied_bytes` because the config leader had changed
- [missed-revocations](bugs/missed-revocations.md): A revoked credential outlasted 1,024 later revocations
- [missed-servers-in-memory](bugs/missed-servers-in-memory.md): What a forced rebuild had missed was known only in parts
- [missed-volume-reported-as-absent](bugs/missed-volume-reported-as-absent.md): A volume on missed servers "did not exist"
- [missing-export-had-unknown-outcome](bugs/missing-export-had-unknown-outcome.md): Deleting a missing export reported an unknown outcome
- [missing-server-counted-as-blank](bugs/missing-server-counted-as-blank.md): After a rebuild, a server that was down counted as blank
- [name-reuse-after-rebuild](bugs/name-reuse-after-rebuild.md): A client of a deleted volume reached the next one after a rebuild
- [names-undone-by-rebuilds](bugs/names-undone-by-rebuilds.md): Rebuilds undid a renaming or a deletion for good
- [nbd-ca-rotation-overlooks-certificates](bugs/nbd-ca-rotation-overlooks-certificates.md): `--rotate-nbd-ca finish` overlooked old certificates
- [negotiation-timeout-restarted](bugs/negotiation-timeout-restarted.md): A negotiation outlasted its 30 s
- [new-copy-backoff](bugs/new-copy-backoff.md): A copy waited up to 256 s after a partition had healed
- [no-alert-after-rebuild](bugs/no-alert-after-rebuild.md): Two critical states after a rebuild raised no alert
- [not-found-after-timeout](bugs/not-found-after-timeout.md): The revocation of a mistyped identity exited 0
- [nvme-host-limits](bugs/nvme-host-limits.md): Two open faults of an NVMe host
- [nvme-mount-at-shutdown](bugs/nvme-mount-at-shutdown.md): A shutdown lost the cache of a file system on an NVMe export
- [nvme-waits-exceeded-timeout](bugs/nvme-waits-exceeded-timeout.md): Waits of NVMe commands outlasted Linux's timeout
- [offsets-of-lost-writes](bugs/offsets-of-lost-writes.md): A block whose last write is lost reads as older data
- [old-disk-phase-mistakes-a-late-commit-for-a-resumption](bugs/old-disk-phase-mistakes-a-late-commit-for-a-resumption.md): The simulator's phase of old disks takes a late commit for a resumption
- [old-disks](bugs/old-disks.md): Old disks that discarded acknowledged writes
- [old-snapshot-lookup-blocked-revocation](bugs/old-snapshot-lookup-blocked-revocation.md): A snapshot lookup of long ago made a revocation need `--force`
- [one-client-for-each-host](bugs/one-client-for-each-host.md): A process was one client only for its first accesses
- [only-copy-on-a-slow-server](bugs/only-copy-on-a-slow-server.md): A volume whose only copy was on a slow server never got a second
- [open-limits-of-recovery](bugs/open-limits-of-recovery.md): Open: where recovery still misses a promise
- [orphaned-reads-of-a-parent](bugs/orphaned-reads-of-a-parent.md): Reads of snapshots and parents outlived their clients
- [outdated-delete-order](bugs/outdated-delete-order.md): A pending delete order destroyed the only intact copy of a block
- [outdated-holder-status](bugs/outdated-holder-status.md): A merge ignored the only holder of a write
- [outdated-verdict-on-a-link](bugs/outdated-verdict-on-a-link.md): A link that had healed seconds ago evicted a server
- [overload-collapse](bugs/overload-collapse.md): A collapse without a fault
- [oversized-lookup](bugs/oversized-lookup.md): Long export names aborted a gateway or all config replicas
- [overwrite-counted-as-growth](bugs/overwrite-counted-as-growth.md): An overwrite counted as a copy's progress, and recovery entered the reserve
- [overwrite-credit](bugs/overwrite-credit.md): Credit for overwrites was spent on new blocks
- [ownership-check-misses-an-attached-session](bugs/ownership-check-misses-an-attached-session.md): The simulator does not expect an owner that has never written
- [ownership-monitor-survived-a-rollback](bugs/ownership-monitor-survived-a-rollback.md): The ownership model's monitor remembered a write that a rollback had discarded
- [page-joins-evicted-before-their-turn](bugs/page-joins-evicted-before-their-turn.md): Page joins that were evicted before their turn
- [pause-at-resize](bugs/pause-at-resize.md): A domain paused at `volume resize --reconnect`
- [paused-tls-client](bugs/paused-tls-client.md): A paused TLS client lost its connection
- [polling-of-exited-clients](bugs/polling-of-exited-clients.md): A gateway polled for every volume that it had ever served
- [possible-loss-check-missed-joining-servers](bugs/possible-loss-check-missed-joining-servers.md): The simulator took a true possible loss for a false one
- [preserved-replica-stopped-rebalancing](bugs/preserved-replica-stopped-rebalancing.md): A preserved replica stopped the rebalancing of the whole zone
- [probe-aliasing](bugs/probe-aliasing.md): Probes missed a server's periodic pauses
- [probes-overload-a-slow-host](bugs/probes-overload-a-slow-host.md): Probes triple the traffic of a slow host
- [process-left-a-paused-gateway](bugs/process-left-a-paused-gateway.md): A process that left a paused gateway stayed outdated
- [proxy-close](bugs/proxy-close.md): An orderly close lifted the fence of a remote TLS client
- [race-in-the-callers-name](bugs/race-in-the-callers-name.md): Threads of a drill raced for the caller's name
- [races-in-tests](bugs/races-in-tests.md): Tests that failed now and then
- [raised-hold-down](bugs/raised-hold-down.md): A raised hold-down was reported but ignored
- [read-errors-in-recovery](bugs/read-errors-in-recovery.md): Recovery misjudged two read errors
- [read-only-at-head](bugs/read-only-at-head.md): A read-only volume acknowledged writes
- [read-write-on-a-cut-off-gateway](bugs/read-write-on-a-cut-off-gateway.md): A cut-off gateway kept refusing writes after `--read-write`
- [reader-behind-a-down-gateway](bugs/reader-behind-a-down-gateway.md): `volume delete` missed a reader whose gateway was down
- [reader-survived-rollback](bugs/reader-survived-rollback.md): A client that had read a discarded write went on
- [reads-at-the-reserve](bugs/reads-at-the-reserve.md): Open: with one copy and every other server at the reserve, reads wait
- [rebalancing-after-a-long-outage](bugs/rebalancing-after-a-long-outage.md): Open: rebalancing after a long outage keeps the latency high
- [rebased-increment-was-refused](bugs/rebased-increment-was-refused.md): Import refused an increment that a rebase had made a full image
- [rebuild-adopted-former-member](bugs/rebuild-adopted-former-member.md): A rebuild without --force continued from a former member
- [rebuild-deleted-a-volume-in-use](bugs/rebuild-deleted-a-volume-in-use.md): A later rebuild deleted a volume that had served since
- [rebuild-deleted-moved-volume](bugs/rebuild-deleted-moved-volume.md): A second rebuild deleted a volume that had moved
- [rebuild-forgot-a-lost-parent](bugs/rebuild-forgot-a-lost-parent.md): A rebuild forgot that a clone's parent snapshot is lost
- [rebuild-restored-deleted-volume](bugs/rebuild-restored-deleted-volume.md): A deleted volume reappeared after a rebuild
- [rebuild-undid-a-confirmed-renaming](bugs/rebuild-undid-a-confirmed-renaming.md): A rebuild undid a confirmed renaming or protection
- [recorded-members-are-not-the-chain](bugs/recorded-members-are-not-the-chain.md): Guards took the recorded members for the chain
- [recovery-ignores-snapshot-slots](bugs/recovery-ignores-snapshot-slots.md): Recovery did not count the slots of snapshots
- [refused-message-holds-the-credit](bugs/refused-message-holds-the-credit.md): One waiting request stopped all large requests of its volume
- [refused-rebuild](bugs/refused-rebuild.md): A refused rebuild stopped a working zone
- [refused-requests-fill-the-metadata-store](bugs/refused-requests-fill-the-metadata-store.md): A tenant's refused requests filled etcd
- [rejected-first-write](bugs/rejected-first-write.md): A rejected write counted as a connection's first
- [rejecting-etcd-member](bugs/rejecting-etcd-member.md): A divergent etcd member stayed unavailable
- [rejoin-of-an-avoided-server](bugs/rejoin-of-an-avoided-server.md): An evicted server rejoined and left its chain eleven times in two seconds
- [removal-of-a-failed-store](bugs/removal-of-a-failed-store.md): `server remove` gave up the last copy on a failed store without `--force`
- [removal-of-a-partial-holder](bugs/removal-of-a-partial-holder.md): `server remove` gave up the only copy of writes without `--force`
- [removal-of-the-only-intact-block](bugs/removal-of-the-only-intact-block.md): `server remove` gave up the only intact copy of a block without `--force`
- [removed-gateway-after-a-rebuild](bugs/removed-gateway-after-a-rebuild.md): A removed gateway was reported again after a rebuild
- [removed-gateway-held-a-name](bugs/removed-gateway-held-a-name.md): A removed gateway that hung kept a former name reserved
- [removed-gateway-in-volume-health](bugs/removed-gateway-in-volume-health.md): A removed gateway kept its volumes unhealthy
- [renamed-child](bugs/renamed-child.md): A forked child that changed its name fenced its parent
- [repair-coverage-limit](bugs/repair-coverage-limit.md): A repair reply listed only 9 intervals
- [repair-in-full-store](bugs/repair-in-full-store.md): A nearly full server never repaired a map page
- [repair-read-back](bugs/repair-read-back.md): A disk that failed every read counted as a copy
- [repair-used-the-reserve](bugs/repair-used-the-reserve.md): A repair took free space below the reserve
- [repairs-of-a-merging-layer](bugs/repairs-of-a-merging-layer.md): A lost page of a deleted snapshot hid what lay below it
- [repeated-request](bugs/repeated-request.md): A repeated request reached a newer volume of the same name
- [repeated-tenant-deletion](bugs/repeated-tenant-deletion.md): A repeated `tenant delete` did not check its revocation again
- [repeated-volume-ids](bugs/repeated-volume-ids.md): An empty store assigned the id of an existing volume
- [repetition-without-key](bugs/repetition-without-key.md): An API client's repetition deleted another tenant's volume
- [replaced-gateway](bugs/replaced-gateway.md): A gateway with a new id at the same address unfenced a client
- [replica-leak-after-rebuild](bugs/replica-leak-after-rebuild.md): A deleted volume's replica leaked after a rebuild
- [replugged-disk](bugs/replugged-disk.md): Open: a disk that is plugged in again is outdated
- [resent-write](bugs/resent-write.md): The original of a resent write overwrote a later write
- [reserve-phase-lacked-the-operators-confirmation](bugs/reserve-phase-lacked-the-operators-confirmation.md): The simulator's phase of a nearly full zone never confirmed a witness
- [restart-before-a-page-repair](bugs/restart-before-a-page-repair.md): A restart between finding and repairing a damaged map page lost its space
- [restart-during-a-merge](bugs/restart-during-a-merge.md): A restart during a merge of 128 layers took 683 MiB
- [restart-in-config-outage](bugs/restart-in-config-outage.md): A gateway restart in a config outage stalled its VMs
- [restart-overcounts-space](bugs/restart-overcounts-space.md): ENOSPC at 85% full after a restart
- [restarted-scrub](bugs/restarted-scrub.md): The scrub of a large volume never finished
- [restored-clients-file](bugs/restored-clients-file.md): An old copy of the file of clients revived an outdated machine
- [restored-epoch-ahead-of-leader](bugs/restored-epoch-ahead-of-leader.md): A restarted gateway called a healthy volume deleted
- [restored-session](bugs/restored-session.md): A new client that a rollback fenced
- [restored-volume-size](bugs/restored-volume-size.md): A restored volume was larger than the original
- [retained-records-after-an-abandoned-epoch](bugs/retained-records-after-an-abandoned-epoch.md): A retained replica withheld its last records from a repair
- [retained-replica-limit](bugs/retained-replica-limit.md): EIO for a block that a 17th retained replica had
- [retained-replica-on-a-failed-disk](bugs/retained-replica-on-a-failed-disk.md): `status` said EIO for reads that waited for a failed disk
- [retired-host-directory](bugs/retired-host-directory.md): A retired host kept its directory
- [retired-server-of-missed-volume](bugs/retired-server-of-missed-volume.md): The servers of a volume that a rebuild had missed could be retired as empty
- [return-from-a-cut](bugs/return-from-a-cut.md): A server that returned from a cut stalled chains for a second
- [returned-original-disk](bugs/returned-original-disk.md): An original disk that was forgotten
- [returning-replica-deleted](bugs/returning-replica-deleted.md): One restart deleted a nearly current replica
- [reused-generations](bugs/reused-generations.md): A rollback assigned session generations twice
- [revert-refused-beside-a-dead-server](bugs/revert-refused-beside-a-dead-server.md): After 16 reverts in its life, one dead server blocked a volume's next one
- [revert-released-silent-owner](bugs/revert-released-silent-owner.md): Repeated reverts released a running owner
- [revocation-missed-snapshot-reader](bugs/revocation-missed-snapshot-reader.md): An unforced revocation stopped a snapshot's reader on a silent gateway
- [revocation-not-in-force](bugs/revocation-not-in-force.md): `credential revoke` reported success while the credential still worked
- [revocation-on-stale-reports](bugs/revocation-on-stale-reports.md): A revocation trusted a silent gateway, and overlooked a deleted volume
- [rollbacks-merged-by-0.3.0](bugs/rollbacks-merged-by-0.3.0.md): A rollback that 0.3.0 had merged proved a loss that never happened
- [running-server-in-maintenance](bugs/running-server-in-maintenance.md): A write waited without limit beside a running server in maintenance
- [salvage-after-forced-rebuild](bugs/salvage-after-forced-rebuild.md): A salvage discarded the copies on servers that a rebuild had missed
- [salvage-bound](bugs/salvage-bound.md): A salvage report that understated the loss
- [saturated-links](bugs/saturated-links.md): Single writes starved on a saturated link
- [saturated-server-loop](bugs/saturated-server-loop.md): After a mass cut, busy servers were dropped and rejoined without end
- [saved-chain-and-stale-follower](bugs/saved-chain-and-stale-follower.md): A stale follower replaced a gateway's saved chain
- [saved-chains-and-credentials](bugs/saved-chains-and-credentials.md): A gateway that restarted in a config outage lacked chains and credentials
- [scrub-of-page-cache](bugs/scrub-of-page-cache.md): Scrub verified the page cache
- [scrub-of-store-metadata](bugs/scrub-of-store-metadata.md): Scrub skipped what only a restart reads
- [scrub-share](bugs/scrub-share.md): Scrubs exceeded their tenth of the budget
- [scrub-skipped-by-restart](bugs/scrub-skipped-by-restart.md): A restart skipped a member's scrub for a whole interval
- [scrubs-that-never-finish](bugs/scrubs-that-never-finish.md): A scrub could run for ever while the status was OK
- [sealed-chain-in-config-outage](bugs/sealed-chain-in-config-outage.md): A config outage stalled chains whose members were all healthy
- [sealed-chain-kept-refusing-member](bugs/sealed-chain-kept-refusing-member.md): An idle volume stayed sealed beside three full copies
- [second-blank-disk](bugs/second-blank-disk.md): A second blank disk made a missed server's original stale
- [second-connection](bugs/second-connection.md): A second connection ended the session of a fenced QEMU
- [second-gateway-of-a-host](bugs/second-gateway-of-a-host.md): An outdated process wrote through another gateway of its host
- [second-member-without-space](bugs/second-member-without-space.md): A volume kept one copy although another could have given one up
- [session-backlog](bugs/session-backlog.md): Closed connections piled up as sessions
- [shared-session](bugs/shared-session.md): A QEMU with a cookie base shared a session, and overwrote a newer writer
- [short-pauses-taken-for-one](bugs/short-pauses-taken-for-one.md): A server with many short pauses returned untested
- [shrinking-trim-refused](bugs/shrinking-trim-refused.md): A volume at its share of the map could not trim itself smaller
- [shrinking-volume](bugs/shrinking-volume.md): A restarted gateway shrank a running machine's volume
- [silence-on-a-saturated-link](bugs/silence-on-a-saturated-link.md): A peer on a saturated link was taken for silent
- [simulated-clones-shared-process-names](bugs/simulated-clones-shared-process-names.md): The simulator gave two processes one name, and reported an outdated write
- [simulated-operator-missed-a-damaged-peer](bugs/simulated-operator-missed-a-damaged-peer.md): The simulated operator did not confirm the unstamped peer of a damaged member
- [simulator-false-alarms](bugs/simulator-false-alarms.md): Two failing seeds that were the simulator's own faults
- [single-copy-in-maintenance](bugs/single-copy-in-maintenance.md): Maintenance disabled `single_copy_delay`
- [size-after-resize](bugs/size-after-resize.md): A new connection got the size from before a resize
- [size-from-an-isolated-gateway](bugs/size-from-an-isolated-gateway.md): An isolated gateway told a new client the size from before a resize
- [size-of-a-damaged-replica](bugs/size-of-a-damaged-replica.md): A damaged replica's size blocked its own replacement
- [skipped-activation](bugs/skipped-activation.md): A head that was emptied for an epoch that never served
- [skipped-replica-with-uncommitted-write](bugs/skipped-replica-with-uncommitted-write.md): A skipped replica lost its last acknowledged write without a report
- [slot-check-ignores-the-size-of-session-tables](bugs/slot-check-ignores-the-size-of-session-tables.md): The simulator takes large session tables for a leaked slot
- [slow-listing-of-an-unavailable-volume](bugs/slow-listing-of-an-unavailable-volume.md): `snapshot list` of an unavailable volume took 10 s
- [slow-restart-of-a-store-that-looks-full](bugs/slow-restart-of-a-store-that-looks-full.md): A store that looked full took 24 s to restart
- [slow-source](bugs/slow-source.md): A copy from saturated disks made almost no progress
- [snapshot-beside-unheard-member](bugs/snapshot-beside-unheard-member.md): An idle volume took no snapshot beside a dead member
- [snapshot-read-skipped-a-retained-replica](bugs/snapshot-read-skipped-a-retained-replica.md): A snapshot's block read as EIO although a retained replica had it
- [snapshot-reads-during-an-upgrade](bugs/snapshot-reads-during-an-upgrade.md): A new gateway took the snapshots of 0.3.0's servers for deleted
- [snapshot-report-from-an-earlier-term](bugs/snapshot-report-from-an-earlier-term.md): A snapshot command decided on a table from an earlier term
- [snapshots-after-a-rollback](bugs/snapshots-after-a-rollback.md): A rollback brought back a deleted snapshot with older blocks, and discarded others in silence
- [snapshots-of-trimmed-blocks](bugs/snapshots-of-trimmed-blocks.md): `status` missed snapshots of trimmed blocks, and blamed snapshots for new blocks
- [space-oracle-missed-partial-members-credit](bugs/space-oracle-missed-partial-members-credit.md): The space oracle counted a partial member's credit as free
- [spec-missed-by-rebuild](bugs/spec-missed-by-rebuild.md): A forced rebuild shrank a volume for good
- [spread-tombstone](bugs/spread-tombstone.md): A merged tombstone that spread over written blocks
- [spread-waited-for-the-move-limit](bugs/spread-waited-for-the-move-limit.md): Two copies stayed in one rack for ten minutes after a volume had grown
- [stale-read-of-snapshots-crashes-the-leader](bugs/stale-read-of-snapshots-crashes-the-leader.md): One stale read crashed the config leader
- [stalled-tenants-locked-out-others](bugs/stalled-tenants-locked-out-others.md): Tenants whose chains were down locked the others out of the API
- [stalled-volumes-counted-as-degraded](bugs/stalled-volumes-counted-as-degraded.md): Volumes that could not serve were counted as degraded
- [stalled-volumes-on-full-servers](bugs/stalled-volumes-on-full-servers.md): Stalled volumes blocked the overwrites of healthy chains
- [stalls-without-a-safe-fix](bugs/stalls-without-a-safe-fix.md): Two stalls that the servers cannot end by themselves
- [standby-change-with-partial-members](bugs/standby-change-with-partial-members.md): A config outage stalled a change with two partial members
- [start-id](bugs/start-id.md): An older remote TLS client without a cookie base overwrote the current writer
- [start-returns-before-admin-api](bugs/start-returns-before-admin-api.md): `dev start` returned before the admin API listened
- [start-without-a-free-inode](bugs/start-without-a-free-inode.md): A gateway did not start while /dev/shm had no free inode
- [starved-host-verdicts](bugs/starved-host-verdicts.md): Live hosts that lacked processor time were declared unreachable
- [starved-host-without-a-peak](bugs/starved-host-without-a-peak.md): A starved host was taken for a slow server
- [starved-test-commands](bugs/starved-test-commands.md): Commands of parallel tests got a follower's answer
- [status-advised-wrong-commands](bugs/status-advised-wrong-commands.md): `status` advised commands that did not apply
- [status-after-election](bugs/status-after-election.md): A new leader said `ok` while guests waited
- [status-before-each-shard](bugs/status-before-each-shard.md): `status` was OK after the first report of a gateway's threads
- [status-ok-while-clients-wait-or-fail](bugs/status-ok-while-clients-wait-or-fail.md): `status` was OK while clients waited or got `EIO`
- [sub-block-trims-destroy-stores](bugs/sub-block-trims-destroy-stores.md): One guest's trims of 512 bytes failed three stores for good
- [sub-block-write-at-partial-head](bugs/sub-block-write-at-partial-head.md): A sub-block write reverted the rest of its block
- [superblock-backup](bugs/superblock-backup.md): One destroyed sector cost a whole store
- [suspended-credential](bugs/suspended-credential.md): A suspended credential detached a running machine's volume
- [suspended-host](bugs/suspended-host.md): A suspended host answered a read from an expired lease
- [target-after-a-host-crash](bugs/target-after-a-host-crash.md): A migration's target was refused after the crash of an earlier owner's host
- [temporary-member-failed-after-its-seal](bugs/temporary-member-failed-after-its-seal.md): A temporary member that failed after its seal stalled a chain whose members had returned
- [temporary-members-alternate](bugs/temporary-members-alternate.md): A volume in a full zone alternated among temporary members
- [tenant-exceeds-its-share](bugs/tenant-exceeds-its-share.md): A tenant could exceed its quota, and take every replica slot without any
- [tenant-probe-in-outage](bugs/tenant-probe-in-outage.md): A config outage revealed other tenants' volume names
- [tests-on-a-full-disk](bugs/tests-on-a-full-disk.md): A full disk failed the tests as if the product had
- [tests-that-fail-under-load](bugs/tests-that-fail-under-load.md): Tests whose setup failed on a loaded machine
- [three-old-disks-in-the-window](bugs/three-old-disks-in-the-window.md): Three old disks recorded no rollback
- [top-without-leader](bugs/top-without-leader.md): `catena top` waited 30 s without a leader
- [trimmed-blocks-of-a-rejoined-replica](bugs/trimmed-blocks-of-a-rejoined-replica.md): A rejoined replica filled its server with trimmed blocks
- [trims-use-up-the-map-of-others](bugs/trims-use-up-the-map-of-others.md): One volume's trims stopped other tenants' trims and every catch-up
- [truncated-compressed-image](bugs/truncated-compressed-image.md): A truncated compressed image was imported with wrong data
- [two-documented-waits-in-the-simulator](bugs/two-documented-waits-in-the-simulator.md): The simulator failed seeds for documented waits and refusals
- [two-old-disks](bugs/two-old-disks.md): Two old disks beside a blank one were accepted
- [two-stalls-confirmed-a-failed-link](bugs/two-stalls-confirmed-a-failed-link.md): Two brief stalls confirmed the failure of a link
- [unaligned-clone-write-charged-five-times](bugs/unaligned-clone-write-charged-five-times.md): An unaligned write to a clone cost up to five of its IOPS
- [unbounded-gateway-log](bugs/unbounded-gateway-log.md): A client could make the gateway log without a limit
- [uneven-drill-prefill](bugs/uneven-drill-prefill.md): The prefill of a drill test got ENOSPC now and then
- [unexpected-eio-beside-an-outdated-copy](bugs/unexpected-eio-beside-an-outdated-copy.md): A simulated read got an `EIO` that the damage check did not allow
- [ungranted-repair](bugs/ungranted-repair.md): The repair of a block that a guest waits for bypassed the budget
- [unheard-tail-stalled-writes](bugs/unheard-tail-stalled-writes.md): Writes waited for a tail that only the leader could not reach
- [unidentified-client](bugs/unidentified-client.md): A lack of file descriptors lifted a fence
- [unknown-attachment](bugs/unknown-attachment.md): `volume delete` removed a running machine's disk without `--force`
- [unknown-name-after-a-resumed-creation](bugs/unknown-name-after-a-resumed-creation.md): A deposed leader denied a volume whose creation its successor had finished
- [unknown-name-from-a-deposed-leader](bugs/unknown-name-from-a-deposed-leader.md): A deposed leader said that a new volume did not exist
- [unknown-name-from-a-follower](bugs/unknown-name-from-a-follower.md): A cut-off config follower said that a volume did not exist
- [unreachable-after-a-hung-disk](bugs/unreachable-after-a-hung-disk.md): A server stayed unreachable after its disk had recovered
- [unread-first-write](bugs/unread-first-write.md): The unread first write of an exited client outdated a successor on another gateway
- [unreadable-map-page](bugs/unreadable-map-page.md): Seconds of read errors destroyed intact data
- [unreadable-pages-filled-a-store](bugs/unreadable-pages-filled-a-store.md): The repair of unreadable map pages filled a store for good
- [unrecorded-rollback](bugs/unrecorded-rollback.md): Discarded writes that returned after the upgrade from 0.1.0
- [unrecorded-snapshots-after-upgrade](bugs/unrecorded-snapshots-after-upgrade.md): The loss of a snapshot that 0.3.0 had made went unreported
- [unrelated-daemon](bugs/unrelated-daemon.md): An unrelated daemon was taken for the fork of a killed client
- [unreported-limits](bugs/unreported-limits.md): Two limits were reached without a clear answer
- [unreported-waits](bugs/unreported-waits.md): `status` missed requests that waited
- [unverified-format-1-replica](bugs/unverified-format-1-replica.md): Discarded writes of 0.1.0 returned through a merge
- [update-after-forced-rebuild](bugs/update-after-forced-rebuild.md): A returning server undid an update that followed a forced rebuild
- [upgrade-from-format-3](bugs/upgrade-from-format-3.md): The stores of 0.3.0 did not open, and its servers dropped lone reads
- [urgent-copy-behind-drain](bugs/urgent-copy-behind-drain.md): A volume with one copy waited for a whole drain
- [verdict-after-a-hot-volume](bugs/verdict-after-a-hot-volume.md): A server was found slow just after its load had ended
- [vhd-import](bugs/vhd-import.md): Differencing and fixed VHDs were imported with wrong content
- [vhd-size](bugs/vhd-size.md): The import of a VHD dropped its end
- [wait-ignored-gateways](bugs/wait-ignored-gateways.md): `status --wait` succeeded while a gateway's guests waited
- [wait-saw-ten-gateways](bugs/wait-saw-ten-gateways.md): `status --wait --ignore` overlooked the eleventh gateway
- [waiting-write-held-the-window](bugs/waiting-write-held-the-window.md): A write that waited for space stopped the overwrites after it
- [watchdog-on-slow-disks](bugs/watchdog-on-slow-disks.md): The Raft watchdog added syncs to slow disks
- [witness-advice](bugs/witness-advice.md): `status` advised a skip that resumed nothing
- [write-during-a-renewal](bugs/write-during-a-renewal.md): An older client overwrote a write that arrived during its renewal
- [written-bytes-as-a-version](bugs/written-bytes-as-a-version.md): `written_bytes` was taken for a version of the content
- [zero-sector-write](bugs/zero-sector-write.md): A write of 512 zero bytes freed its block
