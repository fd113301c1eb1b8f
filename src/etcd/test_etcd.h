#pragma once

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <vector>

#include "etcd/run_etcd.h"
#include "http/test_tls.h"

namespace catena {

// Runs real etcd members, on a loopback address that is unique to this process.
class TestEtcd {
 public:
  explicit TestEtcd(std::uint32_t member_count) {
    config_.credentials = {.ca_file = tls_.get_files().ca_certificate,
                           .certificate_file = tls_.get_files().certificate,
                           .private_key_file = tls_.get_files().private_key};
    for (std::uint32_t number = 1; number <= member_count; ++number) {
      config_.config_replicas.push_back({make_node_id(Role::kConfig, number), "", "",
                                         fmt::format("{}:{}", host_, 2470 + number),
                                         fmt::format("{}:{}", host_, 2480 + number)});
    }
    start_members();
  }
  TestEtcd(const TestEtcd&) = delete;
  TestEtcd& operator=(const TestEtcd&) = delete;
  ~TestEtcd() { kill_members(); }

  // Returns the configuration of the replica beside the member at `index`.
  [[nodiscard]] NodeConfig make_config(std::size_t index) const {
    NodeConfig config = config_;
    config.id = config.config_replicas.at(index).id;
    config.etcd_data_directory = tls_.get_directory() / fmt::format("etcd-{}", index);
    return config;
  }

  // Forks, so no other thread may be running.
  void start_members() {
    for (std::size_t index = 0; index < config_.config_replicas.size(); ++index) {
      if (process_ids_.emplace_back(fork()) == 0) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        fmt::print(stderr, "{}\n", run_etcd(make_config(index)).error().message);
        _exit(1);
      }
    }
  }

  void signal_members(int signal_number) const {
    for (const pid_t process_id : process_ids_) {
      kill(process_id, signal_number);
    }
  }

  void kill_members() {
    signal_members(SIGKILL);
    for (const pid_t process_id : std::exchange(process_ids_, {})) {
      waitpid(process_id, nullptr, 0);
    }
  }

 private:
  const std::string host_ =
      fmt::format("127.{}.{}.{}", 128 + (getpid() >> 16), (getpid() >> 8) & 255, getpid() & 255);
  TestTls tls_{host_};
  NodeConfig config_;
  std::vector<pid_t> process_ids_;
};

}  // namespace catena
