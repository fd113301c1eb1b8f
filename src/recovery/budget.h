#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "recovery/zone.h"

namespace catena::recovery {

// The grants that cross one budget. In a window of 1 s they send at most the integral of their
// rates plus the bursts of those that were valid when the window began. The account therefore
// keeps the sum of rates, plus the highest sum of bursts of the last second, within the budget.
class BudgetAccount {
 public:
  // Returns the highest rate of one more grant.
  [[nodiscard]] std::uint64_t get_available_rate(std::uint64_t budget,
                                                 std::uint64_t preferred_burst_bytes,
                                                 TimePoint now) const;
  void add_grant(std::uint64_t rate, std::uint64_t preferred_burst_bytes);
  void remove_grant(std::uint64_t rate, std::uint64_t preferred_burst_bytes, TimePoint now);

  [[nodiscard]] std::uint64_t get_granted_rate() const { return rate_; }
  [[nodiscard]] std::uint64_t get_rate() const { return rate_; }
  [[nodiscard]] std::size_t get_grant_count() const { return grant_count_; }

 private:
  std::uint64_t rate_ = 0;
  std::uint64_t burst_bytes_ = 0;
  std::size_t grant_count_ = 0;
  // The highest burst_bytes_ before a removal in second peak_second_, and in the second before it.
  std::array<std::uint64_t, 2> peak_burst_bytes_{};
  std::int64_t peak_second_ = 0;
};

// The locations and the burst are recorded so that a grant releases exactly what it was charged.
struct Route {
  ServerIndex source = kNoServer;
  ServerIndex destination = kNoServer;
  Location source_location{};
  Location destination_location{};
  std::uint64_t preferred_burst_bytes = 0;
};

// The budgets of the zone, and of each rack, host and server in each direction.
class BandwidthLedger {
 public:
  explicit BandwidthLedger(const Zone& zone) : zone_(zone) {}

  [[nodiscard]] Route make_route(ServerIndex source, ServerIndex destination,
                                 std::uint64_t preferred_burst_bytes) const;
  [[nodiscard]] std::uint64_t get_available_rate(const Route& route);
  [[nodiscard]] std::uint64_t get_available_zone_rate(std::uint64_t preferred_burst_bytes) const;
  // Returns the higher of the grant counts of the route's two servers.
  [[nodiscard]] std::size_t get_server_grant_count(const Route& route);
  // Whether `running` uses a budget in which `waiting` gets less than `min_rate`.
  [[nodiscard]] bool is_blocking(const Route& running, const Route& waiting,
                                 std::uint64_t min_rate);
  void add_grant(const Route& route, std::uint64_t rate);
  void remove_grant(const Route& route, std::uint64_t rate);

  [[nodiscard]] const BudgetAccount& get_zone_account() const { return zone_account_; }
  // Sets the binding budget, if there is a grant.
  void add_to_status(RecoveryStatus& status) const;

 private:
  struct Duplex {
    BudgetAccount outbound;
    BudgetAccount inbound;
  };
  struct Charge {
    BudgetAccount* account;
    std::uint64_t budget;
  };
  std::array<Charge, 7> list_charges(const Route& route);

  const Zone& zone_;
  BudgetAccount zone_account_;
  std::vector<Duplex> rack_accounts_;
  std::vector<Duplex> host_accounts_;
  std::vector<Duplex> server_accounts_;
};

// The budgets, less what the servers may transfer without a grant. All are bytes per second.
struct GrantBudgets {
  explicit GrantBudgets(const Zone& zone);

  std::uint64_t ungranted_bandwidth;  // Of each server, each way.
  std::uint64_t zone_bandwidth;
  std::uint64_t rack_bandwidth;
  std::uint64_t host_bandwidth;
  std::uint64_t server_bandwidth;
};

// Returns the highest rate that one copy can have.
std::uint64_t get_smallest_budget(const RecoverySettings& settings);

}  // namespace catena::recovery
