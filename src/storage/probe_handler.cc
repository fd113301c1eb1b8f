#include "storage/probe_handler.h"

#include <algorithm>
#include <cstdlib>

#include "base/probe.h"
#include "health/probe_messages.h"

namespace catena {

void answer_probe(ReplicaTable& table, NodeId sender, const Buffer& body) {
  if (body.size() != kProbeSize) {
    return;
  }
  Transport& transport = table.get_context().transport;
  transport.send(sender, Lane::kData, MessageType::kPong, {}, body);
  ByteSpan answer;
  // Elsewhere a verdict soon ends the probes, and fewer of them would delay it.
  if (table.get_peer_monitor().is_zone_starved() &&
      !table.get_observer_limit().admit_observer(sender, table.get_context().loop.get_time())) {
    count_probe("storage.observer_throttled");
    answer = kProbeThrottle;
  }
  table.get_context().store.wait_for_hung_reads(
      table.get_context().lifetime.guard([&table, &transport, sender, answer] {
        table.exercise_disk([&transport, sender, answer] {
          transport.send(sender, Lane::kData, MessageType::kPong, answer);
        });
      }));
}

void probe_members(ReplicaTable& table, NodeId sender, Buffer body) {
  const auto request = body.take_value<ProbeRequest>();
  Replica* replica = request ? table.find_replica(request->volume) : nullptr;
  if (!request || replica == nullptr || !replica->is_active()) {
    return;
  }
  ChainContext& context = table.get_context();
  const auto& members = replica->find_log()->get_activation().members();
  const auto own_index =
      std::ranges::find(members, std::to_underlying(context.self), &proto::Member::server) -
      members.begin();
  for (int index = 0; index < members.size(); ++index) {
    const NodeId member{members[index].server()};
    if (index == own_index || table.get_peer_monitor().is_unreachable(member)) {
      continue;
    }
    if (get_role(sender) == Role::kGateway && std::abs(index - own_index) == 1) {
      context.transport.send(member, Lane::kData, MessageType::kProbeRequest,
                             get_object_bytes(*request));
    }
    table.get_peer_monitor().probe_peer(member);
  }
}

}  // namespace catena
