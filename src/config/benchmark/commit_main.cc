// Commits volume records through the Committer to etcd members that it starts, while a follower
// beside each other member applies them. The data directories are under $TMPDIR.

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <future>
#include <random>

#include "base/background_thread.h"
#include "bench/histogram.h"
#include "config/metadata/committer.h"
#include "config/metadata/metadata_state.h"
#include "etcd/etcd_store.h"
#include "etcd/test_etcd.h"
#include "io/test_loop.h"

namespace catena {
namespace {

constexpr std::uint32_t kServerCount = 900;
constexpr std::size_t kMaxQueueLength = 16'384;

struct Options {
  std::uint32_t member_count = 5;
  std::uint64_t volume_count = 60'000;
  std::uint64_t update_count = 200'000;
  std::vector<double> rates{5'000, 50'000, 1e9};
};

Duration get_cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

struct Replica final : MetadataObserver {
  explicit Replica(const NodeConfig& config)
      : store(EtcdStore::create(config, [this](Callback callback) {
                loop->post(std::move(callback));
              }).value()) {
    store->start(this);
  }

  void handle_snapshot(MetadataBatch entries) override { state.load_snapshot(entries); }
  void handle_changes(MetadataBatch changes) override { state.apply_changes(changes); }
  void handle_elected() override { is_leader = true; }
  void handle_leader_changed(NodeId /*leader*/) override {
    CATENA_CHECK(!is_leader, "the leader was deposed");
  }

  std::unique_ptr<UringLoop> loop = create_test_loop();
  MetadataState state;
  bool is_leader = false;
  std::unique_ptr<EtcdStore> store;
  // Stands in for the messages of the leader, which is the first replica.
  config::PeriodicTask contact_task{
      *loop, 250ms, [this] { store->record_leader_contact(make_node_id(Role::kConfig, 1)); }};
};

// A replica on a thread of its own.
class Follower {
 public:
  explicit Follower(const NodeConfig& config)
      : replica_(config), thread_(start_background_thread([this] { replica_.loop->run(); })) {}
  Follower(const Follower&) = delete;
  Follower& operator=(const Follower&) = delete;
  ~Follower() { replica_.loop->stop(); }

  // Returns the CPU time of its event loop once it has applied `revision`.
  Duration wait_for_revision(std::uint64_t revision) {
    while (true) {
      std::promise<std::optional<Duration>> result;
      replica_.loop->post([&] {
        result.set_value(replica_.state.get_cluster().revision() >= revision
                             ? std::optional(get_cpu_time(CLOCK_THREAD_CPUTIME_ID))
                             : std::nullopt);
      });
      if (const std::optional<Duration> time = result.get_future().get()) {
        return *time;
      }
      std::this_thread::sleep_for(2ms);
    }
  }

 private:
  Replica replica_;
  std::jthread thread_;
};

// Writes records like those after a chain change: three members and one retained replica.
class Writer {
 public:
  explicit Writer(Replica& leader)
      : leader_(leader),
        committer_(*leader.loop, *leader.store, {},
                   [this](Result<MetadataBatch> batch) { handle_commit(std::move(batch)); }) {
    for (std::uint32_t number = 1; number <= kServerCount; ++number) {
      proto::Member& server = servers_.emplace_back();
      server.set_server(std::to_underlying(make_node_id(Role::kStorage, number)));
      server.set_address(fmt::format("10.0.{}.{}:{}", number / 200, number % 200, 7000 + number));
      server.set_disk_id(random_());
      server.set_is_full(true);
    }
    committer_.start();
  }

  // Offers `count` updates at `rate` in an open loop, and returns when all are committed.
  void write_volumes(std::uint64_t count, double rate, std::uint64_t volume_count) {
    UringLoop& loop = *leader_.loop;
    const TimePoint start_time = loop.get_time();
    latency = {};
    commit_count = 0;
    for (std::uint64_t index = 0; index < count || !pending_.empty(); run_for(loop, 1ms)) {
      const double due_count = rate * to_seconds(loop.get_time() - start_time);
      const std::uint64_t first_index = index;
      for (; index < count && static_cast<double>(index) < due_count &&
             committer_.get_queue_length() < kMaxQueueLength;
           ++index) {
        // A prime stride visits every volume, in an order that defeats the caches.
        write_volume(1 + (index * 7919) % volume_count);
      }
      if (index > first_index) {
        pending_.emplace_back(committer_.get_cluster().revision(), loop.get_time());
      }
    }
  }

  bench::Histogram latency;  // From queueing an update to its commit.
  std::uint64_t commit_count = 0;

