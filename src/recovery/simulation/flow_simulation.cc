#include "recovery/simulation/flow_simulation.h"

#include <algorithm>
#include <ctime>
#include <numeric>

#include "base/arithmetic.h"
#include "base/check.h"
#include "wire/codec.h"
#include "wire/grant.h"

namespace catena::recovery {
namespace {

constexpr Duration kHeartbeatInterval = 200ms;

Duration get_cpu_time() { return from_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC); }

NodeId get_node(std::size_t index) { return make_node_id(Role::kStorage, index); }

}  // namespace

FlowSimulation::FlowSimulation(const FlowOptions& options)
    : options_(options),
      random_(options.seed),
      scheduler_(std::make_unique<RecoveryScheduler>(options.settings, term_, now_)) {
  add_servers(options.server_count);
  create_volumes();
  run_for(options.tick * (2 + (options.volume_count / 2000)));
  measurements_ = {};
}

void FlowSimulation::add_servers(std::size_t count) {
  for (std::size_t added = 0; added < count; ++added) {
    const std::size_t index = servers_.size();
    const std::size_t rack = index % options_.rack_count;
    servers_.push_back(
        {.id = get_node(index),
         .row = options_.row_count == 0 ? "" : std::to_string(rack % options_.row_count),
         .rack = std::to_string(rack),
         .host =
             fmt::format("{}-{}", rack, index / options_.rack_count / options_.servers_per_host),
         .disk_id = 1,
         .capacity_bytes = options_.capacity_bytes,
         .is_reachable = true});
    server_volumes_.emplace_back();
    scheduler_->update_server(servers_.back(), now_);
  }
}

// The largest volumes are created first, which leaves the servers evenly filled.
void FlowSimulation::create_volumes() {
  std::lognormal_distribution<double> size_distribution(0, options_.size_sigma);
  std::vector<double> sizes(options_.volume_count);
  std::ranges::generate(sizes, [&] { return size_distribution(random_); });
  std::ranges::sort(sizes, std::greater());
  double remaining_weight = std::accumulate(sizes.begin(), sizes.end(), 0.0);
  double remaining_bytes = options_.usage *
                           static_cast<double>(options_.capacity_bytes * options_.server_count) /
                           kCopyCount;
  std::lognormal_distribution<double> rate_distribution(-2, 2);  // Its mean is 1.
  for (const double weight : sizes) {
    Volume& volume = volumes_.emplace_back();
    volume.id = volumes_.size();
    volume.bytes =
        std::min(options_.max_volume_bytes,
                 static_cast<std::uint64_t>(remaining_bytes * weight / remaining_weight));
    remaining_bytes -= static_cast<double>(volume.bytes);
    remaining_weight -= weight;
    volume.write_rate = rate_distribution(random_) * options_.writes_per_second * kBlockSize /
                        static_cast<double>(options_.volume_count);
    const Result<PlannedChain> chain = scheduler_->place_volume();
    CATENA_CHECK(chain.has_value(), "volume {}: {}", volume.id, chain.error().message);
    for (const PlannedMember& member : *chain) {
      const std::size_t index = get_number(member.server);
      volume.replicas.push_back({.server = index, .used_bytes = volume.bytes});
      server_volumes_[index].push_back(volume.id);
      servers_[index].used_bytes += volume.bytes;
      scheduler_->update_server(servers_[index], now_);
    }
    publish_record(volume);
    for (const Replica& replica : volume.replicas) {
      publish_status(volume, replica);
    }
  }
}

void FlowSimulation::change_server(std::size_t index,
                                   const std::function<void(ServerView&)>& change) {
  change(servers_[index]);
  scheduler_->update_server(servers_[index], now_);
}

