#include "gateway_process/gateway_metrics.h"

#include <algorithm>
#include <array>
#include <cerrno>

namespace catena {
namespace {

constexpr std::array kCommandNames = {
    std::pair(GuestCommand::kRead, "read"), std::pair(GuestCommand::kWrite, "write"),
    std::pair(GuestCommand::kTrim, "trim"), std::pair(GuestCommand::kWriteZeroes, "write_zeroes"),
    std::pair(GuestCommand::kBlockStatus, "block_status")};

constexpr std::array kErrorNames = {std::pair(EPERM, "EPERM"), std::pair(EIO, "EIO"),
                                    std::pair(EINVAL, "EINVAL"), std::pair(ENOSPC, "ENOSPC"),
                                    std::pair(ENOTSUP, "ENOTSUP")};

void write_request_metrics(MetricsWriter& writer, const FrontEndStatistics& server) {
  std::array<double, kLatencyBounds.size()> bounds{};
  std::ranges::transform(kLatencyBounds, bounds.begin(), to_seconds);
  for (const auto& [command, name] : kCommandNames) {
    const CommandStatistics& statistics = server.commands[std::to_underlying(command)];
    writer.add_histogram("gateway_request_seconds", "Latency of successful requests.", bounds,
                         statistics.latency_counts, to_seconds(statistics.total_latency),
                         {{"command", name}});
    writer.add_counter("gateway_request_bytes_total", "Length of successful requests.",
                       static_cast<double>(statistics.byte_count), {{"command", name}});
  }
  for (const auto& [error, name] : kErrorNames) {
    const auto entry = server.error_counts.find(error);
    writer.add_counter("gateway_errors_total", "Requests that were answered with an error.",
                       entry == server.error_counts.end() ? 0 : static_cast<double>(entry->second),
                       {{"error", name}});
  }
}

}  // namespace

void write_gateway_metrics(MetricsWriter& writer, const GatewayStatistics& gateway,
                           const FrontEndStatistics& server, const MemoryBudget& memory_budget) {
  write_request_metrics(writer, server);
  writer.add_gauge("gateway_connections",
                   "NBD connections and NVMe controllers that have opened a volume.",
                   static_cast<double>(server.connection_count));
  writer.add_gauge("gateway_request_memory_bytes",
                   "Memory reserved for requests and unsent replies.",
                   static_cast<double>(memory_budget.get_reserved_bytes()));
  writer.add_gauge("gateway_memory_waiting_connections", "Connections that wait for memory.",
                   static_cast<double>(memory_budget.get_waiting_count()));
  writer.add_counter("gateway_stalled_connections_closed_total",
                     "Connections that were closed because others needed their memory.",
                     static_cast<double>(server.stalled_connection_count));
  writer.add_gauge("gateway_attached_volumes", "Volumes that have a client.",
                   static_cast<double>(gateway.attached_volume_count));
  writer.add_gauge("gateway_held_clients",
                   "Clients whose writes wait because another client owns the volume.",
                   static_cast<double>(gateway.held_client_count));
  writer.add_gauge("gateway_stalled_volumes", "Volumes whose I/O waits for their chain.",
                   static_cast<double>(gateway.stalled_volume_count));
  writer.add_counter("gateway_resent_messages_total",
                     "Requests to storage servers that were sent again.",
                     static_cast<double>(gateway.resent_message_count));
}

}  // namespace catena
