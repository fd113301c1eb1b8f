#pragma once

#include <map>

#include "base/clock.h"
#include "base/ids.h"
#include "config/metadata/records.pb.h"

namespace catena::config {

// The leader's side of the freshness stamps (spec/freshness.pml): the highest stamp that each
// server has echoed. Performs no I/O and reads no clock.
class StampTable {
 public:
  static constexpr Duration kTickInterval = 1s;

  StampTable(std::uint64_t term, const proto::StampsRecord& committed);

  // Returns whether it is the first stamp of `server`, which should be committed at once.
  bool handle_echo(NodeId server, const proto::DiskStamp& stamp);
  // Without `is_enabled` the server only checks its disk.
  [[nodiscard]] proto::StampOffer make_offer(NodeId server, TimePoint now, bool is_enabled) const;
  // Call once in each kTickInterval, when the changes are committed.
  void start_tick(TimePoint now);

  [[nodiscard]] bool has_changes() const { return has_changes_; }
  proto::StampsRecord take_record();

 private:
  std::uint64_t term_;
  std::map<NodeId, proto::DiskStamp> stamps_;
  std::uint32_t tick_ = 1;
  TimePoint next_tick_time_ = TimePoint::max();
  bool has_changes_ = false;
};

}  // namespace catena::config
