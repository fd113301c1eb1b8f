#include "config/snapshots/flattener.h"

#include <algorithm>
#include <ranges>

#include "base/arithmetic.h"
#include "base/block.h"
#include "base/probe.h"
#include "config/catalog/clone_ancestors.h"
#include "wire/codec.h"
#include "wire/flatten_step.h"

namespace catena::config {
namespace {

constexpr Duration kTickInterval = 10ms;
constexpr Duration kStepTimeout = 1s;
constexpr Duration kWaitInterval = 100ms;
constexpr Duration kErrorRetryDelay = 5s;
constexpr std::size_t kMaxVisitCount = 64;  // In one tick.
constexpr std::uint64_t kFreeSpaceDivisor = 16;

std::string describe_history(const proto::Volume& volume, const proto::SnapshotTable& table) {
  const auto& discarded = table.discarded_versions();
  return fmt::format(
      "{} {}", volume.rollbacks().empty() ? 0 : volume.rollbacks().rbegin()->epoch(),
      discarded.empty() ? table.forgotten_revert_index() : discarded.rbegin()->end());
}

// Returns the members of the clone and of its ancestors.
std::vector<NodeId> list_involved_servers(const Catalog& catalog, VolumeId id) {
  std::vector<VolumeId> volumes = list_ancestors(catalog, catalog.get_volume(id).volume().spec());
  volumes.push_back(id);
  std::vector<NodeId> servers;
  for (const VolumeId volume : volumes) {
    for (const proto::Member& member : catalog.get_volume(volume).volume().members()) {
      servers.push_back(NodeId{member.server()});
    }
  }
  return servers;
}

// Members refuse a fill once their credit extends into the reserve, and grant up to four times as
// much credit as the step needs.
std::uint64_t get_max_step_bytes(const ChainTable& table, const proto::Volume& volume) {
  std::uint64_t free_bytes = UINT64_MAX;
  for (const proto::Member& member : volume.members()) {
    const proto::SpaceStatus& space = table.get_server(NodeId{member.server()}).heartbeat.space();
    free_bytes = std::min(
        free_bytes,
        subtract_saturating(space.capacity_bytes(), space.used_bytes() + space.reserved_bytes()));
  }
  return std::max<std::uint64_t>(free_bytes / kFreeSpaceDivisor / kBlockSize, 1) * kBlockSize;
}

}  // namespace

Flattener::Flattener(EventLoop& loop, Transport& transport, Catalog& catalog,
                     ChainController& chains, SnapshotCatalog& snapshots)
    : loop_(loop),
      transport_(transport),
      catalog_(catalog),
      chains_(chains),
      snapshots_(snapshots),
      next_request_id_(catalog.term << 32U),
      task_(loop, kTickInterval, [this] { advance_volumes(); }) {}

void Flattener::advance_volumes() {
  release_expired_reservations();
  const auto& flattening = catalog_.get_snapshots().get_flattening_volumes();
  if (flattening.empty()) {
    volumes_.clear();
  }
  if (catalog_.get_phase() != LeaderPhase::kActive || chains_.get_table().queue.is_backlogged()) {
    return;
  }
  for (auto count = std::min(flattening.size(), kMaxVisitCount); count > 0; --count) {
    auto entry = flattening.upper_bound(last_visited_id_);
    if (entry == flattening.end()) {
      entry = flattening.begin();
      std::erase_if(volumes_, [&](const auto& other) { return !flattening.contains(other.first); });
    }
    last_visited_id_ = entry->first;
    advance_volume(entry->first, volumes_[entry->first]);
  }
}

void Flattener::release_expired_reservations() {
  std::erase_if(reservations_, [this](const auto& entry) {
    const bool is_expired = entry.second.expiry_time <= catalog_.get_time();
    if (is_expired) {
      chains_.release_idle_bandwidth(entry.second.bandwidth);
    }
    return is_expired;
  });
}

void Flattener::advance_volume(VolumeId id, Progress& progress) {
  const TimePoint now = catalog_.get_time();
  if (progress.job != nullptr && progress.job->result) {
    catalog_.set_flattening_wait(id, "");
    progress.job = nullptr;
    progress.next_time = now;
  }
  if (now < progress.next_time) {
    return;
  }
  if (progress.job != nullptr) {
    catalog_.set_flattening_wait(id, "the clone's chain does not answer");
  } else if (std::exchange(progress.is_unanswered, false)) {
    count_probe("config.flatten_step_expired");
    ++progress.timeout_count;
    progress.has_succeeded = false;
    progress.next_time = now + progress.retry_backoff.take_delay(loop_.get_random());
    catalog_.set_flattening_wait(id, std::string(kFlattenStepTimeoutText));
  } else if (!progress.history ||
             progress.offset >= catalog_.get_volume(id).volume().spec().parent().size_bytes()) {
    progress.job = snapshots_.start_job(id, std::bind_front(&Flattener::plan_detachment, this));
    progress.next_time = now + kStepTimeout;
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
    return status.error().message;
  }
  // An earlier release would let the step use its reserve.
  for (const proto::Member& member : catalog_.get_volume(id).volume().members()) {
    const NodeId server{member.server()};
    if (!catalog_.is_format_4_enabled() &&
        to_format(table.get_server(server).heartbeat.max_format()) < Format::k4) {
      return fmt::format("{} has not been upgraded", server);
    }
  }
  std::vector<NodeId> gateways = table.gateways.list_subscribed_shards(id);
  std::ranges::copy(std::views::keys(catalog_.committed.get_gateways()),
                    std::back_inserter(gateways));
  if (gateways.empty()) {
    return "no gateway runs that could copy its blocks";
  }
  const TimePoint now = catalog_.get_time();
  proto::FlattenStep step;
  step.set_request_id(next_request_id_++);
  step.set_volume_id(id);
  step.set_offset(progress.offset);
  if (progress.has_succeeded) {
    const auto bandwidth = chains_.reserve_idle_bandwidth(list_involved_servers(catalog_, id));
    if (!bandwidth) {
      return "recovery is paused, or has no bandwidth to spare";
    }
    step.set_max_bytes(std::min(bandwidth->burst_bytes,
                                get_max_step_bytes(table, catalog_.get_volume(id).volume())));
    reservations_[step.request_id()] = {*bandwidth, now, now + kStepTimeout};
  }
  send_protobuf(transport_, gateways[progress.timeout_count % gateways.size()], Lane::kBulk,
                MessageType::kFlattenStep, step);
  progress.next_time = now + kStepTimeout;
  progress.is_unanswered = true;
  return "";
}

void Flattener::handle_reply(const proto::FlattenStep& reply) {
  const TimePoint now = catalog_.get_time();
  // The bandwidth stays reserved for as long as the copied bytes take at its rate.
  TimePoint next_time = now;
  if (const auto reserved = reservations_.find(reply.request_id());
      reserved != reservations_.end()) {
    Reservation& reservation = reserved->second;
    next_time = reservation.expiry_time =
        reservation.start_time + from_seconds(static_cast<double>(reply.copied_bytes()) /
                                              static_cast<double>(reservation.bandwidth.rate));
  }
  const auto entry = volumes_.find(reply.volume_id());
  if (entry == volumes_.end() || reply.request_id() < entry->second.first_request_id ||
      !entry->second.history) {
    return;
  }
  Progress& progress = entry->second;
  progress.first_request_id = next_request_id_;
  progress.is_unanswered = false;
  progress.has_succeeded = reply.error().empty();
  // The delay is random, because steps that start together may fail for each other's credit.
  progress.next_time =
      progress.has_succeeded
          ? next_time
          : now + Backoff(kErrorRetryDelay, kErrorRetryDelay).take_delay(loop_.get_random());
  if (progress.has_succeeded) {
    progress.offset = reply.offset();
  }
  // A step that may copy nothing does not show that the cause of an earlier failure is gone.
  if (!progress.has_succeeded || reply.max_bytes() != 0) {
    catalog_.set_flattening_wait(entry->first, reply.error());
  }
  if (progress.has_succeeded && reply.max_bytes() != 0) {
    progress.retry_backoff.reset();
  }
}

}  // namespace catena::config
