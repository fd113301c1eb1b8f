#include "gateway_process/client_file.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "base/block.h"
#include "base/file.h"
#include "gateway_process/peer_process.h"

namespace catena {
namespace {

class ClientFileTest : public testing::Test {
 protected:
  ClientFileTest() {
    std::string directory = testing::TempDir() + "client_file_XXXXXX";
    path_ = std::filesystem::path(mkdtemp(directory.data())) / "clients";
    runtime_directory_ = path_.parent_path() / "shm" / "gateway-1";
    reopen_file();
  }
  ~ClientFileTest() override {
    close_file();
    std::error_code ignored;
    remove_all(path_.parent_path(), ignored);
  }

  void close_file() {
    store_.reset();
    file_.reset();
  }
  void reopen_file() {
    close_file();
    file_ = ClientFile::open(path_.parent_path(), runtime_directory_).value();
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
  std::filesystem::path runtime_directory_;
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
  for (const auto& path : {path_, get_client_file_path(runtime_directory_)}) {
    resize_file(path, file_size(path) - 1);
  }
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

TEST_F(ClientFileTest, CopyReplacesAFileThatIsRestoredDamagedOrMissing) {
  store_->handle_first_volume_age(0ns);
  reopen_file();
  const std::string old_content = read_file(path_).value();
  std::uint32_t number = 0;
  for (const std::string& content : {old_content, std::string("damaged"), std::string()}) {
    ++number;
    save_record("local", number, number);
    close_file();
    remove(path_);
    ASSERT_TRUE(content.empty() || write_file(path_, content, kSecretFileMode));
    reopen_file();
    EXPECT_EQ(store_->get_start_time(), 0);
    EXPECT_THAT(store_->load_records(), testing::SizeIs(number));
  }
}

TEST_F(ClientFileTest, CopyReceivesTheEntryThatACrashHasKeptOutOfIt) {
  const std::filesystem::path copy_path = get_client_file_path(runtime_directory_);
  save_record("local", 1, 1);
  const std::uintmax_t size = file_size(copy_path);
  save_record("local", 2, 2);
  close_file();
  resize_file(copy_path, size);
  reopen_file();
  remove(path_);
  reopen_file();
  EXPECT_TRUE(store_->may_have_client(7, 2));
}

TEST_F(ClientFileTest, OutdatedCopyThatCannotBeRewrittenDoesNotReplaceTheFile) {
  const std::filesystem::path copy_path = get_client_file_path(runtime_directory_);
  store_->handle_first_volume_age(0ns);
  save_record("local", 1, 1);
  const std::uintmax_t size = file_size(copy_path);
  save_record("local", 2, 2);
  close_file();
  resize_file(copy_path, size);

  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit limit{.rlim_cur = 0, .rlim_max = original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  const bool has_opened = ClientFile::open(path_.parent_path(), runtime_directory_).has_value();
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);
  ASSERT_NE(std::signal(SIGXFSZ, original_handler), SIG_ERR);
  EXPECT_TRUE(has_opened);

  remove(path_);
  reopen_file();
  EXPECT_GT(store_->get_start_time(), 0);
}

TEST_F(ClientFileTest, CopyDoesNotReplaceTheFileOfAnEarlierRelease) {
  store_->handle_first_volume_age(0ns);
  close_file();
  ClientLog log;
  log.coverage.set_boot_id(get_boot_id());
  ASSERT_TRUE(write_file(path_, log.encode(), kSecretFileMode));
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
