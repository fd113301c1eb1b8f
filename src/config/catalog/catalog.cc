#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "config/catalog/host_groups.h"
#include "config/catalog/incomplete_volumes.h"
#include "config/catalog/volume_ids.h"
#include "config/catalog/zone.h"
#include "config/chains/volume_prefetch.h"
#include "wire/codec.h"
#include "wire/server_set.h"

namespace catena::config {
namespace {

// Commands to a server that has not accepted this much are dropped, and repeated later.
constexpr std::size_t kMaxQueuedCommandBytes = 4 * kMiB;

template <typename Field>
const typename Field::value_type* find_by_server(const Field& field, NodeId server) {
  const auto element = std::find_if(field.begin(), field.end(), [&](const auto& candidate) {
    return NodeId{candidate.server()} == server;
  });
  return element == field.end() ? nullptr : &*element;
}

ServerList list_named_servers(const VolumeState& volume) {
  ServerList servers;
  const auto add_server = [&](NodeId server) {
    if (std::ranges::count(servers, server) == 0) {
      servers.push_back(server);
    }
  };
  const auto add_servers = [&](const auto& field) {
    for (const auto& element : field) {
      add_server(NodeId{element.server()});
    }
  };
  add_servers(volume.record.volume().members());
  add_servers(volume.record.volume().retained());
  add_servers(volume.record.volume().delete_orders());
  for (const ReplicaState& replica : volume.replicas) {
    add_server(replica.server);
  }
  if (volume.change) {
    for (const PlannedMember& member : volume.change->members) {
      add_server(member.server);
    }
  }
  return servers;
}

void load_volumes(Zone& zone) {
  std::vector<VolumeId> ids;
  for (const auto& [id, record] : zone.committed.get_volumes()) {
    ids.push_back(id);
  }
  std::ranges::sort(ids);
  zone.volumes.reserve(ids.size());
  for (const VolumeId id : ids) {
    const proto::VolumeRecord& committed = *zone.committed.find_volume(id);
    VolumeState& volume = zone.add_volume(
        id, committed.volume().is_deleted() ? VolumePhase::kDeleting : VolumePhase::kSettled);
    volume.record = committed;
    const proto::Volume& record = volume.record.volume();
    volume.committed_revision = record.revision();
    zone.earliest_unix_time =
        std::min(zone.earliest_unix_time, record.spec().name_history().first_use_time());
    zone.index_volume(volume);
    zone.scheduler.update_volume(record);
    if (!record.is_deleted()) {
      zone.list_volume(volume);
    } else if (!volume.record.last_members().empty()) {
      zone.reserved_names[record.spec().name()] = {.volume = id};
    }
    if (record.is_deleted() || record.epoch() == 0) {
      zone.queue.push(volume);
    }
  }
}

}  // namespace

Zone::Zone(const ReplicaContext& context, Committer::Listener commit_listener,
           VolumeQueue::Handler volume_handler)
    : ReplicaContext(context),
      term(committed.get_cluster().term() + 1),
      start_time(loop.get_time()),
      failure_timeout(options.failure_timeout),
      committer(loop, store, committed.get_cluster(), std::move(commit_listener)),
      scheduler(get_settings(), term,
                term == 1 ? start_time : start_time + kGrantAuthorityDuration),
      queue(
          loop, [this](VolumeId id) { return find_volume(id); },
          make_prefetcher(*this, PrefetchPurpose::kEvaluation), std::move(volume_handler)),
      send_task_(loop, [this] { send_commands(); }) {
  committer.get_cluster().set_term(term);
  for (const auto& [id, record] : committed.get_servers()) {
    ServerState& server = get_server(id);
    server.record = record;
    if (record.mode() != proto::ServerRecord::REMOVED) {
      server.liveness = Liveness::kUnknown;
    }
  }
  assign_host_groups(servers);
  for (const auto& [id, server] : servers) {
    publish_server(server);
  }
  tenants = load_tenants(committed);
  load_volumes(*this);
}

ServerState& Zone::get_server(NodeId id) {
  ServerState*& server = server_index_[id];
  if (server == nullptr) {
    server = &servers[id];
    server->id = id;
    server->record.set_id(std::to_underlying(id));
    server->liveness_time = get_time();
  }
  return *server;
}

VolumeState* Zone::find_volume(VolumeId id) {
  const auto entry = volumes.find(id);
  return entry == volumes.end() ? nullptr : entry->second.get();
}

VolumeState& Zone::add_volume(VolumeId id, VolumePhase initial_phase) {
  VolumeState& volume = *(volumes[id] = std::make_unique<VolumeState>());
  volume.id = id;
  volume.phase = initial_phase;
  ++phase_counts_[std::to_underlying(initial_phase)];
  volume.record.mutable_volume()->mutable_spec()->set_id(id);
  return volume;
}

void Zone::set_phase(VolumeState& volume, VolumePhase next_phase) {
  const VolumePhase previous_phase = std::exchange(volume.phase, next_phase);
  if (previous_phase == next_phase) {
    return;
  }
  CATENA_CHECK(is_valid_transition(previous_phase, next_phase),
               "volume={} cannot go from phase={} to phase={}", volume.id,
               std::to_underlying(previous_phase), std::to_underlying(next_phase));
  --phase_counts_[std::to_underlying(previous_phase)];
  ++phase_counts_[std::to_underlying(next_phase)];
  scheduler.set_changing(volume.id, next_phase != VolumePhase::kSettled);
}

void Zone::list_volume(const VolumeState& volume) {
  const proto::VolumeSpec& spec = volume.record.volume().spec();
  volume_names[spec.name()] = volume.id;
  TenantState& tenant = tenants[spec.tenant()];
  tenant.provisioned_bytes += get_provisioned_bytes(volume.record);
  ++tenant.volume_count;
  if (volume.record.volume().epoch() == 0) {
    creating_volumes.insert(volume.id);
  }
  if (is_incomplete_name(spec.name())) {
    incomplete_volumes.insert(volume.id);
  }
}

void Zone::unlist_volume(const VolumeState& volume) {
  const proto::VolumeSpec& spec = volume.record.volume().spec();
  volume_names.erase(spec.name());
  TenantState& tenant = tenants[spec.tenant()];
  tenant.provisioned_bytes -= get_provisioned_bytes(volume.record);
  --tenant.volume_count;
  creating_volumes.erase(volume.id);
  incomplete_volumes.erase(volume.id);
  blockers.erase(volume.id);
}

void Zone::write_server(ServerState& server) {
  if (phase != LeaderPhase::kRolledBack) {
    committer.write(make_server_key(server.id), server.record);
  }
}

void Zone::set_server_mode(ServerState& server, proto::ServerRecord::Mode mode,
                           std::string_view drain_reason) {
  spdlog::info("{} has mode={}", server.id, proto::ServerRecord::Mode_Name(mode));
  server.record.set_mode(mode);
  server.record.set_drain_reason(std::string(drain_reason));
  if (drain_reason.empty()) {
    server.penalty = 0;
    server.hold_down_end = kDistantPast;
  }
  server.drain_blocker = {};
  write_server(server);
  handle_server_change(server);
}

void Zone::write_volume(VolumeState& volume, CommitPriority priority) {
  if (phase == LeaderPhase::kRolledBack) {
    return;
  }
  volume.record.mutable_volume()->set_revision(committer.allocate_revision());
  committer.write(make_volume_key(volume.id), volume.record, priority);
  index_volume(volume);
  scheduler.update_volume(volume.record.volume());
}

void Zone::write_volume_for_members(VolumeState& volume) {
  volume.record.set_activation_revision(committer.allocate_revision());
  write_volume(volume);
}

void Zone::erase_volume(VolumeState& volume) {
  const VolumeId id = volume.id;
  for (const ReplicaState& replica : volume.replicas) {
    if (replica.prepared_epoch != 0) {
      get_server(replica.server).inventory_digest ^= hash_volume_id(id);
    }
  }
  volume.replicas.clear();
  if (const auto entry = reserved_names.find(volume.record.volume().spec().name());
      entry != reserved_names.end() && entry->second.volume == id) {
    reserved_names.erase(entry);
  }
  volume.record.Clear();
  index_volume(volume);
  if (id <= committer.get_cluster().last_rebuilt_volume_id() && !committed.is_tracked_id(id)) {
    write_id_range(*this, {id, id + 1});
  }
  committer.erase(make_volume_key(id));
  --phase_counts_[std::to_underlying(volume.phase)];
  volumes.erase(id);
}

void Zone::index_volume(VolumeState& volume) {
  ServerList named = list_named_servers(volume);
  for (const NodeId server : volume.indexed_servers) {
    if (std::ranges::count(named, server) == 0) {
      get_server(server).volumes.erase(volume.id);
    }
  }
  for (const NodeId server : named) {
    if (std::ranges::count(volume.indexed_servers, server) == 0) {
      get_server(server).volumes.insert(volume.id);
    }
  }
  volume.indexed_servers = std::move(named);
  const int retained_count = volume.record.volume().retained_size();
  const int order_count = volume.record.volume().delete_orders_size();
  retained_replica_count +=
      retained_count - std::exchange(volume.indexed_retained_count, retained_count);
  delete_order_count += order_count - std::exchange(volume.indexed_delete_order_count, order_count);
}

void Zone::publish_server(const ServerState& server) {
  const proto::ServerRecord& record = server.record;
  scheduler.update_server({.id = server.id,
                           .row = record.row(),
                           .rack = record.rack(),
                           .host = server.host_group,
                           .disk_id = record.disk_id(),
                           .capacity_bytes = record.capacity_bytes(),
                           .used_bytes = server.heartbeat.space().used_bytes(),
                           .max_replica_count = server.heartbeat.space().max_replica_count(),
                           .is_reachable = is_commandable(server),
                           .is_lost = is_disk_lost(server, record.disk_id()),
                           .is_draining = record.mode() == proto::ServerRecord::DRAINING,
                           .is_in_maintenance = record.mode() == proto::ServerRecord::MAINTENANCE,
                           .is_held_down = server.is_held_down || server.heartbeat.is_stopping()},
                          get_time());
}

void Zone::handle_server_change(const ServerState& server) {
  publish_server(server);
  const bool is_available = is_commandable(server);
  for_each_prefetched(server.volumes, std::identity(),
                      make_prefetcher(*this, PrefetchPurpose::kQueueing), [&](VolumeId id) {
                        VolumeState& volume = get_volume(id);
                        volume.retry_time = kDistantPast;
                        if (is_available) {
                          volume.resend_time = kDistantPast;
                          blockers.erase(id);
                        }
                        queue.push(volume);
                      });
}

// Concatenated Protobuf messages parse as one, with their repeated fields joined.
void Zone::queue_commands(ServerState& server, const proto::ServerCommands& commands) {
  commands.AppendToString(&get_command_bytes(server));
}

void Zone::queue_command(ServerState& server, int field_number,
                         const google::protobuf::MessageLite& command) {
  append_message_field(get_command_bytes(server), field_number, command);
}

std::string& Zone::get_command_bytes(ServerState& server) {
  if (!std::exchange(server.has_commands, true)) {
    commanded_servers_.push_back(server.id);
    send_task_.schedule();
  }
  return server.commands;
}

void Zone::request_status(NodeId server, VolumeId volume) {
  proto::ServerCommands commands;
  commands.add_status_requests(volume);
  queue_commands(get_server(server), commands);
}

void Zone::send_commands() {
  proto::ServerCommands header;
  header.set_term(term);
  header.set_zone_format(to_number(committed.get_format()));
  header.set_are_deletions_complete(delete_order_count == 0);
  header.set_revision(committed.get_cluster().revision());
  for (const NodeId id : std::exchange(commanded_servers_, {})) {
    ServerState& server = get_server(id);
    if (transport.get_queued_bytes(id, Lane::kBulk) > kMaxQueuedCommandBytes) {
      count_probe("config.commands_dropped");
    } else if (phase == LeaderPhase::kActive) {
      header.set_incarnation(server.heartbeat.incarnation());
      header.clear_zone_servers();
      if (server.sent_server_numbers != committed.get_server_numbers()) {
        server.sent_server_numbers = committed.get_server_numbers();
        header.set_zone_servers(encode_server_set(server.sent_server_numbers));
      }
      header.AppendToString(&server.commands);
      transport.send(id, Lane::kBulk, MessageType::kServerCommands, to_bytes(server.commands));
      server.sent_revision = header.revision();
    }
    server.commands.clear();
    server.has_commands = false;
  }
}

RecoverySettings Zone::get_settings() const {
  return merge_settings(options, committer.get_cluster());
}

RecoverySettings merge_settings(const ConfigOptions& options, const proto::ClusterRecord& cluster) {
  std::map<std::string, std::string> values = options.settings;
  for (const auto& setting : cluster.settings()) {
    values[setting.first] = setting.second;
  }
  RecoverySettings settings{.limits = options.limits};
  for (const auto& [key, value] : values) {
    if (const Status status = set_recovery_setting(settings, key, value); !status) {
      spdlog::warn("setting ignored: {}", status.error().message);
    }
  }
  return settings;
}

TenantStates load_tenants(const MetadataState& committed) {
  TenantStates tenants;
  tenants[std::string(kDefaultTenant)].record.set_name(std::string(kDefaultTenant));
  for (const auto& [name, record] : committed.get_tenants()) {
    tenants[name].record = record;
  }
  // After a rebuild a tenant may have volumes and no record.
  for (const auto& [name, usage] : committed.get_tenant_usages()) {
    tenants[name].record.set_name(name);
  }
  return tenants;
}

bool is_commandable(const ServerState& server) {
  return server.liveness == Liveness::kReachable && !is_disk_lost(server, server.record.disk_id());
}

bool has_other_disk(const ServerState& server, std::uint64_t disk_id) {
  return server.record.disk_id() != 0 && server.record.disk_id() != disk_id;
}

bool is_disk_gone(const ServerState& server, std::uint64_t disk_id) {
  return has_other_disk(server, disk_id) || server.record.mode() == proto::ServerRecord::REMOVED;
}

bool is_disk_lost(const ServerState& server, std::uint64_t disk_id) {
  return is_disk_gone(server, disk_id) || server.heartbeat.is_disk_failed();
}

const ReplicaState* find_replica(const VolumeState& volume, NodeId server) {
  const auto* replica = std::ranges::find(volume.replicas, server, &ReplicaState::server);
  return replica == volume.replicas.end() ? nullptr : replica;
}

const proto::Member* find_member(const proto::Volume& volume, NodeId server) {
  return find_by_server(volume.members(), server);
}

const proto::RetainedReplica* find_retained(const proto::Volume& volume, NodeId server) {
  return find_by_server(volume.retained(), server);
}

bool has_delete_order(const proto::Volume& volume, NodeId server) {
  return find_by_server(volume.delete_orders(), server) != nullptr;
}

bool has_two_full_members(const proto::Volume& volume) {
  return std::ranges::count_if(volume.members(), &proto::Member::is_full) >= 2;
}

bool withdraw_delete_orders(proto::Volume& volume, NodeId server) {
  return erase_elements(*volume.mutable_delete_orders(), [&](const proto::DeleteOrder& order) {
    if (server != NodeId::kNone && server != NodeId{order.server()}) {
      return false;
    }
    count_probe("config.delete_order_withdrawn");
    if (order.has_retained() && find_member(volume, NodeId{order.server()}) == nullptr) {
      *volume.add_retained() = order.retained();
    }
    return true;
  });
}

Epoch get_highest_epoch(const Zone& zone, const VolumeState& volume) {
  return std::max<Epoch>(zone.term * kEpochsPerTerm, volume.proposed_epoch);
}

}  // namespace catena::config