void FlowSimulation::stop_servers(std::span<const std::size_t> indexes) {
  for (const std::size_t index : indexes) {
    change_server(index, [](ServerView& server) { server.is_reachable = false; });
  }
  for (const std::size_t index : indexes) {
    for (const VolumeId id : std::vector(server_volumes_[index])) {
      Volume& volume = volumes_[id - 1];
      Replica* stopped = find_replica(volume, index);
      if (stopped == nullptr || !stopped->is_member) {
        continue;
      }
      stopped->is_active = false;
      std::vector<NodeId> survivors;
      for (const Replica& replica : volume.replicas) {
        if (replica.is_member && servers_[replica.server].is_reachable) {
          survivors.push_back(get_node(replica.server));
        }
      }
      if (const auto chain = scheduler_->plan_urgent_chain(id, survivors);
          chain && !survivors.empty()) {
        apply_change(volume, *chain);
      }
    }
  }
}

void FlowSimulation::start_servers(std::span<const std::size_t> indexes) {
  for (const std::size_t index : indexes) {
    // The leader withdraws an order for a former copy that has waited for its server.
    for (const VolumeId id : server_volumes_[index]) {
      Volume& volume = volumes_[id - 1];
      if (Replica* replica = find_replica(volume, index);
          replica != nullptr && replica->is_deleting && !replica->is_new && !volume.is_deleted) {
        replica->is_deleting = false;
        publish_record(volume);
      }
    }
    servers_[index].is_reachable = true;
    register_server(index);
  }
}

void FlowSimulation::remove_servers(std::span<const std::size_t> indexes) {
  stop_servers(indexes);
  for (const std::size_t index : indexes) {
    change_server(index, [](ServerView& server) { server.is_lost = true; });
  }
}

void FlowSimulation::register_server(std::size_t index) {
  google::protobuf::RepeatedPtrField<proto::ReplicaStatus> statuses;
  for (const VolumeId id : server_volumes_[index]) {
    Volume& volume = volumes_[id - 1];
    if (servers_[index].is_reachable) {
      purge_replicas(volume);
      if (const Replica* replica = find_replica(volume, index)) {
        statuses.Add(make_status(volume, *replica));
      }
    }
  }
  if (servers_[index].is_reachable) {
    scheduler_->replace_inventory(get_node(index), statuses);
  }
  scheduler_->update_server(servers_[index], now_);
}

void FlowSimulation::delete_volume(VolumeId id) {
  Volume& volume = volumes_[id - 1];
  volume.is_deleted = true;
  for (Replica& replica : volume.replicas) {
    replica.is_member = false;
    replica.is_deleting = true;
  }
  publish_record(volume);
  purge_replicas(volume);
}

// The flows of the previous leader run until they expire.
void FlowSimulation::change_leader() {
  changes_.clear();
  const RecoveryProgress progress = scheduler_->get_progress();
  scheduler_ = std::make_unique<RecoveryScheduler>(options_.settings, ++term_, now_);
  for (const Volume& volume : volumes_) {
    publish_record(volume);
  }
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    register_server(index);
  }
  scheduler_->restore_progress(progress);
}

void FlowSimulation::set_settings(const RecoverySettings& settings) {
  options_.settings = settings;
  scheduler_->set_settings(settings);
}

void FlowSimulation::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool FlowSimulation::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const TimePoint end = now_ + timeout; now_ < end;) {
    run_tick();
    if (condition()) {
      return true;
    }
  }
  return false;
}

bool FlowSimulation::run_until_healthy(Duration timeout) {
  return run_until(
      [&] {
        const RecoveryStatus status = scheduler_->get_status();
        return status.healthy_volume_count == status.volume_count && !status.heal_deadline;
      },
      timeout);
}

