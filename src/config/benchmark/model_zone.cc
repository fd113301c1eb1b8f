#include "config/benchmark/model_zone.h"

#include <algorithm>
#include <cmath>
#include <random>

#include "wire/codec.h"
#include "wire/zone_format.h"

namespace catena::config {
namespace {

constexpr std::uint32_t kGatewayCount = 120;
constexpr std::uint32_t kServersPerRack = 30;
constexpr Duration kReplyDelay = 10ms;
constexpr Duration kTickInterval = 10ms;
constexpr std::uint32_t kTicksPerHeartbeat = 25;
constexpr std::uint32_t kTicksPerStallReport = 30;
constexpr Duration kArrivalWindow = 5s;
constexpr double kZipfExponent = 0.8;
constexpr std::uint64_t kIncarnation = 1;
constexpr std::uint64_t kCapacityBytes = 1024 * kGiB;

}  // namespace

ModelZone::ModelZone(EventLoop& loop, std::uint32_t server_count)
    : loop_(loop),
      servers_(server_count),
      stalled_volumes_(kGatewayCount),
      tick_task_(loop, kTickInterval, [this] { handle_tick(); }) {}

void ModelZone::subscribe_gateways(std::uint64_t volume_count) {
  std::vector<proto::GatewayRequest> requests(kGatewayCount);
  for (VolumeId volume = 1; volume <= volume_count; ++volume) {
    requests[volume % kGatewayCount].add_subscriptions()->set_volume_id(volume);
  }
  for (std::uint32_t gateway = 0; gateway < kGatewayCount; ++gateway) {
    deliver_request(gateway, std::move(requests[gateway]));
  }
}

void ModelZone::cut_off_servers(std::uint32_t server_count, double request_rate,
                                ResumeCallback callback) {
  cut_off_count_ = server_count;
  const TimePoint now = loop_.get_time();
  double total_weight = 0;
  for (std::size_t rank = 1; rank <= volumes_.size(); ++rank) {
    total_weight += std::pow(rank, -kZipfExponent);
  }
  resume_callback_ = std::move(callback);
  for (const auto& [id, volume] : volumes_) {
    const auto lost_count = std::ranges::count_if(
        volume.members(), [&](const proto::Member& member) { return is_cut_off(member.server()); });
    std::minstd_rand random(hash_volume_id(id));
    const double rate = request_rate * std::pow(id, -kZipfExponent) / total_weight;
    const Duration delay =
        rate == 0 ? 0s : from_seconds(std::exponential_distribution(rate)(random));
    if (lost_count != 0 && delay < kArrivalWindow) {
      arrivals_.emplace_back(now + delay, id);
      resumable_count_ += lost_count < volume.members_size() ? 1 : 0;
    }
  }
  std::ranges::sort(arrivals_, std::greater());
  CATENA_CHECK(resumable_count_ != 0, "a cut of server_count={} stalls no volume that can resume",
               server_count);
}

void ModelZone::send(NodeId peer, Lane /*lane*/, MessageType type, ByteSpan header,
                     const Buffer& /*first*/, const Buffer& /*second*/) {
  loop_.start_timer(kReplyDelay, [this, peer, type, body = Buffer::copy_from(header)] {
    if (type == MessageType::kGatewayUpdate) {
      apply_update(parse_protobuf<proto::GatewayUpdate>(body).value());
    } else if (is_cut_off(std::to_underlying(peer))) {
      return;
    } else if (type == MessageType::kServerCommands) {
      execute_commands(get_number(peer), parse_protobuf<proto::ServerCommands>(body).value());
    } else if (type == MessageType::kHeartbeatReply &&
               parse_protobuf<proto::HeartbeatReply>(body).value().needs_registration()) {
      register_server(get_number(peer));
    }
  });
}

// A gateway reports a new stall at once, and the others in turns.
void ModelZone::start_stalls() {
  absl::flat_hash_map<std::uint32_t, proto::GatewayRequest> requests;
  for (; !arrivals_.empty() && arrivals_.back().first <= loop_.get_time(); arrivals_.pop_back()) {
    const auto [time, id] = arrivals_.back();
    const Epoch epoch = volumes_.at(id).epoch();
    stalled_volumes_[id % kGatewayCount][id] = {epoch, time};
    proto::StalledVolume& stall = *requests[id % kGatewayCount].add_stalled_volumes();
    stall.set_volume_id(id);
    stall.set_epoch(epoch);
  }
  for (auto& [gateway, request] : requests) {
    deliver_request(gateway, std::move(request));
  }
}

void ModelZone::handle_tick() {
  ++tick_count_;
  start_stalls();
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
  heartbeat.set_inventory_digest(servers_[number].inventory_digest);
  heartbeat.mutable_space()->set_capacity_bytes(kCapacityBytes);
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
  const auto get_status = [&](VolumeId volume) -> proto::ReplicaStatus& {
    proto::ReplicaStatus& status = server.replicas[volume];
    status.set_volume_id(volume);
    status.set_sequence(++server.sequence);
    return status;
  };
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
    if (status.prepared_epoch() == 0) {
      server.inventory_digest ^= hash_volume_id(prepare.volume_id());
    }
    if (status.prepared_epoch() == 0 && prepare.base_index() != 0) {
      status.add_gaps()->set_end(prepare.base_index() + 1);
    }
    status.set_prepared_epoch(prepare.epoch());
    status.set_commit_index(prepare.last_index() + 1);
    status.set_last_index(status.commit_index());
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
  if (reports.ByteSizeLong() != 0) {
    reports.set_incarnation(kIncarnation);
    deliver(make_node_id(Role::kStorage, number), MessageType::kServerReports, reports);
  }
}

void ModelZone::apply_update(const proto::GatewayUpdate& update) {
  is_leader_backlogged_ = update.is_backlogged();
  for (const proto::Volume& volume : update.volumes()) {
    const VolumeId id = volume.spec().id();
    auto& stalled = stalled_volumes_[id % kGatewayCount];
    if (cut_off_count_ == 0) {
      volumes_[id] = volume;
    } else if (const auto entry = stalled.find(id);
               entry != stalled.end() && entry->second.epoch < volume.epoch()) {
      stalls_.push_back(loop_.get_time() - entry->second.start_time);
      stalled.erase(entry);
      if (stalls_.size() == resumable_count_) {
        resume_callback_(stalls_);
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
