#include "config/catalog/format_gate.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace catena::config {
namespace {

// A node counts as running for this long after a report. A gateway sends one every second.
constexpr Duration kReportWindow = 5s;

}  // namespace

void FormatGate::record_report(NodeId node, Format max_format, TimePoint now) {
  reports_[strip_shard(node)] = {max_format, now};
}

std::vector<NodeId> FormatGate::list_awaited_nodes(TimePoint now) const {
  // A node that has just started may have no record yet.
  const std::vector<NodeId> running = list_nodes_below(kMaxFormat, now);
  std::set<NodeId> awaited(running.begin(), running.end());
  const auto add_unless_reported = [&](NodeId node) {
    if (!is_removed(node) && (!reports_.contains(node) || is_below(node, kMaxFormat))) {
      awaited.insert(node);
    }
  };
  std::ranges::for_each(committed_.get_servers() | std::views::keys, add_unless_reported);
  std::ranges::for_each(committed_.get_gateways() | std::views::keys, add_unless_reported);
  std::ranges::for_each(options_.peers, add_unless_reported);
  if (options_.max_format < kMaxFormat) {
    awaited.insert(options_.self);
  }
  return {awaited.begin(), awaited.end()};
}

std::vector<NodeId> FormatGate::list_nodes_below(Format format, TimePoint now) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, report] : reports_) {
    if (report.max_format < format && now - report.time < kReportWindow && !is_removed(node)) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

bool FormatGate::is_below(NodeId node, Format format) const {
  const auto entry = reports_.find(node);
  return entry != reports_.end() && entry->second.max_format < format;
}

bool FormatGate::is_removed(NodeId node) const {
  const auto entry = committed_.get_servers().find(node);
  return entry != committed_.get_servers().end() &&
         entry->second.mode() == proto::ServerRecord::REMOVED;
}

}  // namespace catena::config
