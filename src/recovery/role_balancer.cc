#include "recovery/role_balancer.h"

#include <algorithm>
#include <array>
#include <vector>

#include "base/probe.h"

namespace catena::recovery {
namespace {

// Per call. Each reordering stalls its volume for one chain change.
constexpr std::size_t kMaxReorderingCount = 128;
constexpr std::size_t kMaxServerReorderingCount = 4;
constexpr std::size_t kMaxExaminedVolumeCount = 4000;
constexpr Duration kMinUptime = 1min;
// A server may exceed its share of a role by this fraction, plus a constant.
constexpr double kExcessFraction = 0.15;
constexpr double kExcessCount = 2;

using Order = std::array<ServerIndex, kCopyCount>;

// The roles of a server beyond a third of its chains.
struct Excess {
  double head_count = 0;
  double tail_count = 0;
};

class RoleBalancer {
 public:
  explicit RoleBalancer(Zone& zone) : zone_(zone) {
    for (const Server& server : zone.get_servers()) {
      const double share = get_share(server);
      excesses_.push_back({server.head_count - share, server.tail_count - share});
    }
  }

  void balance_servers() {
    const std::size_t server_count = zone_.get_servers().size();
    // Each call starts elsewhere, so that servers that cannot be balanced do not hide the others.
    const auto first_index = static_cast<std::size_t>(zone_.now.time_since_epoch() / 1s) * 31;
    for (std::size_t index = 0; index < server_count && reordering_count_ < kMaxReorderingCount &&
                                examined_count_ < kMaxExaminedVolumeCount;
         ++index) {
      balance_server(zone_.get_server((first_index + index) % server_count));
    }
  }

 private:
  static double get_share(const Server& server) {
    return static_cast<double>(server.member_count) / kCopyCount;
  }

  void balance_server(const Server& server) {
    const double limit = (kExcessFraction * get_share(server)) + kExcessCount;
    const Excess& excess = excesses_[server.index];
    const std::size_t end_count = reordering_count_ + kMaxServerReorderingCount;
    for (auto id = server.volumes.begin();
         id != server.volumes.end() && reordering_count_ < end_count &&
         std::max(excess.head_count, excess.tail_count) > limit;
         ++id, ++examined_count_) {
      Volume& volume = *zone_.find_volume(*id);
      const bool has_excess_role =
          (excess.head_count > limit && volume.replicas.front().server == server.index) ||
          (excess.tail_count > limit && volume.replicas.back().server == server.index);
      if (has_excess_role && is_reorderable(volume)) {
        reorder_volume(volume);
      }
    }
  }

  [[nodiscard]] bool is_reorderable(const Volume& volume) const {
    return volume.is_healthy && !volume.is_changing && !volume.has_move() &&
           volume.reordering.epoch != volume.epoch && volume.replicas.size() == kCopyCount &&
           std::ranges::all_of(volume.replicas, [&](const Replica& replica) {
             const Server& server = zone_.get_server(replica.server);
             return server.accepts_new_replicas() &&
                    zone_.now >= server.reachability_time + kMinUptime;
           });
  }

  // Chooses the order with the lowest sum of squared excesses. That sum falls with each
  // reordering, so they end.
  void reorder_volume(Volume& volume) {
    Order best{volume.replicas[0].server, volume.replicas[1].server, volume.replicas[2].server};
    count_roles(best, -1);
    const double current_cost = get_cost(best);
    Order order = best;
    std::ranges::sort(order);
    do {
      if (get_cost(order) < std::min(get_cost(best), current_cost - 1)) {
        best = order;
      }
    } while (std::ranges::next_permutation(order).found);
    const bool is_improved = get_cost(best) < current_cost;
    count_roles(best, 1);
    if (is_improved) {
      count_probe("recovery.reorder_chain");
      ++reordering_count_;
      volume.reordering = {volume.epoch, best.front(), best.back()};
      zone_.refresh_volume(volume);
    }
  }

  [[nodiscard]] double get_cost(const Order& order) const {
    return excesses_[order.front()].head_count + excesses_[order.back()].tail_count;
  }

  void count_roles(const Order& order, double amount) {
    excesses_[order.front()].head_count += amount;
    excesses_[order.back()].tail_count += amount;
  }

  Zone& zone_;
  std::vector<Excess> excesses_;  // By server; includes the reorderings of this call.
  std::size_t reordering_count_ = 0;
  std::size_t examined_count_ = 0;
};

}  // namespace

void balance_roles(Zone& zone) { RoleBalancer(zone).balance_servers(); }

}  // namespace catena::recovery
