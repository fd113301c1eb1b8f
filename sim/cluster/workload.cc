#include "sim/cluster/workload.h"

#include <algorithm>

#include "sim/checks/violation.h"
#include "sim/cluster/admin_client.h"

namespace catena::sim {

Workload::Workload(Cluster& cluster) : cluster_(cluster) {
  cluster.add_gateway_observer(lifetime_.guard([this](Node& gateway, bool is_running) {
    for (Guest& guest : guests_) {
      if (guest.get_gateway() == gateway.id) {
        is_running ? guest.connect() : guest.disconnect();
      }
    }
  }));
}

void Workload::submit_request(const std::string& text, std::function<void(bool)> completion) {
  ++pending_request_count_;
  submit_admin_request(cluster_, parse_admin_request(text),
                       [this, completion = std::move(completion)](const auto& response) {
                         --pending_request_count_;
                         completion(response.has_value());
                       });
}

void Workload::create_volume(std::uint64_t block_count, std::vector<NodeId> gateways,
                             const OperationMix& mix, std::set<IoStatus> expected_errors,
                             const std::string& reused_name) {
  const std::uint64_t number = volumes_.size() + 1;
  const std::uint64_t size = block_count * kBlockSize;
  GuestVolume& volume = volumes_.emplace_back(
      VolumeChecker(fmt::format("v{}", number), size / kSectorSize), std::move(expected_errors));
  volume.name = reused_name.empty() ? volume.checker.get_name() : reused_name;
  submit_creation(fmt::format("create_volume {{ name: '{}' size_bytes: {} request_id: {} }}",
                              volume.name, size, number),
                  volume, std::move(gateways), mix);
}

std::string Workload::clone_volume(const GuestVolume& source, const std::string& snapshot,
                                   std::vector<NodeId> gateways, const OperationMix& mix) {
  const std::uint64_t number = volumes_.size() + 1;
  GuestVolume& volume =
      volumes_.emplace_back(source.checker.make_clone(fmt::format("v{}", number)));
  volume.name = volume.checker.get_name();
  submit_creation(
      fmt::format("clone_volume {{ name: '{}' snapshot: '{}' new_name: '{}' request_id: {} }}",
                  source.name, snapshot, volume.name, number),
      volume, std::move(gateways), mix);
  return volume.name;
}

void Workload::submit_creation(const std::string& text, GuestVolume& volume,
                               std::vector<NodeId> gateways, const OperationMix& mix) {
  submit_request(text, [this, &volume, gateways = std::move(gateways), mix](bool is_created) {
    volume.id =
        is_created ? cluster_.get_metadata().get_volume_names().at(volume.name) : VolumeId{0};
    for (const NodeId gateway : is_created ? gateways : std::vector<NodeId>()) {
      guests_.emplace_back(cluster_, gateway, volume, mix).connect();
    }
  });
}

void Workload::delete_volume(GuestVolume& volume, std::function<void()> callback) {
  volume.expected_errors.insert(IoStatus::kDeleted);
  // The name may belong to another volume by now, and a rebuild may have changed it.
  const proto::VolumeRecord* record = cluster_.get_metadata().find_volume(volume.id);
  if (record == nullptr || record->volume().is_deleted() ||
      std::exchange(volume.is_deletion_pending, true)) {
    return;
  }
  submit_request(
      fmt::format("delete_volume {{ name: '{}' force: true }}", record->volume().spec().name()),
      [&volume, callback = std::move(callback)](bool is_deleted) {
        volume.is_deletion_pending = false;
        if (is_deleted) {
          callback();
        }
      });
}

void Workload::attach_volume(Guest& guest) { submit_command("attach_volume", guest, false); }

void Workload::hand_over_volume(Guest& guest) { submit_command("hand_over_volume", guest, true); }

void Workload::submit_command(std::string_view operation, Guest& guest, bool is_handover) {
  GuestVolume& volume = guest.get_volume();
  if (volume.expected_errors.contains(IoStatus::kDeleted)) {
    return;
  }
  std::vector<Guest*> local_guests = volume.guests;
  std::erase_if(local_guests,
                [&](const Guest* other) { return other->get_gateway() != guest.get_gateway(); });
  const bool has_sessions = std::ranges::any_of(volume.guests, &Guest::has_had_session);
  const std::vector<Guest*> candidates =
      is_handover || has_sessions ? local_guests : std::vector<Guest*>();
  std::ranges::for_each(candidates, &Guest::start_handover);
  volume.checker.get_ownership().start_command();
  submit_request(fmt::format("{} {{ name: '{}' gateway: '{}' volume_id: {} }}", operation,
                             volume.name, guest.get_gateway(), volume.id),
                 [=, &volume, start = volume.checker.take_tick()](bool is_ok) {
                   if (!is_ok) {
                     return;
                   }
                   std::ranges::for_each(candidates, &Guest::finish_handover);
                   volume.checker.get_ownership().finish_command(volume.checker.take_tick());
                   if (!is_handover && !has_sessions &&
                       std::ranges::none_of(local_guests, &Guest::has_started_write)) {
                     volume.checker.get_ownership().outdate_earlier_clients(start);
                   }
                 });
}

void Workload::restart_guests(GuestVolume& volume) {
  for (Guest* guest : volume.guests) {
    guest->restart();
  }
}

std::uint64_t Workload::get_success_count() const {
  std::uint64_t count = 0;
  for (const Guest& guest : guests_) {
    count += guest.get_success_count();
  }
  return count;
}

std::uint64_t Workload::get_refusal_count() const {
  std::uint64_t count = 0;
  for (const Guest& guest : guests_) {
    count += guest.get_refusal_count();
  }
  return count;
}

bool Workload::is_idle() const {
  return pending_request_count_ == 0 && std::ranges::all_of(guests_, &Guest::is_idle);
}

void Workload::wait_until_idle(std::string_view context, Duration timeout) {
  if (cluster_.get_world().run_until([this] { return is_idle(); }, timeout)) {
    return;
  }
  std::string explanation = "an admin request is pending";
  if (const auto guest = std::ranges::find_if_not(guests_, &Guest::is_idle);
      guest != guests_.end()) {
    const std::string& name = guest->get_volume().name;
    // A missing answer, as in an outage of the config service, must not hide `context`.
    std::optional<std::string> reason;
    submit_admin_request(
        cluster_, parse_admin_request(fmt::format("explain_volume {{ name: '{}' }}", name)),
        [&reason](const Result<admin::Response>& response) {
          reason = response ? response->explanation().reason() : response.error().message;
        });
    std::ignore = cluster_.get_world().run_until([&] { return reason.has_value(); }, timeout);
    explanation = fmt::format("{} waits on {}: {}", name, guest->get_gateway(),
                              reason.value_or("no config leader answers"));
  }
  require(false, "{}: {}", context, explanation);
}

void Workload::start_full_reads() {
  for (Guest& guest : guests_) {
    if (!guest.has_exited() && !guest.get_volume().expected_errors.contains(IoStatus::kDeleted)) {
      guest.read({0, guest.get_volume().checker.get_sector_count()});
    }
  }
}

void Workload::read_volumes() {
  start_full_reads();
  wait_until_idle("liveness of a full read");
}

}  // namespace catena::sim
