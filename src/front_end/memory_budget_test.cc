#include "front_end/memory_budget.h"

#include <gtest/gtest.h>

#include <deque>

#include "sim/runtime/world.h"

namespace catena {
namespace {

constexpr std::size_t kMaxPayloadSize = 32 * kMiB;  // That of NBD.

// A connection that reserves its queued requests in order.
class Client final : public MemoryBudget::GrantHandler {
 public:
  Client(MemoryBudget& budget, VolumeId volume, const std::string& tenant)
      : account(budget, volume, tenant, *this) {}

  // Returns whether every request so far has its memory.
  bool submit_request(std::size_t byte_count) {
    waiting_sizes.push_back(byte_count);
    handle_memory_granted();
    return waiting_sizes.empty();
  }

  void handle_memory_granted() override {
    while (!waiting_sizes.empty()) {
      auto reservation = account.reserve(waiting_sizes.front());
      if (!reservation) {
        return;
      }
      reservations.push_back(*std::move(reservation));
      waiting_sizes.pop_front();
    }
  }

  MemoryBudget::Account account;
  std::deque<std::size_t> waiting_sizes;
  std::deque<MemoryBudget::Reservation> reservations;
};

class MemoryBudgetTest : public testing::Test {
 protected:
  Client& add_client(VolumeId volume, const std::string& tenant = "default") {
    return clients_.emplace_back(budget_, volume, tenant);
  }

  // Adds clients that reserve requests of `byte_count` until they must wait.
  void add_stalled_clients(VolumeId volume, const std::string& tenant, int client_count,
                           std::size_t byte_count) {
    for (int index = 0; index < client_count; ++index) {
      for (Client& client = add_client(volume, tenant); client.submit_request(byte_count);) {
      }
    }
  }

  static std::size_t get_bound(const MemoryBudget::Limits& limits, std::size_t connection_count) {
    return limits.share_bytes + limits.queued_bytes + kMaxPayloadSize +
           (connection_count * MemoryBudget::kPrivateBytes);
  }

  sim::World world_{1};
  MemoryBudget budget_{world_.get_loop()};
  std::deque<Client> clients_;
};

TEST_F(MemoryBudgetTest, StalledVolumeIsBoundedAndLeavesItsTenantTheLargestRequest) {
  add_stalled_clients(1, "default", 50, kMaxPayloadSize);
  add_stalled_clients(1, "default", 50, 100 * kKiB);
  EXPECT_LE(budget_.get_reserved_bytes(), get_bound(MemoryBudget::kVolumeLimits, 100));
  EXPECT_TRUE(add_client(2).submit_request(kMaxPayloadSize));
}

TEST_F(MemoryBudgetTest, StalledTenantIsBoundedAndLeavesOtherTenantsTheLargestRequest) {
  for (VolumeId volume = 1; volume <= 20; ++volume) {
    add_stalled_clients(volume, "stalled", 2, volume % 2 == 0 ? kMaxPayloadSize : kMiB);
  }
  EXPECT_LE(budget_.get_reserved_bytes(), get_bound(MemoryBudget::kTenantLimits, 40));
  EXPECT_TRUE(add_client(100, "other").submit_request(kMaxPayloadSize));
}

TEST_F(MemoryBudgetTest, StalledTenantsAreBoundedAndLeaveSmallerRequestsToOthers) {
  for (VolumeId volume = 1; volume <= 100; ++volume) {
    add_stalled_clients(volume, std::to_string(volume), 1, kMaxPayloadSize);
  }
  EXPECT_TRUE(add_client(200, "bulk").submit_request(2 * kMiB));
  for (VolumeId volume = 1; volume <= 100; ++volume) {
    add_stalled_clients(volume, std::to_string(volume), 4, 5 * kKiB);
  }
  EXPECT_LE(budget_.get_reserved_bytes(), get_bound(MemoryBudget::kThreadLimits, 501));
  EXPECT_TRUE(add_client(201, "1").submit_request(MemoryBudget::kPrivateBytes));
}

TEST_F(MemoryBudgetTest, ReleasedMemoryGoesToTheOldestWaitingRequest) {
  Client& busy = add_client(1);
  Client& waiting = add_client(1);
  ASSERT_TRUE(busy.submit_request(kMaxPayloadSize));
  ASSERT_FALSE(waiting.submit_request(kMaxPayloadSize));

  busy.reservations.clear();
  EXPECT_FALSE(busy.submit_request(kMaxPayloadSize));
  world_.run_for(1ms);
  EXPECT_EQ(waiting.reservations.size(), 1);
  EXPECT_TRUE(busy.reservations.empty());
}

TEST_F(MemoryBudgetTest, EveryRequestIsAdmittedIfAdmittedOnesFinish) {
  sim::Random& random = world_.get_random();
  for (VolumeId index = 0; index < 300; ++index) {
    Client& client = add_client(index % 60, std::to_string(index % 6));
    for (int count = 0; count < 10; ++count) {
      client.submit_request(kMaxPayloadSize >> random.draw_below(16));
    }
  }
  while (budget_.get_reserved_bytes() > 0) {
    ASSERT_LE(budget_.get_reserved_bytes(), get_bound(MemoryBudget::kThreadLimits, 300));
    clients_[random.draw_below(clients_.size())].reservations.clear();
    world_.run_for(1ms);
  }
  for (const Client& client : clients_) {
    EXPECT_TRUE(client.waiting_sizes.empty());
  }
}

TEST_F(MemoryBudgetTest, HolderBlocksOthersOnlyWhileAnAccountWithoutMemoryWaitsForIt) {
  Client& holder = add_client(1);
  Client& unrelated = add_client(2, "other");
  ASSERT_TRUE(holder.submit_request(kMaxPayloadSize));
  ASSERT_TRUE(unrelated.submit_request(kMaxPayloadSize));
  ASSERT_FALSE(holder.submit_request(kMaxPayloadSize));
  world_.run_for(1s);
  EXPECT_FALSE(holder.account.is_blocking_others());

  ASSERT_FALSE(add_client(1).submit_request(kMaxPayloadSize));
  world_.run_for(1s);
  EXPECT_TRUE(holder.account.is_blocking_others());
  EXPECT_FALSE(unrelated.account.is_blocking_others());

  clients_.pop_back();
  world_.run_for(1s);
  EXPECT_FALSE(holder.account.is_blocking_others());
}

TEST_F(MemoryBudgetTest, AbandonedRequestCountsUntilItFinishes) {
  ASSERT_TRUE(add_client(1).submit_request(kMaxPayloadSize));
  auto abandoned = std::move(clients_.back().reservations);
  clients_.pop_back();
  Client& successor = add_client(1);
  EXPECT_FALSE(successor.submit_request(kMaxPayloadSize));

  abandoned.clear();
  world_.run_for(1ms);
  EXPECT_TRUE(successor.waiting_sizes.empty());
}

TEST_F(MemoryBudgetTest, ConnectionLimitsSpareFirstConnectionsAndOtherTenants) {
  for (VolumeId volume = 1; volume <= 3; ++volume) {
    while (budget_.has_connection_capacity(volume, "greedy")) {
      add_client(volume, "greedy");
    }
  }
  EXPECT_EQ(clients_.size(), 3 + MemoryBudget::kTenantLimits.extra_connection_count);
  EXPECT_TRUE(budget_.has_connection_capacity(4, "greedy"));
  add_client(5, "other");
  EXPECT_TRUE(budget_.has_connection_capacity(5, "other"));
}

}  // namespace
}  // namespace catena
