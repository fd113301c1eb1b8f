#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "sim/cluster/workload.h"

namespace catena::sim {

// An operator and the guests of a family of snapshots and clones. Its steps run one after another,
// and each is repeated until it succeeds, as by QEMU and the CLI. So it knows the exact content of
// every sector, and any other is a violation. A name is that of a volume, or VOLUME@SNAPSHOT.
class CloneWorkload {
 public:
  explicit CloneWorkload(Cluster& cluster);
  CloneWorkload(const CloneWorkload&) = delete;
  CloneWorkload& operator=(const CloneWorkload&) = delete;

  // Each of these queues one step.
  void create_volume(const std::string& name, std::uint64_t sector_count);
  void create_snapshot(const std::string& name);
  // A `sector_count` of 0 is that of the snapshot.
  void clone_snapshot(const std::string& snapshot, const std::string& name,
                      std::uint64_t sector_count = 0);
  // Has no effect if clones read a later snapshot.
  void revert_volume(const std::string& snapshot);
  void flatten_volume(const std::string& name);
  void delete_view(const std::string& name);
  // The ranges are disjoint and written concurrently.
  void write_sectors(const std::string& name, std::vector<Interval> ranges,
                     bool is_zeroing = false);
  // Reads the data and the allocation of all of them at the same time. The reads must fail with
  // `expected_status` unless it is kOk.
  void verify_views(const std::vector<std::string>& names,
                    IoStatus expected_status = IoStatus::kOk);

  // Queues an image, a clone of it and a clone of that, each with writes of its own.
  void create_family(std::uint64_t sector_count);
  // Allows EIO for the blocks that the DamageMonitor may give up, until they are overwritten.
  void allow_lost_blocks();

  [[nodiscard]] bool has_volumes() const { return !views_.empty(); }
  [[nodiscard]] bool is_idle() const { return steps_.empty(); }
  // Returns whether a step waits, and one of the volumes needs space that no server has.
  [[nodiscard]] bool is_blocked_by_space_reserve() const;
  // While it is enabled, a random step follows the last queued one.
  void set_random_steps(bool is_enabled);
  // The following run the world.
  void wait_until_idle(Duration timeout = kLivenessTimeout);
  void verify_all_views();
  // Deletes every volume, and waits until no hidden one is left.
  void delete_all_volumes();

  NodeId preferred_gateway = NodeId::kNone;  // Otherwise each step draws one.
  bool is_space_scarce = false;              // Writes and creations may then fail with kNoSpace.

 private:
  using Content = std::vector<std::uint64_t>;  // The word that fills each sector.
  struct View {
    Content content;
    IntervalSet lost_blocks;
  };
  using Finisher = std::function<void(bool is_done)>;
  // Starts requests, and calls the finisher once all have completed.
  using Transfer = std::function<void(Attachment&, Finisher)>;
  struct Client {
    Node& gateway;
    std::string name;
    Transfer transfer;
    proto::ClientIdentity identity;
    std::unique_ptr<Attachment> attachment;
    Lifetime connection_lifetime;
  };

  void queue_step(Callback start);
  void finish_step();
  void queue_random_step();
  [[nodiscard]] std::vector<std::string> list_views(bool are_snapshots) const;
  std::vector<Interval> draw_ranges(const View& view);
  // Repeats the request until `is_final` accepts its result, and then finishes the step.
  void run_request(const std::string& text,
                   std::function<bool(const Result<admin::Response>&)> is_final);
  // Returns whether `response` is final.
  bool finish_creation(const std::string& name, const Result<admin::Response>& response);
  // Also requires that such a refusal is justified.
  [[nodiscard]] bool is_slot_refusal(const Error& error) const;
  void erase_views(const std::function<bool(const std::string&)>& is_selected);

  Node& draw_gateway();
  void start_client(Node& gateway, const std::string& name, Transfer transfer);
  void start_process(Client& client);
  void connect_client(Client& client);
  void finish_transfer(Client& client, bool is_done);
  void handle_gateway_change(const Node& gateway, bool is_running);
  // Finds out which sectors a refused write has changed from `previous` to `next`.
  void resolve_refused_write(const std::string& name, const Content& previous, const Content& next,
                             Attachment& attachment, const Finisher& finish);
  void check_data(const std::string& name, Interval sectors, const IoResult& result) const;
  void check_allocation(const std::string& name, Interval sectors, const IoResult& result) const;

  Cluster& cluster_;
  Random& random_;
  std::map<std::string, View> views_;
  std::vector<std::string> snapshot_order_;
  std::deque<Callback> steps_;  // The first one is running.
  std::list<Client> clients_;
  bool has_random_steps_ = false;
  std::size_t clone_count_ = 0;  // Of the random steps.
  std::uint64_t counter_ = 0;    // For names, words and request ids.
  Lifetime lifetime_;
};

}  // namespace catena::sim
