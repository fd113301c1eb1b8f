// Damage to the last log group of a store, which recovery cannot tell from a torn write, and torn
// blocks of disk format 1. See journal/design/ambiguous-log-tail.md.

#include "base/copy_bytes.h"
#include "sim/checks/message_body.h"
#include "sim/cluster/scenario_fixture.h"
#include "store/check.h"
#include "store/log_format.h"
#include "store/testing/test_store.h"

namespace catena::sim {
namespace {

// The newest group in the log of a stopped server. It must end with a record of one block.
class LastGroup {
 public:
  explicit LastGroup(Node& node) : node_(node) {
    for (std::uint64_t position = 0; position < node.geometry.log_blocks; ++position) {
      const Buffer block = read_block(node.geometry.get_log_offset(position));
      const auto header = *Buffer(block).take_value<GroupHeader>();
      if (header.header_checksum == header.compute_header_checksum() &&
          header.position >= header_.position) {
        header_ = header;
        block_ = block;
      }
    }
    parse_entries(get_payload(), [this](const LogEntry& entry) {
      record_ = entry.type == EntryType::kAppend ? entry.payload : record_;
      return true;
    }).value();
    CATENA_CHECK(record_.size() == sizeof(StoredRecordHeader) + sizeof(StoredBlock),
                 "the last group of {} has a record of size={}", node.id, record_.size());
  }

  [[nodiscard]] std::uint64_t get_header_offset() const {
    return node_.geometry.get_log_offset(header_.position);
  }
  [[nodiscard]] std::uint64_t get_data_offset() const {
    return node_.geometry.get_data_offset() + (get_stored_block().location * kBlockSize);
  }
  [[nodiscard]] LogIndex get_record_index() const {
    return Buffer(record_).take_value<StoredRecordHeader>()->index;
  }

  // Gives the record the entry type of format 1 and the CRC32C of what its location now holds.
  void convert_to_format_1() {
    const StoredBlock stored{get_stored_block().location,
                             compute_crc32c(read_block(get_data_offset()).get_bytes())};
    copy_bytes(get_object_bytes(stored), record_.data() + sizeof(StoredRecordHeader));
    constexpr EntryType kType = EntryType::kAppendWithCrc32c;
    copy_bytes(get_object_bytes(kType), record_.data() - sizeof(EntryHeader));
    header_.payload_checksum = compute_crc32c(get_payload().get_bytes());
    header_.header_checksum = header_.compute_header_checksum();
    copy_bytes(get_object_bytes(header_), block_.data());
    node_.image.write(get_header_offset(), block_.get_bytes());
  }

 private:
  [[nodiscard]] Buffer read_block(std::uint64_t offset) const {
    Buffer block = Buffer::allocate(kBlockSize);
    node_.image.read(offset, block.get_bytes());
    return block;
  }
  [[nodiscard]] Buffer get_payload() const {
    return block_.slice(sizeof(GroupHeader), header_.payload_size);
  }
  [[nodiscard]] StoredBlock get_stored_block() const {
    return *record_.slice(sizeof(StoredRecordHeader), sizeof(StoredBlock))
                .take_value<StoredBlock>();
  }

  Node& node_;
  GroupHeader header_;
  Buffer block_;
  Buffer record_;  // The payload of the entry, inside `block_`.
};

class LogTailTest : public ScenarioTest {
 protected:
  void SetUp() override {
    chain_ = start_with_volume({.server_count = 3, .rack_count = 3, .log_blocks = 128});
    world_.run_for(3s);
    stop_config_service();  // Otherwise it might record the commit index of the next write.
  }

  LastGroup get_last_group(std::size_t member) { return LastGroup(get_member(member)); }
  Node& get_member(std::size_t member) { return cluster_->get_node(chain_.at(member)); }

  // Cuts the power of the zone, after which only the disks know of the last write.
  void lose_power() {
    stop_servers();
    for (const NodeId gateway : cluster_->list_nodes(Role::kGateway)) {
      cluster_->stop_node(gateway, StopMode::kPowerLoss);
    }
  }

  void start_other_roles() {
    start_config_service();
    for (const NodeId gateway : cluster_->list_nodes(Role::kGateway)) {
      cluster_->start_node(gateway);
    }
  }

  // Replaces the block of the last record as a power loss does that keeps only the log group.
  void tear_last_block(std::size_t member) {
    const Buffer stale_block = make_self_checksummed_block('s');
    get_member(member).image.write(get_last_group(member).get_data_offset(),
                                   stale_block.get_bytes());
  }

