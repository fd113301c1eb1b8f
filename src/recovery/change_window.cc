#include "recovery/change_window.h"

#include <algorithm>

namespace catena::recovery {
namespace {

constexpr std::uint64_t kSmallZoneLimit = 64;
constexpr std::uint64_t kMinChangesPerServer = 2;
constexpr std::uint64_t kMaxChangesPerServer = 5;
constexpr Duration kTargetDuration = 300ms;

// Changes per second. With 200 replicas on each server, every chain can change in under 6 s.
constexpr double kRatePerServer = 12;
constexpr double kSmallZoneRate = 500;
// Covers the late calls of a busy leader.
constexpr Duration kBurstDuration = 100ms;

}  // namespace

ChangeWindow::ChangeWindow(const Zone& zone)
    : zone_(zone), starts_(kSmallZoneRate, kSmallZoneRate * to_seconds(kBurstDuration), zone.now) {
  starts_.fill();
}

std::uint64_t ChangeWindow::get_min_limit(const Zone& zone) {
  const std::uint64_t max_limit = zone.settings.max_chain_changes;
  return zone.settings.is_reflex_enabled
             ? max_limit
             : std::min(std::max(kMinChangesPerServer * zone.get_servers().size(), kSmallZoneLimit),
                        max_limit);
}

std::uint64_t ChangeWindow::get_limit() const {
  return std::min(get_min_limit(zone_) + extra_count_, zone_.settings.max_chain_changes);
}

bool ChangeWindow::has_capacity(std::size_t running_count) const {
  return running_count < get_limit() &&
         (starts_.get_tokens(zone_.now) >= 1 || zone_.settings.is_reflex_enabled);
}

void ChangeWindow::begin_round(bool is_idle) {
  const double rate =
      std::max(kRatePerServer * static_cast<double>(zone_.get_servers().size()), kSmallZoneRate);
  starts_.set_rate(rate, rate * to_seconds(kBurstDuration), zone_.now);
  extra_count_ = is_idle ? 0 : extra_count_;
}

void ChangeWindow::record_end(Duration duration) {
  const std::uint64_t max_extra_count = subtract_saturating(
      std::min(kMaxChangesPerServer * zone_.get_servers().size(), zone_.settings.max_chain_changes),
      get_min_limit(zone_));
  extra_count_ = duration <= kTargetDuration ? std::min(extra_count_ + 1, max_extra_count)
                                             : subtract_saturating(extra_count_, 1);
}

}  // namespace catena::recovery
