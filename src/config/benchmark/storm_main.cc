// Times how fast the leader's thread ends the stalls of a large cut. The servers, the gateways and
// the metadata store are models, so the result excludes the network, the disks and etcd.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <map>

#include "config/benchmark/model_zone.h"
#include "config/config_service.h"
#include "io/threaded_transport.h"
#include "recovery/types.h"

namespace catena::config {
namespace {

constexpr Duration kCommitDuration = 30ms;
constexpr std::uint64_t kMaxCreateCount = 20'000;
constexpr Duration kSettleDuration = 3s;
constexpr double kMaxSettledShare = 0.5;  // Of the leader's thread.
constexpr Duration kElectionDuration = 800ms;

class ModelStore final : public MetadataStore {
 public:
  explicit ModelStore(EventLoop& loop) : loop_(loop) {}

  void start(MetadataObserver* observer) override {
    observer_ = observer;
    loop_.defer([observer] {
      observer->handle_snapshot({});
      observer->handle_elected();
    });
  }
  void commit(const MetadataBatch& changes, CommitCallback callback) override {
    for (const MetadataChange& change : changes) {
      if (is_recording_) {
        entries_[change.key] = change;
      }
    }
    loop_.start_timer(kCommitDuration,
                      [callback = std::move(callback)]() mutable { callback({}); });
  }
  void resign(Duration /*campaign_delay*/) override {
    CATENA_CHECK(is_recording_, "the leader resigned");
  }

  // Leaves the service as a follower. Must precede stop_recording.
  void end_leadership() {
    observer_->handle_leader_changed(NodeId::kNone);
    MetadataBatch snapshot;
    for (const auto& [key, change] : entries_) {
      snapshot.push_back(change);
    }
    observer_->handle_snapshot(std::move(snapshot));
  }
  void start_leadership() { observer_->handle_elected(); }
  void stop_recording() { is_recording_ = false; }

 private:
  EventLoop& loop_;
  MetadataObserver* observer_ = nullptr;
  bool is_recording_ = true;
  std::map<std::string, MetadataChange> entries_;
};

struct Options {
  std::uint32_t server_count = 900;
  std::uint32_t cut_off_count = 270;
  std::uint64_t volume_count = 60000;
  double request_rate = 0;
  bool replaces_leader = false;
  std::uint64_t min_excluded_replica_count = ConfigOptions().min_excluded_replica_count;
};

double get_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return to_seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

std::string describe_durations(std::vector<Duration> durations) {
  std::ranges::sort(durations);
  const auto get_percentile = [&](std::size_t percent) {
    return durations.empty() ? 0 : to_seconds(durations[(durations.size() - 1) * percent / 100]);
  };
  return fmt::format("p50 {:.3f} s, p99 {:.3f} s, longest {:.3f} s", get_percentile(50),
                     get_percentile(99), get_percentile(100));
}

void wait_until_settled(UringLoop& loop, Duration work_duration = 0ns) {
  for (double busy_share = 1; busy_share > kMaxSettledShare; work_duration = 0ns) {
    const double start_cpu_seconds = get_thread_cpu_seconds();
    loop.start_timer(work_duration + kSettleDuration, [&loop] { loop.stop(); });
    loop.run();
    busy_share = (get_thread_cpu_seconds() - start_cpu_seconds) / to_seconds(kSettleDuration);
  }
}

void execute_request(UringLoop& loop, ConfigService& service, const admin::Request& request) {
  service.handle_admin_request(request, [&loop](Result<admin::Response> result) {
    CATENA_CHECK(result, "{}", result.error().message);
    loop.stop();
  });
  loop.run();
}

void create_volumes(UringLoop& loop, ConfigService& service, std::uint64_t first_index,
                    std::uint64_t count) {
  admin::Request request;
  request.mutable_create_volume()->set_name(fmt::format("v{}-", first_index));
  request.mutable_create_volume()->set_size_bytes(kGiB);
  request.mutable_create_volume()->set_count(count);
  execute_request(loop, service, request);
}

void run_benchmark(const Options& options) {
  const auto loop = UringLoop::create().value();
  UringLoop* zone_loop = nullptr;
  ModelZone* zone = nullptr;
  const auto transport = create_threaded_transport(*loop, [&](UringLoop& io_loop) {
                           auto model = std::make_unique<ModelZone>(io_loop, options.server_count);
                           zone_loop = &io_loop;
                           zone = model.get();
                           return Result<std::unique_ptr<Transport>>(std::move(model));
                         }).value();
  ModelStore store(*loop);
  ConfigService service(*loop, *transport, store,
                        {.self = make_node_id(Role::kConfig, 1),
                         .min_excluded_replica_count = options.min_excluded_replica_count});
  wait_until_settled(*loop);
  admin::Request bootstrap;
  bootstrap.mutable_bootstrap();
  execute_request(*loop, service, bootstrap);
  for (std::uint64_t index = 0; index < options.volume_count; index += kMaxCreateCount) {
    create_volumes(*loop, service, index, std::min(kMaxCreateCount, options.volume_count - index));
  }
  wait_until_settled(*loop);
  zone_loop->post([&] { zone->subscribe_gateways(options.volume_count); });
  wait_until_settled(*loop, ModelZone::get_subscription_duration(options.volume_count));
  zone_loop->post([&] { zone->plan_cut(options.cut_off_count, options.request_rate); });
  wait_until_settled(*loop);

  if (options.replaces_leader) {
    store.end_leadership();
    loop->defer(
        [&] { loop->start_timer(kElectionDuration, [&store] { store.start_leadership(); }); });
  }
  store.stop_recording();
  spdlog::info("the cut starts");
  ModelZone::Result result;
  const double start_cpu_seconds = get_thread_cpu_seconds();
  zone_loop->post([&] {
    zone->start_cut([&](ModelZone::Result value) {
      result = std::move(value);
      loop->stop();
    });
  });
  loop->run();
  fmt::print("{} volumes resumed: {}\n", result.stalls.size(), describe_durations(result.stalls));
  fmt::print("config answers: {}\n", describe_durations(result.latencies));
  fmt::print("committed after {:.2f} s, with {:.2f} s of CPU\n", to_seconds(result.commit_time),
             get_thread_cpu_seconds() - start_cpu_seconds);
}

}  // namespace
}  // namespace catena::config

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  catena::config::Options options;
  CLI::App app("Time the config leader through a cut, against models of the other nodes");
  app.option_defaults()->always_capture_default();
  app.add_option("--servers", options.server_count)->check(CLI::PositiveNumber);
  app.add_option("--cut-off", options.cut_off_count)->check(CLI::PositiveNumber);
  app.add_option("--volumes", options.volume_count)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.request_rate,
                 "Requests per second; 0 stalls all volumes at once")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--new-leader", options.replaces_leader,
               "The leader is elected 0.8 s after the cut");
  app.add_option("--min-excluded-replicas", options.min_excluded_replica_count,
                 "With fewer replicas in the cut, the leader runs every change itself");
  bool prints_log = false;
  app.add_flag("--log", prints_log, "Print the leader's log");
  CLI11_PARSE(app, argc, argv);
  if (options.cut_off_count + catena::kMinMemberCount > options.server_count) {
    fmt::print(stderr, "--cut-off={} must leave at least {} of --servers={}\n",
               options.cut_off_count, catena::kMinMemberCount, options.server_count);
    return 2;
  }
  spdlog::set_level(prints_log ? spdlog::level::info : spdlog::level::warn);
  catena::config::run_benchmark(options);
}
