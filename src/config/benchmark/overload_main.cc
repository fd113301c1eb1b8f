// Offers the config leader of a running cluster a multiple of its capacity for lookups, in an open
// loop that ignores every retry-after, while an operator polls the status.

#include <CLI/CLI.hpp>
#include <future>
#include <thread>

#include "admin/admin_client.h"
#include "base/assign_or_return.h"
#include "bench/histogram.h"
#include "config/common/task.h"
#include "node/node_transport.h"
#include "settings/cluster_config.h"
#include "wire/codec.h"
#include "wire/gateway.pb.h"
#include "wire/zone_format.h"

namespace catena {
namespace {

constexpr Duration kUsefulLatency = 2s;  // A later answer is not goodput.
constexpr Duration kPhaseDuration = 5s;
constexpr std::uint32_t kClientCount = 8;

struct Options {
  std::string cluster_file;
  std::string gateway_file;
  int names_per_request = 64;
  double overload_factor = 10;
};

struct PhaseResult {
  std::uint64_t sent_count = 0;
  std::uint64_t useful_count = 0;
  std::uint64_t shed_count = 0;
  bench::Histogram latency;  // Of the answers, from their scheduled send time.
};

struct Target {
  NodeConfig gateway;
  NodeId leader = NodeId::kNone;
  proto::GatewayRequest request;
};

// One connection. A request's id is its scheduled send time.
class LookupClient final : TransportHandler {
 public:
  LookupClient(UringLoop& loop, Transport& transport, const Target& target)
      : loop_(loop), transport_(transport), target_(target), names_(encode(target.request)) {
    transport_.set_handler(this);
  }

  // Sends `rate` requests per second.
  PhaseResult run_phase(double rate) {
    const TimePoint start = loop_.get_time();
    const config::PeriodicTask sender(loop_, 1ms, [&] {
      for (;;) {
        const TimePoint due = start + from_seconds(static_cast<double>(result_.sent_count) / rate);
        if (due > loop_.get_time() || due > start + kPhaseDuration) {
          return;
        }
        send_request(due);
      }
    });
    loop_.start_timer(kPhaseDuration, [this] { loop_.stop(); });
    loop_.run();
    return std::exchange(result_, {});
  }

 private:
  static Buffer encode(const proto::GatewayRequest& request) {
    return Buffer::copy_from(to_bytes(request.SerializeAsString()));
  }

  // Concatenated Protobuf messages parse as one.
  void send_request(TimePoint due) {
    proto::GatewayRequest header;
    header.set_request_id(due.time_since_epoch().count());
    header.set_max_format(to_number(kMaxFormat));
    transport_.send(target_.leader, Lane::kBulk, MessageType::kGatewayRequest,
                    to_bytes(header.SerializeAsString()), names_);
    ++result_.sent_count;
  }

  void handle_message(NodeId /*sender*/, Lane /*lane*/, MessageType /*type*/,
                      Buffer body) override {
    const auto update = parse_protobuf<proto::GatewayUpdate>(body);
    if (!update || update->retry_after_ns() != 0) {
      ++result_.shed_count;
    } else if (update->volumes_size() == target_.request.lookup_names_size()) {
      const Duration latency = loop_.get_time() - TimePoint(Duration(update->request_id()));
      result_.latency.record(latency);
      result_.useful_count += latency <= kUsefulLatency ? 1 : 0;
    }
  }

  void handle_connection_closed(NodeId /*peer*/, Lane /*lane*/) override {}