 private:
  void write_volume(VolumeId id) {
    proto::Volume& volume = *record_.mutable_volume();
    volume.mutable_spec()->set_id(id);
    volume.mutable_spec()->set_name(fmt::format("volume-{}", id));
    volume.mutable_spec()->set_tenant(fmt::format("tenant-{}", id % 8000));
    volume.mutable_spec()->set_size_bytes((1 + id % 1000) * kGiB);
    volume.set_epoch(1'000'000 + random_() % 8);
    volume.clear_members();
    for (int index = 0; index < 3; ++index) {
      *volume.add_members() = servers_[random_() % kServerCount];
    }
    const proto::Member& dropped = servers_[random_() % kServerCount];
    volume.clear_retained();
    proto::RetainedReplica& retained = *volume.add_retained();
    retained.set_server(dropped.server());
    retained.set_disk_id(dropped.disk_id());
    retained.set_address(dropped.address());
    retained.set_dropped_from_epoch(volume.epoch() - 1);
    retained.set_base_index(random_() % 10'000'000);
    volume.set_revision(committer_.allocate_revision());
    record_.set_create_request_id(id * 0x9e3779b97f4a7c15);
    record_.set_activation_revision(volume.revision());
    committer_.write(make_volume_key(id), record_);
  }

  void handle_commit(Result<MetadataBatch> batch) {
    CATENA_CHECK(batch, "{}", batch.error().message);
    ++commit_count;
    const std::vector<VolumeId> changed = leader_.state.apply_changes(*batch);
    const bool is_drained = committer_.get_queue_length() == 0;
    const std::uint64_t revision =
        is_drained ? leader_.state.get_cluster().revision()
                   : leader_.state.find_volume(changed.back())->volume().revision();
    for (; !pending_.empty() && pending_.front().first <= revision; pending_.pop_front()) {
      latency.record(leader_.loop->get_time() - pending_.front().second);
    }
  }

  Replica& leader_;
  config::Committer committer_;
  std::mt19937_64 random_{std::random_device()()};
  std::vector<proto::Member> servers_;
  proto::VolumeRecord record_;
  std::deque<std::pair<std::uint64_t, TimePoint>> pending_;  // Revisions and their times.
};

void measure_rate(Replica& leader, Writer& writer, Follower& follower, double rate,
                  const Options& options) {
  const auto get_follower_time = [&] {
    return follower.wait_for_revision(leader.state.get_cluster().revision());
  };
  const double count = std::min(static_cast<double>(options.update_count), 4 * rate);
  const auto get_cost = [count](Duration time) { return 1e6 * to_seconds(time) / count; };
  const Duration follower_time = get_follower_time();
  const Duration leader_time = get_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  const TimePoint start_time = leader.loop->get_time();
  writer.write_volumes(static_cast<std::uint64_t>(count), rate, options.volume_count);
  const double seconds = to_seconds(leader.loop->get_time() - start_time);
  fmt::print("{:>11.0f}{:>13.0f}{:>11.1f}{:>8.1f}{:>8.1f}{:>11.2f}{:>13.2f}\n", rate,
             count / seconds, static_cast<double>(writer.commit_count) / seconds,
             1e3 * to_seconds(writer.latency.get_quantile(0.5)),
             1e3 * to_seconds(writer.latency.get_quantile(0.99)),
             get_cost(get_cpu_time(CLOCK_THREAD_CPUTIME_ID) - leader_time),
             get_cost(get_follower_time() - follower_time));
}

void run_benchmark(const Options& options) {
  TestEtcd etcd(options.member_count);
  {
    Replica leader(etcd.make_config(0));
    CATENA_CHECK(run_until(*leader.loop, [&] { return leader.is_leader; }), "no election");
    Writer writer(leader);
    writer.write_volumes(options.volume_count, 1e9, options.volume_count);
    std::deque<Follower> followers;
    while (followers.size() + 1 < options.member_count) {
      followers.emplace_back(etcd.make_config(followers.size() + 1))
          .wait_for_revision(leader.state.get_cluster().revision());
    }
    fmt::print("  offered/s  committed/s  commits/s  p50 ms  p99 ms  leader us  follower us\n");
    for (const double rate : options.rates) {
      measure_rate(leader, writer, followers.front(), rate, options);
    }
    followers.clear();
    const TimePoint start_time = leader.loop->get_time();
    followers.emplace_back(etcd.make_config(1))
        .wait_for_revision(leader.state.get_cluster().revision());
    fmt::print("a new replica loads in {:.2f} s\n",
               to_seconds(leader.loop->get_time() - start_time));
  }
  etcd.kill_members();
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  fmt::print("the etcd members used {} s of CPU time in total, and at most {} MiB each\n",
             usage.ru_utime.tv_sec + usage.ru_stime.tv_sec, usage.ru_maxrss / 1024);
}

}  // namespace
}  // namespace catena

int main(int argument_count, char** arguments) {
  catena::Options options;
  CLI::App program("Measures the commits of the config service");
  program.add_option("--members", options.member_count, "etcd members")->check(CLI::Range(2, 9));
  program.add_option("--volumes", options.volume_count, "Volumes")->check(CLI::PositiveNumber);
  program.add_option("--updates", options.update_count, "Updates per rate, for at most 4 s")
      ->check(CLI::PositiveNumber);
  program.add_option("--rates", options.rates, "Updates per second")->check(CLI::PositiveNumber);
  CLI11_PARSE(program, argument_count, arguments);
  catena::run_benchmark(options);
  return 0;
}