void FlowSimulation::run_tick() {
  now_ += options_.tick;
  absl::erase_if(flows_, [&](const auto& entry) { return entry.second.expiry_time <= now_; });
  for (auto flow = flows_.begin(); flow != flows_.end();) {
    if (const auto state = advance_flow(flow->second)) {
      report_flow(flow->second, *state);
      flow = flows_.erase(flow);
    } else {
      ++flow;
    }
  }
  for (; !changes_.empty() && changes_.front().first <= now_; changes_.pop_front()) {
    const ChainRequest& request = changes_.front().second;
    Volume& volume = volumes_[request.volume_id - 1];
    if (!volume.is_deleted && std::ranges::all_of(request.members, [&](PlannedMember member) {
          return servers_[get_number(member.server)].is_reachable;
        })) {
      apply_change(volume, request.members);
    }
    scheduler_->set_changing(volume.id, false);
  }
  if (now_ >= heartbeat_time_ + kHeartbeatInterval) {
    grow_volumes(now_ - std::exchange(heartbeat_time_, now_));
    for (const ServerView& server : servers_) {
      scheduler_->update_server(server, now_);
    }
  }

  const Duration start_time = get_cpu_time();
  RecoveryDecisions decisions = scheduler_->schedule(now_);
  const Duration elapsed = get_cpu_time() - start_time;
  measurements_.longest_schedule_time = std::max(measurements_.longest_schedule_time, elapsed);

  apply_decisions(std::move(decisions));
}

void FlowSimulation::grow_volumes(Duration duration) {
  for (const auto& [id, rate] : growth_rates_) {
    Volume& volume = volumes_[id - 1];
    const auto bytes = static_cast<std::uint64_t>(rate * to_seconds(duration));
    if (bytes == 0 || is_out_of_space(id) || volume.bytes + bytes > options_.max_volume_bytes) {
      continue;
    }
    volume.bytes += bytes;
    for (Replica& replica : volume.replicas) {
      if (replica.is_member) {
        replica.used_bytes += bytes;
        servers_[replica.server].used_bytes += bytes;
        publish_status(volume, replica);
      } else {
        replica.missing_bytes += bytes;
        replica.is_full = false;
      }
    }
  }
}

bool FlowSimulation::is_out_of_space(VolumeId id) const {
  return std::ranges::any_of(list_members(id), [&](std::size_t index) {
    return servers_[index].used_bytes >= servers_[index].capacity_bytes;
  });
}

bool FlowSimulation::has_failing_writes(VolumeId id) const {
  return std::ranges::any_of(list_members(id), [&](std::size_t index) {
    return servers_[index].used_bytes >= servers_[index].capacity_bytes &&
           !scheduler_->is_space_expected(get_node(index));
  });
}

void FlowSimulation::apply_decisions(RecoveryDecisions decisions) {
  for (ChainRequest& request : decisions.chain_requests) {
    CATENA_CHECK(request.members.size() >= kMinMemberCount, "volume {} would have {} members",
                 request.volume_id, request.members.size());
    measurements_.new_copy_count += request.reason == ChangeReason::kNewCopy ? 1 : 0;
    changes_.emplace_back(now_ + options_.change_latency, std::move(request));
  }
  for (const ReplicaDeletion& deletion : decisions.deletions) {
    apply_deletion(deletion);
  }
  for (const StatusRequest& request : decisions.status_requests) {
    Volume& volume = volumes_[request.volume_id - 1];
    if (const Replica* replica = find_replica(volume, get_number(request.server))) {
      publish_status(volume, *replica);
    }
  }
  for (const proto::Grant& grant : decisions.grants) {
    if (grant.bytes_per_second() == 0) {
      if (const auto cancelled = flows_.extract(grant.id())) {
        report_flow(cancelled.mapped(), proto::GrantReport::FAILED);
      }
      continue;
    }
    const auto [entry, is_new] = flows_.try_emplace(grant.id(), Flow{.start_time = now_});
    entry->second.grant = grant;
    entry->second.expiry_time = now_ + kGrantDuration;
    if (!is_new) {
      report_flow(entry->second, proto::GrantReport::RUNNING);
    }
  }
  if (!decisions.grants.empty()) {
    measure_budgets();
  }
}