  UringLoop& loop_;
  Transport& transport_;
  const Target& target_;
  Buffer names_;
  PhaseResult result_;
};

// Runs one phase for each of `rates` on its own connection.
Result<std::vector<PhaseResult>> run_client(const Target& target, std::uint32_t shard,
                                            const std::vector<double>& rates) {
  CATENA_ASSIGN_OR_RETURN(const auto loop, UringLoop::create());
  CATENA_ASSIGN_OR_RETURN(const auto transport,
                          create_node_transport(*loop, target.gateway, shard));
  LookupClient client(*loop, *transport, target);
  std::vector<PhaseResult> results;
  results.reserve(rates.size());
  for (const double rate : rates) {
    results.push_back(client.run_phase(rate / kClientCount));
  }
  return results;
}

Result<admin::ClusterStatus> get_status(AdminClient& admin) {
  admin::Request request;
  request.mutable_get_status();
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, admin.call(request));
  return response.status();
}

// Returns the longest latency of the operator's requests during one phase.
Result<Duration> poll_status(AdminClient& admin) {
  using Clock = std::chrono::steady_clock;
  Duration longest{};
  for (const auto end = Clock::now() + kPhaseDuration; Clock::now() < end;) {
    const auto start = Clock::now();
    CATENA_RETURN_IF_ERROR(get_status(admin));
    longest = std::max(longest, Clock::now() - start);
    std::this_thread::sleep_for(50ms);
  }
  return longest;
}

// Prints one row for each of `rates`, and returns the goodput of the last.
Result<double> run_phases(AdminClient& admin, const Target& target,
                          const std::vector<double>& rates) {
  std::vector<std::future<Result<std::vector<PhaseResult>>>> clients;
  clients.reserve(kClientCount);
  for (std::uint32_t shard = 0; shard < kClientCount; ++shard) {
    clients.push_back(std::async(std::launch::async, run_client, target, shard, rates));
  }
  std::vector<Duration> operator_latencies(rates.size());
  for (Duration& latency : operator_latencies) {
    CATENA_ASSIGN_OR_RETURN(latency, poll_status(admin));
  }
  std::vector<PhaseResult> totals(rates.size());
  for (auto& client : clients) {
    CATENA_ASSIGN_OR_RETURN(const std::vector<PhaseResult> results, client.get());
    for (std::size_t phase = 0; phase < rates.size(); ++phase) {
      totals[phase].sent_count += results[phase].sent_count;
      totals[phase].useful_count += results[phase].useful_count;
      totals[phase].shed_count += results[phase].shed_count;
      totals[phase].latency.merge(results[phase].latency);
    }
  }
  const auto get_rate = [](std::uint64_t count) {
    return static_cast<double>(count) / to_seconds(kPhaseDuration);
  };
  for (std::size_t phase = 0; phase < rates.size(); ++phase) {
    const PhaseResult& total = totals[phase];
    fmt::print("{:>10.0f}{:>11.0f}{:>11.0f}{:>9.1f}{:>17.1f}\n", get_rate(total.sent_count),
               get_rate(total.useful_count), get_rate(total.shed_count),
               1e3 * to_seconds(total.latency.get_quantile(0.99)),
               1e3 * to_seconds(operator_latencies[phase]));
  }
  return get_rate(totals.back().useful_count);
}

Result<Target> find_target(AdminClient& admin, const Options& options) {
  Target target;
  CATENA_ASSIGN_OR_RETURN(target.gateway, load_node_config(options.gateway_file));
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus status, get_status(admin));
  CATENA_ASSIGN_OR_RETURN(target.leader, parse_node_id(status.config().leader()));
  admin::Request request;
  request.mutable_list_volumes()->set_limit(options.names_per_request);
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, admin.call(request));
  for (const admin::VolumeInfo& volume : response.volume_list().volumes()) {
    target.request.add_lookup_names(volume.name());
  }
  if (target.request.lookup_names_size() < options.names_per_request) {
    return make_error(ErrorCode::kFailedPrecondition, "the cluster has fewer than {} volumes",
                      options.names_per_request);
  }
  return target;
}

Status run_benchmark(const Options& options) {
  CATENA_ASSIGN_OR_RETURN(const ClusterConfig cluster, load_cluster_config(options.cluster_file));
  CATENA_ASSIGN_OR_RETURN(AdminClient admin, AdminClient::create(cluster));
  CATENA_ASSIGN_OR_RETURN(const Target target, find_target(admin, options));
  fmt::print(" offered/s  goodput/s  retries/s   p99 ms  operator max ms\n");
  // The rate doubles until the leader falls behind.
  double peak = 0;
  for (double rate = 128'000.0 / options.names_per_request; peak == 0 || rate < 2.2 * peak;
       rate *= 2) {
    CATENA_ASSIGN_OR_RETURN(const double goodput, run_phases(admin, target, {rate}));
    if (goodput == 0) {
      return make_error(ErrorCode::kUnavailable, "{} answers no lookup", target.leader);
    }
    peak = std::max(peak, goodput);
  }
  const double overload = options.overload_factor * peak;
  fmt::print("{}x the peak goodput of {:.0f}/s, and then half of it:\n", options.overload_factor,
             peak);
  CATENA_RETURN_IF_ERROR(run_phases(admin, target, {overload, overload, peak / 2, peak / 2}));
  return {};
}

}  // namespace
}  // namespace catena

int main(int argument_count, char** arguments) {
  catena::Options options;
  CLI::App program("Measures the config service under overload");
  program.add_option("CLUSTER_FILE", options.cluster_file, "cluster.toml")->required();
  program.add_option("GATEWAY_FILE", options.gateway_file, "Configuration of a stopped gateway")
      ->required();
  program.add_option("--names", options.names_per_request, "Lookups per request")
      ->check(CLI::Range(1, 2000));
  program.add_option("--factor", options.overload_factor, "Multiple of the peak goodput")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(program, argument_count, arguments);
  const catena::Status status = catena::run_benchmark(options);
  if (!status) {
    fmt::print(stderr, "{}\n", status.error().message);
  }
  return status ? 0 : 1;
}
