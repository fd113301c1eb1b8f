#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "base/lifetime.h"
#include "gateway/attachment.h"
#include "gateway/config_client.h"
#include "gateway/connection_keeper.h"
#include "gateway/deleted_volume_clients.h"
#include "gateway/gateway_context.h"
#include "gateway/server_monitor.h"
#include "gateway/volume_directory.h"
#include "io/event_loop.h"
#include "io/transport.h"
#include "wire/client_messages.h"
#include "wire/gateway.pb.h"
#include "wire/ownership.pb.h"
#include "wire/revocation_log.h"

namespace catena {

class FlattenStep;
class ParentReaders;
class VolumeClient;
struct SnapshotExport;

struct GatewayOptions {
  NodeId node = NodeId::kNone;  // With its shard.
  std::uint32_t shard_count = 1;
  std::string host;  // Its name, for messages.
  // The caller has given the transport their addresses.
  std::vector<NodeId> config_replicas;
  // If set, receives all valid tenant credentials at the start, and then each change.
  std::function<void(const proto::GatewayUpdate::Credentials&)> credentials_callback;
  double certificate_expiry_time = 0;                              // See GuestReport.
  std::function<std::set<std::string>()> take_refused_identities;  // Optional; see GuestReport.
};

// Routes guest I/O to the chains of its volumes. Performs no I/O except through the loop and the
// transport. Not thread-safe. No callback runs inside the call that registered it.
class Gateway final : public VolumeDirectory,
                      private TransportHandler,
                      private ConfigClient::Handler {
 public:
  // Sets itself as the transport's handler.
  Gateway(EventLoop& loop, Transport& transport, ClientStore& client_store, GatewayOptions options);
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;
  ~Gateway() override;

  void find_volume(const std::string& name, const proto::ClientIdentity& identity,
                   LookupCallback callback) override;
  void list_earlier_snapshots(const std::string& name, const proto::ClientIdentity& identity,
                              ListCallback callback) override;
  [[nodiscard]] bool needs_pinned_name(const proto::VolumeSpec& spec,
                                       const proto::ClientIdentity& identity) const override;
  void list_volumes(const std::string& tenant, ListCallback callback) override;
  [[nodiscard]] std::optional<double> find_config_time() const override {
    return config_.find_config_time();
  }
  std::unique_ptr<Attachment> attach_volume(VolumeId volume,
                                            const proto::ClientIdentity& identity) override;

  [[nodiscard]] const GatewayStatistics& get_statistics() const { return context_.statistics; }
  [[nodiscard]] bool is_format_3_enabled() const { return context_.is_format_3_enabled(); }

 private:
  struct Lookup {
    std::string name;
    proto::ClientIdentity identity;
    TimePoint deadline;
    bool accepts_plain_name = false;
  };
  using SnapshotsCallback = std::move_only_function<void(Result<std::vector<SnapshotExport>>)>;

  static std::unexpected<Error> describe_silent_chain(const std::string& name);

  void handle_message(NodeId sender, Lane lane, MessageType type, Buffer body) override;
  void handle_storage_message(NodeId sender, MessageType type, Buffer body);
  void handle_lease_revocation(NodeId sender, Buffer body);
  void handle_connection_closed(NodeId peer, Lane lane) override;
  void handle_zone_format(Format format) override;
  void handle_volume(const proto::Volume& record) override;
  void handle_credentials(const proto::GatewayUpdate::Credentials& credentials) override;
  void handle_first_volume_age(Duration age) override {
    context_.client_store.handle_first_volume_age(age);
  }
  void handle_revocations(NodeId server, const proto::RevocationExchange& message);
  void collect_activity(Duration interval, proto::GuestReport& report) override;

  [[nodiscard]] std::vector<VolumeId> list_volume_ids() const;
  [[nodiscard]] VolumeClient* find_client(VolumeId volume) const;
  [[nodiscard]] VolumeClient* find_bound_client(const std::string& name,
                                                const proto::ClientIdentity& identity) const;
  [[nodiscard]] VolumeClient* find_newest_client(const std::string& name,
                                                 const proto::ClientIdentity& identity) const;
  [[nodiscard]] VolumeClient* find_named_client(const std::string& name,
                                                const proto::ClientIdentity& identity) const;
  void look_up_volume(const Lookup& lookup, LookupCallback callback);
  void confirm_volume(VolumeClient& client, const Lookup& lookup, LookupCallback callback);
  // Both are in snapshot_lookup.cc.
  void look_up_snapshot(const std::string& name, const proto::ClientIdentity& identity,
                        TimePoint deadline, SnapshotsCallback callback);
  void find_snapshot(const std::string& name, const proto::ClientIdentity& identity,
                     TimePoint deadline, LookupCallback callback);
  VolumeClient& get_client_by_id(VolumeId volume);
  void handle_flatten_step(NodeId leader, proto::FlattenStep step);
  void check_reply_format(ReplyStatus status);
  void handle_owner_query(NodeId sender, proto::OwnerQuery query);
  void handle_handover(NodeId leader, proto::Handover handover);
  void connect_to_members();
  VolumeClient& add_client(const proto::Volume& record);
  void restore_sessions();
  void restore_deleted_session(const proto::ClientRecord& record);
  void refresh_exported_volumes();
  void apply_credentials(const proto::GatewayUpdate::Credentials& credentials);
  void start_progress_timer();
  void check_progress();
  void evict_unused_volumes();
  void erase_closed_snapshot_readers();

  std::function<void(const proto::GatewayUpdate::Credentials&)> credentials_callback_;
  std::uint64_t credentials_revision_ = 0;
  RevocationLog relayed_revocations_;
  std::string host_;
  double certificate_expiry_time_;
  std::function<std::set<std::string>()> take_refused_identities_;
  ServerMonitor monitor_;
  ConfigClient config_;
  GatewayContext context_;

  absl::flat_hash_map<VolumeId, std::unique_ptr<VolumeClient>> clients_;
  absl::flat_hash_map<std::string, absl::btree_set<VolumeId>>
      volume_ids_;  // By every name that they had.
  DeletedVolumeClients deleted_clients_;
  std::vector<VolumeId> busy_volumes_;  // Those that had an unanswered message recently.
  std::unique_ptr<ParentReaders> parents_;
  // By snapshot id, the results of recent lookups and when each was made.
  std::map<VolumeId, std::pair<TimePoint, std::unique_ptr<SnapshotExport>>> snapshot_exports_;
  // The volume and the credential of each TLS connection to a snapshot, which has no client record.
  std::vector<std::pair<VolumeId, std::weak_ptr<const std::string>>> snapshot_readers_;
  std::map<VolumeId, std::unique_ptr<FlattenStep>> flatten_steps_;
  Timer progress_timer_;
  Timer eviction_timer_;
  ConnectionKeeper connection_keeper_;
  Timer connection_timer_;
  Timer credentials_timer_;
  Timer refresh_timer_;
  Lifetime lifetime_;
};

}  // namespace catena