void FlowSimulation::apply_change(Volume& volume, const PlannedChain& chain) {
  ++volume.epoch;
  // A chain without a full member serves no writes, so nobody misses any.
  if (std::ranges::any_of(volume.replicas, [](const Replica& replica) {
        return replica.is_member && replica.is_full;
      })) {
    volume.last_writable_time = now_;
  }
  auto others = volume.replicas;
  volume.replicas.clear();
  for (const PlannedMember& member : chain) {
    const std::size_t index = get_number(member.server);
    Replica replica{
        .server = index, .is_full = false, .is_new = true, .missing_bytes = volume.bytes};
    if (auto* known = std::ranges::find(others, index, &Replica::server); known != others.end()) {
      replica = *known;
      others.erase(known);
    } else {
      server_volumes_[index].push_back(volume.id);
    }
    if (!replica.is_member) {
      const auto written_bytes = static_cast<double>(
          subtract_saturating(get_written_bytes(volume, volume.last_writable_time),
                              get_written_bytes(volume, replica.drop_time)));
      const std::uint64_t missed_bytes = std::min(
          volume.bytes - replica.missing_bytes,
          kBlockSize *
              count_blocks(static_cast<std::uint64_t>(written_bytes * options_.distinct_fraction)));
      measurements_.missed_bytes += missed_bytes;
      replica.missing_bytes += missed_bytes;
      replica.is_full = replica.is_full && missed_bytes == 0;
    }
    replica.is_member = replica.is_active = true;
    replica.is_temporary = member.is_temporary;
    replica.prepared_epoch = volume.epoch;
    volume.replicas.push_back(replica);
  }
  for (Replica& replica : others) {
    replica.drop_time = std::exchange(replica.is_member, false) ? now_ : replica.drop_time;
    replica.is_active = false;
    volume.replicas.push_back(replica);
  }
  publish_record(volume);
  for (const Replica& replica : volume.replicas) {
    if (replica.is_member) {
      publish_status(volume, replica);
    }
  }
}

void FlowSimulation::apply_deletion(const ReplicaDeletion& deletion) {
  Volume& volume = volumes_[deletion.volume_id - 1];
  const auto full_count =
      static_cast<std::size_t>(std::ranges::count_if(volume.replicas, [](const Replica& replica) {
        return replica.is_member && replica.is_full;
      }));
  Replica* replica = find_replica(volume, get_number(deletion.server));
  CATENA_CHECK(full_count >= kMinMemberCount && replica != nullptr && !replica->is_member,
               "volume {} has {} full members, and its replica on {} must not be deleted",
               volume.id, full_count, deletion.server);
  replica->is_deleting = true;
  publish_record(volume);
  purge_replicas(volume);
}

void FlowSimulation::purge_replicas(Volume& volume) {
  for (auto* replica = volume.replicas.begin(); replica != volume.replicas.end();) {
    if (replica->is_deleting && servers_[replica->server].is_reachable) {
      servers_[replica->server].used_bytes -= replica->used_bytes;
      publish_status(volume, {.server = replica->server, .prepared_epoch = 0, .is_active = false});
      replica = volume.replicas.erase(replica);
      publish_record(volume);
    } else {
      ++replica;
    }
  }
}

