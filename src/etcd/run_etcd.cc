#include "etcd/run_etcd.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "base/assign_or_return.h"
#include "base/file.h"
#include "base/program_output.h"
#include "config/metadata/metadata_store.h"
#include "etcd/etcd_client.h"
#include "etcd/leader_key.h"
#include "etcd/membership.h"
#include "io/socket.h"
#include "settings/data_directory.h"

namespace catena {
namespace {

namespace fs = std::filesystem;

fs::path get_store_directory(const NodeConfig& config) {
  return config.etcd_data_directory / "store";
}

fs::path get_name_file(const NodeConfig& config) {
  return config.etcd_data_directory / "member-name";
}

// The data may be the last copy of quotas, credentials and usage that a rebuild has lost.
Status move_store_aside(const NodeConfig& config, const std::string& name) {
  const fs::path destination =
      config.etcd_data_directory / fmt::format("replaced-{}", std::time(nullptr));
  std::error_code error;
  fs::rename(get_store_directory(config), destination, error);
  if (error) {
    return make_system_error("move the etcd data to " + destination.string(), error.value());
  }
  spdlog::warn("etcd member {} was replaced; its data is now in {}, and is no longer used", name,
               destination.string());
  return {};
}

// etcd creates its log before it records the founding members there. Without that record, a member
// has neither voted nor stored anything, and cannot start.
bool has_only_log_header(const NodeConfig& config) {
  constexpr std::streamoff kMaxHeaderSize = 128;
  std::ifstream file(get_store_directory(config) / "member" / "wal" /
                     "0000000000000000-0000000000000000.wal");
  return file.seekg(kMaxHeaderSize) &&
         std::all_of(std::istreambuf_iterator<char>(file), {}, [](char byte) { return byte == 0; });
}

Result<JoinPlan> prepare_data_directory(const NodeConfig& config) {
  const fs::path name_file = get_name_file(config);
  const Result<std::string> name = read_file(name_file);
  std::error_code error;
  if (fs::exists(get_store_directory(config) / "member" / "wal", error)) {
    if (!name) {
      return std::unexpected(name.error());
    }
    const bool is_unfounded = name->contains(".founder") && has_only_log_header(config);
    CATENA_ASSIGN_OR_RETURN(const bool is_member,
                            is_unfounded ? false : prepare_member_restart(config, *name));
    if (is_member) {
      return JoinPlan{*name, {fmt::format("{}={}", *name, get_peer_url(config.get_own_replica()))}};
    }
    CATENA_RETURN_IF_ERROR(move_store_aside(config, *name));
  }
  fs::remove_all(get_store_directory(config), error);
  if (error) {
    return make_system_error("remove " + get_store_directory(config).string(), error.value());
  }
  CATENA_ASSIGN_OR_RETURN(JoinPlan plan, wait_until_joinable(config));
  CATENA_RETURN_IF_ERROR(write_file_durably(name_file, plan.name, kPublicFileMode));
  return plan;
}

// etcd 3.6 has added the name without the prefix, and 3.7 has only that.
std::string get_san_flag() {
  const std::string version =
      read_program_output("env -i PATH=\"$PATH\" etcd --version 2>/dev/null");
  const bool has_prefix =
      version.contains("etcd Version: 3.4.") || version.contains("etcd Version: 3.5.");
  return fmt::format("--{}peer-skip-client-san-verification", has_prefix ? "experimental-" : "");
}

Result<std::vector<std::string>> make_arguments(const NodeConfig& config, const JoinPlan& plan) {
  const ConfigReplica& replica = config.get_own_replica();
  const TlsFiles tls = get_tls_files(config);
  // etcd binds only to numeric addresses.
  CATENA_ASSIGN_OR_RETURN(const auto client, SocketAddress::parse_tcp(replica.etcd_client_address));
  CATENA_ASSIGN_OR_RETURN(const auto peer, SocketAddress::parse_tcp(replica.etcd_peer_address));
  std::vector<std::string> arguments{
      "etcd",
      "--name=" + plan.name,
      "--data-dir=" + get_store_directory(config).string(),
      "--initial-cluster=" + absl::StrJoin(plan.members, ","),
      fmt::format("--initial-cluster-state={}", plan.is_new_cluster ? "new" : "existing"),
      fmt::format("--initial-cluster-token=catena-{:x}{}", config.cluster_id, plan.founder_suffix),
      "--listen-client-urls=https://" + client.to_string(),
      "--advertise-client-urls=https://" + replica.etcd_client_address,
      "--listen-peer-urls=https://" + peer.to_string(),
      "--initial-advertise-peer-urls=" + get_peer_url(replica),
      "--pre-vote",
      // It would refuse a learner while any voter is down. membership.cc checks removals.
      "--strict-reconfig-check=false",
      "--heartbeat-interval=100",
      "--election-timeout=500",
      fmt::format("--max-request-bytes={}", 2 * kMaxCommitBytes),
      fmt::format("--quota-backend-bytes={}", 8 * kGiB),
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=1m",
      "--snapshot-count=10000",
      "--logger=zap",
      "--log-level=warn",
      // Otherwise a peer must connect from an address in its certificate, which rules out
      // multi-homed hosts. The cluster's CA signs the certificates of config replicas only.
      get_san_flag(),
  };
  for (const char* prefix : {"--", "--peer-"}) {
    arguments.push_back(fmt::format("{}client-cert-auth", prefix));
    arguments.push_back(fmt::format("{}trusted-ca-file={}", prefix, tls.ca_certificate.string()));
    arguments.push_back(fmt::format("{}cert-file={}", prefix, tls.certificate.string()));
    arguments.push_back(fmt::format("{}key-file={}", prefix, tls.private_key.string()));
  }
  return arguments;
}

}  // namespace

Status check_replica_not_moved(const NodeConfig& config, EtcdClient& client) {
  const Result<std::string> name = read_file(get_name_file(config));
  // A linearizable read makes the member's list current.
  if (!client.read_range(kLeaderKey, "", 0, 1, 500ms)) {
    return {};
  }
  for (const EtcdMember& member : client.list_members().value_or(std::vector<EtcdMember>())) {
    if (member.name.starts_with(fmt::format("{}.", config.id)) &&
        member.name != name.value_or("") &&
        member.peer_url != get_peer_url(config.get_own_replica())) {
      if (!name) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "{} is at {}; to move it to this host, start its etcd member first",
                          config.id, member.peer_url);
      }
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} has moved to {}: delete its configuration and '{}' from this host",
                        config.id, member.peer_url, config.etcd_data_directory.string());
    }
  }
  return {};
}

