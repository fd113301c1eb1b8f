#include "sim/cluster/snapshot_user.h"

#include "base/probe.h"
#include "sim/checks/violation.h"

namespace catena::sim {
namespace {

constexpr std::size_t kMaxSnapshotsPerVolume = 6;
constexpr std::size_t kMaxReaderCount = 4;

bool is_refusal(const Result<admin::Response>& response) {
  return !response && !may_have_effect(response.error());
}

// To the guests' history, a revert is one write of the snapshot's values.
void restore_history(VolumeChecker& checker, const LogModel::View& view) {
  std::vector<Tick> values(checker.get_sector_count(), History::kZeroValue);
  for (const auto& [number, block] : view) {
    for (std::size_t sector = 0; sector < block.content.size(); ++sector) {
      values.at((number * block.content.size()) + sector) =
          static_cast<Tick>(block.content[sector]);
    }
  }
  checker.restore_values(values);
}

}  // namespace

SnapshotUser::SnapshotUser(Cluster& cluster, Workload& workload)
    : cluster_(cluster),
      workload_(workload),
      random_(cluster.get_world().get_random()),
      timer_(cluster.get_world().get_loop()) {
  cluster.add_gateway_observer(lifetime_.guard([this](Node& gateway, bool is_running) {
    for (SnapshotReader& reader : readers_) {
      if (reader.get_gateway() == gateway.id) {
        is_running ? reader.connect() : reader.disconnect();
      }
    }
  }));
}

void SnapshotUser::start(Duration mean_interval, bool may_revert) {
  timer_.start(random_.draw_duration(0ns, 2 * mean_interval), [=, this] {
    start_random_action(may_revert);
    start(mean_interval, may_revert);
  });
}

void SnapshotUser::start_random_action(bool may_revert) {
  readers_.remove_if(std::mem_fn(&SnapshotReader::is_finished));
  const std::vector<GuestVolume*> volumes = list_volumes();
  if (volumes.empty()) {
    return;
  }
  GuestVolume& volume = *random_.draw_element(volumes);
  const std::vector<std::uint64_t> ids = list_snapshots(volume);
  const double choice = random_.draw_fraction();
  if (pending_volumes_.count(volume.id) > 1 || choice < 0.25) {
    if (!ids.empty() && readers_.size() < kMaxReaderCount) {
      read_snapshot(volume, random_.draw_element(ids));
    }
  } else if (ids.empty() || (choice < 0.65 && ids.size() < kMaxSnapshotsPerVolume)) {
    create_snapshot(volume);
  } else if (choice < 0.88 || !may_revert || !get_model(volume).is_exact) {
    delete_snapshot(volume, random_.draw_element(ids));
  } else {
    revert_volume(volume, random_.draw_element(ids), random_.draw_chance(0.8));
  }
}

void SnapshotUser::create_snapshot(GuestVolume& volume) {
  const std::uint64_t number = ++creation_count_;
  const LogModel& model = get_model(volume);
  submit_command(volume,
                 fmt::format("create_snapshot {{ name: '{}' snapshot: 's{}' request_id: {} }}",
                             volume.name, number, number),
                 [this, &volume, &model, number,
                  start_index = model.get_last_index()](const Result<admin::Response>& response) {
                   if (is_refusal(response)) {
                     outcomes_[volume.id].refused_names.insert(fmt::format("s{}", number));
                   }
                   if (!response) {
                     return;
                   }
                   count_probe("sim.snapshot_created");
                   // So it has each write that was acknowledged before the command, and none after
                   // it.
                   const auto entry = model.get_snapshots().find(response->snapshot().id());
                   require(entry != model.get_snapshots().end() &&
                               (entry->second.index > start_index || !model.is_exact),
                           "snapshot: id={} has not committed after index={}",
                           response->snapshot().id(), start_index);
                 });
}

void SnapshotUser::delete_snapshot(GuestVolume& volume, std::uint64_t id) {
  const LogModel::Snapshot& snapshot = get_model(volume).get_snapshots().at(id);
  submit_command(volume,
                 fmt::format("delete_snapshot {{ name: '{}' snapshot: '{}' snapshot_id: {} }}",
                             volume.name, snapshot.name, id),
                 [this, &volume, &snapshot, id](const Result<admin::Response>& response) {
                   if (is_refusal(response) && !snapshot.is_deleted && !snapshot.is_hidden &&
                       !pending_volumes_.contains(volume.id) &&
                       !outcomes_[volume.id].removable_ids.contains(id)) {
                     outcomes_[volume.id].kept_ids.insert(id);
                   } else if (!response && !is_refusal(response)) {
                     outcomes_[volume.id].removable_ids.insert(id);
                   }
                   if (response) {
                     count_probe("sim.snapshot_deleted");
                     require(snapshot.is_deleted || snapshot.is_hidden,
                             "snapshot: {} is reported as deleted before that has committed",
                             snapshot.name);
                   }
                 });
}

void SnapshotUser::revert_volume(GuestVolume& volume, std::uint64_t id, bool stops_guests) {
  LogModel& model = get_model(volume);
  model.on_revert = [this, &volume, &model] {
    check_outcomes(volume.id);
    restore_history(volume.checker, model.get_live_blocks());
  };
  if (stops_guests) {
    std::ranges::for_each(volume.guests, &Guest::exit);
  }
  OwnershipChecker& ownership = volume.checker.get_ownership();
  ownership.start_command();
  ++outcomes_[volume.id].max_revert_count;
  submit_command(
      volume,
      fmt::format("revert_snapshot {{ name: '{}' snapshot: '{}' snapshot_id: {} force: true }}",
                  volume.name, model.get_snapshots().at(id).name, id),
      [=, this, &volume, &model, &ownership, start = volume.checker.take_tick(),
       revert_count = model.get_revert_count()](const Result<admin::Response>& response) {
        count_probe(response ? "sim.volume_reverted" : "sim.revert_refused");
        outcomes_[volume.id].max_revert_count -= is_refusal(response) ? 1 : 0;
        if (!response && !is_refusal(response)) {
          for (const auto& [later_id, later] : model.get_snapshots()) {
            if (later.index > model.get_snapshots().at(id).index) {
              outcomes_[volume.id].removable_ids.insert(later_id);
            }
          }
        }
        if (response) {
          require(model.get_revert_count() > revert_count,
                  "snapshot: {} is reported as reverted before that has committed", volume.name);
          ownership.finish_command(volume.checker.take_tick());
          ownership.outdate_earlier_clients(start);
        }
        if (stops_guests) {
          Workload::restart_guests(volume);
        }
      });
}

void SnapshotUser::read_snapshot(GuestVolume& volume, std::uint64_t id) {
  std::vector<std::uint64_t> earlier_ids = list_snapshots(volume);
  earlier_ids.erase(std::ranges::find(earlier_ids, id), earlier_ids.end());
  const std::vector<NodeId> gateways = cluster_.list_nodes(Role::kGateway);
  const NodeId gateway = random_.draw_element(gateways);
  readers_
      .emplace_back(cluster_, gateway, volume, id,
                    earlier_ids.empty() ? 0 : random_.draw_element(earlier_ids))
      .connect();
}

std::vector<std::uint64_t> SnapshotUser::list_snapshots(const GuestVolume& volume) const {
  const auto& snapshots = get_model(volume).get_snapshots();
  std::vector<std::uint64_t> ids;
  for (const auto& [id, snapshot] : snapshots) {
    if (!snapshot.is_deleted && !snapshot.is_hidden) {
      ids.push_back(id);
    }
  }
  std::ranges::sort(ids, {}, [&](std::uint64_t id) { return snapshots.at(id).index; });
  return ids;
}

void SnapshotUser::wait_until_idle() {
  const auto is_idle = [this] {
    return pending_volumes_.empty() && std::ranges::all_of(readers_, &SnapshotReader::is_finished);
  };
  require(cluster_.get_world().run_until(is_idle, kLivenessTimeout),
          "liveness: snapshot commands or reads do not end, with command_count={}",
          pending_volumes_.size());
  readers_.clear();
  for (const auto& [id, outcomes] : outcomes_) {
    check_outcomes(id);
  }
}

// A refused command never commits, and a repeated one commits once.
void SnapshotUser::check_outcomes(VolumeId id) const {
  const LogModel& model = cluster_.get_monitor().get_model(id);
  const Outcomes& outcomes = outcomes_.at(id);
  if (!model.is_exact) {
    return;
  }
  require(model.get_revert_count() <= outcomes.max_revert_count,
          "command: volume={} has revert_count={}, but only {} commands were not refused", id,
          model.get_revert_count(), outcomes.max_revert_count);
  std::set<std::string> names = outcomes.refused_names;
  for (const auto& [snapshot_id, snapshot] : model.get_snapshots()) {
    require(names.insert(snapshot.name).second,
            "command: the creation of {} of volume={} was refused, or has committed twice",
            snapshot.name, id);
    require(
        !outcomes.kept_ids.contains(snapshot_id) || !(snapshot.is_deleted || snapshot.is_hidden),
        "command: the refused deletion of {} of volume={} has committed", snapshot.name, id);
  }
}

void SnapshotUser::create_snapshots() {
  for (GuestVolume* volume : list_volumes()) {
    create_snapshot(*volume);
  }
  wait_until_idle();
}

void SnapshotUser::read_snapshots() {
  for (GuestVolume* volume : list_volumes()) {
    check_listing(*volume);
    for (const std::uint64_t id : list_snapshots(*volume)) {
      read_snapshot(*volume, id);
    }
  }
  wait_until_idle();
}

void SnapshotUser::delete_snapshots() {
  const Duration deadline = cluster_.get_world().get_time() + kLivenessTimeout;
  wait_until_idle();
  for (GuestVolume* volume : list_volumes()) {
    for (auto ids = list_snapshots(*volume); !ids.empty(); ids = list_snapshots(*volume)) {
      require(cluster_.get_world().get_time() < deadline,
              "liveness: the snapshots of {} cannot be deleted", volume->name);
      delete_snapshot(*volume, random_.draw_element(ids));
      wait_until_idle();
    }
  }
}

void SnapshotUser::check_listing(const GuestVolume& volume) {
  if (get_model(volume).get_snapshots().empty()) {
    return;
  }
  const auto response = execute_admin_request(
      cluster_, parse_admin_request(fmt::format("list_snapshots {{ name: '{}' }}", volume.name)));
  require(!response || std::ranges::equal(response->snapshot_list().snapshots(),
                                          list_snapshots(volume), {}, &admin::SnapshotInfo::id),
          "snapshot: the list of {} differs from its log", volume.name);
}

std::vector<GuestVolume*> SnapshotUser::list_volumes() const {
  std::vector<GuestVolume*> volumes;
  for (const Guest& guest : workload_.get_guests()) {
    if (GuestVolume& volume = guest.get_volume();
        &guest == volume.guests.front() && !volume.expected_errors.contains(IoStatus::kDeleted)) {
      volumes.push_back(&volume);
    }
  }
  return volumes;
}

LogModel& SnapshotUser::get_model(const GuestVolume& volume) const {
  return cluster_.get_monitor().get_model(volume.id);
}

void SnapshotUser::submit_command(GuestVolume& volume, const std::string& text,
                                  AdminCompletion completion) {
  Outcomes& outcomes = outcomes_[volume.id];
  check_outcomes(volume.id);
  outcomes.kept_ids.clear();
  submit_admin_request(cluster_, parse_admin_request(text),
                       [this, id = volume.id, entry = pending_volumes_.insert(volume.id),
                        completion = std::move(completion)](const auto& response) {
                         pending_volumes_.erase(entry);
                         completion(response);
                         check_outcomes(id);
                       });
}

}  // namespace catena::sim
