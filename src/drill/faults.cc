#include "drill/faults.h"

#include <fmt/format.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/assign_or_return.h"
#include "drill/network_command.h"
#include "io/file_descriptor.h"

namespace catena::drill {
namespace {

Status write_process_file(const std::string& name, const std::string& content) {
  if (!(std::ofstream("/proc/self/" + name) << content << std::flush)) {
    return make_system_error("write /proc/self/" + name);
  }
  return {};
}

Status apply_packet_filter(const std::string& rules) {
  return run_network_command("nft -f -", "nftables", rules);
}

std::vector<std::string> list_addresses(std::span<const LocalNode> nodes) {
  std::vector<std::string> addresses;
  for (const LocalNode& node : nodes) {
    addresses.push_back(node.config.source_host);
  }
  return addresses;
}

void send_signal(const LocalNode& node, int signal_number) {
  if (const auto pid = node.find_pid()) {
    kill(*pid, signal_number);
  }
}

}  // namespace

// An etcd member does not connect from its own address, so it is also stopped.
Status FaultInjector::start_partition(const NodeNames& names) {
  CATENA_ASSIGN_OR_RETURN(partitioned_nodes_, find_nodes(names));
  CATENA_RETURN_IF_ERROR(apply_packet_filter(fmt::format(
      R"(table ip drill {{
             set inside {{ type ipv4_addr; elements = {{ {} }} }}
             chain input {{
               type filter hook input priority 0
               ip saddr @inside ip daddr != @inside drop
               ip daddr @inside ip saddr != @inside drop
             }}
           }}
        )",
      fmt::join(list_addresses(partitioned_nodes_), ", "))));
  signal_etcd_members(SIGSTOP);
  return {};
}

Status FaultInjector::end_partition() {
  signal_etcd_members(SIGCONT);
  return apply_packet_filter("delete table ip drill\n");
}

Status FaultInjector::kill_nodes(const NodeNames& names) {
  CATENA_ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, find_nodes(names));
  return stop_nodes(nodes, 0s);
}

Status FaultInjector::restart_nodes(const NodeNames& names) {
  CATENA_ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, find_nodes(names));
  CATENA_RETURN_IF_ERROR(start_nodes(nodes));
  return {};
}

Status FaultInjector::signal_nodes(const NodeNames& names, int signal_number) {
  CATENA_ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, find_nodes(names));
  for (const LocalNode& node : nodes) {
    send_signal(node, signal_number);
  }
  return {};
}

Result<std::unique_ptr<LinkEmulator>> FaultInjector::emulate_link(const std::string& name,
                                                                  const NodeNames& peers) {
  CATENA_ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, find_nodes({name}));
  CATENA_ASSIGN_OR_RETURN(const std::vector<LocalNode> peer_nodes, find_nodes(peers));
  return LinkEmulator::start(nodes.front().config.source_host, list_addresses(peer_nodes));
}

Status FaultInjector::add_servers(std::uint32_t count) {
  CATENA_RETURN_IF_ERROR(cluster_.add_servers(count, "", 0));
  return {};
}

Result<std::vector<LocalNode>> FaultInjector::find_nodes(const NodeNames& names) const {
  NodeNames ids = names;
  for (const std::string& name : names) {
    CATENA_ASSIGN_OR_RETURN(const NodeId node, parse_node_id(name));
    if (get_role(node) == Role::kConfig) {
      ids.push_back(get_etcd_member_name(node));
    }
  }
  return ids.empty() ? std::vector<LocalNode>() : select_nodes(cluster_.get_nodes(), ids);
}

void FaultInjector::signal_etcd_members(int signal_number) const {
  for (const LocalNode& node : partitioned_nodes_) {
    if (node.role == "etcd") {
      send_signal(node, signal_number);
    }
  }
}

Status enter_private_network() {
  const uid_t user = geteuid();
  const gid_t group = getegid();
  if (unshare(CLONE_NEWNET) != 0) {
    if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) {
      return make_system_error("create a network namespace, which needs root or user namespaces");
    }
    CATENA_RETURN_IF_ERROR(write_process_file("setgroups", "deny"));
    CATENA_RETURN_IF_ERROR(write_process_file("uid_map", fmt::format("0 {} 1", user)));
    CATENA_RETURN_IF_ERROR(write_process_file("gid_map", fmt::format("0 {} 1", group)));
  }
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  std::ranges::copy(std::string_view("lo"), request.ifr_name);
  request.ifr_flags = IFF_UP;
  if (ioctl(control.get(), SIOCSIFFLAGS, &request) != 0) {
    return make_system_error("enable the loopback interface");
  }
  return {};
}

void raise_cpu_share(pid_t pid) { std::ofstream(fmt::format("/proc/{}/autogroup", pid)) << "-10"; }

}  // namespace catena::drill
