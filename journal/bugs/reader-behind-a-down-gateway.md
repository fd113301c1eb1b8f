# `volume delete` missed a reader whose gateway was down

**Found by** an independent tester of ownership (a model), on real processes.

**How it showed.** A machine had only read a shared image. Its gateway was killed, the config leader changed, and `volume delete` succeeded
without `--force`.

**Cause.** Only an owner was recorded in the chain. Readers were known from the gateways' reports, which live in the leader's memory.

| Option | Why not |
|---|---|
| Refuse every deletion while a gateway has not reported to this leader | One dead host would make `--force` a habit for the whole zone |
| Commit each gateway's attached volumes to etcd | A commit for every boot, and a reader can start during a config outage |
| Keep only the newest client's gateway, and one bit for "others", for which any down gateway counts | It was the first fix. An older reader on a gateway without a record, as after a rebuild, was still missed |

**Fix.** The owner table keeps the newest client of each gateway, 16 bytes each. A client below `min_client_number` is outdated and is dropped. The leader refuses
while such a gateway is down and has not reported since the leader learned of the reader. That list was first rejected as unbounded, because a reader never says
that it has ended. It holds 48 entries, which fit into the space of the old session table; beyond them the deletion needs `--force`.

**Cost.** The head sends one more status when a client opens a volume on another gateway, or after a writer. An image that was read on a removed gateway, or on
more than 48, needs `--force`.

**A wrong attempt** considered only gateways with a committed record. The test failed under load, because its gateway was killed 0.7 s after the
leader's start, before that commit.

**Tests.** `test_new_leader_keeps_the_volume_of_a_reader_whose_gateway_is_down`, `test_rebuilt_store_keeps_the_volume_of_an_earlier_reader_whose_gateway_is_down`,
`OwnerTableTest.StatusNamesTheGatewaysOfReadersUntilAWriterOutdatesThem`.
