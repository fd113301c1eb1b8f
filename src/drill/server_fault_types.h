// The faults of one server or host that the scenario `slow-server` injects and judges.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "base/clock.h"
#include "base/error.h"
#include "drill/link_emulator.h"

namespace catena::drill {

// Selects the targets that apply.
enum class ServerFaultClass : std::uint8_t {
  kCrash,
  kSilent,   // The server answers nothing, and its connections stay open.
  kPartial,  // The server answers late, or only some requests.
  kConfig,   // A server crashes while the config leader's host has a partial fault.
};

enum class Injection : std::uint8_t {
  kOperator,  // Only possible on separate machines.
  kKill,
  kPause,
  kLink,
  kLeaderLink,            // The link fault hits the leader, and the server is killed.
  kLeaderLinkToSurvivors  // The same, but only towards the other members of the busiest chain.
};

struct ServerFaultType {
  std::string_view name;
  std::string_view description;
  ServerFaultClass fault_class;
  Injection injection;
  LinkFault link_fault;
  // The server pauses for `pause_duration` of every `pause_period`; without a period, throughout.
  Duration pause_duration{};
  Duration pause_period{};
};

std::span<const ServerFaultType> list_server_fault_types();
Result<ServerFaultType> find_server_fault_type(std::string_view name);

}  // namespace catena::drill
