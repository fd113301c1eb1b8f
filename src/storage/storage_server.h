#pragma once

#include <memory>

#include "storage/config_link.h"
#include "storage/replica_table.h"
#include "storage/revocation_relay.h"
#include "storage/storage_options.h"

namespace catena {

// A storage server without its process: it performs I/O only through its arguments, which must
// outlive it. It starts at once. After a store failure it serves nothing and reports the failure.
class StorageServer final : private TransportHandler,
                            private StoreListener,
                            private ConfigLink::Listener {
 public:
  // `store` is null if it could not be opened.
  StorageServer(EventLoop& loop, Transport& transport, Store* store, StorageOptions options);
  StorageServer(const StorageServer&) = delete;
  StorageServer& operator=(const StorageServer&) = delete;
  ~StorageServer() override;

  // Asks the config leader to take this server out of its chains. Runs `on_stopped` when that is
  // done, or cannot be done within a few seconds.
  void request_stop(Callback on_stopped);

  // Returns what the next heartbeat would say about the server.
  [[nodiscard]] proto::Heartbeat get_status();
  [[nodiscard]] ChainMetrics get_metrics() const;
  // Returns the memory of the waiting requests.
  [[nodiscard]] std::uint64_t get_request_bytes() const {
    return replicas_ ? replicas_->get_context().request_memory.get_used_bytes() : 0;
  }
  [[nodiscard]] bool is_format_3_enabled() const {
    return replicas_ && replicas_->get_context().is_format_3_enabled();
  }

 private:
  void handle_message(NodeId sender, Lane lane, MessageType type, Buffer body) override;
  void handle_connection_closed(NodeId peer, Lane lane) override;

  void handle_store_failure(const Error& error) override;
  void handle_map_damage(VolumeId volume, LogIndex layer_version, Interval range) override;
  void handle_readable_blocks(VolumeId volume) override {
    if (Replica* replica = replicas_ ? replicas_->find_replica(volume) : nullptr) {
      replica->handle_readable_blocks();
    }
  }
  void handle_space_released() override {}

  void fill_heartbeat(proto::Heartbeat& heartbeat) override;
  void register_server() override { send_registration(false); }
  void handle_stop_permission() override { may_stop_ = true; }

  void handle_config_message(NodeId sender, MessageType type, const Buffer& body);
  void send_registration(bool include_activations);
  void confirm_and_stop();
  void stop_when_idle(TimePoint deadline);

  EventLoop& loop_;
  Transport& transport_;
  Store* store_;
  StorageOptions options_;
  RevocationRelay revocation_relay_{transport_};
  ConfigLink config_link_;
  std::unique_ptr<ReplicaTable> replicas_;  // Null if the store has failed.

  Callback on_stopped_;  // Set once a stop was requested.
  bool may_stop_ = false;
  Timer stop_timer_;
  Lifetime stop_lifetime_;
};

}  // namespace catena
