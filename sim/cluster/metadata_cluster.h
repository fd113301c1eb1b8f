#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "config/metadata/metadata_store.h"
#include "sim/runtime/network.h"

namespace catena::sim {

// The peer whose links decide whether a config replica reaches the metadata cluster.
inline constexpr NodeId kMetadataNode = make_node_id(Role::kOperator, 99);

struct MetadataOptions {
  Duration maximum_commit_latency = 2ms;
  Duration commit_delay{0};  // Added to each commit.
  Duration maximum_watch_lag = 5ms;
  Duration leader_timeout = 1s;
  // A commit reports a timeout, and takes effect before that, afterwards or never.
  double ambiguous_commit_probability = 0;
};

// Stands in for etcd: one linearizable store, whose clients may lag and disagree about the leader.
class MetadataCluster {
 public:
  using CommitObserver = std::function<void(const MetadataBatch&)>;

  explicit MetadataCluster(Network& network);

  // The store runs its callbacks on `loop`, and must be destroyed before it and this cluster.
  std::unique_ptr<MetadataStore> connect(NodeId node, SimulatedLoop& loop);

  MetadataOptions& get_options() { return options_; }
  void set_commit_observer(CommitObserver observer) { commit_observer_ = std::move(observer); }
  [[nodiscard]] NodeId get_leader() const;
  // Ends the leadership. The leader learns of it only after a delay.
  void depose_leader();
  [[nodiscard]] MetadataBatch make_snapshot() const;
  // Replaces the content, as a restore from a backup does. Requires that no client exists.
  void restore_snapshot(const MetadataBatch& snapshot);

 private:
  class Client;

  void check_leader();
  void elect_leader();
  // Returns false, and changes nothing, if the leadership of `term` has ended.
  bool apply_commit(std::uint64_t term, const MetadataBatch& changes);
  void notify_clients();

  Network& network_;
  World& world_;
  MetadataOptions options_;
  CommitObserver commit_observer_;
  std::map<std::string, std::string> entries_;
  std::vector<MetadataBatch> commits_;
  std::vector<Client*> clients_;
  Client* leader_ = nullptr;  // Null once the leader's process has ended, even before its timeout.
  NodeId leader_node_ = NodeId::kNone;
  std::uint64_t term_ = 0;  // Rises when a leadership starts and when it ends.
  Duration leader_contact_time_{0};
};

}  // namespace catena::sim
