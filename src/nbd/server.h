#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "front_end/log_budget.h"
#include "gateway/volume_directory.h"
#include "nbd/authenticator.h"
#include "nbd/connection.h"
#include "nbd/negotiation.h"

namespace catena::nbd {

// The NBD connections of one thread.
class Server final : private Negotiation::Handler, private Connection::Handler {
 public:
  // Returns the server, possibly on another thread, whose directory holds the named export.
  using ServerSelector = std::function<Server&(const std::string& export_name)>;

  Server(UringLoop& loop, VolumeDirectory& directory, MemoryBudget& memory_budget,
         FrontEndStatistics& statistics, ServerSelector select_server);

  // Must succeed before a connection that requires TLS is added.
  Status initialize_tls(const CertificateFiles& files) {
    return authenticator_.initialize_tls(files);
  }
  // Closes the connections of credentials that are no longer included.
  void set_credentials(const proto::GatewayUpdate::Credentials& credentials);
  [[nodiscard]] std::set<std::string> take_refused_identities() {
    return authenticator_.take_refused_identities();
  }
  // A client without TLS may open every volume.
  void add_connection(FileDescriptor socket, bool requires_tls, proto::ClientIdentity identity);

 private:
  using ConnectionList = std::vector<std::unique_ptr<Connection>>;

  [[nodiscard]] bool is_export_local(const std::string& name) const override;
  [[nodiscard]] bool has_connection_capacity(const proto::VolumeSpec& volume) const override;
  [[nodiscard]] bool has_listing_capacity(const Negotiation& negotiation) const override;
  void transfer_negotiation(Negotiation* negotiation, DetachedStream stream, ClientState state,
                            ExportRequest request) override;
  void start_transmission(Negotiation* negotiation, DetachedStream stream, ClientState state,
                          const proto::VolumeSpec& volume) override;
  void remove_negotiation(Negotiation* negotiation) override;
  void start_waiting_connections(VolumeId volume) override;
  const ConnectionList& get_connections(VolumeId volume) override {
    return connections_.at(volume);
  }
  bool has_log_budget() override { return log_budget_.try_consume(); }
  void remove_connection(Connection* connection) override;

  template <typename... Arguments>
  void add_negotiation(Arguments&&... arguments);
  void limit_negotiations(bool requires_tls);
  void close_stalled_connections();
  [[nodiscard]] bool is_revoked(const ClientState& state) const;

  UringLoop& loop_;
  VolumeDirectory& directory_;
  MemoryBudget& memory_budget_;
  FrontEndStatistics& statistics_;
  ServerSelector select_server_;
  Authenticator authenticator_;
  absl::flat_hash_map<Negotiation*, std::unique_ptr<Negotiation>> negotiations_;
  absl::flat_hash_map<VolumeId, ConnectionList> connections_;  // Oldest first.
  LogBudget log_budget_;
  Timer stall_timer_;
};

}  // namespace catena::nbd