  std::vector<NodeId> chain_;
};

enum class GroupPart : std::uint8_t { kHeader, kPayload, kData };

// The integer has a bit for each member whose group is damaged.
class DamagedLastGroupTest : public LogTailTest,
                             public testing::WithParamInterface<std::tuple<int, GroupPart>> {
 protected:
  static bool is_damaged(std::size_t member) {
    return (static_cast<unsigned>(std::get<int>(GetParam())) & (1U << member)) != 0;
  }

  void damage_last_groups() {
    const GroupPart part = std::get<GroupPart>(GetParam());
    for (std::size_t member = 0; member < chain_.size(); ++member) {
      const LastGroup group = get_last_group(member);
      if (is_damaged(member)) {
        get_member(member).image.flip_bit(
            part == GroupPart::kData ? group.get_data_offset()
                                     : group.get_header_offset() +
                                           (part == GroupPart::kHeader ? 0 : sizeof(GroupHeader)));
      }
    }
  }
};

TEST_P(DamagedLastGroupTest, AcknowledgedWriteSurvivesOnTheMemberThatStartsLast) {
  complete_write(kFirstBlock);
  lose_power();
  damage_last_groups();
  start_other_roles();
  for (std::size_t member = 0; member < chain_.size(); ++member) {
    if (is_damaged(member)) {
      cluster_->start_node(chain_[member]);
    }
  }
  const Epoch epoch = cluster_->get_metadata().find_volume(1)->volume().epoch();
  world_.run_for(60s);
  EXPECT_EQ(cluster_->get_metadata().find_volume(1)->volume().epoch(), epoch);
  start_servers();
  check_healing();  // It reads every block, which the history checker compares with the writes.
}

const auto kGroupParts = testing::Values(GroupPart::kHeader, GroupPart::kPayload, GroupPart::kData);
INSTANTIATE_TEST_SUITE_P(OneOrTwoMembers, DamagedLastGroupTest,
                         testing::Combine(testing::Range(1, 7), kGroupParts));

using AllLastGroupsDamagedTest = DamagedLastGroupTest;

TEST_P(AllLastGroupsDamagedTest, VolumeWaitsIfTheGatewayKnowsOfTheWrite) {
  complete_write(kFirstBlock);
  stop_servers();
  damage_last_groups();
  start_config_service();
  start_servers();
  expect_read_to_wait(60s);
}

// The assumption of docs/guarantees.md: these disks equal those after a write that nobody stored.
TEST_P(AllLastGroupsDamagedTest, WriteThatNoOtherNodeKnowsOfIsLost) {
  complete_write(kFirstBlock);
  lose_power();
  const LogIndex index = get_last_group(0).get_record_index();
  damage_last_groups();
  for (const NodeId server : chain_) {
    Node& node = cluster_->get_node(server);
    MemoryDisk disk(world_.get_loop(), node.image);
    std::optional<StoreReport> report;
    check_store(world_.get_loop(), disk,
                [&](Result<StoreReport> result) { report = result.value(); });
    ASSERT_TRUE(world_.run_until([&] { return report.has_value(); }, 10s));
    const ReplicaReport replica = report.value_or(StoreReport()).replicas.at(1);
    EXPECT_EQ(replica.commit_index, index - 1);
    EXPECT_EQ(replica.uncommitted_blocks + replica.damaged_blocks, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(ThreeMembers, AllLastGroupsDamagedTest,
                         testing::Combine(testing::Values(7), kGroupParts));

// The parameter is the number of members, from the head, whose log ends at a damaged record.
class DamagedUncommittedRecordTest : public LogTailTest,
                                     public testing::WithParamInterface<std::size_t> {};

TEST_P(DamagedUncommittedRecordTest, AcknowledgedWritesSurviveOnTheTailThatStartsLast) {
  // Each write gets its own log group, and none but the first commits before the last is logged.
  get_member(2).disk->get_faults() = {.min_latency = 10ms, .max_latency = 10ms};
  std::vector<std::uint64_t> damaged_offsets;
  for (std::uint64_t block = 0; block < 4; ++block) {
    get_guest().write({block * kSectorsPerBlock, (block + 1) * kSectorsPerBlock});
    world_.run_for(2ms);
    if (block >= 1 && damaged_offsets.size() < GetParam()) {
      damaged_offsets.push_back(get_last_group(damaged_offsets.size()).get_data_offset());
    }
  }
  workload_->wait_until_idle("writes");
  lose_power();
  for (std::size_t member = 0; member < damaged_offsets.size(); ++member) {
    get_member(member).image.flip_bit(damaged_offsets[member]);
  }
  start_other_roles();
  cluster_->start_node(chain_[0]);
  cluster_->start_node(chain_[1]);
  const Epoch epoch = cluster_->get_metadata().find_volume(1)->volume().epoch();
  world_.run_for(60s);
  EXPECT_EQ(cluster_->get_metadata().find_volume(1)->volume().epoch(), epoch);
  start_servers();
  check_healing();
}

INSTANTIATE_TEST_SUITE_P(OneOrTwoMembers, DamagedUncommittedRecordTest, testing::Values(1, 2));

TEST_F(LogTailTest, StoppedServerLeavesNoUnconfirmedRecord) {
  complete_write(kFirstBlock);
  const LastGroup group = get_last_group(0);
  Node& head = get_member(0);
  bool is_stopped = false;
  head.process->get_loop().defer([&] { head.server->request_stop([&] { is_stopped = true; }); });
  ASSERT_TRUE(world_.run_until([&] { return is_stopped; }, 10s));
  cluster_->stop_node(head.id, StopMode::kPowerLoss);
  head.image.flip_bit(group.get_header_offset());
  head.may_be_damaged = true;
  cluster_->start_node(head.id);
  world_.run_for(1s);
  EXPECT_TRUE(head.is_store_unreadable);
}

TEST_F(LogTailTest, AcknowledgedRecordOfFormat1SurvivesWithoutAnOperator) {
  complete_write(kFirstBlock);
  lose_power();
  for (std::size_t member = 0; member < chain_.size(); ++member) {
    get_last_group(member).convert_to_format_1();
  }
  start_other_roles();
  start_servers();
  check_healing();
}

// The guest cannot write such a block, so the test compares the logs and reads nothing.
TEST_F(LogTailTest, SelfChecksummedRecordThatEveryMemberHasSurvivesWithoutAnOperator) {
  complete_write(kFirstBlock);
  lose_power();
  const LogIndex index = get_last_group(0).get_record_index();
  for (std::size_t member = 0; member < chain_.size(); ++member) {
    tear_last_block(member);
    get_last_group(member).convert_to_format_1();
  }
  start_other_roles();
  start_servers();
  LogIndex last_index = 0;
  wait_for_message([&](const Message& message) {
    if (message.type == MessageType::kServerCommands) {
      const auto commands = parse_body<proto::ServerCommands>(message);
      last_index = commands.prepares().empty() ? 0 : commands.prepares(0).last_index();
    }
    return last_index != 0;
  });
  EXPECT_EQ(last_index, index);
}

TEST_F(LogTailTest, OrdinaryRecordOfFormat1ThatOneOfTwoMembersHasNeedsNoOperator) {
  cluster_->stop_node(chain_[1], StopMode::kPowerLoss);
  get_guest().write(kFirstBlock);
  world_.run_for(20ms);
  lose_power();
  get_last_group(0).convert_to_format_1();
  cluster_->erase_disk(chain_[2]);
  start_other_roles();
  start_servers();
  check_healing();
}

// The parameter is the member whose block is torn.
class TornFormat1BlockTest : public LogTailTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(TornFormat1BlockTest, IsReplacedByTheBlockOfTheOtherMembers) {
  complete_write(kFirstBlock);
  lose_power();
  tear_last_block(GetParam());
  for (std::size_t member = 0; member < chain_.size(); ++member) {
    get_last_group(member).convert_to_format_1();
  }
  start_other_roles();
  start_servers();
  check_healing();
}

INSTANTIATE_TEST_SUITE_P(EachMember, TornFormat1BlockTest, testing::Values(0, 1, 2));

TEST_F(LogTailTest, TornRecordOfFormat1ThatOnlyTheHeadHasIsDiscarded) {
  cluster_->stop_node(chain_[1], StopMode::kPowerLoss);
  get_guest().write(kFirstBlock);
  world_.run_for(20ms);
  lose_power();
  tear_last_block(0);
  get_last_group(0).convert_to_format_1();
  start_other_roles();
  start_servers();
  check_healing();
}

}  // namespace
}  // namespace catena::sim
