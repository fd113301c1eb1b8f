#include "config/liveness/stamp_table.h"

#include <utility>

#include "wire/stamp.h"

namespace catena::config {
namespace {

// The offer and the echo each wait for a heartbeat, and should arrive just before the next commit.
constexpr Duration kOfferDelay = 400ms;

}  // namespace

StampTable::StampTable(std::uint64_t term, const proto::StampsRecord& committed) : term_(term) {
  for (const proto::StampsRecord::Entry& entry : committed.entries()) {
    stamps_[NodeId{entry.server()}] = entry.stamp();
  }
}

bool StampTable::handle_echo(NodeId server, const proto::DiskStamp& stamp) {
  if (stamp.value() == 0) {
    return false;
  }
  const auto [entry, is_first] = stamps_.try_emplace(server);
  if (stamp.value() > entry->second.value()) {
    entry->second = stamp;
    has_changes_ = true;
  }
  return is_first;
}

proto::StampOffer StampTable::make_offer(NodeId server, TimePoint now, bool is_enabled) const {
  proto::StampOffer offer;
  if (const auto entry = stamps_.find(server); entry != stamps_.end()) {
    *offer.mutable_recorded() = entry->second;
  }
  if (is_enabled) {
    offer.set_next_value(make_stamp_value(term_, tick_ + (now >= next_tick_time_ ? 1 : 0)));
  }
  return offer;
}

void StampTable::start_tick(TimePoint now) {
  if (now >= std::exchange(next_tick_time_, now + kOfferDelay)) {
    ++tick_;
  }
}

proto::StampsRecord StampTable::take_record() {
  has_changes_ = false;
  proto::StampsRecord record;
  for (const auto& [server, stamp] : stamps_) {
    proto::StampsRecord::Entry& entry = *record.add_entries();
    entry.set_server(std::to_underlying(server));
    *entry.mutable_stamp() = stamp;
  }
  return record;
}

}  // namespace catena::config
