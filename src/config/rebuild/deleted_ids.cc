#include "config/rebuild/deleted_ids.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

#include "config/catalog/volume_ids.h"
#include "recovery/types.h"
#include "wire/codec.h"

namespace catena::config {
namespace {

// 500 to 1,000 ranges. The other fields of ServerMetadata take up to 29.4 of its 32 KiB.
constexpr std::size_t kMaxShareBytes = 2 * kKiB;

// Requires ranges in ascending order.
struct ShareBuilder {
  void add_range(Interval range) {
    for (const std::uint64_t bound : {range.begin - end, range.end - range.begin}) {
      byte_count += google::protobuf::io::CodedOutputStream::VarintSize64(bound);
    }
    if (byte_count <= kMaxShareBytes) {
      share.add_bounds(range.begin - end);
      share.add_bounds(range.end - range.begin);
      end = range.end;
    }
  }

  NodeId server = NodeId::kNone;
  proto::DeletedIdShare share;
  std::uint64_t end = 0;
  std::size_t byte_count = 0;
};

IntervalSet list_deleted_ids(const MetadataState& state) {
  std::vector<std::uint64_t> live_ids;
  for (const auto& [id, record] : state.get_volumes()) {
    if (!record.volume().is_deleted()) {
      live_ids.push_back(id);
    }
  }
  std::ranges::sort(live_ids);
  const IntervalSet tracked_ids = list_tracked_ids(state);
  IntervalSet deleted_ids;
  for (auto [begin, end] : tracked_ids.get_intervals()) {
    for (auto id = std::ranges::lower_bound(live_ids, begin); id != live_ids.end() && *id < end;
         ++id) {
      deleted_ids.add({std::exchange(begin, *id + 1), *id});
    }
    deleted_ids.add({begin, end});
  }
  return deleted_ids;
}

}  // namespace

std::map<NodeId, proto::DeletedIdShare> make_deleted_id_shares(const MetadataState& state) {
  std::vector<ShareBuilder> builders;
  for (const auto [begin, end] : state.get_server_numbers().get_intervals()) {
    for (std::uint64_t number = begin; number < end; ++number) {
      builders.push_back({.server = make_node_id(Role::kStorage, number)});
    }
  }
  const std::size_t copy_count = std::min(kCopyCount, builders.size());
  const IntervalSet ids = list_deleted_ids(state);
  // The hash keeps the other shares unchanged by a deletion. Neighbors may share a host or a rack.
  for (const Interval range : ids.get_intervals()) {
    for (std::size_t copy = 0; copy < copy_count; ++copy) {
      const std::size_t first_index = hash_volume_id(range.begin) % builders.size();
      builders[(first_index + (copy * builders.size() / copy_count)) % builders.size()].add_range(
          range);
    }
  }
  std::map<NodeId, proto::DeletedIdShare> shares;
  for (ShareBuilder& builder : builders) {
    shares[builder.server] = std::move(builder.share);
  }
  return shares;
}

void track_missed_deletions(Catalog& catalog, const proto::DeletedIdShare& share) {
  IntervalSet ids;
  for (const Interval range : list_deleted_ranges(share)) {
    // This store assigns the higher ids.
    ids.add({range.begin, std::min(range.end, catalog.get_cluster().last_rebuilt_volume_id() + 1)});
  }
  ids.remove_all(list_tracked_ids(catalog.committed));
  for (const auto& [id, record] : catalog.committed.get_volumes()) {
    ids.remove({id, id + 1});
  }
  for (const Interval range : ids.get_intervals()) {
    catalog.write_id_range(range);
  }
}

std::vector<Interval> list_deleted_ranges(const proto::DeletedIdShare& share) {
  std::vector<Interval> ranges;
  std::uint64_t end = 0;
  for (int index = 0; index + 1 < share.bounds_size(); index += 2) {
    const std::uint64_t begin = end + share.bounds(index);
    end = begin + share.bounds(index + 1);
    ranges.push_back({begin, end});
  }
  return ranges;
}

}  // namespace catena::config
