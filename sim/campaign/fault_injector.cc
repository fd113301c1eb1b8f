#include "sim/campaign/fault_injector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "sim/campaign/damage_injector.h"
#include "sim/checks/violation.h"
#include "sim/cluster/convergence.h"
#include "wire/message_type.h"

namespace catena::sim {
namespace {

// A clock that jumps ahead would end the leases and grants that its process relies on too early, so
// the process also pauses until they have expired, as it does when its host is suspended.
constexpr Duration kConfigJumpPause = 5s;
constexpr Duration kConfirmationInterval = 3s;

}  // namespace

std::vector<FaultInjector::Fault> FaultInjector::list_faults() {
  using Self = FaultInjector;
  return {
      {"fault.stop_server", &Self::stop_node, Role::kStorage, 8},
      {"fault.stop_gateway", &Self::stop_node, Role::kGateway, 2},
      {"fault.stop_config", &Self::stop_node, Role::kConfig, 3},
      {"fault.stop_many_nodes", &Self::stop_many_nodes, Role::kNone, 2},
      {"fault.stop_gracefully", &Self::stop_gracefully, Role::kStorage, 1},
      {"fault.pause_node", &Self::pause_node, Role::kNone, 4},
      {"fault.jump_clock", &Self::jump_clock, Role::kNone, 1},
      {"fault.isolate_node", &Self::isolate_node, Role::kNone, 5},
      {"fault.split_network", &Self::split_network, Role::kNone, 3},
      {"fault.cut_link", &Self::cut_link, Role::kNone, 4},
      {"fault.reset_connections", &Self::reset_connections, Role::kNone, 4},
      {"fault.depose_leader", &Self::depose_leader, Role::kNone, 3},
      {"fault.stop_metadata_cluster", &Self::stop_metadata_cluster, Role::kNone, 1},
      {"fault.overload_zone", &Self::overload_zone, Role::kNone, 2},
      {"fault.slow_disk", &Self::slow_disk, Role::kStorage, 2},
      {"fault.erase_disk", &Self::erase_disk, Role::kNone, 2, true},
      {"fault.roll_back_disk", &Self::roll_back_disk, Role::kNone, 3, true},
      {"fault.flip_bits", &Self::flip_bits, Role::kNone, 2, true},
      {"fault.fail_disk_requests", &Self::fail_disk_requests, Role::kNone, 1, true},
      {"fault.remove_server", [](Self& self, NodeId) { self.users_.remove_server(self.victim_); },
       Role::kNone, 1, true},
      {"fault.drain_server", [](Self& self, NodeId node) { self.users_.drain_server(node); },
       Role::kStorage, 1},
      {"fault.add_server", [](Self& self, NodeId) { self.users_.add_server(); }, Role::kNone, 1},
      {"fault.change_settings", [](Self& self, NodeId) { self.users_.change_settings(); },
       Role::kNone, 1},
      {"fault.create_volume", [](Self& self, NodeId node) { self.users_.create_volume(node); },
       Role::kGateway, 1},
      {"fault.delete_volume", [](Self& self, NodeId) { self.users_.delete_volume(); }, Role::kNone,
       1},
      {"fault.reuse_name", [](Self& self, NodeId node) { self.users_.reuse_name(node); },
       Role::kGateway, 2},
      {"fault.attach_volume", [](Self& self, NodeId) { self.users_.attach_volume(); }, Role::kNone,
       1},
      {"fault.hand_over_volume", [](Self& self, NodeId) { self.users_.hand_over_volume(); },
       Role::kNone, 1},
      {"fault.reconnect_guest", [](Self& self, NodeId) { self.users_.reconnect_guest(); },
       Role::kNone, 3}};
}

FaultInjector::FaultInjector(Cluster& cluster, Workload& workload)
    : cluster_(cluster),
      workload_(workload),
      users_(cluster, workload),
      world_(cluster.get_world()),
      random_(world_.get_random()),
      victim_(draw_node(Role::kStorage)),
      maximum_duration_(random_.draw_choice<Duration>({500ms, 2s, 4s, 8s})),
      timer_(world_.get_loop()) {
  const double enabled_share = random_.draw_choice({0.15, 0.4, 0.8});
  while (faults_.empty()) {
    for (const Fault& fault : list_faults()) {
      faults_.insert(faults_.end(), random_.draw_chance(enabled_share) ? fault.weight : 0, fault);
    }
  }
  cluster_.set_message_observer([this](const Message& message) { handle_message(message); });
}

FaultInjector::~FaultInjector() { cluster_.set_message_observer(nullptr); }

void FaultInjector::start(Duration mean_interval, bool may_destroy_data) {
  may_destroy_data_ = may_destroy_data;
  mean_interval_ = mean_interval;
  inject_fault(NodeId::kNone);
}

void FaultInjector::inject_lasting_fault() {
  count_probe("fault.lasting");
  using Self = FaultInjector;
  lasting_fault_server_ = draw_node(Role::kStorage);
  const auto inject = random_.draw_choice({&Self::stop_node, &Self::pause_node, &Self::isolate_node,
                                           &Self::isolate_node, &Self::cut_link, &Self::cut_link});
  (this->*inject)(lasting_fault_server_);
}

// Each single delay stays below half of the failure timeout. Beyond that, silence is a failure.
std::set<NodeId> FaultInjector::inject_lasting_overload() {
  const Duration scheduling_delay = random_.draw_choice<Duration>({5ms, 50ms, 200ms});
  const double share = random_.draw_choice({0.3, 1.0});
  const Duration disk_latency = random_.draw_choice<Duration>({1ms, 50ms, 400ms});
  spdlog::info("fault: overload with scheduling_delay={}ms disk_latency={}ms",
               scheduling_delay / 1ms, disk_latency / 1ms);
  std::set<NodeId> outliers;
  for (const NodeId id : cluster_.list_nodes()) {
    Node& node = cluster_.get_node(id);
    if (node.process && random_.draw_chance(share)) {
      if (get_role(id) == Role::kStorage) {
        outliers.insert(id);
      }
      spdlog::info("fault: {} is overloaded", id);
      node.process->get_loop().set_scheduling_delay(scheduling_delay);
    }
    if (node.disk) {
      node.disk->get_faults().max_latency = disk_latency;
    }
  }
  NetworkOptions& network = cluster_.get_network().get_options();
  network.maximum_latency = random_.draw_choice<Duration>({1ms, 20ms, 100ms});
  network.maximum_handshake_delay = random_.draw_choice<Duration>({0ms, 100ms, 400ms});
  // A probe takes several iterations of the loop, so each need only exceed the delay of a link.
  const bool is_lag_measurable = scheduling_delay > network.maximum_latency;
  const bool is_general = outliers.size() == cluster_.list_nodes(Role::kStorage).size();
  return is_lag_measurable && !is_general ? outliers : std::set<NodeId>();
}

void FaultInjector::start_background_changes() {
  const NodeId server = draw_node(Role::kStorage);
  if (cluster_.get_options().server_count > kCopyCount && random_.draw_chance(0.6)) {
    users_.drain_server(server);
    return;
  }
  cluster_.stop_node(server, StopMode::kCrash);
  // A read then needs a new lease, so every chain drops the server.
  world_.run_for(cluster_.get_options().lease_duration);
  workload_.read_volumes();
  cluster_.start_node(server);
}

void FaultInjector::drain_until_delete_order() {
  users_.drain_server(draw_node(Role::kStorage));
  const auto has_order = [this] {
    return std::ranges::any_of(cluster_.get_metadata().get_volumes(), [](const auto& entry) {
      return !entry.second.volume().delete_orders().empty();
    });
  };
  if (world_.run_until(has_order, 5s)) {
    count_probe("sim.delete_order_interrupted");
  }
}

void FaultInjector::inject_lasting_config_outage() {
  const std::uint64_t end_count = change_message_count_ + random_.draw_between(1, 60);
  std::ignore = world_.run_until([&] { return change_message_count_ >= end_count; }, 5s);
  world_.run_for(random_.draw_duration(0ns, 1ms));
  const bool is_store_outage = random_.draw_chance(0.3);
  for (const NodeId node : cluster_.list_nodes(Role::kConfig)) {
    if (is_store_outage) {
      cluster_.get_network().block_link(node, kMetadataNode);
    } else {
      cluster_.stop_node(node, draw_stop_mode());
    }
  }
}

void FaultInjector::replace_config_outage() {
  for (const auto& [server, time] : append_times_) {
    if (world_.get_time() - time < 3s) {
      cluster_.stop_node(server, draw_stop_mode());
    }
  }
  cluster_.get_network().heal();
  for (const NodeId node : cluster_.list_nodes(Role::kConfig)) {
    cluster_.start_node(node);
  }
}

void FaultInjector::end_overload() {
  for (const NodeId id : cluster_.list_nodes()) {
    Node& node = cluster_.get_node(id);
    if (node.process) {
      node.process->get_loop().set_scheduling_delay(0ns);
    }
    set_disk_faults(id, node.disk_faults);
  }
  cluster_.get_network().get_options() = cluster_.get_options().network;
}

void FaultInjector::confirm_witnesses_periodically() {
  confirmation_timer_.start(kConfirmationInterval, [this] {
    users_.confirm_unstamped_witnesses(victim_);
    confirm_witnesses_periodically();
  });
}

void FaultInjector::stop() {
  spdlog::info("fault: all faults end");
  timer_.cancel();
  trigger_.reset();
  lifetime_.reset();
  cluster_.get_network().heal();
  end_overload();
  cluster_.get_metadata_cluster().get_options().ambiguous_commit_probability = 0;
  if (has_destroyed_data_) {
    confirm_witnesses_periodically();
  }
  Node& victim = cluster_.get_node(victim_);
  if (victim.may_be_damaged || victim.is_decommissioned) {
    cluster_.stop_node(victim_, StopMode::kCrash);
  }
  for (const NodeId id : cluster_.list_nodes()) {
    set_disk_faults(id, get_normal_disk_faults());
    if (Node& node = cluster_.get_node(id); !node.is_decommissioned) {
      cluster_.start_node(id);
    }
  }
  if (const NodeId server = std::exchange(lasting_fault_server_, {}); server != NodeId::kNone) {
    cluster_.get_node(server).process->get_loop().pause(0ns);
  }
  for (const NodeId id : cluster_.list_nodes(Role::kStorage)) {
    const Node& node = cluster_.get_node(id);
    require(world_.run_until([&] { return node.is_decommissioned || node.server; }, 60s),
            "liveness: {} did not open its store", id);
  }
  if (!victim.is_decommissioned && victim.is_store_unreadable) {
    count_probe("sim.unreadable_disk_replaced");
    cluster_.stop_node(victim_, StopMode::kCrash);
    cluster_.erase_disk(victim_);
    cluster_.start_node(victim_);
  }
  users_.wait_for_answers();
  if (victim.is_decommissioned) {
    decommission_server(cluster_, victim_);
  }
  users_.restore_settings();
}

void FaultInjector::schedule_fault() {
  // Half of the faults hit a protocol step: they follow a message that starts or continues it.
  const bool is_follow_up = random_.draw_chance(0.3);
  timer_.start(is_follow_up ? 0ns : random_.draw_duration(0ns, 2 * mean_interval_), [this] {
    if (random_.draw_chance(0.6)) {
      trigger_ = random_.draw_choice(
          {MessageType::kAppend, MessageType::kWriteReply, MessageType::kServerCommands,
           MessageType::kServerCommands, MessageType::kServerReports, MessageType::kLogRequest,
           MessageType::kBlockReply, MessageType::kLeaseGrant, MessageType::kRegistration,
           MessageType::kChangeRequest, MessageType::kChangeRequest, MessageType::kOwnershipRequest,
           MessageType::kOwnershipReply, MessageType::kSnapshotRequest});
    }
    timer_.start(trigger_ ? 2 * mean_interval_ : 0ns, [this] { inject_fault(NodeId::kNone); });
  });
}

void FaultInjector::handle_message(const Message& message) {
  if (message.type == MessageType::kServerCommands || message.type == MessageType::kServerReports ||
      message.type == MessageType::kChangeRequest) {
    ++change_message_count_;
  } else if (message.type == MessageType::kAppend) {
    append_times_[message.sender] = append_times_[message.receiver] = world_.get_time();
  }
  // A delegated change has about a dozen requests.
  if (message.type == trigger_ &&
      random_.draw_chance(message.type == MessageType::kChangeRequest ? 0.12 : 0.4)) {
    trigger_.reset();
    timer_.start(0ns, [this, node = random_.draw_choice({message.sender, message.receiver})] {
      inject_fault(node);
    });
  }
}

void FaultInjector::inject_fault(NodeId preferred_node) {
  trigger_.reset();
  if (random_.draw_chance(0.7)) {
    for (Guest& guest : workload_.get_guests()) {
      guest.queue_operations(random_.draw_below(2 * guest.get_mix().queue_depth));
    }
  }
  const Fault fault = random_.draw_element(faults_);
  const bool is_suitable = preferred_node != NodeId::kNone &&
                           (fault.role == Role::kNone || fault.role == get_role(preferred_node));
  const NodeId node = is_suitable ? preferred_node : draw_node(fault.role);
  const Duration maximum_delay = random_.draw_choice<Duration>({200us, 1ms, 5ms});
  timer_.start(random_.draw_duration(0ns, maximum_delay), [this, fault, node] {
    if (may_destroy_data_ || !fault.destroys_data) {
      has_destroyed_data_ |= fault.destroys_data;
      count_probe(fault.probe);
      spdlog::info("fault: {} at {}", fault.probe, node);
      fault.inject(*this, node);
    }
    schedule_fault();
  });
}

NodeId FaultInjector::draw_node(Role role) {
  if (role == Role::kNone) {
    role = random_.draw_choice({Role::kStorage, Role::kStorage, Role::kGateway, Role::kConfig});
  }
  const NodeId leader = cluster_.get_metadata_cluster().get_leader();
  if (role == Role::kConfig && leader != NodeId::kNone && random_.draw_chance(0.6)) {
    return leader;
  }
  const std::vector<NodeId> nodes = cluster_.list_nodes(role);
  return random_.draw_element(nodes);
}

Duration FaultInjector::draw_fault_duration() {
  if (lasting_fault_server_ != NodeId::kNone) {
    return 24h;
  }
  return random_.draw_duration(0ns, random_.draw_chance(0.25) ? 20ms : maximum_duration_);
}

StopMode FaultInjector::draw_stop_mode() {
  return random_.draw_choice({StopMode::kCrash, StopMode::kPowerLoss});
}

void FaultInjector::run_later(Duration delay, Callback callback) {
  world_.get_loop().start_timer(delay, lifetime_.guard(std::move(callback)));
}

void FaultInjector::block_links(const std::vector<std::pair<NodeId, NodeId>>& links) {
  const Duration duration = draw_fault_duration();
  for (const auto& [sender, receiver] : links) {
    spdlog::info("fault: block {} > {} for {:.3f} s", sender, receiver, to_seconds(duration));
    cluster_.get_network().block_link(sender, receiver);
  }
  run_later(duration, [this, links] {
    for (const auto& [sender, receiver] : links) {
      cluster_.get_network().unblock_link(sender, receiver);
    }
  });
}

void FaultInjector::set_disk_faults(NodeId server, const MemoryDiskFaults& faults) {
  Node& node = cluster_.get_node(server);
  node.disk_faults = faults;
  if (node.disk) {
    node.disk->get_faults() = faults;
  }
}

MemoryDiskFaults FaultInjector::get_normal_disk_faults() const {
  return {.max_latency = cluster_.get_options().maximum_disk_latency};
}

void FaultInjector::stop_node(NodeId node) {
  cluster_.stop_node(node, draw_stop_mode());
  run_later(draw_fault_duration(), [this, node] { cluster_.start_node(node); });
}

void FaultInjector::stop_many_nodes(NodeId /*node*/) {
  const double share = random_.draw_choice({0.4, 0.7, 1.0});
  const Role role = random_.draw_choice({Role::kStorage, Role::kNone});
  for (const NodeId node : cluster_.list_nodes(role)) {
    if (random_.draw_chance(share)) {
      stop_node(node);
    }
  }
}

void FaultInjector::stop_gracefully(NodeId server) {
  Node& node = cluster_.get_node(server);
  if (!node.server) {
    return;
  }
  node.process->get_loop().defer([this, &node] {
    node.server->request_stop([this, server = node.id] {
      world_.get_loop().defer([this, server] {
        cluster_.stop_node(server, StopMode::kCrash);
        if (!cluster_.get_node(server).is_decommissioned) {
          cluster_.start_node(server);
        }
      });
    });
  });
}

void FaultInjector::pause_node(NodeId node) {
  Process* process = cluster_.get_node(node).process.get();
  if (process != nullptr && !process->get_loop().is_paused()) {
    process->get_loop().pause(draw_fault_duration());
  }
}

void FaultInjector::jump_clock(NodeId node) {
  Process* process = cluster_.get_node(node).process.get();
  if (process == nullptr) {
    return;
  }
  const Role role = get_role(node);
  const Duration pause =
      role == Role::kConfig ? kConfigJumpPause : cluster_.get_options().lease_duration * 6 / 5;
  process->get_loop().pause(role == Role::kGateway ? 0ns : pause);
  process->get_loop().advance_clock(random_.draw_choice<Duration>({1s, 1min, 2h}));
}

void FaultInjector::isolate_node(NodeId node) {
  const bool blocks_input = random_.draw_chance(0.75);
  const bool blocks_output = !blocks_input || random_.draw_chance(0.7);
  // A server that keeps its gateways may still be asked for reads after it is dropped.
  const Role spared_role = random_.draw_choice({Role::kNone, Role::kGateway, Role::kConfig});
  std::vector<NodeId> peers = cluster_.list_nodes();
  peers.push_back(kMetadataNode);
  std::vector<std::pair<NodeId, NodeId>> links;
  for (const NodeId peer : peers) {
    if (blocks_input && get_role(peer) != spared_role) {
      links.emplace_back(peer, node);
    }
    if (blocks_output && get_role(peer) != spared_role) {
      links.emplace_back(node, peer);
    }
  }
  block_links(links);
}

void FaultInjector::split_network(NodeId /*node*/) {
  std::vector<NodeId> majority{kMetadataNode};
  std::vector<NodeId> minority;
  for (const NodeId node : cluster_.list_nodes()) {
    (random_.draw_chance(0.35) ? minority : majority).push_back(node);
  }
  std::vector<std::pair<NodeId, NodeId>> links;
  for (const NodeId first : majority) {
    for (const NodeId second : minority) {
      links.insert(links.end(), {{first, second}, {second, first}});
    }
  }
  block_links(links);
}

void FaultInjector::cut_link(NodeId node) {
  const NodeId peer = draw_node(get_role(node) == Role::kStorage ? Role::kNone : Role::kStorage);
  std::vector<std::pair<NodeId, NodeId>> links{{node, peer}, {peer, node}};
  links.resize(random_.draw_between(1, 2));
  block_links(links);
}

void FaultInjector::reset_connections(NodeId node) {
  Process* process = cluster_.get_node(node).process.get();
  for (const NodeId peer : process != nullptr ? cluster_.list_nodes() : std::vector<NodeId>()) {
    for (const Lane lane : {Lane::kControl, Lane::kData, Lane::kBulk}) {
      if (random_.draw_chance(0.5)) {
        process->get_transport().reset_connections(peer, lane);
      }
    }
  }
}

void FaultInjector::depose_leader(NodeId /*node*/) {
  cluster_.get_metadata_cluster().depose_leader();
}

void FaultInjector::stop_metadata_cluster(NodeId /*node*/) {
  std::vector<std::pair<NodeId, NodeId>> links;
  for (const NodeId node : cluster_.list_nodes(Role::kConfig)) {
    links.emplace_back(node, kMetadataNode);
  }
  block_links(links);
}

void FaultInjector::overload_zone(NodeId /*node*/) {
  inject_lasting_overload();
  run_later(draw_fault_duration(), [this] { end_overload(); });
}

void FaultInjector::slow_disk(NodeId server) {
  set_disk_faults(server, {.max_latency = random_.draw_choice<Duration>({10ms, 200ms, 3s})});
  run_later(draw_fault_duration(),
            [this, server] { set_disk_faults(server, get_normal_disk_faults()); });
}

void FaultInjector::erase_disk(NodeId /*node*/) {
  stop_node(victim_);
  cluster_.erase_disk(victim_);
}

void FaultInjector::roll_back_disk(NodeId /*node*/) {
  DiskImage image = cluster_.get_node(victim_).image;
  image.lose_power(random_.draw_bits());
  run_later(draw_fault_duration(), [this, image = std::move(image)]() mutable {
    stop_node(victim_);
    spdlog::info("fault: {} gets an old disk", victim_);
    cluster_.get_node(victim_).image = std::move(image);
  });
}

void FaultInjector::flip_bits(NodeId /*node*/) {
  Node& victim = cluster_.get_node(victim_);
  victim.may_be_damaged = true;
  is_victim_damaged_ = true;
  if (random_.draw_chance(0.5)) {
    spdlog::info("fault: many map pages of {} are damaged", victim_);
    damage_area(random_, victim,
                {victim.geometry.get_page_offset(), victim.geometry.get_data_offset()}, 0.5);
    stop_node(victim_);  // Empties its cache.
    return;
  }
  for (std::uint64_t count = random_.draw_between(1, 8); count > 0; --count) {
    const std::uint64_t offset = victim.image.flip_random_bit(random_.draw_bits());
    spdlog::info("fault: bit flip on {} at offset={}", victim_, offset);
  }
}

void FaultInjector::fail_disk_requests(NodeId /*node*/) {
  cluster_.get_node(victim_).may_be_damaged = true;
  MemoryDiskFaults faults = get_normal_disk_faults();
  (random_.draw_chance(0.5) ? faults.read_error_probability : faults.write_error_probability) =
      random_.draw_choice({0.05, 0.5, 1.0});
  is_victim_damaged_ |= faults.read_error_probability != 0;  // An unreadable map page is lost.
  set_disk_faults(victim_, faults);
  run_later(draw_fault_duration(), [this] {
    set_disk_faults(victim_, get_normal_disk_faults());
    stop_node(victim_);
  });
}

}  // namespace catena::sim
