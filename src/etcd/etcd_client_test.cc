#include "etcd/etcd_client.h"

#include <gtest/gtest.h>

namespace catena {
namespace {

TEST(EtcdClientTest, ErrorTextIsReadFromTheFieldOfEitherVersion) {
  EXPECT_EQ(get_etcd_error_text(R"({"error": "no leader", "code": 14})"), "no leader");
  EXPECT_EQ(get_etcd_error_text(R"({"code": 14, "message": "no leader"})"), "no leader");
  EXPECT_EQ(get_etcd_error_text("Bad Gateway"), "");
}

}  // namespace
}  // namespace catena
