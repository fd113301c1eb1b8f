#include "drill/server_fault_types.h"

#include <fmt/format.h>

#include <array>

namespace catena::drill {
namespace {

using enum ServerFaultClass;
using enum Injection;

constexpr LinkCondition kCut{.loss_fraction = 1};
constexpr LinkCondition kSmallPacketsOnly{.max_packet_size = 1400};
constexpr LinkCondition kCapped{.rate_fraction = 0.75};

constexpr auto kTypes = std::to_array<ServerFaultType>({
    {"crash", "Crash", kCrash, kKill},
    {"hang", "Hang", kSilent, kPause},
    {"cut", "Silent cut", kSilent, kLink, {kCut, kCut}},
    {"short-pauses", "Pauses of 20 in every 50 ms", kPartial, kPause, {}, 20ms, 50ms},
    {"long-pauses", "Pauses of 300 in every 700 ms", kPartial, kPause, {}, 300ms, 700ms},
    {"delay", "50 ms of delay", kPartial, kLink, {.sent = {.delay = 50ms}}},
    {"packet-loss", "5% packet loss", kPartial, kLink, {.sent = {.loss_fraction = 0.05}}},
    {"capped-link", "Link capped below its load", kPartial, kLink, {kCapped, kCapped}},
    {"large-packets",
     "Packets over 1,400 bytes are lost",
     kPartial,
     kLink,
     {kSmallPacketsOnly, kSmallPacketsOnly}},
    {"one-direction", "Inbound packets are lost", kPartial, kLink, {.received = kCut}},
    {"slow-disk", "Disk ten times slower", kPartial, kOperator},
    {"short-of-cpu", "Hosts short of CPU", kPartial, kOperator},
    {"leader-cut",
     "Crash, and the leader cannot reach a chain's two survivors",
     kConfig,
     kLeaderLinkToSurvivors,
     {kCut, kCut}},
    {"leader-large-packets",
     "Crash, and the leader's host loses packets over 1,400 bytes",
     kConfig,
     kLeaderLink,
     {kSmallPacketsOnly, kSmallPacketsOnly}},
});

}  // namespace

std::span<const ServerFaultType> list_server_fault_types() { return kTypes; }

Result<ServerFaultType> find_server_fault_type(std::string_view name) {
  std::vector<std::string_view> names;
  for (const ServerFaultType& type : kTypes) {
    if (type.name == name) {
      return type;
    }
    names.push_back(type.name);
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown fault '{}': expected one of {}", name,
                    fmt::join(names, ", "));
}

}  // namespace catena::drill
