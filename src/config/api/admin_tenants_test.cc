#include "config/api/admin_tenants.h"

#include <gtest/gtest.h>

#include "config/testing/leader_fixture.h"

namespace catena::config {
namespace {

TEST(CredentialCapacityTest, RefusesTheCredentialThatWouldOverflowAGatewayUpdate) {
  proto::TenantCredential credential;
  credential.set_identity(std::string(12, 'i'));
  credential.set_tenant(std::string(12, 't'));
  credential.set_pre_shared_key(std::string(32, 'k'));
  TenantStates tenants;
  proto::GatewayUpdate update;
  const auto add_credentials = [&](int count) {
    for (int index = 0; index < count; ++index) {
      *tenants[std::to_string(index % 8000)].record.add_credentials() = credential;
      *update.mutable_credentials()->add_credentials() = credential;
    }
  };

  add_credentials(60'000);
  EXPECT_TRUE(check_credential_capacity(tenants, credential));
  EXPECT_LE(update.ByteSizeLong(), kMaxCredentialBytes);
  add_credentials(6'000);
  EXPECT_GT(update.ByteSizeLong(), kMaxCredentialBytes);
  EXPECT_FALSE(check_credential_capacity(tenants, credential));
}

using CredentialTest = LeaderFixture;

TEST_F(CredentialTest, RefusesCertificatesFromOverAnHourBeforeItsCreation) {
  options_.get_unix_time = [] { return 10'000.0; };
  admin::AddCredentialRequest request;
  request.set_tenant("default");
  request.set_identity("vm");
  ASSERT_TRUE(add_credential(catalog_, request));
  EXPECT_EQ(catalog_.get_tenants().at("default").record.credentials(0).min_certificate_time(),
            6'400);
}

}  // namespace
}  // namespace catena::config
