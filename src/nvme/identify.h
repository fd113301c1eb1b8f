#pragma once

#include <optional>

#include "base/buffer.h"
#include "nvme/protocol.h"
#include "wire/volume.pb.h"

// The data structures with which a controller describes itself and its one namespace.
namespace catena::nvme {

// How much a host may have in flight. Its timeout includes a command's wait for the rate limits.
struct QueueLimits {
  std::uint16_t io_queue_count = kMaxIoQueueCount;
  std::uint32_t transfer_size = kMaxTransferSize;
};

// Returns limits with which full queues drain in time. The size of a queue is not among them,
// because Linux keeps that of its first controller.
QueueLimits choose_queue_limits(const proto::VolumeSpec& volume);

struct ControllerIdentity {
  std::uint16_t controller_id = 0;
  std::string subsystem_nqn;
  std::string uuid;  // Of the export.
  QueueLimits limits;
};

// Returns nullopt for an unknown `kind`. `namespace_id` is that of the command.
std::optional<Buffer> encode_identify_data(IdentifyKind kind, std::uint32_t namespace_id,
                                           const ControllerIdentity& identity,
                                           const proto::VolumeSpec& volume);
// Returns `length` bytes from `offset`, or nullopt for an unknown `page`.
std::optional<Buffer> encode_log_page(LogPage page, std::uint64_t offset, std::size_t length,
                                      bool has_namespace_changed);

}  // namespace catena::nvme
