# `volume delete` missed a reader whose gateway was down

**Found by** an independent tester of ownership (a model), on real processes.

**How it showed.** A machine had only read a shared image. Its gateway was killed, the config leader changed, and `volume delete` succeeded
without `--force`.

**Cause.** Only an owner was recorded in the chain. Readers were known from the gateways' reports, which live in the leader's memory.

| Option | Why not |
|---|---|
| Refuse every deletion while a gateway has not reported to this leader | One dead host would make `--force` a habit for the whole zone |
| Commit each gateway's attached volumes to etcd | A commit for every boot, and a reader can start during a config outage |
| List every reader's gateway in the owner table | Unbounded, and a reader never says that it has ended |

**Fix.** The owner table keeps its newest client's gateway, and the highest client number of any other gateway: 24 bytes. A client below
`min_client_number` is outdated and does not count. The leader refuses while such a gateway is down and has not reported since the leader learned
of the reader. With readers on several gateways, any such gateway counts.

**Cost.** The head sends one more status when a client opens a volume on another gateway, or after a writer. A volume whose newest reader was on a removed gateway can need `--force`.
An older reader on a gateway that has no record, as after a rebuild, is still missed.

**A wrong first fix** considered only gateways with a committed record. The test failed under load, because its gateway was killed 0.7 s after the
leader's start, before that commit.

**Tests.** `test_new_leader_keeps_the_volume_of_a_reader_whose_gateway_is_down`, `OwnerTableTest.StatusNamesTheGatewaysOfReadersUntilAWriterOutdatesThem`.
