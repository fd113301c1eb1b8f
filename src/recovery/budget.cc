#include "recovery/budget.h"

#include <algorithm>

#include "base/check.h"
#include "wire/grant.h"

namespace catena::recovery {
namespace {

constexpr std::uint64_t kUngrantedShareDivisor = 64;

std::uint64_t compute_ungranted_bandwidth(const Zone& zone) {
  const RecoverySettings& settings = zone.settings;
  const std::uint64_t share = std::min(
      {settings.zone_bandwidth / std::max<std::uint64_t>(zone.get_server_count(), 1),
       settings.rack_bandwidth / std::max<std::uint64_t>(zone.get_max_rack_server_count(), 1),
       settings.host_bandwidth / std::max<std::uint64_t>(zone.get_max_host_server_count(), 1),
       settings.server_bandwidth});
  return std::max(share / kUngrantedShareDivisor, kMinUngrantedBandwidth);
}

// Copies keep half of a budget, even if that is too small for the minimum of each server.
std::uint64_t deduct_bandwidth(std::uint64_t budget, std::uint64_t bandwidth) {
  return budget - std::min(bandwidth, budget / 2);
}

// Counts periods that last at least a second of real time.
std::int64_t get_second(TimePoint time) {
  return time.time_since_epoch() / from_seconds(1 + kMaxClockDrift);
}

}  // namespace

GrantBudgets::GrantBudgets(const Zone& zone)
    : ungranted_bandwidth(compute_ungranted_bandwidth(zone)),
      zone_bandwidth(deduct_bandwidth(zone.settings.zone_bandwidth,
                                      zone.get_server_count() * ungranted_bandwidth)),
      rack_bandwidth(deduct_bandwidth(zone.settings.rack_bandwidth,
                                      zone.get_max_rack_server_count() * ungranted_bandwidth)),
      host_bandwidth(deduct_bandwidth(zone.settings.host_bandwidth,
                                      zone.get_max_host_server_count() * ungranted_bandwidth)),
      server_bandwidth(deduct_bandwidth(zone.settings.server_bandwidth, ungranted_bandwidth)) {}

std::uint64_t get_smallest_budget(const RecoverySettings& settings) {
  return std::min({settings.zone_bandwidth, settings.rack_bandwidth, settings.server_bandwidth});
}

std::uint64_t BudgetAccount::get_available_rate(std::uint64_t budget,
                                                std::uint64_t preferred_burst_bytes,
                                                TimePoint now) const {
  const std::int64_t age = get_second(now) - peak_second_;
  const std::uint64_t recent_burst_bytes =
      std::max(age <= 1 ? peak_burst_bytes_[0] : 0, age == 0 ? peak_burst_bytes_[1] : 0);
  const std::uint64_t unused = subtract_saturating(budget, rate_ + burst_bytes_);
  return std::min(subtract_saturating(unused, get_grant_burst_bytes(unused, preferred_burst_bytes)),
                  subtract_saturating(budget, rate_ + recent_burst_bytes));
}

void BudgetAccount::add_grant(std::uint64_t rate, std::uint64_t preferred_burst_bytes) {
  rate_ += rate;
  burst_bytes_ += get_grant_burst_bytes(rate, preferred_burst_bytes);
  ++grant_count_;
}

void BudgetAccount::remove_grant(std::uint64_t rate, std::uint64_t preferred_burst_bytes,
                                 TimePoint now) {
  const std::int64_t second = get_second(now);
  if (second != peak_second_) {
    peak_burst_bytes_ = {0, second == peak_second_ + 1 ? peak_burst_bytes_[0] : 0};
    peak_second_ = second;
  }
  peak_burst_bytes_[0] = std::max(peak_burst_bytes_[0], burst_bytes_);
  const std::uint64_t burst_bytes = get_grant_burst_bytes(rate, preferred_burst_bytes);
  CATENA_CHECK(grant_count_ == 1
                   ? rate == rate_ && burst_bytes == burst_bytes_
                   : grant_count_ != 0 && rate <= rate_ && burst_bytes <= burst_bytes_,
               "a grant with rate={} burst_bytes={} leaves an account with grant_count={} rate={} "
               "burst_bytes={}",
               rate, burst_bytes, grant_count_, rate_, burst_bytes_);
  rate_ -= rate;
  burst_bytes_ -= burst_bytes;
  --grant_count_;
}

Route BandwidthLedger::make_route(ServerIndex source, ServerIndex destination,
                                  std::uint64_t preferred_burst_bytes) const {
  return {source, destination, zone_.get_server(source).location,
          zone_.get_server(destination).location, preferred_burst_bytes};
}

std::array<BandwidthLedger::Charge, 7> BandwidthLedger::list_charges(const Route& route) {
  rack_accounts_.resize(zone_.get_topology().get_rack_count());
  host_accounts_.resize(zone_.get_topology().get_host_count());
  server_accounts_.resize(zone_.get_servers().size());
  const GrantBudgets budgets(zone_);
  return {
      {{&zone_account_, budgets.zone_bandwidth},
       {&rack_accounts_[route.source_location[kRackLevel]].outbound, budgets.rack_bandwidth},
       {&rack_accounts_[route.destination_location[kRackLevel]].inbound, budgets.rack_bandwidth},
       {&host_accounts_[route.source_location[kHostLevel]].outbound, budgets.host_bandwidth},
       {&host_accounts_[route.destination_location[kHostLevel]].inbound, budgets.host_bandwidth},
       {&server_accounts_[route.source].outbound, budgets.server_bandwidth},
       {&server_accounts_[route.destination].inbound, budgets.server_bandwidth}}};
}

std::uint64_t BandwidthLedger::get_available_rate(const Route& route) {
  std::uint64_t rate = zone_.settings.zone_bandwidth;
  for (const auto [account, budget] : list_charges(route)) {
    rate =
        std::min(rate, account->get_available_rate(budget, route.preferred_burst_bytes, zone_.now));
  }
  return rate;
}

std::uint64_t BandwidthLedger::get_available_zone_rate(std::uint64_t preferred_burst_bytes) const {
  return zone_account_.get_available_rate(GrantBudgets(zone_).zone_bandwidth, preferred_burst_bytes,
                                          zone_.now);
}

std::size_t BandwidthLedger::get_server_grant_count(const Route& route) {
  server_accounts_.resize(zone_.get_servers().size());
  return std::max(server_accounts_[route.source].outbound.get_grant_count(),
                  server_accounts_[route.destination].inbound.get_grant_count());
}

bool BandwidthLedger::is_blocking(const Route& running, const Route& waiting,
                                  std::uint64_t min_rate) {
  const auto running_charges = list_charges(running);
  return std::ranges::any_of(list_charges(waiting), [&](const Charge& charge) {
    return std::ranges::count(running_charges, charge.account, &Charge::account) != 0 &&
           charge.account->get_available_rate(charge.budget, waiting.preferred_burst_bytes,
                                              zone_.now) < min_rate;
  });
}

void BandwidthLedger::add_to_status(RecoveryStatus& status) const {
  double highest_share = 0;
  const auto consider_budget = [&](std::uint64_t rate, std::uint64_t budget, const auto& get_name) {
    if (const double share = static_cast<double>(rate) / static_cast<double>(budget);
        share > highest_share) {
      highest_share = share;
      status.binding_budget = get_name();
      status.binding_bytes_per_second = budget;
    }
  };
  const auto get_rate = [](const std::vector<Duplex>& accounts, std::size_t index) {
    return index < accounts.size()
               ? std::max(accounts[index].outbound.get_rate(), accounts[index].inbound.get_rate())
               : 0;
  };
  const RecoverySettings& settings = zone_.settings;
  consider_budget(zone_account_.get_rate(), settings.zone_bandwidth, [] { return "zone"; });
  for (const Server& server : zone_.get_servers()) {
    consider_budget(get_rate(rack_accounts_, server.get_rack()), settings.rack_bandwidth,
                    [&] { return "rack " + server.view.rack; });
    consider_budget(get_rate(host_accounts_, server.location[kHostLevel]), settings.host_bandwidth,
                    [&] { return fmt::format("host of {}", server.view.id); });
    consider_budget(get_rate(server_accounts_, server.index), settings.server_bandwidth,
                    [&] { return format_node_id(server.view.id); });
  }
}

void BandwidthLedger::add_grant(const Route& route, std::uint64_t rate) {
  for (const Charge& charge : list_charges(route)) {
    charge.account->add_grant(rate, route.preferred_burst_bytes);
    CATENA_CHECK(charge.account->get_rate() <= charge.budget,
                 "a grant with rate={} raises an account to rate={} above budget={}", rate,
                 charge.account->get_rate(), charge.budget);
  }
}

void BandwidthLedger::remove_grant(const Route& route, std::uint64_t rate) {
  for (const Charge& charge : list_charges(route)) {
    charge.account->remove_grant(rate, route.preferred_burst_bytes, zone_.now);
  }
}

}  // namespace catena::recovery
