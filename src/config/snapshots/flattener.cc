#include "config/snapshots/flattener.h"

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "wire/codec.h"

namespace catena::config {
namespace {

constexpr Duration kTickInterval = 10ms;
constexpr Duration kStepTimeout = 1s;
constexpr Duration kWaitInterval = 100ms;
constexpr Duration kErrorRetryDelay = 5s;
constexpr std::size_t kMaxActiveCount = 64;

std::string describe_history(const proto::Volume& volume, const proto::SnapshotTable& table) {
  const auto& discarded = table.discarded_versions();
  return fmt::format(
      "{} {}", volume.rollbacks().empty() ? 0 : volume.rollbacks().rbegin()->epoch(),
      discarded.empty() ? table.forgotten_revert_index() : discarded.rbegin()->end());
}

// Returns the members of the clone and of its ancestors.
std::vector<NodeId> list_involved_servers(const Catalog& catalog, VolumeId id) {
  std::vector<NodeId> servers;
  for (const proto::VolumeRecord* record = catalog.find_volume(id); record != nullptr;) {
    for (const proto::Member& member : record->volume().members()) {
      servers.push_back(NodeId{member.server()});
    }
    const proto::VolumeSpec& spec = record->volume().spec();
    record = reads_parent(spec) ? catalog.find_volume(spec.parent().volume_id()) : nullptr;
  }
  return servers;
}

}  // namespace

Flattener::Flattener(EventLoop& loop, Transport& transport, Catalog& catalog,
                     ChainController& chains, SnapshotCatalog& snapshots)
    : transport_(transport),
      catalog_(catalog),
      chains_(chains),
      snapshots_(snapshots),
      next_request_id_(catalog.term << 32U),
      task_(loop, kTickInterval, [this] { advance_volumes(); }) {}

void Flattener::advance_volumes() {
  const auto& flattening = catalog_.get_snapshots().get_flattening_volumes();
  for (auto entry = volumes_.begin(); entry != volumes_.end();) {
    if (flattening.contains(entry->first) || catalog_.get_time() < entry->second.next_time) {
      ++entry;
    } else {
      release_bandwidth(entry->second);
      entry = volumes_.erase(entry);
    }
  }
  if (catalog_.get_phase() != LeaderPhase::kActive || chains_.get_table().queue.is_backlogged()) {
    return;
  }
  // One that has failed does not count, so that it keeps no other from starting.
  std::size_t active_count = 0;
  for (auto entry = flattening.begin(); entry != flattening.end() && active_count < kMaxActiveCount;
       ++entry) {
    Progress& progress = volumes_[entry->first];
    advance_volume(entry->first, progress);
    active_count += progress.retry_time == kDistantPast ? 1 : 0;
  }
}

void Flattener::advance_volume(VolumeId id, Progress& progress) {
  const TimePoint now = catalog_.get_time();
  if (now < progress.next_time || (progress.job != nullptr && !progress.job->result)) {
    return;
  }
  progress.job = nullptr;
  release_bandwidth(progress);
  progress.timeout_count += std::exchange(progress.is_unanswered, false) ? 1 : 0;
  if (now < progress.retry_time) {
    return;
  }
  if (!progress.history ||
      progress.offset >= catalog_.get_volume(id).volume().spec().parent().size_bytes()) {
    progress.job = snapshots_.start_job(id, std::bind_front(&Flattener::plan_detachment, this));
  } else if (std::string wait = send_step(id, progress); !wait.empty()) {
    progress.next_time = now + kWaitInterval;
    catalog_.set_flattening_wait(id, std::move(wait));
  }
}

TableJobs::Plan Flattener::plan_detachment(const proto::SnapshotReport& report) {
  const VolumeId id = report.volume_id();
  const proto::Volume& volume = catalog_.get_volume(id).volume();
  Progress& progress = volumes_.at(id);
  if (!report.table().has_parent()) {
    count_probe("config.clone_flattened");
    catalog_.change_volume(id, VolumeWrite::kForMembers, [](proto::VolumeRecord& record) {
      record.mutable_volume()->mutable_spec()->mutable_parent()->clear_is_flattening();
    });
    progress.history.reset();
    return std::nullopt;
  }
  if (std::string history = describe_history(volume, report.table()); history != progress.history) {
    progress.history = std::move(history);
    progress.offset = 0;
    progress.first_request_id = next_request_id_;
    return std::nullopt;
  }
  proto::SnapshotRequest request;
  request.mutable_change()->set_detach_parent(true);
  return request;
}

std::string Flattener::send_step(VolumeId id, Progress& progress) {
  const ChainTable& table = chains_.get_table();
  if (const Status status = check_member_space(table, id); !status) {
    progress.retry_time = catalog_.get_time() + kErrorRetryDelay;
    return status.error().message;
  }
  std::vector<NodeId> gateways = table.gateways.list_subscribed_shards(id);
  std::ranges::copy(std::views::keys(catalog_.committed.get_gateways()),
                    std::back_inserter(gateways));
  if (gateways.empty()) {
    return "no gateway runs that could copy its blocks";
  }
  progress.bandwidth = chains_.reserve_idle_bandwidth(list_involved_servers(catalog_, id));
  if (!progress.bandwidth) {
    return "recovery is paused, or has no bandwidth to spare";
  }
  proto::FlattenStep step;
  progress.request_id = next_request_id_++;
  step.set_request_id(progress.request_id);
  step.set_volume_id(id);
  step.set_offset(progress.offset);
  step.set_max_bytes(progress.bandwidth->burst_bytes);
  send_protobuf(transport_, gateways[progress.timeout_count % gateways.size()], Lane::kBulk,
                MessageType::kFlattenStep, step);
  progress.send_time = catalog_.get_time();
  progress.next_time = progress.send_time + kStepTimeout;
  progress.is_unanswered = true;
  return "";
}

void Flattener::handle_reply(const proto::FlattenStep& reply) {
  const auto entry = volumes_.find(reply.volume_id());
  if (entry == volumes_.end() || reply.request_id() < entry->second.first_request_id ||
      !entry->second.history) {
    return;
  }
  Progress& progress = entry->second;
  progress.first_request_id = next_request_id_;
  catalog_.set_flattening_wait(entry->first, reply.error());
  if (reply.error().empty()) {
    progress.offset = reply.offset();
  }
  // The bandwidth stays reserved for as long as the copied bytes take at its rate.
  if (progress.bandwidth && reply.request_id() == progress.request_id) {
    progress.is_unanswered = false;
    progress.next_time =
        progress.send_time + from_seconds(static_cast<double>(reply.copied_bytes()) /
                                          static_cast<double>(progress.bandwidth->rate));
  }
  progress.retry_time =
      reply.error().empty() ? kDistantPast : catalog_.get_time() + kErrorRetryDelay;
}

void Flattener::release_bandwidth(Progress& progress) {
  if (const std::optional<IdleBandwidth> bandwidth = std::exchange(progress.bandwidth, {})) {
    chains_.release_idle_bandwidth(*bandwidth);
  }
}

}  // namespace catena::config
