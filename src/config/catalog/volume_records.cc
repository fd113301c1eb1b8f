#include "config/catalog/volume_records.h"

#include <algorithm>

#include "base/probe.h"

namespace catena::config {
namespace {

template <typename Field>
const typename Field::value_type* find_by_server(const Field& field, NodeId server) {
  const auto element = std::find_if(field.begin(), field.end(), [&](const auto& candidate) {
    return NodeId{candidate.server()} == server;
  });
  return element == field.end() ? nullptr : &*element;
}

}  // namespace

std::vector<VolumeId> list_volume_ids(const MetadataState& state) {
  std::vector<VolumeId> ids;
  for (const auto& [id, record] : state.get_volumes()) {
    ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

const proto::Member* find_member(const proto::Volume& volume, NodeId server) {
  return find_by_server(volume.members(), server);
}

const proto::RetainedReplica* find_retained(const proto::Volume& volume, NodeId server) {
  return find_by_server(volume.retained(), server);
}

bool has_delete_order(const proto::Volume& volume, NodeId server) {
  return find_by_server(volume.delete_orders(), server) != nullptr;
}

bool has_two_full_members(const proto::Volume& volume) {
  return std::ranges::count_if(volume.members(), &proto::Member::is_full) >= 2;
}

void add_delete_order(proto::Volume& record, NodeId server, Epoch epoch) {
  proto::DeleteOrder& order = *record.add_delete_orders();
  order.set_server(std::to_underlying(server));
  order.set_volume_id(record.spec().id());
  order.set_epoch(epoch);
  order.set_record_epoch(epoch == kDeletedVolumeEpoch ? epoch : Epoch{record.epoch()});
}

bool withdraw_delete_orders(proto::Volume& volume, NodeId server) {
  return erase_elements(*volume.mutable_delete_orders(), [&](const proto::DeleteOrder& order) {
    if (server != NodeId::kNone && server != NodeId{order.server()}) {
      return false;
    }
    count_probe("config.delete_order_withdrawn");
    if (order.has_retained() && find_member(volume, NodeId{order.server()}) == nullptr) {
      *volume.add_retained() = order.retained();
    }
    return true;
  });
}

}  // namespace catena::config
