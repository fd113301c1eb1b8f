#include "gateway_process/client_file.h"

#include <gmock/gmock.h>

#include "base/block.h"

namespace catena {
namespace {

class ClientFileTest : public testing::Test {
 protected:
  ClientFileTest() {
    std::string directory = testing::TempDir() + "client_file_XXXXXX";
    path_ = std::filesystem::path(mkdtemp(directory.data())) / "clients";
    reopen_file();
  }
  ~ClientFileTest() override {
    close_file();
    WriteMarker::remove(path_);
    std::error_code ignored;
    remove_all(path_.parent_path(), ignored);
  }

  void close_file() {
    store_.reset();
    file_.reset();
  }
  void reopen_file() {
    close_file();
    file_ = ClientFile::open(path_).value();
    store_ = file_->create_store(*loop_, [](const std::string& name) { return name == "local"; });
  }

  void save_record(const std::string& volume_name, std::uint32_t id, std::uint64_t client_number) {
    proto::ClientRecord record;
    record.mutable_volume()->set_id(7);
    record.mutable_volume()->set_name(volume_name);
    record.mutable_identity()->set_description(std::string(32 * kKiB, 'x'));
    record.set_id(id);
    record.set_client_number(client_number);
    store_->save_record(record, [this] { loop_->stop(); });
    loop_->run();
  }

  std::unique_ptr<UringLoop> loop_ = UringLoop::create().value();
  std::filesystem::path path_;
  std::unique_ptr<ClientFile> file_;
  std::unique_ptr<ClientStore> store_;
};

TEST_F(ClientFileTest, AppendsChangesAndStaysBounded) {
  std::uintmax_t max_size = 0;
  for (std::uint64_t number = 1; number <= 40; ++number) {
    save_record("local", 1, number);
    max_size = std::max(max_size, file_size(path_));
  }
  EXPECT_THAT(max_size, testing::AllOf(testing::Gt(256 * kKiB), testing::Lt(300 * kKiB)));
  reopen_file();
  ASSERT_THAT(store_->load_records(), testing::SizeIs(1));
  EXPECT_EQ(store_->load_records().front().client_number(), 40);
}

TEST_F(ClientFileTest, RecordThatFollowsAnIncompleteEntrySurvivesARestart) {
  save_record("local", 1, 1);
  save_record("local", 2, 2);
  close_file();
  resize_file(path_, file_size(path_) - 1);
  reopen_file();
  save_record("local", 3, 3);
  reopen_file();
  EXPECT_FALSE(store_->may_have_client(7, 2));
  EXPECT_TRUE(store_->may_have_client(7, 3));
}

TEST_F(ClientFileTest, ShardKnowsOfTheClientsThatItDoesNotLoad) {
  save_record("other", 1, 5);
  reopen_file();
  EXPECT_THAT(store_->load_records(), testing::IsEmpty());
  EXPECT_TRUE(store_->may_have_client(7, 5));
  EXPECT_FALSE(store_->may_have_client(8, 5));
}

TEST_F(ClientFileTest, RestoredCopyIsIncomplete) {
  store_->handle_first_volume_age(0ns);
  reopen_file();
  const std::filesystem::path copy_path = path_.parent_path() / "copy";
  copy_file(path_, copy_path);
  save_record("local", 1, 1);
  reopen_file();
  EXPECT_EQ(store_->get_start_time(), 0);
  rename(copy_path, path_);
  reopen_file();
  EXPECT_GT(store_->get_start_time(), 0);
}

TEST_F(ClientFileTest, KeepsAChainUntilEveryShardHasReleasedIt) {
  proto::Volume volume;
  volume.mutable_spec()->set_id(9);
  volume.mutable_spec()->set_name("local");
  store_->save_volume(volume);
  const auto other_store = file_->create_store(*loop_, nullptr);
  other_store->save_volume(volume);
  other_store->release_volume(9);
  reopen_file();
  EXPECT_THAT(store_->load_used_volumes(), testing::ElementsAre(9));
  store_->release_volume(9);
  reopen_file();
  EXPECT_FALSE(store_->load_volume(9));
}

TEST_F(ClientFileTest, IsCompleteOnlyIfItIsOlderThanTheFirstVolume) {
  store_->handle_first_volume_age(24h);
  EXPECT_GT(store_->get_start_time(), 0);
  store_->handle_first_volume_age(0ns);
  reopen_file();
  EXPECT_EQ(store_->get_start_time(), 0);
}

}  // namespace
}  // namespace catena
