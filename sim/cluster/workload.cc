#include "sim/cluster/workload.h"

#include <algorithm>

#include "sim/checks/violation.h"
#include "sim/cluster/admin_client.h"

namespace catena::sim {

Workload::Workload(Cluster& cluster) : cluster_(cluster) {
  cluster.set_gateway_observer([this](Node& gateway, bool is_running) {
    for (Guest& guest : guests_) {
      if (guest.get_gateway() == gateway.id) {
        is_running ? guest.connect() : guest.disconnect();
      }
    }
  });
}

Workload::~Workload() { cluster_.set_gateway_observer(nullptr); }

void Workload::submit_request(const std::string& text, std::function<void(bool)> completion) {
  ++pending_request_count_;
  submit_admin_request(cluster_, parse_admin_request(text),
                       [this, completion = std::move(completion)](const auto& response) {
                         --pending_request_count_;
                         completion(response.has_value());
                       });
}

void Workload::create_volume(std::uint64_t block_count, std::vector<NodeId> gateways,
                             const OperationMix& mix, std::set<IoStatus> expected_errors) {
  if (gateways.size() > 1) {
    expected_errors.insert(IoStatus::kFenced);
  }
  const std::uint64_t number = volumes_.size() + 1;
  const std::uint64_t size = block_count * kBlockSize;
  GuestVolume& volume = volumes_.emplace_back(
      VolumeChecker(fmt::format("v{}", number), size / kSectorSize), std::move(expected_errors));
  submit_request(
      fmt::format("create_volume {{ name: 'v{0}' size_bytes: {1} request_id: {0} }}", number, size),
      [this, &volume, gateways = std::move(gateways), mix](bool is_created) {
        for (const NodeId gateway : is_created ? gateways : std::vector<NodeId>()) {
          guests_.emplace_back(cluster_.get_world(), cluster_.get_node(gateway), volume, mix)
              .connect();
        }
      });
}

void Workload::delete_volume(GuestVolume& volume) {
  volume.expected_errors.insert(IoStatus::kDeleted);
  submit_request(
      fmt::format("delete_volume {{ name: '{}' force: true }}", volume.checker.get_name()),
      [](bool) {});
}

void Workload::attach_volume(Guest& guest) {
  VolumeChecker& checker = guest.get_volume().checker;
  checker.start_session_change(guest.get_gateway());
  submit_request(fmt::format("attach_volume {{ name: '{}' gateway: '{}' }}", checker.get_name(),
                             guest.get_gateway()),
                 [&checker, &guest](bool) { checker.finish_session_change(guest.get_gateway()); });
}

std::uint64_t Workload::get_success_count() const {
  std::uint64_t count = 0;
  for (const Guest& guest : guests_) {
    count += guest.get_success_count();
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
    const std::string& name = guest->get_volume().checker.get_name();
    const auto response = execute_admin_request(
        cluster_, parse_admin_request(fmt::format("explain_volume {{ name: '{}' }}", name)));
    explanation = fmt::format("{} waits on {}: {}", name, guest->get_gateway(),
                              response ? response->explanation().reason() : "");
  }
  require(false, "{}: {}", context, explanation);
}

void Workload::start_full_reads() {
  for (Guest& guest : guests_) {
    if (!guest.get_volume().expected_errors.contains(IoStatus::kDeleted)) {
      guest.read({0, guest.get_volume().checker.get_sector_count()});
    }
  }
}

void Workload::read_volumes() {
  start_full_reads();
  wait_until_idle("liveness of a full read");
}

}  // namespace catena::sim