Status check_replica_not_moved(const NodeConfig& config) {
  CATENA_ASSIGN_OR_RETURN(EtcdClient client, EtcdClient::create(config));
  for (const ConfigReplica& replica : config.config_replicas) {
    if (replica.id != config.id) {
      client.select_member(replica.etcd_client_address);
      CATENA_RETURN_IF_ERROR(check_replica_not_moved(config, client));
    }
  }
  return {};
}

Status run_etcd(const NodeConfig& config) {
  CATENA_ASSIGN_OR_RETURN(const DataDirectoryLock lock,
                          DataDirectoryLock::acquire(config.etcd_data_directory, config.cluster_id,
                                                     get_etcd_member_name(config.id)));
  if (read_file(get_name_file(config))) {
    CATENA_RETURN_IF_ERROR(check_replica_not_moved(config));
  }
  CATENA_ASSIGN_OR_RETURN(const JoinPlan plan, prepare_data_directory(config));
  CATENA_ASSIGN_OR_RETURN(std::vector<std::string> arguments, make_arguments(config, plan));
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) {
    pointers.push_back(argument.data());
  }
  pointers.push_back(nullptr);
  lock.keep_across_exec();
  // etcd would obey the caller's proxy and ETCD_ variables. The one setting here is the default
  // since 3.5, which refuses it as a flag but only warns about an unknown variable.
  std::string setting = "ETCD_EXPERIMENTAL_BACKEND_BBOLT_FREELIST_TYPE=map";
  const std::array<char*, 2> environment = {setting.data(), nullptr};
  execvpe(pointers.front(), pointers.data(), environment.data());
  return make_system_error("cannot run etcd (Debian package etcd-server)");
}

}  // namespace catena
