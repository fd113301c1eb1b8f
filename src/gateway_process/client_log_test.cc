#include "gateway_process/client_log.h"

#include <gmock/gmock.h>

namespace catena {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

const ClientLog::Clocks& get_clocks() {
  static const ClientLog::Clocks clocks{.boot_id = "first", .boot_time = 100, .unix_time = 5000};
  return clocks;
}

proto::ClientRecord make_record(std::uint32_t id, const std::string& process = "42 7 first") {
  proto::ClientRecord record;
  record.mutable_volume()->set_id(7);
  record.set_id(id);
  record.mutable_identity()->set_program(process);
  record.mutable_identity()->set_process(process);
  return record;
}

std::string encode_record(std::uint32_t id) {
  proto::ClientRecords entry;
  *entry.add_records() = make_record(id);
  return ClientLog::encode_entry(entry);
}

TEST(ClientLogTest, KeepsTheChainsThatAreInUseOrHaveARecordAndTheirAncestors) {
  ClientLog log = ClientLog::create(get_clocks());
  proto::ClientRecords entry;
  for (const auto& [id, parent_id] : {std::pair(7, 6), {6, 5}, {5, 0}, {4, 3}, {3, 0}, {2, 0}}) {
    (*entry.mutable_volumes())[id].mutable_spec()->mutable_parent()->set_volume_id(parent_id);
  }
  *entry.add_records() = make_record(1);
  for (const int id : {7, 6, 5, 3, 2}) {
    entry.add_released_volume_ids(id);
  }
  log.apply_entry(entry);
  log = ClientLog::decode(log.encode(), get_clocks());
  EXPECT_THAT(log.volumes, ElementsAre(Key(3), Key(4), Key(5), Key(6), Key(7)));

  proto::ClientRecords erasure;
  *erasure.add_erased_records() = make_record(1);
  erasure.add_released_volume_ids(4);
  log.apply_entry(erasure);
  log.erase_unneeded_volumes();
  EXPECT_EQ(log.encode(), ClientLog::create(get_clocks()).encode());
}

TEST(ClientLogTest, ErasureTakesNoTimeForEachOtherVolume) {
  constexpr VolumeId kVolumeCount = 200'000;  // Its square takes minutes.
  ClientLog log;
  proto::ClientRecords erasure;
  for (VolumeId id = 1; id <= kVolumeCount; ++id) {
    log.volumes[id];
    log.records[{id, 0}];
    erasure.add_erased_records()->mutable_volume()->set_id(id);
  }
  const std::clock_t start_time = std::clock();
  log.apply_entry(erasure);
  EXPECT_THAT(log.records, IsEmpty());
  EXPECT_LT(std::clock() - start_time, 10 * CLOCKS_PER_SEC);
}

TEST(ClientLogTest, CredentialsFollowTheirUpdatesWithinOneBoot) {
  ClientLog log = ClientLog::create(get_clocks());
  proto::ClientRecords entry;
  proto::GatewayUpdate::Credentials& update = *entry.mutable_credentials();
  update.set_revision(5);
  update.add_credentials()->set_tenant("kept");
  update.add_credentials()->set_tenant("revoked");
  log.apply_entry(entry);
  EXPECT_FALSE(log.needs_update(update));
  update.Clear();
  update.set_revision(8);
  update.set_base_revision(6);
  update.add_changed_tenants("revoked");
  EXPECT_FALSE(log.needs_update(update));
  update.set_base_revision(4);
  ASSERT_TRUE(log.needs_update(update));
  log.apply_entry(entry);
  EXPECT_THAT(ClientLog::decode(log.encode(), get_clocks()).credentials, ElementsAre(Key("kept")));
  EXPECT_THAT(ClientLog::decode(log.encode(), {.boot_id = "second"}).credentials, IsEmpty());
}

TEST(ClientLogTest, OldCopyCoversOnlyLaterProcesses) {
  const std::string bytes = ClientLog::create(get_clocks()).encode() + encode_record(1);
  for (const char* boot_id : {"first", "second"}) {
    const ClientLog log =
        ClientLog::decode(bytes, {.boot_id = boot_id, .boot_time = 200, .write_time = 150});
    EXPECT_EQ(log.coverage.start_time(), 200);
    EXPECT_TRUE(log.records.at({7, 1}).has_first_access_index());  // It may have read since.
  }
}

TEST(ClientLogTest, IgnoresAnIncompleteLastEntry) {
  const std::string prefix = ClientLog::create(get_clocks()).encode() + encode_record(1);
  const std::string entry = encode_record(2);
  for (std::size_t length = 0; length < entry.size(); ++length) {
    const auto log = ClientLog::decode(prefix + entry.substr(0, length), get_clocks());
    EXPECT_THAT(log.records, ElementsAre(Key(ClientLog::Key{7, 1}))) << length;
  }
}

TEST(ClientLogTest, EveryDamagedByteIsDetectedWithinOneBoot) {
  const std::string intact = ClientLog::create(get_clocks()).encode() + encode_record(1);
  for (std::size_t offset = 0; offset < intact.size(); ++offset) {
    std::string bytes = intact;
    bytes[offset] = static_cast<char>(~bytes[offset]);
    const ClientLog log = ClientLog::decode(bytes, {.boot_id = "first", .boot_time = 200});
    EXPECT_EQ(log.coverage.start_time(), 200) << offset;
  }
}

TEST(ClientLogTest, TornEntryOfAnEarlierBootIsIgnoredAndNoProcessIsOlderThanTheFile) {
  const std::string bytes = ClientLog::create(get_clocks()).encode();
  EXPECT_EQ(ClientLog::decode(bytes, get_clocks()).coverage.start_time(), 100);
  const auto log = ClientLog::decode(bytes + std::string(40, '\0'), {.boot_id = "second"});
  EXPECT_THAT(log.records, IsEmpty());
  EXPECT_EQ(log.coverage.start_time(), 0);
}

TEST(ClientLogTest, ImportsOnlyTheProcessesOfRelease021) {
  proto::ClientRecords file;
  file.set_creation_time(4970);
  (*file.mutable_volumes())[7].set_epoch(3);
  for (const auto& record :
       {make_record(1), make_record(2), make_record(3, ""), make_record(4, "pidfd 9 first")}) {
    *file.add_records() = record;
    file.mutable_records()->rbegin()->set_generation(record.id());
  }
  file.mutable_records(0)->set_is_fenced(true);
  ClientLog log = ClientLog::decode(file.SerializeAsString(), get_clocks());
  ASSERT_THAT(log.records, ElementsAre(Key(ClientLog::Key{7, 1}), Key(ClientLog::Key{7, 2})));
  EXPECT_TRUE(log.records.at({7, 1}).has_first_access_index());
  EXPECT_FALSE(log.records.at({7, 2}).has_first_access_index());
  EXPECT_EQ(log.records.at({7, 2}).identity().process_id(), 42);
  EXPECT_EQ(log.records.at({7, 2}).open_epoch(), 3);
  EXPECT_EQ(log.coverage.start_time(), 0);

  file.set_has_lost_records(true);
  log = ClientLog::decode(file.SerializeAsString(), get_clocks());
  EXPECT_EQ(log.coverage.start_time(), 70);
}

}  // namespace
}  // namespace catena
