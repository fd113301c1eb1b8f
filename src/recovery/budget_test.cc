#include "recovery/budget.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <span>

#include "wire/grant.h"

namespace catena::recovery {
namespace {

// Replaces the mix of small and large grants every 3 s, which is when bursts and rates that were
// each within the budget could add up to more.
TEST(BudgetAccountTest, BurstsAndRatesStayWithinTheBudgetInEveryWindow) {
  constexpr std::uint64_t kBudget = kMiB;
  constexpr std::uint64_t kBurst = 12 * kKiB;
  constexpr std::size_t kStepsPerSecond = 50;
  std::mt19937_64 random(1);
  BudgetAccount account;
  std::vector<std::uint64_t> rates;
  std::vector<double> sent_bytes;
  std::vector<double> burst_bytes;
  for (std::size_t step = 0; step < 60 * kStepsPerSecond; ++step) {
    const TimePoint now(Duration(1s) * step / kStepsPerSecond);
    std::erase_if(rates, [&](std::uint64_t rate) {
      const bool is_finished = random() % 10 == 0;
      if (is_finished) {
        account.remove_grant(rate, kBurst, now);
      }
      return is_finished;
    });
    const std::uint64_t rate = step / (3 * kStepsPerSecond) % 2 == 0 ? 8 * kKiB : 200 * kKiB;
    while (account.get_available_rate(kBudget, kBurst, now) >= kBlockSize) {
      rates.push_back(std::min(rate, account.get_available_rate(kBudget, kBurst, now)));
      account.add_grant(rates.back(), kBurst);
    }
    sent_bytes.push_back(static_cast<double>(account.get_granted_rate()) / kStepsPerSecond);
    burst_bytes.push_back(std::transform_reduce(
        rates.begin(), rates.end(), 0.0, std::plus(),
        [](std::uint64_t grant_rate) { return get_grant_burst_bytes(grant_rate, kBurst); }));
  }
  double peak_bytes = 0;
  for (std::size_t step = 0; step + kStepsPerSecond <= sent_bytes.size(); ++step) {
    const auto window = std::span(sent_bytes).subspan(step, kStepsPerSecond);
    peak_bytes =
        std::max(peak_bytes, std::accumulate(window.begin(), window.end(), burst_bytes[step]));
  }
  EXPECT_LE(peak_bytes, kBudget + 1);
  EXPECT_GE(peak_bytes, 0.95 * kBudget);
}

}  // namespace
}  // namespace catena::recovery