void FlowSimulation::measure_budgets() {
  const RecoverySettings& settings = options_.settings;
  const std::uint64_t host_bandwidth = std::max(settings.host_bandwidth, settings.server_bandwidth);
  std::map<std::string_view, std::array<std::uint64_t, 2>> host_bytes;
  std::vector<std::uint64_t> server_bytes(2 * servers_.size());
  std::vector<std::uint64_t> rack_bytes(2 * options_.rack_count);
  std::uint64_t zone_bytes = 0;
  for (const auto& [id, flow] : flows_) {
    const std::uint64_t rate = flow.grant.bytes_per_second();
    const auto charge = [&](std::uint64_t& bytes, std::uint64_t budget) {
      bytes += rate + get_grant_burst_bytes(rate, flow.grant.preferred_burst_bytes());
      measurements_.highest_budget_fraction =
          std::max(measurements_.highest_budget_fraction,
                   static_cast<double>(bytes) / static_cast<double>(budget));
    };
    const std::size_t source = get_number(NodeId{flow.grant.source()});
    const std::size_t destination = get_number(NodeId{flow.grant.destination()});
    charge(zone_bytes, settings.zone_bandwidth);
    charge(server_bytes[2 * source], settings.server_bandwidth);
    charge(server_bytes[(2 * destination) + 1], settings.server_bandwidth);
    charge(host_bytes[servers_[source].host][0], host_bandwidth);
    charge(host_bytes[servers_[destination].host][1], host_bandwidth);
    charge(rack_bytes[2 * (source % options_.rack_count)], settings.rack_bandwidth);
    charge(rack_bytes[(2 * (destination % options_.rack_count)) + 1], settings.rack_bandwidth);
  }
}

std::optional<proto::GrantReport::State> FlowSimulation::advance_flow(Flow& flow) {
  Volume& volume = volumes_[flow.grant.volume_id() - 1];
  ServerView& server = servers_[get_number(NodeId{flow.grant.destination()})];
  Replica* replica = find_replica(volume, get_number(server.id));
  // The first tick stands for the delivery of the grant.
  if (!server.is_reachable ||
      now_ - flow.start_time <= std::min(options_.tick, kScheduleInterval)) {
    return std::nullopt;
  }
  if (replica == nullptr || !servers_[get_number(NodeId{flow.grant.source()})].is_reachable) {
    return proto::GrantReport::FAILED;
  }
  const auto allowance = static_cast<std::uint64_t>(
      static_cast<double>(flow.grant.bytes_per_second()) * to_seconds(options_.tick));
  if (flow.grant.kind() == proto::Grant::SCRUB) {
    flow.copied_bytes += allowance;
    const bool is_finished = flow.copied_bytes >= volume.bytes;
    measurements_.scrub_count += is_finished ? 1 : 0;
    return is_finished ? std::optional(proto::GrantReport::FINISHED) : std::nullopt;
  }
  const std::uint64_t bytes = std::min(allowance, replica->missing_bytes);
  const std::uint64_t allocated_bytes = std::min(bytes, volume.bytes - replica->used_bytes);
  if (allocated_bytes > 0) {
    const double free_fraction = 1 - (static_cast<double>(server.used_bytes + allocated_bytes) /
                                      static_cast<double>(server.capacity_bytes));
    if (free_fraction * 100 < kSpaceReservePercent) {
      return proto::GrantReport::OUT_OF_SPACE;
    }
    measurements_.lowest_free_fraction =
        std::min(measurements_.lowest_free_fraction, free_fraction);
  }
  server.used_bytes += allocated_bytes;
  replica->used_bytes += allocated_bytes;
  replica->missing_bytes -= bytes;
  replica->is_full = replica->missing_bytes == 0;
  replica->is_new &= !replica->is_full;
  flow.copied_bytes += bytes;
  measurements_.copied_bytes += bytes;
  return replica->is_full ? std::optional(proto::GrantReport::FINISHED) : std::nullopt;
}

void FlowSimulation::report_flow(const Flow& flow, proto::GrantReport::State state) {
  const NodeId destination{flow.grant.destination()};
  if (!servers_[get_number(destination)].is_reachable) {
    return;
  }
  proto::GrantReport report;
  report.set_id(flow.grant.id());
  report.set_state(state);
  report.set_copied_bytes(flow.copied_bytes);
  Volume& volume = volumes_[flow.grant.volume_id() - 1];
  if (const Replica* replica = find_replica(volume, get_number(destination))) {
    *report.mutable_status() = make_status(volume, *replica);
  }
  scheduler_->handle_grant_report(destination, report, now_);
  if (const NodeId source{flow.grant.source()};
      state != proto::GrantReport::RUNNING && servers_[get_number(source)].is_reachable) {
    scheduler_->confirm_grant_cancellation(source, flow.grant.id(), now_);
  }
}

