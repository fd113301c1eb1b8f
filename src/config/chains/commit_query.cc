#include "config/chains/commit_query.h"

#include <algorithm>

#include "base/probe.h"
#include "config/chains/rollback_policy.h"
#include "wire/message_type.h"

namespace catena::config {
namespace {

constexpr Duration kResendInterval = 200ms;

bool relies_on_restarted_witnesses(const VolumeState& volume) {
  const auto participants = volume.change->coordinator.get_participants();
  const Epoch last_epoch = volume.record.volume().epoch();
  return last_epoch != 0 && !has_running_witness(participants, last_epoch) &&
         has_complete_log(participants, last_epoch, get_known_commit_index(volume));
}

}  // namespace

bool query_gateway_commits(ChainTable& chains, VolumeState& volume, Duration timeout) {
  if (!relies_on_restarted_witnesses(volume)) {
    return false;
  }
  ChainChange& change = *volume.change;
  const TimePoint now = chains.get_time();
  change.commit_query_time = std::min(change.commit_query_time, now);
  if (now - change.commit_query_time >= timeout) {
    count_probe("config.commit_query_timed_out");
    return false;
  }
  // Any gateway may have yet to find a new leader, and that of a session may be reconnecting.
  // After a skip, the latter is more likely to be on a missing host.
  const bool has_skipped_member =
      std::ranges::any_of(change.coordinator.get_participants(), &Participant::is_skipped);
  bool is_waiting = std::ranges::any_of(
      chains.gateways.list_unreported_gateways(chains.catalog.start_time), [&](NodeId gateway) {
        return now - chains.catalog.start_time < timeout ||
               (std::ranges::count(volume.session_gateways, gateway) != 0 && !has_skipped_member);
      });
  const CommitQuery query{.volume = volume.id, .epoch = change.coordinator.get_epoch()};
  for (const NodeId gateway : chains.gateways.list_subscribed_shards(volume.id)) {
    if (std::ranges::count(change.answered_gateways, gateway) == 0) {
      chains.get_actions().send_to_gateway(gateway, MessageType::kCommitQuery,
                                           get_object_bytes(query));
      is_waiting = true;
    }
  }
  if (is_waiting) {
    chains.queue.push_at(volume, now + kResendInterval);
  }
  return is_waiting;
}

void handle_commit_query_reply(ChainTable& chains, NodeId gateway, const CommitQuery& reply) {
  VolumeState* volume = chains.find_volume(reply.volume);
  if (volume == nullptr || !volume->change || volume->change->coordinator.get_log() ||
      volume->change->coordinator.get_epoch() != reply.epoch ||
      std::ranges::count(volume->change->answered_gateways, gateway) != 0) {
    return;
  }
  volume->change->answered_gateways.push_back(gateway);
  // A write of an earlier epoch is in the log of every witness, unless a rollback has discarded it.
  const Epoch last_epoch = volume->record.volume().epoch();
  const LogIndex last_index =
      find_longest_log(volume->change->coordinator.get_participants(), last_epoch).last_index;
  if (reply.commit_epoch >= last_epoch && strip_shard(gateway) == volume->owner_gateway) {
    volume->change->coordinator.handle_writer_answer();
  }
  if (reply.commit_epoch >= last_epoch &&
      reply.commit_index > std::max(last_index, get_known_commit_index(*volume))) {
    count_probe("config.gateway_commit_recorded");
    chains.change_volume(*volume, VolumeWrite::kPrompt, [&](proto::VolumeRecord& record) {
      record.set_commit_epoch(last_epoch);
      record.set_commit_index(reply.commit_index);
    });
  }
  chains.queue.push(*volume);
}

}  // namespace catena::config
