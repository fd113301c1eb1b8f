#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "config/common/config_options.h"
#include "config/metadata/metadata_state.h"
#include "wire/zone_format.h"

namespace catena::config {

// The highest format that each node has reported to this leader.
class FormatGate {
 public:
  FormatGate(const MetadataState& committed, const ConfigOptions& options)
      : committed_(committed), options_(options) {}

  void record_report(NodeId node, Format max_format, TimePoint now);
  // Of a config replica, for the operator.
  void record_version(NodeId node, const std::string& version) { versions_[node] = version; }
  [[nodiscard]] std::string get_version(NodeId node) const {
    return versions_.contains(node) ? versions_.at(node) : "";
  }

  // Returns the nodes that keep the zone below kMaxFormat: those that are not removed and have not
  // reported it. The zone may enter that format once this is empty.
  [[nodiscard]] std::vector<NodeId> list_awaited_nodes(TimePoint now) const;
  // Returns the running nodes that do not support `format`, without the removed servers.
  [[nodiscard]] std::vector<NodeId> list_nodes_below(Format format, TimePoint now) const;
  // Returns whether the last report of `node` was below `format`.
  [[nodiscard]] bool is_below(NodeId node, Format format) const;

 private:
  struct Report {
    Format max_format;
    TimePoint time;
  };

  [[nodiscard]] bool is_removed(NodeId node) const;

  const MetadataState& committed_;
  const ConfigOptions& options_;
  std::map<NodeId, Report> reports_;
  std::map<NodeId, std::string> versions_;
};

}  // namespace catena::config
