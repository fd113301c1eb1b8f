#include "sim/campaign/user_actions.h"

#include <algorithm>

#include "base/probe.h"
#include "sim/checks/violation.h"
#include "sim/cluster/admin_client.h"
#include "sim/cluster/convergence.h"

namespace catena::sim {
namespace {

constexpr std::size_t kMaxGuestCount = 12;
constexpr std::size_t kMaxServerCount = 7;

}  // namespace

void UserActions::remove_server(NodeId server) {
  if (can_retire_server()) {
    retired_servers_.insert(server);
    cluster_.get_node(server).is_decommissioned = true;
    if (random_.draw_chance(0.7)) {
      cluster_.stop_node(server, StopMode::kPowerLoss);
    }
    submit_request(fmt::format("remove_server {{ server: '{}' force: true }}", server));
  }
}

void UserActions::drain_server(NodeId server) {
  if (can_retire_server() && retired_servers_.insert(server).second) {
    submit_request(fmt::format("drain_server {{ server: '{}' }}", server));
  }
}

void UserActions::add_server() {
  if (cluster_.list_nodes(Role::kStorage).size() < kMaxServerCount) {
    cluster_.add_servers(1, cluster_.get_options().capacity_blocks);
  }
}

void UserActions::change_settings() {
  submit_request(random_.draw_choice<std::string>(
      {"pause_recovery {}", "resume_recovery {}",
       "update_volume { name: 'v1' size_bytes: 1048576 }",
       "update_volume { name: 'v1' iops_limit: 2000 }",
       "set_setting { key: 'recovery.scrub_interval' value: '1s' }"}));
}

void UserActions::create_volume(NodeId gateway) {
  if (workload_.get_guests().size() < kMaxGuestCount) {
    Guest& model = workload_.get_guests().front();
    workload_.create_volume(random_.draw_between(4, 16), {gateway}, model.get_mix(),
                            model.get_volume().expected_errors);
  }
}

void UserActions::delete_volume() {
  GuestVolume& volume = draw_guest().get_volume();
  if (&volume != &workload_.get_guests().front().get_volume()) {
    workload_.delete_volume(volume);
  }
}

void UserActions::reuse_name(NodeId gateway) {
  GuestVolume& volume = draw_guest().get_volume();
  Guest& model = workload_.get_guests().front();
  if (&volume == &model.get_volume()) {
    create_volume(gateway);
  } else if (workload_.get_guests().size() < kMaxGuestCount &&
             !volume.expected_errors.contains(IoStatus::kDeleted)) {
    workload_.delete_volume(volume, [this, &volume, &model, gateway] {
      count_probe("sim.name_reused");
      workload_.create_volume(random_.draw_between(4, 16), {gateway}, model.get_mix(),
                              model.get_volume().expected_errors, volume.name);
    });
  }
}

void UserActions::attach_volume() { workload_.attach_volume(draw_guest()); }

void UserActions::hand_over_volume() { workload_.hand_over_volume(draw_guest()); }

void UserActions::reconnect_guest() {
  draw_guest().reconnect(
      random_.draw_choice({Disconnect::kClean, Disconnect::kInterrupted, Disconnect::kSocketClosed,
                           Disconnect::kProcessKilled}));
}

void UserActions::confirm_unstamped_witnesses(NodeId victim) {
  for (const auto& [name, id] : cluster_.get_metadata().get_volume_names()) {
    const auto& members = cluster_.get_metadata().find_volume(id)->volume().members();
    const bool is_removed = cluster_.get_node(victim).is_decommissioned;
    if ((members.size() != 2 && !is_removed) ||
        std::ranges::count(members, std::to_underlying(victim), &proto::Member::server) == 0) {
      continue;
    }
    const NodeId witness{members[NodeId{members[0].server()} == victim ? 1 : 0].server()};
    submit_admin_request(
        cluster_, parse_admin_request(fmt::format("explain_volume {{ name: '{}' }}", name)),
        [=, this](const Result<admin::Response>& response) {
          const std::string reason = response ? response->explanation().reason() : "";
          const bool is_unproven =
              reason.contains("may hold") ||
              reason.contains(fmt::format("{} has found its last writes damaged", victim));
          if (is_unproven &&
              (reason.contains("waiting for the original disk") ||
               (is_removed && reason.contains(fmt::format("waiting for {}", victim))))) {
            count_probe("sim.unstamped_witness_confirmed");
            submit_request(fmt::format(
                "confirm_witness {{ name: '{}' server: '{}' accept_loss: true }}", name, witness));
          }
        });
  }
}

void UserActions::wait_for_answers() {
  require(
      cluster_.get_world().run_until([&] { return pending_request_count_ == 0; }, kLivenessTimeout),
      "liveness: {} operator requests have no answer", pending_request_count_);
}

void UserActions::restore_settings() {
  for (const char* text :
       {"resume_recovery {}", "set_setting { key: 'recovery.scrub_interval' }"}) {
    std::ignore = execute_admin_request(cluster_, parse_admin_request(text));
  }
}

bool UserActions::can_retire_server() const {
  return cluster_.get_options().server_count - retired_servers_.size() > kCopyCount;
}

void UserActions::submit_request(const std::string& text) {
  ++pending_request_count_;
  submit_admin_request(cluster_, parse_admin_request(text),
                       [this](const auto&) { --pending_request_count_; });
}

Guest& UserActions::draw_guest() { return random_.draw_element(workload_.get_guests()); }

}  // namespace catena::sim
