#include "io/file_disk.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <optional>

#include "base/block.h"
#include "io/test_loop.h"

namespace catena {
namespace {

// The parameter is the directory of the file.
class FileDiskTest : public ::testing::TestWithParam<const char*> {
 protected:
  void SetUp() override { ASSERT_TRUE(FileDisk::create_file(path_, kMiB)); }
  void TearDown() override { std::filesystem::remove(path_); }

  Status wait_for_request(const std::function<void(Disk::Completion)>& start_request) {
    std::optional<Status> result;
    start_request([&](Status status) { result = std::move(status); });
    EXPECT_FALSE(result) << "the completion ran inside the call";
    EXPECT_TRUE(run_until(*loop_, [&] { return result.has_value(); }));
    return result.value_or(Status());
  }

  std::unique_ptr<UringLoop> loop_ = create_test_loop();
  std::filesystem::path path_ = fmt::format("{}/catena-disk-{}", GetParam(), loop_->get_random());
};

TEST_P(FileDiskTest, ReadsFlushedDataAfterReopening) {
  auto disk = FileDisk::open(*loop_, path_).value();
  EXPECT_EQ(disk->get_size(), kMiB);
  const Buffer source = Buffer::allocate_aligned(kBlockSize);
  std::ranges::fill(source.get_bytes(), std::byte{0x5a});
  ASSERT_TRUE(
      wait_for_request([&](auto done) { disk->write(kBlockSize, source, std::move(done)); }));
  ASSERT_TRUE(wait_for_request([&](auto done) { disk->flush(std::move(done)); }));
  disk.reset();

  disk = FileDisk::open(*loop_, path_, {.use_page_cache = true}).value();
  const Buffer data = Buffer::allocate_aligned(2 * kBlockSize);
  ASSERT_TRUE(wait_for_request([&](auto done) { disk->read(0, data, std::move(done)); }));
  EXPECT_EQ(std::ranges::count(data.get_bytes().first(kBlockSize), std::byte{0}), kBlockSize);
  EXPECT_TRUE(std::ranges::equal(data.get_bytes().last(kBlockSize), source.get_bytes()));
}

TEST_P(FileDiskTest, ReadsADurableWrite) {
  const auto disk = FileDisk::open(*loop_, path_).value();
  const Buffer source = Buffer::allocate_aligned(kBlockSize);
  const Buffer data = Buffer::allocate_aligned(kBlockSize);
  std::ranges::fill(source.get_bytes(), std::byte{0xa5});
  ASSERT_TRUE(
      wait_for_request([&](auto done) { disk->write_durably(0, source, std::move(done)); }));
  ASSERT_TRUE(wait_for_request([&](auto done) { disk->read(0, data, std::move(done)); }));
  EXPECT_TRUE(std::ranges::equal(data.get_bytes(), source.get_bytes()));
}

TEST_P(FileDiskTest, ShortReadFailsAndNamesTheOffset) {
  const auto disk = FileDisk::open(*loop_, path_).value();
  std::filesystem::resize_file(path_, kBlockSize);
  const Status status = wait_for_request(
      [&](auto done) { disk->read(0, Buffer::allocate_aligned(2 * kBlockSize), std::move(done)); });
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, ::testing::HasSubstr("offset 4096"));
}

TEST_P(FileDiskTest, RefusesASecondUserAnExistingFileAndAMissingFile) {
  const auto disk = FileDisk::open(*loop_, path_).value();
  EXPECT_EQ(FileDisk::open(*loop_, path_, {.lock_timeout = 0s}).error().code,
            ErrorCode::kFailedPrecondition);
  EXPECT_EQ(FileDisk::create_file(path_, kMiB).error().code, ErrorCode::kAlreadyExists);
  EXPECT_EQ(FileDisk::open(*loop_, path_.native() + ".missing").error().code, ErrorCode::kNotFound);
}

TEST_P(FileDiskTest, DestroyedDiskRunsNoCompletion) {
  bool has_completed = false;
  FileDisk::open(*loop_, path_)
      .value()
      ->read(0, Buffer::allocate_aligned(kMiB), [&](const Status&) { has_completed = true; });
  run_for(*loop_, 20ms);
  EXPECT_FALSE(has_completed);
}

TEST_P(FileDiskTest, DiscardFreesOnlyItsRange) {
  auto disk = FileDisk::open(*loop_, path_).value();
  const Buffer data = Buffer::allocate_aligned(kMiB);
  std::ranges::fill(data.get_bytes(), std::byte{0x5a});
  ASSERT_TRUE(wait_for_request([&](auto done) { disk->write_durably(0, data, std::move(done)); }));
  ASSERT_TRUE(
      wait_for_request([&](auto done) { disk->discard(kBlockSize, kMiB / 2, std::move(done)); }));

  ASSERT_TRUE(wait_for_request([&](auto done) { disk->read(0, data, std::move(done)); }));
  EXPECT_EQ(std::ranges::count(data.get_bytes(), std::byte{0x5a}), kMiB / 2);
  EXPECT_EQ(data.get_bytes()[kBlockSize - 1], std::byte{0x5a});
  const FileDescriptor file(::open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  EXPECT_EQ(::lseek(file.get(), 0, SEEK_HOLE), kBlockSize);
}

class CachedFileDiskTest : public FileDiskTest {};

TEST_P(CachedFileDiskTest, OpeningDropsTheCleanPagesOfAnEarlierProcess) {
  auto disk = FileDisk::open(*loop_, path_, {.use_page_cache = true}).value();
  if (!disk->needs_flush()) {
    GTEST_SKIP() << "the directory is on tmpfs";
  }
  const Buffer data = Buffer::allocate_aligned(kBlockSize);
  ASSERT_TRUE(wait_for_request([&](auto done) { disk->write_durably(0, data, std::move(done)); }));
  disk.reset();
  disk = FileDisk::open(*loop_, path_, {.use_page_cache = true}).value();

  const FileDescriptor file(::open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  void* mapping = ::mmap(nullptr, kBlockSize, PROT_READ, MAP_SHARED, file.get(), 0);
  unsigned char residency = 0;
  ASSERT_EQ(::mincore(mapping, kBlockSize, &residency), 0);
  EXPECT_EQ(residency & 1U, 0);
  ::munmap(mapping, kBlockSize);
}

INSTANTIATE_TEST_SUITE_P(Disk, CachedFileDiskTest, ::testing::Values("/var/tmp"));
INSTANTIATE_TEST_SUITE_P(DiskAndTmpfs, FileDiskTest, ::testing::Values("/var/tmp", "/dev/shm"));

}  // namespace
}  // namespace catena
