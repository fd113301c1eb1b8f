#pragma once

#include <cstdint>
#include <map>

#include "sim/checks/history.h"

namespace catena::sim {

using ClientNumber = std::uint32_t;  // Of one run of a guest's program.

// Decides who must not write and who must not be refused, only from what the guests and the
// operator observe. An event takes effect at some time between its start and its end, so a client
// may be in neither class.
class OwnershipChecker {
 public:
  // The client may have the same number as before, because the gateway may or may not end it.
  void start_open(ClientNumber client, Tick now);
  // A client `is_version_2` if its gateway has not seen the format gate open.
  void finish_open(ClientNumber client, Tick now, bool is_version_2);
  void mark_unknown_past(ClientNumber client) { clients_[client].has_unknown_past = true; }
  void start_request(ClientNumber client, Tick now, bool is_write);
  // `start` is the tick of a read or write that has succeeded.
  void finish_request(ClientNumber client, Tick start, Tick now, bool is_write);
  // The client's process has exited.
  void end_client(ClientNumber client, Tick now) { clients_[client].end = now; }
  // The client has sent NBD_CMD_DISC, so its next connection may be a new client.
  void renew_client(ClientNumber client);

  // Between these calls `volume handover` may choose the client. A failed command never finishes.
  void start_handover(ClientNumber client);
  void finish_handover(ClientNumber client, Tick now);
  // The same for `volume attach` or `volume handover`, whomever they choose.
  void start_command() { ++pending_command_count_; }
  void finish_command(Tick now);
  // `volume attach` has started at `start` and succeeded, and the owner was on another gateway.
  void outdate_earlier_clients(Tick start);

  // Returns whether the success of `write`, by `writer`, proves `client` outdated.
  [[nodiscard]] bool is_outdated_by(ClientNumber client, ClientNumber writer, Tick write) const;
  // Returns whether no write that the client starts now may take effect.
  [[nodiscard]] bool is_outdated(ClientNumber client) const;
  // Returns whether another client or the operator can explain that a write of `client` is refused.
  [[nodiscard]] bool may_be_refused(ClientNumber client) const;

 private:
  // Each tick is 0 until its event.
  struct Client {
    Tick open_start = 0;
    Tick open_end = 0;
    Tick access_start = 0;
    Tick access_end = 0;
    Tick first_write_end = 0;
    Tick end = 0;
    Tick handover_end = 0;  // 0 again once the client has used the handover.
    int pending_handover_count = 0;
    bool has_started_write = false;
    bool has_unknown_past = false;
    bool is_version_2 = false;
    bool is_outdated = false;

    [[nodiscard]] bool may_have_handover() const {
      return pending_handover_count > 0 || handover_end != 0;
    }
  };

  std::map<ClientNumber, Client> clients_;
  int pending_command_count_ = 0;
  Tick last_command_end_ = 0;
  bool has_acknowledged_write_ = false;
};

}  // namespace catena::sim
