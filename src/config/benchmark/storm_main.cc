// Times how fast the leader's thread ends the stalls of a large cut. The servers, the gateways and
// the metadata store are models, so the result excludes the network, the disks and etcd.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "config/benchmark/model_zone.h"
#include "config/config_service.h"
#include "io/threaded_transport.h"
#include "recovery/types.h"

namespace catena::config {
namespace {

constexpr Duration kCommitDuration = 30ms;
constexpr Duration kSettleDuration = 3s;

class ModelStore final : public MetadataStore {
 public:
  explicit ModelStore(EventLoop& loop) : loop_(loop) {}

  void start(MetadataObserver* observer) override {
    loop_.defer([observer] {
      observer->handle_snapshot({});
      observer->handle_elected();
    });
  }
  void commit(const MetadataBatch& /*changes*/, CommitCallback callback) override {
    loop_.start_timer(kCommitDuration,
                      [callback = std::move(callback)]() mutable { callback({}); });
  }
  void resign(Duration /*campaign_delay*/) override { CATENA_CHECK(false, "the leader resigned"); }

 private:
  EventLoop& loop_;
};

struct Options {
  std::uint32_t server_count = 900;
  std::uint32_t cut_off_count = 270;
  std::uint64_t volume_count = 60000;
};

double get_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return to_seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

void wait_until_settled(UringLoop& loop) {
  loop.start_timer(kSettleDuration, [&loop] { loop.stop(); });
  loop.run();
}

void create_volumes(UringLoop& loop, ConfigService& service, std::uint64_t count) {
  admin::Request request;
  request.mutable_create_volume()->set_name("volume-");
  request.mutable_create_volume()->set_size_bytes(kGiB);
  request.mutable_create_volume()->set_count(count);
  service.handle_admin_request(request, [&loop](Result<admin::Response> result) {
    CATENA_CHECK(result, "{}", result.error().message);
    loop.stop();
  });
  loop.run();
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
  ConfigService service(*loop, *transport, store, {.self = make_node_id(Role::kConfig, 1)});
  wait_until_settled(*loop);
  create_volumes(*loop, service, options.volume_count);
  zone_loop->post([&] { zone->subscribe_gateways(options.volume_count); });
  wait_until_settled(*loop);

  std::vector<Duration> stalls;
  const double start_cpu_seconds = get_thread_cpu_seconds();
  zone_loop->post([&] {
    zone->cut_off_servers(options.cut_off_count, [&](std::vector<Duration> result) {
      stalls = std::move(result);
      loop->stop();
    });
  });
  loop->run();
  const auto get_stall = [&](std::size_t percent) {
    return to_seconds(stalls[(stalls.size() - 1) * percent / 100]);
  };
  fmt::print("{} volumes resumed: first {:.2f} s, p50 {:.2f} s, p99 {:.2f} s; {:.2f} s of CPU\n",
             stalls.size(), get_stall(0), get_stall(50), get_stall(99),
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
  CLI11_PARSE(app, argc, argv);
  if (options.cut_off_count + catena::kMinMemberCount > options.server_count) {
    fmt::print(stderr, "--cut-off={} must leave at least {} of --servers={}\n",
               options.cut_off_count, catena::kMinMemberCount, options.server_count);
    return 2;
  }
  spdlog::set_level(spdlog::level::warn);
  catena::config::run_benchmark(options);
}
