// Measures what reports, status and `top` cost the leader's thread in a zone of 900 servers, 8,000
// tenants and 60,000 active volumes, and what a change of one credential costs a gateway's thread.
#include <algorithm>
#include <chrono>

#include "config/status/admin_reports.h"
#include "config/status/admin_top.h"
#include "config/testing/guest_fixture.h"
#include "nbd/authenticator.h"

namespace catena::config {
namespace {

constexpr std::uint32_t kServerCount = 900;
constexpr std::uint32_t kTenantCount = 8000;
constexpr std::uint32_t kVolumeCount = 60'000;
constexpr std::uint32_t kVolumesPerReport = 16;
constexpr int kCredentialCount = 12'000;
constexpr int kRunCount = 9;

void print_duration(std::string_view name, const std::function<void()>& function) {
  std::vector<double> seconds;
  for (int run = 0; run < kRunCount; ++run) {
    const auto start_time = std::chrono::steady_clock::now();
    function();
    seconds.push_back(to_seconds(std::chrono::steady_clock::now() - start_time));
  }
  std::ranges::sort(seconds);
  fmt::print("{}: median {:.3f} ms, maximum {:.3f} ms\n", name, 1000 * seconds[kRunCount / 2],
             1000 * seconds.back());
}

class StatusBenchmark : public GuestFixture {
 public:
  void TestBody() override {
    add_zone();
    const std::vector<std::string> reports = encode_reports();
    print_duration("one report of every volume", [&] {
      for (std::uint32_t index = 0; index < reports.size(); ++index) {
        proto::GuestReport report;
        report.ParseFromString(reports[index]);
        leader_.registry.handle_report(make_node_id(Role::kGateway, 1 + (index / 4)),
                                       std::move(report));
      }
    });
    fmt::print("interval between reports: {} s\n", to_seconds(zone_.guests.get_report_interval()));
    GuestMonitor guests = zone_.guests;
    print_duration("expiry", [&] { guests.expire_reports(zone_.get_time()); });
    for (const char* group : {"volumes", "tenants", "servers"}) {
      admin::TopRequest request;
      request.set_group(group);
      print_duration(fmt::format("top {}", group), [&] { list_top(zone_, request).value(); });
    }
    print_duration("status", [this] { get_status(zone_, {}); });
    for (std::uint32_t number = 1; number <= kServerCount; ++number) {
      if (number % 10 < 3) {
        leader_.health.handle_connection_closed(make_node_id(Role::kStorage, number));
      }
    }
    print_duration("status with 30% of the servers down", [this] { get_status(zone_, {}); });
  }

 private:
  void add_server(std::uint32_t number) {
    const ServerState& server =
        zone_.get_server(register_server(number, std::to_string(number % 30)));
    committed_.apply_changes(
        {{.key = make_server_key(server.id), .value = server.record.SerializeAsString()}});
  }

  void add_zone() {
    for (std::uint32_t number = 1; number <= kServerCount; ++number) {
      add_server(number);
    }
    for (std::uint32_t id = 1; id <= kVolumeCount; ++id) {
      const auto get_server = [id](std::uint32_t offset) {
        return 1 + ((id + offset) % kServerCount);
      };
      add_volume(id, fmt::format("tenant{}", id % kTenantCount),
                 {get_server(0), get_server(1 + (id % 13)), get_server(14 + (id % 17))});
    }
  }

  static std::vector<std::string> encode_reports() {
    std::vector<std::string> reports(kVolumeCount / kVolumesPerReport);
    for (std::uint32_t id = 1; id <= kVolumeCount; ++id) {
      proto::GuestReport report;
      proto::VolumeActivity& activity = *report.add_volumes();
      activity = make_activity(id, 12 * (1 + (id % 7)), 1ms, 12);
      *activity.mutable_reads() = activity.writes();
      report.AppendToString(&reports[id % reports.size()]);
    }
    return reports;
  }
};

void measure_credential_change() {
  proto::GatewayUpdate::Credentials all;
  for (int index = 0; index < kCredentialCount; ++index) {
    proto::TenantCredential& credential = *all.add_credentials();
    credential.set_identity(fmt::format("credential-{}", index));
    credential.set_tenant(fmt::format("tenant{}", index % kTenantCount));
    credential.set_pre_shared_key(std::string(32, 'k'));
  }
  proto::GatewayUpdate::Credentials change;
  change.set_base_revision(1);
  change.add_changed_tenants(all.credentials(0).tenant());
  *change.add_credentials() = all.credentials(0);
  nbd::Authenticator authenticator;
  for (const auto& [name, bytes] : {std::pair{"all credentials", all.SerializeAsString()},
                                    {"one tenant's credentials", change.SerializeAsString()}}) {
    print_duration(fmt::format("{}, {} bytes", name, bytes.size()), [&, &bytes = bytes] {
      proto::GatewayUpdate::Credentials parsed;
      parsed.ParseFromString(bytes);
      authenticator.set_credentials(parsed);
    });
  }
}

}  // namespace
}  // namespace catena::config

int main() {
  catena::config::StatusBenchmark().TestBody();
  catena::config::measure_credential_change();
  return 0;
}
