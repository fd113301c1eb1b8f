#pragma once

#include "admin/command_support.h"

// What the commands that create volumes share.
namespace catena {

inline Duration get_creation_timeout(std::uint64_t volume_count) {
  constexpr Duration kTimeoutPerVolume = 5ms;
  return AdminClient::kDefaultTimeout +
         (kTimeoutPerVolume * static_cast<std::uint32_t>(volume_count));
}

template <typename Request>
void add_limit_options(const AdminCommand& command, Request* request) {
  command.add_count_option(
      "--iops-limit", [=](std::uint64_t value) { request->set_iops_limit(value); },
      "Requests per second; 0 is unlimited");
  command.add_size_option(
      "--bandwidth-limit", [=](std::uint64_t value) { request->set_bandwidth_limit(value); },
      "Bytes per second, for example 100M; 0 is unlimited");
  command.add_count_option(
      "--burst-seconds", [=](std::uint64_t value) { request->set_burst_seconds(value); },
      "How long unused allowance accumulates");
  command.app.add_flag_function(
      "--read-only,!--read-write", [=](std::int64_t count) { request->set_read_only(count > 0); },
      "Whether the export refuses writes");
}

template <typename Request>
void add_volume_count_option(const AdminCommand& command, Request* request) {
  const auto set_count = [=](std::uint64_t value) {
    if (value == 0) {
      throw CLI::ValidationError("--count", "0 is not a positive integer");
    }
    request->set_count(value);
  };
  command.add_count_option("--count", set_count, "Applies to NAME0 to NAME<N-1> instead of NAME");
}

inline std::string format_names(const std::string& name, std::uint64_t count) {
  return count == 0
             ? "volume " + name
             : fmt::format("{0}, {1}0 to {1}{2}", format_count(count, "volume"), name, count - 1);
}

}  // namespace catena
