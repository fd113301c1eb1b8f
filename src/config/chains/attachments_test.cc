#include "config/chains/attachments.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/testing/leader_fixture.h"

namespace catena::config {
namespace {

using AttachmentsTest = LeaderFixture;

TEST_F(AttachmentsTest, RefusalForUnlistedReadersNamesTheCommandThatEndsIt) {
  proto::Volume image;
  image.mutable_spec()->set_id(1);
  image.mutable_spec()->set_name("image");
  VolumeState& volume = write_new_volume(image);
  volume.has_unlisted_readers = volume.is_reader_list_full = true;

  const Status status = check_unreported_clients(chains_, volume, chains_.get_time());

  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("`catena volume attach image GATEWAY`"));
}

}  // namespace
}  // namespace catena::config
