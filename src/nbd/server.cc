#include "nbd/server.h"

#include <algorithm>
#include <ranges>

#include "base/probe.h"

namespace catena::nbd {
namespace {

// A TLS handshake needs several times the memory of a local client's negotiation.
constexpr std::size_t kMaxTlsNegotiationCount = 1024;
constexpr std::size_t kMaxLocalNegotiationCount = 4096;
constexpr std::ptrdiff_t kMaxListingsPerTenant = 4;

}  // namespace

Server::Server(UringLoop& loop, VolumeDirectory& directory, MemoryBudget& memory_budget,
               FrontEndStatistics& statistics, ServerSelector select_server)
    : loop_(loop),
      directory_(directory),
      memory_budget_(memory_budget),
      statistics_(statistics),
      select_server_(std::move(select_server)),
      log_budget_(loop),
      stall_timer_(loop) {
  close_stalled_connections();
}

template <typename... Arguments>
void Server::add_negotiation(Arguments&&... arguments) {
  auto negotiation =
      std::make_unique<Negotiation>(Negotiation::Context{loop_, directory_, authenticator_, *this},
                                    std::forward<Arguments>(arguments)...);
  Negotiation* key = negotiation.get();
  negotiations_.emplace(key, std::move(negotiation));
  limit_negotiations(key->get_state().requires_tls);
}

// The oldest negotiation makes room, because refusing the newest would let idle sockets lock every
// client out.
void Server::limit_negotiations(bool requires_tls) {
  const std::size_t limit = requires_tls ? kMaxTlsNegotiationCount : kMaxLocalNegotiationCount;
  if (negotiations_.size() <= limit) {
    return;
  }
  auto candidates = negotiations_ | std::views::keys |
                    std::views::filter([requires_tls](const Negotiation* negotiation) {
                      return negotiation->get_state().requires_tls == requires_tls;
                    });
  if (std::cmp_greater(std::ranges::distance(candidates), limit)) {
    count_probe("nbd.too_many_negotiations");
    remove_negotiation(std::ranges::min(candidates, {}, &Negotiation::get_start_time));
  }
}

void Server::add_connection(FileDescriptor socket, bool requires_tls,
                            proto::ClientIdentity identity) {
  add_negotiation(std::move(socket),
                  ClientState{.requires_tls = requires_tls, .identity = std::move(identity)});
}

bool Server::is_revoked(const ClientState& state) const {
  return state.principal && authenticator_.is_revoked(*state.principal);
}

void Server::set_credentials(const proto::GatewayUpdate::Credentials& credentials) {
  authenticator_.set_credentials(credentials);
  absl::erase_if(negotiations_,
                 [this](const auto& entry) { return is_revoked(entry.second->get_state()); });
  std::vector<Connection*> revoked;
  for (const auto& [volume, connections] : connections_) {
    for (const auto& connection : connections) {
      if (is_revoked(connection->get_state())) {
        revoked.push_back(connection.get());
      }
    }
  }
  for (Connection* connection : revoked) {
    count_probe("nbd.connection_revoked");
    remove_connection(connection);
  }
}

bool Server::is_export_local(const std::string& name) const {
  return &select_server_(name) == this;
}

bool Server::has_connection_capacity(const proto::VolumeSpec& volume) const {
  return memory_budget_.has_connection_capacity(volume.id(), volume.tenant());
}

bool Server::has_listing_capacity(const Negotiation& negotiation) const {
  const std::string tenant = negotiation.get_tenant();
  return std::ranges::count_if(negotiations_, [&tenant](const auto& entry) {
           return entry.first->is_listing() && entry.first->get_tenant() == tenant;
         }) < kMaxListingsPerTenant;
}

void Server::close_stalled_connections() {
  std::vector<Connection*> stalled;
  std::vector<Connection*> dead;
  for (const auto& [volume, connections] : connections_) {
    for (const auto& connection : connections) {
      if (connection->check_stalled()) {
        stalled.push_back(connection.get());
      } else if (connection->has_dead_client_host()) {
        dead.push_back(connection.get());
      }
    }
  }
  for (Connection* connection : dead) {
    remove_connection(connection);
  }
  for (Connection* connection : stalled) {
    report_stalled_client(connection->get_volume_id(), statistics_);
    remove_connection(connection);
  }
  for (const VolumeId volume : connections_ | std::views::keys) {
    start_waiting_connections(volume);
  }
  stall_timer_.start(StalledClientDetector::kCheckInterval,
                     [this] { close_stalled_connections(); });
}

void Server::transfer_negotiation(Negotiation* negotiation, DetachedStream stream,
                                  ClientState state, ExportRequest request) {
  remove_negotiation(negotiation);
  Server& target = select_server_(request.name);
  target.loop_.post([&target, stream = std::move(stream), state = std::move(state),
                     request = std::move(request)]() mutable {
    if (!target.is_revoked(state)) {
      target.add_negotiation(std::move(stream), std::move(state), std::move(request));
    }
  });
}

void Server::start_transmission(Negotiation* negotiation, DetachedStream stream, ClientState state,
                                const proto::VolumeSpec& volume) {
  remove_negotiation(negotiation);
  Connection::Handler& handler = *this;
  ConnectionList& connections = connections_[volume.id()];
  connections.push_back(std::make_unique<Connection>(loop_, std::move(stream), std::move(state),
                                                     volume, memory_budget_, statistics_, handler));
  for (const auto& connection : connections) {
    connection->mark_backlog(*connections.back());
  }
  ++statistics_.connection_count;
  start_waiting_connections(connections.back()->get_volume_id());
}

void Server::remove_negotiation(Negotiation* negotiation) { negotiations_.erase(negotiation); }

// A client may have left unread writes and NBD_CMD_DISC in its socket. They decide what the next
// client reads and which session its own next connection gets, so each waits for that much.
void Server::start_waiting_connections(VolumeId volume) {
  const ConnectionList& connections = connections_.at(volume);
  for (auto position = connections.begin(); position != connections.end(); ++position) {
    Connection& connection = **position;
    if (connection.has_started()) {
      continue;
    }
    const auto has_earlier = [&](bool (Connection::*predicate)(const Connection&)) {
      return std::any_of(connections.begin(), position,
                         [&](const auto& earlier) { return ((*earlier).*predicate)(connection); });
    };
    if (!connection.was_attached() && !has_earlier(&Connection::may_pass_session_to)) {
      connection.attach(directory_.attach_volume(volume, connection.get_state().identity));
    }
    if (connection.was_attached() && !has_earlier(&Connection::must_precede)) {
      connection.start();
    } else {
      count_probe("nbd.wait_for_previous_connection");
    }
  }
}

void Server::remove_connection(Connection* connection) {
  const VolumeId volume = connection->get_volume_id();
  ConnectionList& connections = connections_.at(volume);
  connections.erase(std::ranges::find(connections, connection, &std::unique_ptr<Connection>::get));
  --statistics_.connection_count;
  if (connections.empty()) {
    connections_.erase(volume);
  } else {
    start_waiting_connections(volume);
  }
}

}  // namespace catena::nbd
