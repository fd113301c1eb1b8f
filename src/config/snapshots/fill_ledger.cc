#include "config/snapshots/fill_ledger.h"

#include <algorithm>
#include <ranges>

#include "base/arithmetic.h"
#include "base/block.h"
#include "wire/grant.h"

namespace catena::config {
namespace {

// A heartbeat that arrives this long after a step has ended counts its blocks.
constexpr Duration kReportDelay = 1s;

}  // namespace

std::uint64_t FillLedger::get_available_bytes(const proto::Volume& volume) const {
  std::uint64_t available_bytes = UINT64_MAX;
  for (const proto::Member& member : volume.members()) {
    const proto::SpaceStatus& space = chains_.get_server(NodeId{member.server()}).heartbeat.space();
    const auto charged = charged_bytes_.find(NodeId{member.server()});
    const std::uint64_t taken_bytes = space.used_bytes() + space.reserved_bytes() +
                                      (charged == charged_bytes_.end() ? 0 : charged->second);
    available_bytes =
        std::min(available_bytes,
                 subtract_saturating(space.capacity_bytes() / 100 * (100 - kSpaceReservePercent),
                                     taken_bytes));
  }
  return available_bytes / kBlockSize * kBlockSize;
}

void FillLedger::add_step(std::uint64_t request_id, const proto::Volume& volume,
                          std::uint64_t byte_count, TimePoint end_time) {
  for (const proto::Member& member : volume.members()) {
    charges_.emplace(request_id, Charge{NodeId{member.server()}, byte_count, end_time});
    charged_bytes_[NodeId{member.server()}] += byte_count;
  }
}

void FillLedger::finish_step(std::uint64_t request_id, std::uint64_t byte_count) {
  const auto [begin, end] = charges_.equal_range(request_id);
  for (Charge& charge : std::ranges::subrange(begin, end) | std::views::values) {
    charged_bytes_[charge.server] += byte_count - std::exchange(charge.byte_count, byte_count);
    charge.end_time = chains_.get_time();
  }
}

// The charges of a silent server stay, but they are bounded by its free space.
void FillLedger::remove_reported_steps() {
  std::erase_if(charges_, [this](const auto& entry) {
    const Charge& charge = entry.second;
    const bool is_reported =
        charge.byte_count == 0 ||
        chains_.get_server(charge.server).heartbeat_time > charge.end_time + kReportDelay;
    charged_bytes_[charge.server] -= is_reported ? charge.byte_count : 0;
    return is_reported;
  });
}

}  // namespace catena::config
