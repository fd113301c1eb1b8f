#include "config/benchmark/model_zone.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <random>

#include "wire/codec.h"
#include "wire/exclusion.h"
#include "wire/health.pb.h"
#include "wire/volume_record.h"
#include "wire/zone_format.h"

namespace catena::config {
namespace {

constexpr std::uint32_t kGatewayCount = 120;
constexpr std::uint32_t kServersPerRack = 30;
constexpr Duration kReplyDelay = 10ms;
constexpr Duration kTickInterval = 10ms;
constexpr std::uint32_t kTicksPerHeartbeat = 25;
constexpr std::uint32_t kTicksPerStallReport = 30;
constexpr std::uint32_t kTicksPerHealthReport = 2;
constexpr Duration kArrivalWindow = 5s;
constexpr Duration kStallThreshold = 150ms;
constexpr Duration kUsualLatency = 5ms;
constexpr Duration kSilenceThreshold =
    60ms;  // After which a gateway reports its unanswered probes.
constexpr Duration kSurvivorChangeDuration = 4 * kReplyDelay;
constexpr std::size_t kDecisionsPerTick = 1024;  // More than the leader adopts.
constexpr double kZipfExponent = 0.8;
constexpr std::uint64_t kIncarnation = 1;
constexpr std::uint64_t kCapacityBytes = 1024 * kGiB;
constexpr std::uint64_t kMaxReplicaCount = 8192;

}  // namespace

ModelZone::ModelZone(EventLoop& loop, std::uint32_t server_count)
    : loop_(loop),
      servers_(server_count),
      stalled_volumes_(kGatewayCount),
      tick_task_(loop, kTickInterval, [this] { handle_tick(); }) {}

void ModelZone::subscribe_gateways(std::uint64_t volume_count) {
  volume_count_ = volume_count;
  std::vector<proto::GatewayRequest> requests(kGatewayCount);
  for (VolumeId volume = 1; volume <= volume_count; ++volume) {
    requests[volume % kGatewayCount].add_subscriptions()->set_volume_id(volume);
  }
  for (std::uint32_t gateway = 0; gateway < kGatewayCount; ++gateway) {
    // Together they would overflow the leader's queue.
    loop_.start_timer(gateway * get_subscription_duration(volume_count) / kGatewayCount,
                      [this, gateway, request = std::move(requests[gateway])] {
                        deliver_request(gateway, request);
                      });
  }
}

void ModelZone::plan_cut(std::uint32_t server_count, double request_rate) {
  CATENA_CHECK(volumes_.size() == volume_count_, "the gateways know volume_count={}, expected {}",
               volumes_.size(), volume_count_);
  planned_cut_off_count_ = server_count;
  double total_weight = 0;
  for (std::size_t rank = 1; rank <= volumes_.size(); ++rank) {
    total_weight += std::pow(rank, -kZipfExponent);
  }
  for (const auto& [id, volume] : volumes_) {
    const auto lost_count =
        std::ranges::count_if(volume.members(), [&](const proto::Member& member) {
          return get_number(NodeId{member.server()}) < server_count;
        });
    std::minstd_rand random(hash_volume_id(id));
    const double rate = request_rate * std::pow(id, -kZipfExponent) / total_weight;
    const Duration delay =
        rate == 0 ? 0s : from_seconds(std::exponential_distribution(rate)(random));
    if (lost_count != 0 && delay < kArrivalWindow) {
      arrivals_.emplace_back(delay, id);
      uncommitted_count_ += lost_count < volume.members_size() ? 1 : 0;
    }
  }
  std::ranges::sort(arrivals_, std::greater());
  CATENA_CHECK(uncommitted_count_ != 0, "a cut of server_count={} stalls no volume that can resume",
               server_count);
}

void ModelZone::start_cut(ResultCallback callback) {
  cut_off_count_ = planned_cut_off_count_;
  cut_time_ = loop_.get_time();
  result_callback_ = std::move(callback);
}

void ModelZone::send(NodeId peer, Lane /*lane*/, MessageType type, ByteSpan header,
                     const Buffer& /*first*/, const Buffer& /*second*/) {
  loop_.start_timer(kReplyDelay, [this, peer, type, body = Buffer::copy_from(header)] {
    if (type == MessageType::kGatewayUpdate) {
      apply_update(peer, parse_protobuf<proto::GatewayUpdate>(body).value());
    } else if (type == MessageType::kExclusionNotice) {
      notice_ = parse_protobuf<proto::ExclusionNotice>(body).value();
    } else if (get_role(peer) == Role::kStorage && !is_cut_off(std::to_underlying(peer))) {
      handle_server_message(get_number(peer), type, body);
    }
  });
}

void ModelZone::handle_server_message(std::uint32_t number, MessageType type, const Buffer& body) {
  if (type == MessageType::kServerCommands) {
    execute_commands(number, parse_protobuf<proto::ServerCommands>(body).value());
  } else if (type == MessageType::kHealthPolicy) {
    send_heartbeat(number);
  } else if (type == MessageType::kHeartbeatReply) {
    const auto reply = parse_protobuf<proto::HeartbeatReply>(body).value();
    if (servers_[number].stamp.value() == 0) {
      servers_[number].stamp.set_value(reply.stamp_offer().next_value());
    }
    if (reply.needs_registration()) {
      register_server(number);
    }
  }
}

void ModelZone::start_stalls() {
  for (; cut_off_count_ != 0 && !arrivals_.empty() &&
         cut_time_ + arrivals_.back().first <= loop_.get_time();
       arrivals_.pop_back()) {
    const VolumeId id = arrivals_.back().second;
    const TimePoint time = cut_time_ + arrivals_.back().first;
    stalled_volumes_[id % kGatewayCount][id] = {volumes_.at(id).epoch(), time};
    unreported_stalls_.emplace_back(time, id);
    unrequested_stalls_.push_back(id);
  }
}

// A gateway reports a stall at the threshold, or at once if it has lost the member for a second.
void ModelZone::report_new_stalls() {
  const TimePoint now = loop_.get_time();
  const Duration threshold = now - cut_time_ < 1s ? kStallThreshold : 0ns;
  absl::flat_hash_map<std::uint32_t, proto::GatewayRequest> requests;
  for (; !unreported_stalls_.empty() && now - unreported_stalls_.front().first >= threshold;
       unreported_stalls_.pop_front()) {
    const auto [time, id] = unreported_stalls_.front();
    const auto& stalled = stalled_volumes_[id % kGatewayCount];
    if (const auto entry = stalled.find(id); entry != stalled.end()) {
      proto::StalledVolume& stall = *requests[id % kGatewayCount].add_stalled_volumes();
      stall.set_volume_id(id);
      stall.set_epoch(entry->second.epoch);
      stall.set_stalled_ns((now - time).count());
    }
  }
  for (auto& [gateway, request] : requests) {
    deliver_request(gateway, std::move(request));
  }
}

void ModelZone::report_silence() {
  const Duration silence = loop_.get_time() - cut_time_;
  const std::uint32_t lost_count =
      silence < kSilenceThreshold || notice_.epoch() != 0 ? 0 : cut_off_count_;
  proto::HealthReport report;
  report.set_usual_latency_ns(kUsualLatency.count());
  for (std::uint32_t number = 0; number < lost_count; number += kServersPerRack) {
    proto::PeerLag& peer = *report.add_peers();
    peer.set_server(std::to_underlying(make_node_id(Role::kStorage, number)));
    peer.set_lag_ns(silence.count());
    peer.set_silence_ns(silence.count());
  }
  deliver(make_node_id(Role::kGateway, 0), MessageType::kHealthReport, report);
}

void ModelZone::run_exclusion_changes() {
  if (notice_.epoch() == 0) {
    return;
  }
  for (const VolumeId id : std::exchange(unrequested_stalls_, {})) {
    const NodeId survivor = find_first_survivor(notice_, volumes_.at(id));
    if (survivor == NodeId::kNone || !stalled_volumes_[id % kGatewayCount].contains(id)) {
      continue;
    }
    const Server& server = servers_[get_number(survivor)];
    if (server.notice.epoch() == 0) {
      unrequested_stalls_.push_back(id);
    } else if (!server.is_closed && !std::ranges::binary_search(
                                        server.notice.unsettled_volume_ids(), std::uint64_t{id})) {
      finish_stall(id, kSurvivorChangeDuration);
      unreported_decisions_.push_back(id);
    }
  }
}

// The servers work in parallel, so the time of this thread must not count as theirs.
void ModelZone::report_decisions(std::size_t max_count) {
  std::map<std::uint32_t, proto::ServerReports> reports;
  for (; max_count > 0 && !unreported_decisions_.empty(); --max_count) {
    const VolumeId id = unreported_decisions_.front();
    unreported_decisions_.pop_front();
    const proto::Volume& volume = volumes_.at(id);
    const Server& runner = servers_[get_number(find_first_survivor(notice_, volume))];
    const std::uint64_t commit_index = runner.replicas.at(id).commit_index();
    proto::ChainDecision decision;
    decision.set_is_exclusion(true);
    decision.set_previous_epoch(volume.epoch());
    decision.set_epoch(notice_.epoch());
    for (const proto::Member& member : volume.members()) {
      if (!is_cut_off(member.server())) {
        add_decided_member(decision, member, true);
      }
    }
    if (decision.members_size() == 1) {
      add_decided_member(decision, runner.notice.temporary_member(), false);
    }
    for (const proto::Member& member : decision.members()) {
      const std::uint32_t number = get_number(NodeId{member.server()});
      proto::ReplicaStatus& status = update_status(number, id);
      prepare_replica(servers_[number], status, decision.epoch(), commit_index, commit_index);
      status.set_sealed_epoch(decision.epoch());
      status.set_active_epoch(decision.epoch());
      status.set_record_revision(volume.revision());
      *status.mutable_decision() = decision;
      *reports[number].add_statuses() = status;
    }
  }
  for (auto& [number, message] : reports) {
    message.set_incarnation(kIncarnation);
    deliver(make_node_id(Role::kStorage, number), MessageType::kServerReports, message);
  }
}

void ModelZone::finish_stall(VolumeId id, Duration delay) {
  if (const auto node = stalled_volumes_[id % kGatewayCount].extract(id)) {
    result_.stalls.push_back(loop_.get_time() + delay - node.mapped().start_time);
  }
}

proto::ReplicaStatus& ModelZone::update_status(std::uint32_t number, VolumeId volume) {
  proto::ReplicaStatus& status = servers_[number].replicas[volume];
  status.set_volume_id(volume);
  status.set_sequence(++servers_[number].sequence);
  return status;
}

void ModelZone::prepare_replica(Server& server, proto::ReplicaStatus& status, Epoch epoch,
                                LogIndex base_index, LogIndex last_index) {
  if (status.prepared_epoch() == 0) {
    server.inventory_digest ^= hash_volume_id(status.volume_id());
  }
  if (status.prepared_epoch() == 0 && base_index != 0) {
    status.add_gaps()->set_end(base_index + 1);
  }
  status.set_prepared_epoch(epoch);
  status.set_commit_index(last_index + 1);
  status.set_last_index(status.commit_index());
}

void ModelZone::handle_tick() {
  ++tick_count_;
  start_stalls();
  run_exclusion_changes();
  report_new_stalls();
  report_decisions(kDecisionsPerTick);
  if (tick_count_ % kTicksPerHealthReport == 0) {
    report_silence();
  }
  if (cut_off_count_ != 0) {  // A further gateway times the answers, with its clock as the id.
    proto::GatewayRequest request;
    request.set_request_id(loop_.get_time().time_since_epoch().count());
    deliver_request(kGatewayCount, std::move(request));
  }
  for (std::uint32_t number = tick_count_ % kTicksPerHeartbeat; number < servers_.size();
       number += kTicksPerHeartbeat) {
    if (number >= cut_off_count_) {
      send_heartbeat(number);
    }
  }
  for (std::uint32_t gateway = tick_count_ % kTicksPerStallReport; gateway < kGatewayCount;
       gateway += kTicksPerStallReport) {
    report_stalls(gateway);
  }
}

void ModelZone::send_heartbeat(std::uint32_t number) {
  proto::Heartbeat heartbeat;
  heartbeat.set_max_format(to_number(kMaxFormat));
  heartbeat.set_incarnation(kIncarnation);
  heartbeat.set_clock_ns(loop_.get_time().time_since_epoch().count());
  heartbeat.set_inventory_digest(servers_[number].inventory_digest);
  heartbeat.mutable_space()->set_capacity_bytes(kCapacityBytes);
  heartbeat.mutable_space()->set_max_replica_count(kMaxReplicaCount);
  *heartbeat.mutable_stamp() = servers_[number].stamp;
  deliver(make_node_id(Role::kStorage, number), MessageType::kHeartbeat, heartbeat);
}

void ModelZone::deliver_request(std::uint32_t gateway, proto::GatewayRequest request) {
  request.set_max_format(to_number(kMaxFormat));
  deliver(make_node_id(Role::kGateway, gateway), MessageType::kGatewayRequest, request);
}

void ModelZone::report_stalls(std::uint32_t gateway) {
  proto::GatewayRequest request;
  request.set_max_format(to_number(kMaxFormat));
  if (!is_leader_backlogged_) {
    for (const auto& [volume, known] : stalled_volumes_[gateway]) {
      proto::StalledVolume& stall = *request.add_stalled_volumes();
      stall.set_volume_id(volume);
      stall.set_epoch(known.epoch);
      stall.set_stalled_ns((loop_.get_time() - known.start_time).count());
    }
  }
  deliver_request(gateway, std::move(request));
}

void ModelZone::register_server(std::uint32_t number) {
  proto::Registration registration;
  registration.set_incarnation(kIncarnation);
  registration.set_disk_id(number + 1);
  registration.set_address(fmt::format("198.18.{}.{}:7500", number / 256, number % 256));
  registration.set_rack(fmt::format("rack-{}", number / kServersPerRack));
  registration.mutable_space()->set_capacity_bytes(kCapacityBytes);
  for (const auto& [volume, status] : servers_[number].replicas) {
    *registration.add_replicas() = status;
  }
  deliver(make_node_id(Role::kStorage, number), MessageType::kRegistration, registration);
}

void ModelZone::execute_commands(std::uint32_t number, const proto::ServerCommands& commands) {
  Server& server = servers_[number];
  const auto get_status = std::bind_front(&ModelZone::update_status, this, number);
  proto::ServerReports reports;
  for (const proto::Seal& seal : commands.seals()) {
    proto::ReplicaStatus& status = get_status(seal.volume_id());
    status.set_sealed_epoch(seal.epoch());
    status.set_active_epoch(0);
    proto::SealReport& report = *reports.add_seals();
    report.set_epoch(seal.epoch());
    report.set_first_prepared_epoch(status.prepared_epoch() == 0 ? 0 : 1);
    *report.mutable_status() = status;
  }
  for (const proto::Prepare& prepare : commands.prepares()) {
    proto::ReplicaStatus& status = get_status(prepare.volume_id());
    prepare_replica(server, status, prepare.epoch(), prepare.base_index(), prepare.last_index());
    proto::PrepareReport& report = *reports.add_prepares();
    report.set_epoch(prepare.epoch());
    *report.mutable_status() = status;
  }
  for (const proto::Volume& activation : commands.activations()) {
    proto::ReplicaStatus& status = get_status(activation.spec().id());
    status.set_active_epoch(activation.epoch());
    status.set_record_revision(activation.revision());
    *reports.add_statuses() = status;
  }
  for (const VolumeId volume : commands.status_requests()) {
    *reports.add_statuses() = get_status(volume);
  }
  if (commands.has_exclusion()) {
    server.notice = commands.exclusion();
  }
  if (const Epoch epoch = commands.closed_exclusion_epoch(); epoch != 0) {
    server.is_closed = true;
    report_decisions(unreported_decisions_.size());
    reports.mutable_exclusion()->set_epoch(epoch);
    for (const auto& [volume, status] : server.replicas) {
      if (status.active_epoch() == epoch) {
        reports.mutable_exclusion()->add_activated_volume_ids(volume);
      }
    }
  }
  if (reports.ByteSizeLong() != 0) {
    reports.set_incarnation(kIncarnation);
    deliver(make_node_id(Role::kStorage, number), MessageType::kServerReports, reports);
  }
}

void ModelZone::apply_update(NodeId gateway, const proto::GatewayUpdate& update) {
  is_leader_backlogged_ = update.is_backlogged();
  if (get_number(gateway) == kGatewayCount && update.request_id() != 0) {
    const TimePoint request_time{Duration(update.request_id())};
    result_.latencies.push_back(loop_.get_time() - request_time - kReplyDelay);
  }
  for (const proto::Volume& volume : update.volumes()) {
    proto::Volume& known = volumes_[volume.spec().id()];
    if (cut_off_count_ == 0) {
      known = volume;
    } else if (known.epoch() < volume.epoch() &&
               changed_volumes_.insert(volume.spec().id()).second) {
      finish_stall(volume.spec().id(), 0ns);
      if (--uncommitted_count_ == 0) {
        result_.commit_time = loop_.get_time() - cut_time_;
        result_callback_(result_);
      }
    }
  }
}

void ModelZone::deliver(NodeId sender, MessageType type,
                        const google::protobuf::MessageLite& message) {
  handler_->handle_message(sender, type == MessageType::kHeartbeat ? Lane::kControl : Lane::kBulk,
                           type, Buffer::copy_from(to_bytes(message.SerializeAsString())));
}

bool ModelZone::is_cut_off(std::uint32_t node) const {
  return get_number(NodeId{node}) < cut_off_count_;
}

}  // namespace catena::config
