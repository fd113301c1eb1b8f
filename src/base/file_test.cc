#include "base/file.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <vector>

#include "base/testing/temporary_directory.h"

namespace {

std::vector<std::filesystem::path>& get_flushed_paths() {
  static std::vector<std::filesystem::path> paths;
  return paths;
}

}  // namespace

// Replaces the function of the C library in this program.
extern "C" int fsync(int fd) {
  get_flushed_paths().push_back(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd)));
  return static_cast<int>(syscall(SYS_fsync, fd));
}

namespace catena {
namespace {

using ::testing::ElementsAre;
using ::testing::Property;
using ::testing::StartsWith;

class FileTest : public ::testing::Test {
 protected:
  FileTest() { get_flushed_paths().clear(); }

  TemporaryDirectory directory_;
  std::filesystem::path root_ = std::filesystem::canonical(directory_.get_path());
};

TEST_F(FileTest, EntryOfEveryNewDirectoryIsFlushed) {
  ASSERT_TRUE(create_private_directory(root_ / "outer" / "inner"));
  EXPECT_THAT(get_flushed_paths(), ElementsAre(root_ / "outer", root_));
}

TEST_F(FileTest, ContentIsFlushedBeforeItGetsItsNameAndTheDirectoryAfterwards) {
  ASSERT_TRUE(write_file_durably(root_ / "file", "content", kSecretFileMode));
  EXPECT_THAT(
      get_flushed_paths(),
      ElementsAre(Property(&std::filesystem::path::native, StartsWith(root_ / "file.")), root_));
}

}  // namespace
}  // namespace catena
