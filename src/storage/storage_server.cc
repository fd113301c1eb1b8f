#include "storage/storage_server.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "base/version.h"
#include "storage/dispatch.h"
#include "wire/codec.h"

namespace catena {
namespace {

constexpr Duration kStopTimeout = 5s;
constexpr Duration kConfirmationTimeout = 1s;
constexpr Duration kStopPollInterval = 20ms;

}  // namespace

StorageServer::StorageServer(EventLoop& loop, Transport& transport, Store* store,
                             StorageOptions options)
    : loop_(loop),
      transport_(transport),
      store_(store),
      options_(std::move(options)),
      config_link_(loop, transport, options_, *this),
      stop_timer_(loop) {
  transport_.set_handler(this);
  if (store_ == nullptr) {
    return;
  }
  store_->set_listener(this);
  replicas_ = std::make_unique<ReplicaTable>(loop, transport, *store_, options_, config_link_);
  if (const Status status = replicas_->load(); !status) {
    handle_store_failure(status.error());
  }
}

StorageServer::~StorageServer() { transport_.set_handler(nullptr); }

void StorageServer::request_stop(Callback on_stopped) {
  if (on_stopped_) {
    return;
  }
  on_stopped_ = std::move(on_stopped);
  config_link_.send_heartbeat();
  stop_when_idle(loop_.get_time() + kStopTimeout);
}

proto::Heartbeat StorageServer::get_status() {
  proto::Heartbeat heartbeat;
  fill_heartbeat(heartbeat);
  return heartbeat;
}

ChainMetrics StorageServer::get_metrics() const {
  return replicas_ ? replicas_->get_context().metrics : ChainMetrics{};
}

void StorageServer::handle_message(NodeId sender, Lane lane, MessageType type, Buffer body) {
  if (get_role(sender) == Role::kGateway && lane == Lane::kData) {
    revocation_relay_.handle_gateway_message(sender, type, body);
  }
  if (get_role(sender) == Role::kConfig) {
    handle_config_message(sender, type, body);
  } else if (replicas_) {
    dispatch_message(*replicas_, sender, lane, type, std::move(body));
  }
}

void StorageServer::handle_connection_closed(NodeId peer, Lane lane) {
  config_link_.handle_connection_closed(peer, lane);
  if (lane == Lane::kData) {
    revocation_relay_.handle_connection_closed(peer);
  }
  if (replicas_) {
    replicas_->handle_connection_closed(peer, lane);
  }
}

void StorageServer::handle_store_failure(const Error& error) {
  count_probe("storage.store_failed");
  spdlog::error("the store has failed, and serves nothing until a restart: {}", error.message);
  replicas_.reset();
  config_link_.send_heartbeat();
}

void StorageServer::handle_map_damage(VolumeId volume, LogIndex layer_version, Interval range) {
  count_probe("chain.map_damaged");
  if (Replica* replica = replicas_ ? replicas_->find_replica(volume) : nullptr) {
    replica->handle_damage(layer_version, {range});
  }
}

void StorageServer::fill_heartbeat(proto::Heartbeat& heartbeat) {
  heartbeat.set_is_stopping(static_cast<bool>(on_stopped_));
  heartbeat.set_max_format(to_number(kMaxFormat));
  heartbeat.set_is_disk_failed(!replicas_);
  heartbeat.set_revocation_revision(revocation_relay_.get_revision());
  if (replicas_) {
    replicas_->fill_heartbeat(heartbeat);
  }
}

void StorageServer::handle_config_message(NodeId sender, MessageType type, const Buffer& body) {
  if (type == MessageType::kHeartbeatReply) {
    if (const auto reply = parse_protobuf<proto::HeartbeatReply>(body)) {
      config_link_.handle_heartbeat_reply(sender, *reply);
      revocation_relay_.add_revocations(reply->revocations());
      if (replicas_ && reply->is_leader()) {
        replicas_->raise_zone_format(to_format(reply->zone_format()));
        replicas_->store_revocations(reply->revocations());
        if (reply->has_stamp_offer()) {
          replicas_->handle_stamp_offer(reply->term(), reply->stamp_offer());
        }
        replicas_->get_context().ledger.set_space_expected(reply->is_space_expected());
        replicas_->get_context().ungranted_bandwidth =
            std::max(reply->ungranted_bandwidth(), kMinUngrantedBandwidth);
        replicas_->get_peer_monitor().set_policy(reply->health_policy());
      }
    }
  } else if (type == MessageType::kHealthPolicy) {
    if (const auto poll = parse_protobuf<proto::HealthPolicy>(body); poll && poll->term() != 0) {
      config_link_.observe_leader(sender, poll->term());
    }
    config_link_.send_heartbeat();
  } else if (type == MessageType::kPing) {
    transport_.send(sender, Lane::kBulk, MessageType::kPong, {});
  } else if (type == MessageType::kRegistrationReply) {
    if (const auto reply = parse_protobuf<proto::RegistrationReply>(body)) {
      config_link_.handle_registration_reply(*reply);
    }
  } else if (type == MessageType::kSnapshotRequest) {
    if (auto request = parse_protobuf<proto::SnapshotRequest>(body); request && replicas_) {
      replicas_->handle_snapshot_request(sender, std::move(*request));
    }
  } else if (type == MessageType::kServerCommands) {
    const auto commands = parse_protobuf<proto::ServerCommands>(body);
    if (!commands || commands->incarnation() != config_link_.get_incarnation()) {
      return;
    }
    // A leader that rebuilds a lost config store has a term below the one on this disk.
    if (commands->request_activations()) {
      send_registration(true);
    }
    if (replicas_) {
      replicas_->handle_commands(sender, *commands);
    }
  }
}

void StorageServer::send_registration(bool include_activations) {
  proto::Registration registration;
  registration.set_incarnation(config_link_.get_incarnation());
  registration.set_disk_id(store_ == nullptr ? 0 : store_->get_disk_id());
  registration.set_address(options_.address);
  registration.set_row(options_.row);
  registration.set_rack(options_.rack);
  registration.set_host(options_.host);
  registration.set_device(options_.device);
  registration.set_version(kVersion);
  registration.set_is_for_rebuild(include_activations);
  if (include_activations) {
    revocation_relay_.get_log().copy_after(0, *registration.mutable_revocations());
    if (!revocation_relay_.get_log().is_complete_after(0)) {
      registration.set_forgotten_revocation_revision(registration.revocations(0).revision());
    }
  }
  if (replicas_) {
    replicas_->send_registration(std::move(registration), include_activations);
  } else {
    config_link_.send_to_leader(MessageType::kRegistration, registration);
  }
}

// After the confirmation, a restart tells damage to the last log group from a torn write.
void StorageServer::confirm_and_stop() {
  const auto stop = [this] {
    stop_lifetime_.reset();
    stop_timer_.cancel();
    on_stopped_();
  };
  stop_timer_.start(replicas_ ? kConfirmationTimeout : 0s, stop);
  if (replicas_) {
    store_->confirm_mutations(stop_lifetime_.guard(stop));
  }
}

void StorageServer::stop_when_idle(TimePoint deadline) {
  stop_timer_.start(kStopPollInterval, [this, deadline] {
    if (may_stop_ || !replicas_ || !replicas_->has_active_replica() || !config_link_.has_leader() ||
        loop_.get_time() >= deadline) {
      confirm_and_stop();
    } else {
      stop_when_idle(deadline);
    }
  });
}

}  // namespace catena
