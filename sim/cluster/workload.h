#pragma once

#include <deque>
#include <set>
#include <string>

#include "sim/cluster/guest.h"

namespace catena::sim {

// Time without faults within which the cluster must complete pending I/O, or heal.
inline constexpr Duration kLivenessTimeout = 300s;

// The volumes and guests of one cluster. It must be destroyed before the cluster.
class Workload {
 public:
  explicit Workload(Cluster& cluster);
  Workload(const Workload&) = delete;
  Workload& operator=(const Workload&) = delete;

  // Creates a volume, and then connects one guest on each of `gateways`, which may repeat.
  void create_volume(std::uint64_t block_count, std::vector<NodeId> gateways,
                     const OperationMix& mix, std::set<IoStatus> expected_errors = {},
                     const std::string& reused_name = {});
  // The same for a clone of `snapshot`, which has the present content of the idle `source`. Returns
  // its name.
  std::string clone_volume(const GuestVolume& source, const std::string& snapshot,
                           std::vector<NodeId> gateways, const OperationMix& mix);
  // `callback` runs if this call has deleted the volume.
  void delete_volume(GuestVolume& volume, std::function<void()> callback = [] {});
  // Run `catena volume attach` and `catena volume handover` with the guest's volume and gateway.
  void attach_volume(Guest& guest);
  void hand_over_volume(Guest& guest);
  // Replaces the process of each guest. Then the first guest that writes owns `volume`.
  static void restart_guests(GuestVolume& volume);

  std::deque<Guest>& get_guests() { return guests_; }
  [[nodiscard]] std::uint64_t get_success_count() const;
  // Returns how many operations have failed with kNotOwner.
  [[nodiscard]] std::uint64_t get_refusal_count() const;
  // Returns whether every operation and admin request has completed.
  [[nodiscard]] bool is_idle() const;
  // Runs the world until is_idle, which is a violation of `context` if it takes too long.
  void wait_until_idle(std::string_view context, Duration timeout = kLivenessTimeout);
  // Both read every sector of every volume, which checks it. The second waits for the result.
  void start_full_reads();
  void read_volumes();

 private:
  void submit_request(const std::string& text, std::function<void(bool is_ok)> completion);
  void submit_creation(const std::string& text, GuestVolume& volume, std::vector<NodeId> gateways,
                       const OperationMix& mix);
  void submit_command(std::string_view operation, Guest& guest, bool is_handover);

  Cluster& cluster_;
  std::deque<GuestVolume> volumes_;
  std::deque<Guest> guests_;
  Lifetime lifetime_;
  int pending_request_count_ = 0;
};

}  // namespace catena::sim
