#include "io/handshake.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace catena {
namespace {

NodeIdentity make_identity(std::uint32_t number, VersionRange versions) {
  return {.node = make_node_id(Role::kStorage, number), .versions = versions};
}

// Returns the version on which both sides agree.
Result<std::uint32_t> negotiate_version(VersionRange client_versions,
                                        VersionRange server_versions) {
  const NodeIdentity server_identity = make_identity(2, server_versions);
  ByteQueue to_server;
  ByteQueue to_client;
  Handshake client = Handshake::start_client(make_identity(1, client_versions),
                                             server_identity.node, Lane::kData, false, to_server);
  Handshake server = Handshake::start_server(server_identity, false);
  CATENA_RETURN_IF_ERROR(server.handle_input(to_server.take(sizeof(Hello)), to_client));
  while (client.get_expected_size() != 0) {
    CATENA_RETURN_IF_ERROR(
        client.handle_input(to_client.take(client.get_expected_size()), to_server));
  }
  CATENA_RETURN_IF_ERROR(server.handle_input(to_server.take(sizeof(Secret)), to_client));
  EXPECT_EQ(client.get_version(), server.get_version());
  return client.get_version();
}

TEST(HandshakeTest, SelectsTheHighestCommonVersion) {
  EXPECT_EQ(negotiate_version({2, 2}, {2, 3}).value_or(0), 2);
  EXPECT_EQ(negotiate_version({2, 3}, {2, 2}).value_or(0), 2);
  EXPECT_EQ(negotiate_version({2, 5}, {3, 4}).value_or(0), 4);
}

TEST(HandshakeTest, RefusesDisjointVersionRanges) {
  EXPECT_FALSE(negotiate_version({3, 4}, {2, 2}));
  // Version 1 sends zero in place of its minimum.
  const Result<std::uint32_t> version = negotiate_version({0, 1}, {2, 3});
  ASSERT_FALSE(version);
  EXPECT_THAT(version.error().message, testing::HasSubstr("storage-1 supports wire format 1 to 1"));
}

}  // namespace
}  // namespace catena
