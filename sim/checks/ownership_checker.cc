#include "sim/checks/ownership_checker.h"

#include <algorithm>

namespace catena::sim {

void OwnershipChecker::start_open(ClientNumber client, Tick now) {
  if (Tick& start = clients_[client].open_start; start == 0) {
    start = now;
  }
}

void OwnershipChecker::finish_open(ClientNumber client, Tick now, bool is_version_2) {
  Client& state = clients_.at(client);
  state.is_version_2 |= is_version_2;
  if (state.open_end == 0) {
    state.open_end = now;
    state.is_outdated |= state.has_unknown_past && !state.is_version_2 &&
                         !state.may_have_handover() && has_acknowledged_write_;
  }
}

void OwnershipChecker::start_request(ClientNumber client, Tick now, bool is_write) {
  Client& state = clients_.at(client);
  state.access_start = state.access_start == 0 ? now : state.access_start;
  state.has_started_write |= is_write;
}

void OwnershipChecker::finish_request(ClientNumber client, Tick start, Tick now, bool is_write) {
  Client& state = clients_.at(client);
  if (state.access_end == 0 && state.open_end != 0 && state.open_end < start) {
    state.access_end = now;
  }
  if (!is_write) {
    return;
  }
  has_acknowledged_write_ = true;
  state.first_write_end = state.first_write_end == 0 ? now : state.first_write_end;
  for (auto& [number, other] : clients_) {
    other.is_outdated |= is_outdated_by(number, client, start);
  }
  // From here on, only a later write of another client is known to follow this one.
  if (state.handover_end != 0 && state.handover_end < start) {
    state.handover_end = 0;
    state.open_end = state.access_end = now;
    state.has_unknown_past = false;
  }
}

void OwnershipChecker::renew_client(ClientNumber client) {
  Client& state = clients_.at(client);
  state.open_end = state.access_end = state.first_write_end = 0;
  state.is_outdated = false;
}

void OwnershipChecker::start_handover(ClientNumber client) {
  Client& state = clients_[client];
  ++state.pending_handover_count;
  state.is_outdated = false;
}

void OwnershipChecker::finish_handover(ClientNumber client, Tick now) {
  Client& state = clients_.at(client);
  --state.pending_handover_count;
  state.handover_end = now;
}

void OwnershipChecker::finish_command(Tick now) {
  --pending_command_count_;
  last_command_end_ = now;
}

void OwnershipChecker::outdate_earlier_clients(Tick start) {
  for (auto& [number, state] : clients_) {
    state.is_outdated |=
        state.open_end != 0 && state.open_end < start && !state.may_have_handover();
  }
}

bool OwnershipChecker::is_outdated_by(ClientNumber client, ClientNumber writer, Tick write) const {
  const Client& state = clients_.at(client);
  const Client& writer_state = clients_.at(writer);
  if (client == writer || state.open_end == 0 || state.may_have_handover()) {
    return false;
  }
  // A session is fenced only by a newer one.
  return state.open_end < writer_state.open_start ||
         (!state.is_version_2 && state.access_end != 0 && state.access_end < write);
}

bool OwnershipChecker::is_outdated(ClientNumber client) const {
  return clients_.at(client).is_outdated;
}

bool OwnershipChecker::may_be_refused(ClientNumber client) const {
  const Client& state = clients_.at(client);
  if (pending_command_count_ > 0 || last_command_end_ > state.open_start ||
      (state.has_unknown_past && (state.is_version_2 || last_command_end_ != 0))) {
    return true;
  }
  return std::ranges::any_of(clients_, [&](const auto& entry) {
    const auto& [number, other] = entry;
    const bool has_ended_before_open = other.end != 0 && other.end < state.open_start;
    // It may have been the source of a migration.
    const bool has_ended_before_access = other.end != 0 && other.end < state.access_start &&
                                         other.first_write_end != 0 &&
                                         other.first_write_end < state.open_start;
    return number != client && other.has_started_write &&
           (state.has_unknown_past || !(has_ended_before_open || has_ended_before_access));
  });
}

}  // namespace catena::sim
