#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/tagged_integer.h"

namespace catena {

// Assigned by the config service from 1 and never reused.
using VolumeId = TaggedInteger<struct VolumeIdTag>;
// Rises with each chain change of a volume; 0 means none.
using Epoch = TaggedInteger<struct EpochTag>;
// Assigned by the head, contiguous from 1; also a block's version.
using LogIndex = TaggedInteger<struct LogIndexTag>;

enum class Role : std::uint8_t { kNone, kStorage, kGateway, kConfig, kOperator };

// Bits 28 to 31 hold the role, bits 24 to 27 the shard and bits 0 to 23 the number. The shard
// identifies one thread of a process that has one transport per thread.
enum class NodeId : std::uint32_t { kNone = 0 };

inline constexpr std::uint32_t kMaxNodeNumber = (1U << 24U) - 1;
inline constexpr std::uint32_t kMaxShardCount = 16;

constexpr NodeId make_node_id(Role role, std::uint32_t number, std::uint32_t shard = 0) {
  return NodeId{(static_cast<std::uint32_t>(role) << 28U) | (shard << 24U) | number};
}
constexpr Role get_role(NodeId node) { return static_cast<Role>(std::to_underlying(node) >> 28U); }
constexpr std::uint32_t get_number(NodeId node) {
  return std::to_underlying(node) & kMaxNodeNumber;
}
constexpr NodeId strip_shard(NodeId node) { return make_node_id(get_role(node), get_number(node)); }

// Returns the name that operators see, for example "storage-3". It omits the shard.
std::string format_node_id(NodeId node);
Result<NodeId> parse_node_id(std::string_view name);

}  // namespace catena

template <>
struct fmt::formatter<catena::NodeId> : fmt::formatter<std::string> {
  auto format(catena::NodeId node, fmt::format_context& context) const {
    return fmt::formatter<std::string>::format(catena::format_node_id(node), context);
  }
};
