#pragma once

// The parts of requests and replies by which volumes share disks and links (docs/fair-sharing.md).

#include <algorithm>
#include <cstdint>

#include "base/block.h"

namespace catena {

// Returns what a message with `byte_count` bytes of data takes from a credit.
constexpr std::uint64_t get_request_cost(std::uint64_t byte_count) {
  return byte_count + kBlockSize;
}

inline constexpr std::uint64_t kMinFlowCredit = 16 * kKiB;
inline constexpr std::uint64_t kMaxFlowCredit = 4 * kMiB;

enum class LoadLevel : std::uint8_t {
  kLight = 0,    // The volume has few requests outstanding.
  kBurst = 1,    // It has many now.
  kHeavy = 2,    // It has many most of the time.
  kLimited = 3,  // It is heavy, and has waited for credit since its previous request.
};

// From a gateway to the members of a chain, with each request.
struct LoadReport {
  std::uint16_t latency_10us = 0;  // Of the last small request of a light volume, or 0.
  std::uint8_t age_ms = 0;         // Since that request has finished.
  LoadLevel level = LoadLevel::kLight;
};
static_assert(sizeof(LoadReport) == 4);

// The cost that one volume may have in flight.
struct FlowCredit {
  std::uint16_t heavy_kib = kMaxFlowCredit / kKiB;
  std::uint16_t burst_kib = kMaxFlowCredit / kKiB;  // For the large requests of other volumes.
};
static_assert(sizeof(FlowCredit) == 4);

constexpr FlowCredit get_lower_credit(FlowCredit first, FlowCredit second) {
  return {std::min(first.heavy_kib, second.heavy_kib), std::min(first.burst_kib, second.burst_kib)};
}

}  // namespace catena
