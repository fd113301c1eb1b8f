#include "recovery/space_problems.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "base/units.h"
#include "recovery/slot_reserve.h"
#include "recovery/space_outlook.h"

namespace catena::recovery {
namespace {

// Returns the capacity of the third largest server, which limits the data of one volume.
std::uint64_t get_volume_capacity(const Zone& zone) {
  std::vector<std::uint64_t> capacities(kCopyCount);
  for (const Server& server : zone.get_servers()) {
    if (!server.view.is_lost && !server.view.is_draining) {
      capacities.push_back(server.view.capacity_bytes);
    }
  }
  std::ranges::nth_element(capacities, capacities.begin() + kCopyCount - 1, std::greater());
  return capacities[kCopyCount - 1];
}

std::optional<Advice> find_size_problem(const Volume& volume, std::uint64_t capacity_bytes) {
  if (capacity_bytes == 0 ||
      volume.used_bytes * 100 <= capacity_bytes * (100 - kNewCopyFloorPercent)) {
    return std::nullopt;
  }
  return Advice{
      volume.id,
      fmt::format("no server can hold the volume: it uses {} of its {}, and a copy may fill {}% of "
                  "a server's {}; trim it, or add three larger servers",
                  format_size(volume.used_bytes), format_size(volume.size_bytes),
                  100 - kNewCopyFloorPercent, format_size(capacity_bytes)),
      "catena server add"};
}

Advice describe_full_server(const Zone& zone, const Server& server) {
  const std::uint64_t free_bytes =
      subtract_saturating(server.view.capacity_bytes, server.view.used_bytes);
  const std::string state =
      free_bytes == 0
          ? fmt::format("{} is full, so its volumes' writes to new blocks {}", server.view.id,
                        server.is_space_expected ? "wait" : "fail")
          : fmt::format("{} is nearly full, with {} free", server.view.id, format_size(free_bytes));
  if (zone.settings.is_paused) {
    return {.reason = state + "; recovery is paused", .command = "catena recovery resume"};
  }
  const auto move_count = std::ranges::count_if(server.volumes, [&](VolumeId id) {
    return zone.find_volume(id)->find_replica(server.index)->move.has_value();
  });
  if (move_count > 0) {
    return {.reason = fmt::format("{}; moving {} of its replicas", state, move_count)};
  }
  if (count_leaving_bytes(zone, server) > 0) {
    return {.reason =
                state + "; its temporary members are deleted once their volumes have two copies"};
  }
  if (server.is_space_expected) {
    return {.reason = state + "; looking for another server for one of its replicas"};
  }
  return {.reason = state + "; no other available server has space for any of its replicas",
          .command = "catena server add"};
}

}  // namespace

std::optional<Advice> find_space_problem(const Zone& zone, const Volume& volume) {
  std::optional<Advice> advice = find_size_problem(volume, get_volume_capacity(zone));
  std::vector<const Server*> full_servers;
  for (const Replica& replica : volume.replicas) {
    if (replica.is_member() && zone.get_server(replica.server).is_full()) {
      full_servers.push_back(&zone.get_server(replica.server));
    }
  }
  for (const Server* server : full_servers) {
    const Advice server_advice = describe_full_server(zone, *server);
    if (!advice) {
      advice = Advice{.volume_id = volume.id};
    }
    advice->reason += (advice->reason.empty() ? "" : ". ") + server_advice.reason;
    if (advice->command.empty()) {
      advice->command = server_advice.command;
    }
  }
  return advice;
}

std::vector<Advice> list_space_problems(const Zone& zone, std::size_t max_count) {
  const std::uint64_t capacity_bytes = get_volume_capacity(zone);
  std::vector<Advice> problems;
  std::vector<const Server*> full_servers;
  for (const Server& server : zone.get_servers()) {
    if (server.is_full()) {
      full_servers.push_back(&server);
    }
  }
  std::ranges::stable_sort(full_servers, {}, [](const Server* server) {
    return subtract_saturating(server->view.capacity_bytes, server->view.used_bytes);
  });
  full_servers.resize(std::min(full_servers.size(), max_count));
  absl::btree_set<VolumeId> ids;
  for (const Server* server : full_servers) {
    ids.insert(server->volumes.begin(), server->volumes.end());
  }
  for (const VolumeId id : ids) {
    if (std::optional<Advice> advice = find_size_problem(*zone.find_volume(id), capacity_bytes)) {
      problems.push_back(*std::move(advice));
    }
  }
  for (const Server* server : full_servers) {
    problems.push_back(describe_full_server(zone, *server));
  }
  for (const Server& server : zone.get_servers()) {
    if (server.is_up() && !server.has_slots(kReservedSlotCount + 1, false)) {
      problems.push_back(
          {.reason = fmt::format("{} has used {} of its {} replica slots, so it takes no snapshot "
                                 "and {} new volumes; delete some, or add a server",
                                 server.view.id, server.view.used_slot_count,
                                 server.view.slot_count, server.has_slots(1, false) ? "few" : "no"),
           .command = "catena server add"});
    }
  }
  problems.resize(std::min(problems.size(), max_count));
  return problems;
}

}  // namespace catena::recovery
