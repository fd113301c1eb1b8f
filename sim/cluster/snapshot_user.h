#pragma once

#include <list>
#include <map>
#include <set>

#include "sim/cluster/admin_client.h"
#include "sim/cluster/snapshot_reader.h"
#include "sim/cluster/workload.h"

namespace catena::sim {

// The operator's snapshot commands and the clients of the snapshots. It checks each answer against
// the volume's LogModel. It must be destroyed before the workload.
class SnapshotUser {
 public:
  SnapshotUser(Cluster& cluster, Workload& workload);
  SnapshotUser(const SnapshotUser&) = delete;
  SnapshotUser& operator=(const SnapshotUser&) = delete;

  // Starts random actions until stop.
  void start(Duration mean_interval, bool may_revert);
  void stop() { timer_.cancel(); }

  // Each starts one command or reader. `id` is a snapshot of `volume`.
  void create_snapshot(GuestVolume& volume);
  void delete_snapshot(GuestVolume& volume, std::uint64_t id);
  // With `stops_guests` it restarts them afterwards. Otherwise an owner may refuse it.
  void revert_volume(GuestVolume& volume, std::uint64_t id, bool stops_guests);
  void read_snapshot(GuestVolume& volume, std::uint64_t id);
  // Returns the ids of the visible snapshots in the committed log, oldest first.
  [[nodiscard]] std::vector<std::uint64_t> list_snapshots(const GuestVolume& volume) const;

  // The following run the world, and require working chains.
  void wait_until_idle();
  void create_snapshots();  // One of each volume.
  void read_snapshots();
  void delete_snapshots();

 private:
  // What the answers so far allow the log of one volume to contain.
  struct Outcomes {
    std::uint64_t max_revert_count = 0;   // One for each command that was not refused.
    std::set<std::string> refused_names;  // Of creations.
    std::set<std::uint64_t> kept_ids;  // Their deletion was refused, and no command has followed.
    std::set<std::uint64_t> removable_ids;  // By a command that has ended with an unknown outcome.
  };

  void check_outcomes(VolumeId id) const;
  [[nodiscard]] std::vector<GuestVolume*> list_volumes() const;
  [[nodiscard]] LogModel& get_model(const GuestVolume& volume) const;
  void check_listing(const GuestVolume& volume);
  void start_random_action(bool may_revert);
  void submit_command(GuestVolume& volume, const std::string& text, AdminCompletion completion);

  Cluster& cluster_;
  Workload& workload_;
  Random& random_;
  Timer timer_;
  Lifetime lifetime_;
  std::uint64_t creation_count_ = 0;
  std::multiset<VolumeId> pending_volumes_;  // Once for each command.
  std::map<VolumeId, Outcomes> outcomes_;
  std::list<SnapshotReader> readers_;
};

}  // namespace catena::sim
