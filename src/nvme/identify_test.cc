#include "nvme/identify.h"

#include <gtest/gtest.h>

namespace catena::nvme {
namespace {

constexpr std::uint64_t kHostTimeoutSeconds = 30;

TEST(IdentifyTest, FullQueuesOfALimitedVolumeDrainWithinTheHostsTimeout) {
  for (std::uint64_t limit = 40 * kKiB; limit < 100 * kGiB; limit += limit / 3) {
    proto::VolumeSpec volume;
    volume.set_bandwidth_limit(limit);
    volume.set_iops_limit(limit / (8 * kKiB));
    const ControllerIdentity identity{.limits = choose_queue_limits(volume)};
    const Buffer data =
        encode_identify_data(IdentifyKind::kController, 0, identity, volume).value();
    const std::uint64_t transfer_size = 4 * kKiB << std::to_integer<unsigned>(data.data()[77]);
    const std::uint64_t command_count =
        std::uint64_t{kMaxQueueSize} * identity.limits.io_queue_count;
    EXPECT_LT(command_count * transfer_size, limit * kHostTimeoutSeconds) << limit;
    EXPECT_LT(command_count, volume.iops_limit() * kHostTimeoutSeconds) << limit;
  }
}

// See the known issues in README.md. A fix makes this test fail.
TEST(IdentifyTest, FullQueueOfAVolumeWithAVeryLowLimitStillOutlastsTheHostsTimeout) {
  proto::VolumeSpec volume;
  volume.set_iops_limit(4);
  volume.set_bandwidth_limit(32 * kKiB);
  const ControllerIdentity identity{.limits = choose_queue_limits(volume)};
  const Buffer data = encode_identify_data(IdentifyKind::kController, 0, identity, volume).value();
  const std::uint64_t command_count = std::to_integer<unsigned>(data.data()[514]);  // MAXCMD
  EXPECT_GT(command_count, volume.iops_limit() * kHostTimeoutSeconds);
  EXPECT_GT(command_count * identity.limits.transfer_size,
            volume.bandwidth_limit() * kHostTimeoutSeconds);
}

TEST(IdentifyTest, UnlimitedVolumeHasTheLargestQueues) {
  const QueueLimits limits = choose_queue_limits({});
  EXPECT_EQ(limits.io_queue_count, kMaxIoQueueCount);
  EXPECT_EQ(limits.transfer_size, kMaxTransferSize);
}

}  // namespace
}  // namespace catena::nvme
