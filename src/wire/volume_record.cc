#include "wire/volume_record.h"

#include <algorithm>

#include "wire/repeated_field.h"

namespace catena {

void apply_decision(proto::Volume& volume, proto::ChainDecision decision) {
  // A server that joins on another disk may still return on its former one.
  const auto is_new_member = [&](const auto& replica) {
    return std::ranges::any_of(decision.members(), [&](const proto::Member& member) {
      return member.server() == replica.server() &&
             (member.disk_id() == replica.disk_id() || replica.disk_id() == 0);
    });
  };
  erase_elements(*volume.mutable_retained(), is_new_member);
  for (const proto::Member& member : volume.members()) {
    if (volume.epoch() != 0 && !is_new_member(member)) {
      proto::RetainedReplica& retained = *volume.add_retained();
      retained.set_server(member.server());
      retained.set_address(member.address());
      retained.set_disk_id(member.disk_id());
      retained.set_dropped_from_epoch(volume.epoch());
      retained.set_base_index(decision.base_index());
      retained.set_was_full(member.is_full());
      retained.set_was_temporary(member.is_temporary());
    }
  }
  volume.set_epoch(decision.epoch());
  volume.mutable_spec()->set_size_bytes(
      std::max(volume.spec().size_bytes(), decision.size_bytes()));
  volume.mutable_members()->Swap(decision.mutable_members());
}

google::protobuf::RepeatedPtrField<proto::RetainedReplica> list_former_replicas(
    const proto::Volume& volume) {
  google::protobuf::RepeatedPtrField<proto::RetainedReplica> replicas = volume.retained();
  for (const proto::DeleteOrder& order : volume.delete_orders()) {
    if (order.has_retained()) {
      *replicas.Add() = order.retained();
    }
  }
  return replicas;
}

void add_decided_member(proto::ChainDecision& decision, proto::Member member, bool is_full) {
  member.clear_allocation_bytes();
  member.set_is_full(is_full);
  member.set_is_temporary(member.is_temporary() && !is_full);
  auto& members = *decision.mutable_members();
  members.Add(std::move(member));
  if (is_full && !members[0].is_full()) {
    std::rotate(members.pointer_begin(), members.pointer_end() - 1, members.pointer_end());
  }
}

}  // namespace catena
