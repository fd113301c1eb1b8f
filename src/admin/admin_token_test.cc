#include "admin/admin_token.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/testing/temporary_directory.h"

namespace catena {
namespace {

TEST(AdminTokenTest, ErrorNamesAByteOrderMark) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "api.token";
  const std::string token(kMinAdminTokenLength, 'x');
  ASSERT_TRUE(write_file(path, token + "\r\n", 0600));
  EXPECT_EQ(load_admin_token(path).value_or(""), token);

  ASSERT_TRUE(write_file(path, "\xEF\xBB\xBF" + token + "\r\n", 0600));
  const Result<std::string> result = load_admin_token(path);

  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("byte order mark"));
}

}  // namespace
}  // namespace catena
