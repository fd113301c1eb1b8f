#include "sim/cluster/metadata_cluster.h"

#include <algorithm>

#include "base/probe.h"

namespace catena::sim {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kMinimumLatency = 50us;

}  // namespace

class MetadataCluster::Client final : public MetadataStore {
 public:
  Client(MetadataCluster& cluster, NodeId node, SimulatedLoop& loop)
      : cluster_(cluster), node_(node), loop_(loop), watch_timer_(loop) {}
  ~Client() override {
    std::erase(cluster_.clients_, this);
    if (cluster_.leader_ == this) {
      cluster_.leader_ = nullptr;
    }
  }

  void start(MetadataObserver* observer) override {
    observer_ = observer;
    cluster_.clients_.push_back(this);
    schedule_watch();
  }

  void commit(const MetadataBatch& changes, CommitCallback callback) override {
    Random& random = cluster_.world_.get_random();
    const MetadataOptions& options = cluster_.options_;
    const bool is_ambiguous = random.draw_chance(options.ambiguous_commit_probability);
    const bool is_lost = !is_connected() || (is_ambiguous && random.draw_chance(0.3));
    const Duration latency = is_ambiguous || is_lost ? 500ms : options.maximum_commit_latency;
    const Duration now = cluster_.world_.get_time();
    const Duration apply_time =
        now + options.commit_delay + random.draw_duration(kMinimumLatency, latency);
    const Duration reply_time =
        (is_ambiguous ? now : apply_time) + random.draw_duration(kMinimumLatency, latency);
    const auto is_applied = std::make_shared<bool>(false);
    if (!is_lost) {
      cluster_.world_.get_loop().post(apply_time,
                                      [&cluster = cluster_, term = term_, changes, is_applied] {
                                        *is_applied = cluster.apply_commit(term, changes);
                                      });
    }
    loop_.post(reply_time, [is_applied, is_ambiguous, callback = std::move(callback)]() mutable {
      if (*is_applied && !is_ambiguous) {
        callback({});
        return;
      }
      count_probe(*is_applied ? "sim.failed_commit_applied" : "sim.failed_commit");
      callback(make_error(ErrorCode::kTimeout, "metadata commit timed out"));
    });
  }

  void resign(Duration campaign_delay) override {
    first_campaign_time_ = loop_.get_time() + campaign_delay;
    resigned_term_ = std::max(resigned_term_, std::exchange(term_, 0));
    needs_snapshot_ = true;
    schedule_watch();
  }

  [[nodiscard]] NodeId get_node() const { return node_; }
  [[nodiscard]] bool is_connected() const {
    return !cluster_.network_.is_blocked(node_, kMetadataNode) && !loop_.is_paused();
  }
  [[nodiscard]] bool is_candidate() const {
    return term_ == 0 && is_connected() && loop_.get_time() >= first_campaign_time_;
  }

  void schedule_watch(Duration minimum_delay = kMinimumLatency) {
    if (!watch_timer_.is_running()) {
      const Duration lag =
          cluster_.world_.get_random().draw_duration(0ns, cluster_.options_.maximum_watch_lag);
      watch_timer_.start(minimum_delay + lag, [this] { deliver_events(); });
    }
  }

 private:
  void deliver_events() {
    if (!is_connected()) {
      schedule_watch(kPollInterval);
      return;
    }
    if (resigned_term_ == cluster_.term_ && cluster_.leader_ == this) {
      cluster_.depose_leader();
    }
    if (term_ != 0 && term_ != cluster_.term_) {
      term_ = 0;
      known_leader_ = cluster_.leader_node_;
      observer_->handle_leader_changed(known_leader_);
    }
    deliver_content();
    if (cluster_.leader_ == this && term_ == 0) {
      term_ = cluster_.term_;
      known_leader_ = node_;
      observer_->handle_elected();
    } else if (cluster_.leader_node_ != node_ && cluster_.leader_node_ != known_leader_) {
      known_leader_ = cluster_.leader_node_;
      observer_->handle_leader_changed(known_leader_);
    }
  }

  void deliver_content() {
    const std::size_t first_commit = std::exchange(commit_count_, cluster_.commits_.size());
    if (std::exchange(needs_snapshot_, false)) {
      observer_->handle_snapshot(cluster_.make_snapshot());
      return;
    }
    for (std::size_t index = first_commit; index < commit_count_; ++index) {
      observer_->handle_changes(cluster_.commits_[index]);
    }
  }

  MetadataCluster& cluster_;
  NodeId node_;
  SimulatedLoop& loop_;
  Timer watch_timer_;
  MetadataObserver* observer_ = nullptr;
  bool needs_snapshot_ = true;
  std::size_t commit_count_ = 0;  // Delivered to the observer.
  std::uint64_t term_ = 0;        // Nonzero while the observer believes that it leads.
  std::uint64_t resigned_term_ = 0;
  TimePoint first_campaign_time_ = TimePoint::min();
  NodeId known_leader_ = NodeId::kNone;
};

MetadataCluster::MetadataCluster(Network& network)
    : network_(network), world_(network.get_world()) {
  world_.get_loop().start_timer(1ms, [this] { check_leader(); });
}

std::unique_ptr<MetadataStore> MetadataCluster::connect(NodeId node, SimulatedLoop& loop) {
  return std::make_unique<Client>(*this, node, loop);
}

NodeId MetadataCluster::get_leader() const { return leader_node_; }

void MetadataCluster::depose_leader() {
  leader_ = nullptr;
  leader_node_ = NodeId::kNone;
  ++term_;
  notify_clients();
}

MetadataBatch MetadataCluster::make_snapshot() const {
  MetadataBatch snapshot;
  for (const auto& [key, value] : entries_) {
    snapshot.push_back({key, value});
  }
  return snapshot;
}

void MetadataCluster::restore_snapshot(const MetadataBatch& snapshot) {
  depose_leader();
  entries_.clear();
  for (const MetadataChange& entry : snapshot) {
    entries_[entry.key] = entry.value.value();
  }
}

void MetadataCluster::check_leader() {
  if (leader_node_ == NodeId::kNone) {
    elect_leader();
  } else if (leader_ != nullptr && leader_->is_connected()) {
    leader_contact_time_ = world_.get_time();
  } else if (world_.get_time() - leader_contact_time_ > options_.leader_timeout) {
    depose_leader();
  }
  const Duration delay = world_.get_random().draw_duration(kPollInterval / 2, kPollInterval);
  world_.get_loop().start_timer(delay, [this] { check_leader(); });
}

void MetadataCluster::elect_leader() {
  std::vector<Client*> candidates = clients_;
  std::erase_if(candidates, [](const Client* client) { return !client->is_candidate(); });
  if (candidates.empty()) {
    return;
  }
  count_probe("sim.leader_elected");
  leader_ = world_.get_random().draw_element(candidates);
  leader_node_ = leader_->get_node();
  leader_contact_time_ = world_.get_time();
  ++term_;
  notify_clients();
}

bool MetadataCluster::apply_commit(std::uint64_t term, const MetadataBatch& changes) {
  if (term != term_) {
    count_probe("sim.commit_fenced");
    return false;
  }
  for (const MetadataChange& change : changes) {
    if (change.value && !change.value->empty()) {  // As in src/etcd/store_layout.cc.
      entries_[change.key] = *change.value;
    } else {
      entries_.erase(change.key);
    }
  }
  commits_.push_back(changes);
  if (commit_observer_) {
    commit_observer_(changes);
  }
  notify_clients();
  return true;
}

void MetadataCluster::notify_clients() {
  for (Client* client : clients_) {
    client->schedule_watch();
  }
}

}  // namespace catena::sim
