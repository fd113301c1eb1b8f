#include <unistd.h>

#include <cmath>
#include <thread>

#include "admin/command_support.h"
#include "base/assign_or_return.h"
#include "base/units.h"

namespace catena {
namespace {

constexpr std::string_view kClearScreen = "\x1b[H\x1b[J";

std::string format_latencies(double median_seconds, double p99_seconds) {
  return p99_seconds == 0 ? "-"
                          : format_latency(median_seconds) + " / " + format_latency(p99_seconds);
}

std::string format_bandwidth(double bandwidth) {
  return format_size(static_cast<std::uint64_t>(bandwidth)) + "/s";
}

TableRow make_row(const std::string& name, const std::string& owner,
                  const admin::IoStatistics& io) {
  return {name,
          owner,
          fmt::format("{:.0f}", io.read_iops()),
          fmt::format("{:.0f}", io.write_iops()),
          format_bandwidth(io.read_bandwidth()),
          format_bandwidth(io.write_bandwidth()),
          format_latencies(io.read_p50_seconds(), io.read_p99_seconds()),
          format_latencies(io.write_p50_seconds(), io.write_p99_seconds()),
          fmt::format("{:.0f}", std::ceil(io.errors_per_second())),
          fmt::format("{:.2f} s/s", io.throttled_seconds_per_second()),
          fmt::format("{:.2f} s/s", io.share_wait_seconds_per_second())};
}

void print_top(const admin::TopRequest& request, const admin::TopList& list) {
  const bool is_volumes = request.group() == "volumes";
  const bool is_servers = request.group() == "servers";
  std::vector<TableRow> rows{
      {"NAME", is_servers ? "RACK" : "TENANT", "READS/S", "WRITES/S", "READ", "WRITTEN",
       "READ P50 / P99", "WRITE P50 / P99", "ERRORS/S", "THROTTLED", "SHARE WAIT"},
      make_row("(zone)", "", list.zone())};
  for (const admin::TopList::Entry& entry : list.entries()) {
    rows.push_back(make_row(entry.name(), entry.owner(), entry.io()));
  }
  if (!is_volumes && !is_servers) {
    for (TableRow& row : rows) {
      row.erase(row.begin() + 1);
    }
  }
  print_table(rows);
}

Status print_usage(const CommandContext& context, admin::Request& request) {
  request.mutable_list_usage();
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.read(request));
  JsonListPrinter json;
  std::vector<TableRow> rows{{"TENANT", "VOLUMES", "PROVISIONED", "USED", "PROVISIONED GIB-HOURS",
                              "USED GIB-HOURS", "READS", "WRITES", "READ", "WRITTEN"}};
  for (const admin::TenantUsage& usage : response.usage_list().tenants()) {
    json.add_element(usage);
    rows.push_back({usage.name(), std::to_string(usage.volume_count()),
                    format_size(usage.provisioned_bytes()), format_size(usage.used_bytes()),
                    fmt::format("{:.2f}", usage.provisioned_gib_hours()),
                    fmt::format("{:.2f}", usage.used_gib_hours()),
                    std::to_string(usage.read_requests()), std::to_string(usage.write_requests()),
                    format_size(usage.read_bytes()), format_size(usage.written_bytes())});
  }
  context.is_json ? json.print() : print_table(rows);
  return {};
}

void add_top_command(CLI::App& program) {
  const AdminCommand command(program, "top", "Show the load and the latency that guests see");
  auto* top = command.request->mutable_list_top();
  top->set_group("volumes");
  command.app.add_option("group", *top->mutable_group(), "volumes (default), tenants or servers");
  command.app.add_option("--sort", *top->mutable_sort(),
                         "iops (default), bandwidth, latency, errors or throttled");
  command.add_count_option(
      "--limit", [=](std::uint64_t value) { top->set_limit(value); }, "Rows; default 20");
  command.app.add_option("--tenant", *top->mutable_tenant(), "Only this tenant's volumes");
  const CLI::Option* once = command.app.add_flag("--once")->description(
      "Print one table; the default with --json, and unless the output is a terminal");
  command.set_action([=](const CommandContext& context, admin::Request& request) -> Status {
    const bool is_repeated = once->empty() && !context.is_json && isatty(STDOUT_FILENO) == 1;
    for (;; std::this_thread::sleep_for(1s)) {
      CATENA_ASSIGN_OR_RETURN(const admin::Response response, is_repeated
                                                                  ? context.client.call(request)
                                                                  : context.client.read(request));
      if (const auto& staleness = context.client.get_staleness();
          staleness && !staleness->is_from_leader && !context.is_json) {
        return {};  // Only a leader knows the load.
      }
      fmt::print("{}", is_repeated ? kClearScreen : "");
      context.is_json ? print_json(convert_selected_field(response))
                      : print_top(*top, response.top_list());
      if (!is_repeated) {
        return {};
      }
    }
  });
}

void add_gateway_removal_command(CLI::App& program) {
  const AdminCommand command(get_command_group(program, "gateway", ""), "remove",
                             "Forget a retired gateway, so that status no longer reports it");
  command.add_argument("gateway", command.request->mutable_remove_gateway()->mutable_gateway(),
                       "For example gateway-1");
  command.set_printer([](const admin::Request& request, const auto&) {
    fmt::print("Removed {}\n", request.remove_gateway().gateway());
  });
}

}  // namespace

std::string describe_io(const admin::IoStatistics& io) {
  std::vector<std::string> parts;
  const auto add_requests = [&](const char* noun, double iops, double bandwidth, double p99) {
    if (iops > 0) {
      parts.push_back(fmt::format("{:.0f} {}/s, {}{}", iops, noun, format_bandwidth(bandwidth),
                                  p99 > 0 ? ", p99 " + format_latency(p99) : ""));
    }
  };
  add_requests("writes", io.write_iops(), io.write_bandwidth(), io.write_p99_seconds());
  add_requests("reads", io.read_iops(), io.read_bandwidth(), io.read_p99_seconds());
  if (io.errors_per_second() > 0) {
    parts.push_back(fmt::format("{:.0f} errors/s", std::ceil(io.errors_per_second())));
  }
  return parts.empty() ? "no completed requests" : fmt::format("{}", fmt::join(parts, "; "));
}

void add_activity_commands(CLI::App& program) {
  add_top_command(program);
  AdminCommand(get_command_group(program, "tenant", ""), "usage",
               "Show each tenant's space and requests, for billing")
      .set_action(print_usage);
  add_gateway_removal_command(program);
}

}  // namespace catena
