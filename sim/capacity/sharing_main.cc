#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <map>

#include "sim/capacity/sharing.h"

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  using namespace catena;                         // NOLINT(google-build-using-namespace)
  using sim::ClosedLoopOptions;
  const std::map<std::string, std::vector<ClosedLoopOptions>> cases{
      {"bulk-write", {ClosedLoopOptions{}}},
      {"bulk-read", {{.is_read = true}}},
      {"neighbours", {{4 * kKiB, 256}, {64 * kKiB, 32}, {kMiB, 4}, {kMiB, 4, 4}}},
      {"all-bulk", std::vector<ClosedLoopOptions>(16)}};
  sim::SharingOptions options;
  std::string name;
  int disk_slowdown = 1;
  CLI::App program("Simulates unlimited volumes beside the normal load of a zone");
  program.option_defaults()->always_capture_default();
  program.add_option("case", name)->required()->check(CLI::IsMember(cases));
  program.add_option("--seed", options.seed);
  program.add_option("--servers", options.zone.server_count)->check(CLI::Range(3, 1000));
  program.add_option("--duration", options.seconds, "In seconds")->check(CLI::PositiveNumber);
  program.add_option("--rate", options.load.requests_per_server, "Requests per second and server")
      ->check(CLI::PositiveNumber);
  program.add_option("--link-bandwidth", options.zone.link.bytes_per_second, "Bytes per second")
      ->check(CLI::PositiveNumber);
  program.add_option("--disk-slowdown", disk_slowdown, "Multiplies the time of each disk request")
      ->check(CLI::Range(1, 1000));
  program.add_flag("--seconds", options.prints_seconds, "Print the latencies of each second");
  CLI11_PARSE(program, argument_count, arguments);
  options.neighbours = cases.at(name);
  options.zone.disk.access_latency *= disk_slowdown;
  options.zone.disk.flush_latency *= disk_slowdown;
  options.zone.disk.channel_bytes_per_second /= disk_slowdown;

  const sim::SharingResult result = run_sharing(options);
  fmt::print(
      "alone_mib_s={:.0f} kept_percent={:.0f} longest_ms={:.0f} share_ratio={:.2f} "
      "alone_p99_ms={:.2f} p99_ratio={:.2f} changes={}\n",
      result.alone_bytes_per_second / kMiB,
      100 * result.shared_bytes_per_second / result.alone_bytes_per_second,
      1000 * to_seconds(result.longest_request), result.share_ratio,
      1000 * to_seconds(result.alone_p99), result.p99_ratio, result.change_count);
}
