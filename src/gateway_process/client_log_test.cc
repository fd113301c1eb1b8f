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

TEST(ClientLogTest, LastErasureTakesTheVolumeAndCompactionDropsBoth) {
  proto::ClientRecords volume;
  (*volume.mutable_volumes())[7].set_epoch(3);
  proto::ClientRecords erasure;
  *erasure.add_erased_records() = make_record(1);
  const std::string empty = ClientLog::create(get_clocks()).encode();
  const std::string bytes = empty + encode_record(1) + ClientLog::encode_entry(volume);
  EXPECT_EQ(ClientLog::decode(bytes, get_clocks()).value().volumes.at(7).epoch(), 3);
  EXPECT_EQ(
      ClientLog::decode(bytes + ClientLog::encode_entry(erasure), get_clocks()).value().encode(),
      empty);
}

TEST(ClientLogTest, IgnoresAnIncompleteLastEntry) {
  const std::string prefix = ClientLog::create(get_clocks()).encode() + encode_record(1);
  const std::string entry = encode_record(2);
  for (std::size_t length = 0; length < entry.size(); ++length) {
    const auto log = ClientLog::decode(prefix + entry.substr(0, length), get_clocks());
    EXPECT_THAT(log.value().records, ElementsAre(Key(ClientLog::Key{7, 1}))) << length;
  }
}

TEST(ClientLogTest, EveryDamagedByteIsDetectedWithinOneBoot) {
  const std::string intact = ClientLog::create(get_clocks()).encode() + encode_record(1);
  for (std::size_t offset = 0; offset < intact.size(); ++offset) {
    std::string bytes = intact;
    bytes[offset] = static_cast<char>(~bytes[offset]);
    EXPECT_FALSE(ClientLog::decode(bytes, get_clocks())) << offset;
  }
}

TEST(ClientLogTest, TornEntryOfAnEarlierBootIsIgnoredAndNoProcessIsOlderThanTheFile) {
  const std::string bytes = ClientLog::create(get_clocks()).encode();
  EXPECT_EQ(ClientLog::decode(bytes, get_clocks()).value().coverage.start_time(), 100);
  const auto log = ClientLog::decode(bytes + std::string(40, '\0'), {.boot_id = "second"});
  EXPECT_THAT(log.value().records, IsEmpty());
  EXPECT_EQ(log.value().coverage.start_time(), 0);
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
  ClientLog log = ClientLog::decode(file.SerializeAsString(), get_clocks()).value();
  ASSERT_THAT(log.records, ElementsAre(Key(ClientLog::Key{7, 1}), Key(ClientLog::Key{7, 2})));
  EXPECT_TRUE(log.records.at({7, 1}).has_first_access_index());
  EXPECT_FALSE(log.records.at({7, 2}).has_first_access_index());
  EXPECT_EQ(log.records.at({7, 2}).identity().process_id(), 42);
  EXPECT_EQ(log.records.at({7, 2}).open_epoch(), 3);
  EXPECT_EQ(log.coverage.start_time(), 0);

  file.set_has_lost_records(true);
  log = ClientLog::decode(file.SerializeAsString(), get_clocks()).value();
  EXPECT_EQ(log.coverage.start_time(), 70);
}

}  // namespace
}  // namespace catena