void FlowSimulation::publish_record(const Volume& volume) {
  proto::Volume record;
  record.mutable_spec()->set_id(volume.id);
  record.mutable_spec()->set_size_bytes(options_.max_volume_bytes);
  record.set_epoch(volume.epoch);
  record.set_is_deleted(volume.is_deleted);
  for (const Replica& replica : volume.replicas) {
    const std::uint32_t node = std::to_underlying(get_node(replica.server));
    if (replica.is_member) {
      proto::Member& member = *record.add_members();
      member.set_server(node);
      member.set_is_full(replica.is_full);
      member.set_is_temporary(replica.is_temporary);
    } else if (replica.is_deleting) {
      record.add_delete_orders()->set_server(node);
    } else {
      proto::RetainedReplica& retained = *record.add_retained();
      retained.set_server(node);
      retained.set_was_full(replica.is_full);
      retained.set_was_temporary(replica.is_temporary);
    }
  }
  scheduler_->update_volume(record);
}

void FlowSimulation::publish_status(const Volume& volume, const Replica& replica) {
  scheduler_->update_replica(get_node(replica.server), make_status(volume, replica));
}

proto::ReplicaStatus FlowSimulation::make_status(const Volume& volume, const Replica& replica) {
  proto::ReplicaStatus status;
  status.set_volume_id(volume.id);
  status.set_sequence(++status_sequence_);
  status.set_prepared_epoch(replica.prepared_epoch);
  status.set_active_epoch(replica.is_active ? volume.epoch : Epoch{0});
  status.set_used_bytes(replica.used_bytes);
  status.set_written_bytes(get_written_bytes(volume, replica.is_member ? now_ : replica.drop_time));
  if (!replica.is_full) {
    *status.mutable_gaps() = encode_intervals({{replica.is_new ? 1U : 2U, 3}});
    status.set_missing_bytes(static_cast<std::uint64_t>(
        static_cast<double>(replica.missing_bytes) /
        (replica.used_bytes == volume.bytes ? options_.distinct_fraction : 1)));
  }
  return status;
}

std::uint64_t FlowSimulation::get_written_bytes(const Volume& volume, TimePoint time) const {
  return kBlockSize * static_cast<std::uint64_t>(volume.write_rate / kBlockSize *
                                                 to_seconds(time.time_since_epoch()));
}

FlowSimulation::Replica* FlowSimulation::find_replica(Volume& volume, std::size_t server) {
  auto* replica = std::ranges::find(volume.replicas, server, &Replica::server);
  return replica == volume.replicas.end() ? nullptr : replica;
}

std::vector<std::size_t> FlowSimulation::choose_servers(std::size_t count) {
  std::vector<std::size_t> indexes(servers_.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::shuffle(indexes, random_);
  indexes.resize(count);
  return indexes;
}

std::vector<std::size_t> FlowSimulation::list_rack_servers(std::size_t rack_count) const {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    if (index % options_.rack_count < rack_count) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::vector<std::size_t> FlowSimulation::list_members(VolumeId id) const {
  std::vector<std::size_t> indexes;
  for (const Replica& replica : volumes_[id - 1].replicas) {
    if (replica.is_member) {
      indexes.push_back(replica.server);
    }
  }
  return indexes;
}

std::int64_t FlowSimulation::get_excess_bytes() const {
  std::uint64_t bytes = 0;
  for (const ServerView& server : servers_) {
    bytes += server.is_reachable ? server.used_bytes : 0;
  }
  for (const Volume& volume : volumes_) {
    bytes -= volume.is_deleted ? 0 : kCopyCount * volume.bytes;
  }
  return static_cast<std::int64_t>(bytes);
}

}  // namespace catena::recovery
