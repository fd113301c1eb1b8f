#include "gateway/gateway.h"

#include <algorithm>

#include "base/block.h"
#include "base/probe.h"
#include "gateway/volume_attachment.h"
#include "gateway/volume_client.h"
#include "wire/codec.h"

namespace catena {
namespace {

constexpr Duration kProgressInterval = 50ms;
constexpr Duration kConfigTimeout = 10s;
// Even a cached name is looked up, because its volume may just have been resized or replaced.
constexpr Duration kCachedLookupTimeout = 200ms;
constexpr Duration kEvictionInterval = 1min;
constexpr Duration kCacheLifetime = 1h;

Buffer allocate_zeroes() {
  Buffer zeroes = Buffer::allocate(kMaxTransferBlockCount * kBlockSize);
  std::ranges::fill(zeroes.get_bytes(), std::byte{0});
  return zeroes;
}

}  // namespace

Gateway::Gateway(EventLoop& loop, Transport& transport, GatewayOptions options)
    : credentials_callback_(std::move(options.credentials_callback)),
      monitor_(loop, transport),
      context_{loop, transport, monitor_, options.node, allocate_zeroes()},
      config_(loop, transport, std::move(options.config_replicas), *this),
      progress_timer_(loop),
      eviction_timer_(loop) {
  transport.set_handler(this);
  evict_unused_volumes();
}

Gateway::~Gateway() = default;

void Gateway::find_volume(const std::string& name, LookupCallback callback) {
  const auto find_cached_client = [this, name]() -> const VolumeClient* {
    const auto entry = volume_ids_.find(name);
    const VolumeClient* client = entry == volume_ids_.end() ? nullptr : find_client(entry->second);
    return client == nullptr || client->is_deleted() ? nullptr : client;
  };
  const Duration timeout = find_cached_client() != nullptr ? kCachedLookupTimeout : kConfigTimeout;
  config_.look_up_volume(
      name, timeout, [find_cached_client, callback = std::move(callback)](Status status) mutable {
        const VolumeClient* client = find_cached_client();
        if (client != nullptr && (status || status.error().code == ErrorCode::kUnavailable)) {
          callback(client->get_spec());
        } else if (status) {
          callback(make_error(ErrorCode::kNotFound, "volume is deleted"));
        } else {
          callback(std::unexpected(std::move(status.error())));
        }
      });
}

void Gateway::list_volumes(const std::string& tenant, ListCallback callback) {
  config_.list_volumes(tenant, kConfigTimeout, std::move(callback));
}

std::unique_ptr<Attachment> Gateway::attach_volume(VolumeId volume) {
  VolumeClient* client = find_client(volume);
  if (client == nullptr || client->is_deleted()) {
    return nullptr;
  }
  return std::make_unique<VolumeAttachment>(context_.loop, *client);
}

VolumeClient* Gateway::find_client(VolumeId volume) const {
  const auto entry = clients_.find(volume);
  return entry == clients_.end() ? nullptr : entry->second.get();
}

void Gateway::handle_message(NodeId sender, Lane /*lane*/, MessageType type, Buffer body) {
  if (get_role(sender) == Role::kStorage) {
    monitor_.handle_message(sender);
    handle_storage_message(sender, type, std::move(body));
  } else if (get_role(sender) == Role::kConfig && type == MessageType::kGatewayUpdate) {
    if (const auto update = parse_protobuf<proto::GatewayUpdate>(body)) {
      if (NodeId{update->leader()} == sender) {
        context_.is_plain_retry_enabled = update->is_plain_retry_enabled();
      }
      config_.handle_update(sender, *update);
    }
  }
}

void Gateway::handle_storage_message(NodeId sender, MessageType type, Buffer body) {
  if (type == MessageType::kWriteReply) {
    const auto reply = body.take_value<WriteReply>();
    if (VolumeClient* client = reply ? find_client(reply->volume) : nullptr) {
      client->handle_write_reply(*reply);
    }
  } else if (type == MessageType::kReadReply) {
    const auto reply = body.take_value<ReadReply>();
    if (VolumeClient* client = reply ? find_client(reply->volume) : nullptr) {
      client->handle_read_reply(sender, *reply, std::move(body));
    }
  } else if (type == MessageType::kChainUpdate) {
    const auto record = parse_protobuf<proto::Volume>(body);
    if (record && clients_.contains(record->spec().id())) {
      count_probe("gateway.chain_update_from_server");
      handle_volume(*record);
    }
  }
}

void Gateway::handle_connection_closed(NodeId peer, Lane lane) {
  if (get_role(peer) == Role::kConfig) {
    config_.handle_connection_closed(peer);
  } else if (lane == Lane::kData && monitor_.handle_connection_closed(peer)) {
    for (const VolumeId volume : busy_volumes_) {
      clients_.at(volume)->handle_connection_closed(peer);
    }
  }
}

void Gateway::handle_volume(const proto::Volume& record) {
  if (record.members_size() > kMaxChainLength) {
    return;
  }
  if (VolumeClient* client = find_client(record.spec().id())) {
    client->update_record(record);
  } else if (!record.is_deleted()) {
    add_client(record);
  }
}

void Gateway::add_client(const proto::Volume& record) {
  const VolumeId volume = record.spec().id();
  clients_[volume] = std::make_unique<VolumeClient>(context_, config_, record, [this, volume] {
    busy_volumes_.push_back(volume);
    start_progress_timer();
  });
  VolumeId& newest_volume = volume_ids_[record.spec().name()];
  newest_volume = std::max(newest_volume, volume);
  config_.subscribe(volume, record.revision());
}

void Gateway::handle_credentials(const proto::GatewayUpdate::Credentials& credentials) {
  if (credentials_callback_) {
    credentials_callback_(credentials);
  }
}

void Gateway::start_progress_timer() {
  if (!progress_timer_.is_running() && !busy_volumes_.empty()) {
    progress_timer_.start(kProgressInterval, [this] { check_progress(); });
  }
}

void Gateway::check_progress() {
  const TimePoint now = context_.loop.get_time();
  std::erase_if(busy_volumes_,
                [&](VolumeId volume) { return !clients_.at(volume)->check_progress(now); });
  start_progress_timer();
}

void Gateway::evict_unused_volumes() {
  const TimePoint now = context_.loop.get_time();
  absl::erase_if(clients_, [&](const auto& entry) {
    const auto& [volume, client] = entry;
    if (client->get_unused_since() > now - (client->is_deleted() ? 0ns : kCacheLifetime)) {
      return false;
    }
    const auto name_entry = volume_ids_.find(client->get_spec().name());
    if (name_entry != volume_ids_.end() && name_entry->second == volume) {
      volume_ids_.erase(name_entry);
    }
    config_.unsubscribe(volume);
    return true;
  });
  eviction_timer_.start(kEvictionInterval, [this] { evict_unused_volumes(); });
}

}  // namespace catena
