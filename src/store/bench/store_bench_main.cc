// Measures one store on a real disk, without the network. See docs/disk-format.md.

#include <malloc.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "io/file_disk.h"
#include "store/bench/measured_disk.h"
#include "store/bench/store_load.h"
#include "store/open.h"

namespace catena::bench {
namespace {

constexpr const char* kPhaseHelp =
    "Phases, run in order: restart, idle, roofline (one durable 4 KiB write at a time), or "
    "fill, write or read followed by any of ,depth=64 ,blocks=1 ,skew=0 ,seconds=3 ,passes=N "
    ",rate=N (open loop) ,bulk=N (256 KiB writes in flight on other volumes)";

struct Settings {
  std::string path;
  std::uint64_t capacity = 2 * kGiB;
  double fill_fraction = 0.5;
  std::uint64_t volume_count = 8;
  StoreOptions options;
  bool skips_data = false;
  bool has_synthetic_map = false;
  std::uint64_t deferred_count = 0;
  std::vector<std::string> phases;
};

struct CpuTimes {
  double user_seconds;
  double system_seconds;
};

CpuTimes get_cpu_times() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto convert = [](timeval time) { return time.tv_sec + (time.tv_usec * 1e-6); };
  return {convert(usage.ru_utime), convert(usage.ru_stime)};
}

std::uint64_t get_resident_mebibytes() {
  std::uint64_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * getpagesize() / kMiB;
}

template <typename Value>
Value get_value(Result<Value> result) {
  if (!result) {
    throw std::runtime_error(result.error().message);
  }
  if constexpr (!std::is_void_v<Value>) {
    return std::move(*result);
  }
}

class Benchmark final : public StoreListener {
 public:
  explicit Benchmark(const Settings& settings)
      : settings_(settings),
        geometry_(get_value(StoreGeometry::for_capacity(settings.capacity))),
        loop_(get_value(UringLoop::create())),
        file_(create_disk()),
        disk_(*loop_, *file_),
        load_(*loop_, settings.volume_count, get_volume_size(), !settings.skips_data) {
    if (settings.skips_data) {
      disk_.skip_writes_from(geometry_.get_data_offset());
    }
    wait_for<void>([&](auto done) { format_store(*loop_, disk_, {}, geometry_, std::move(done)); });
    if (settings.has_synthetic_map) {
      write_synthetic_checkpoint();
    }
    open();
  }

  void run_phase(const std::string& text) {
    if (text == "restart") {
      store_.reset();
      malloc_trim(0);  // Like a new process, the restart must fault its memory in.
    }
    disk_.take_counters();
    const CpuTimes cpu = get_cpu_times();
    const TimePoint start_time = loop_->get_time();
    PhaseResult result;
    if (text == "restart") {
      open();
    } else if (text == "idle") {
      wait_for<void>([&](auto done) { loop_->start_timer(15s, [done] { done(Status()); }); });
    } else if (text == "roofline") {
      result = measure_roofline();
    } else {
      result = load_.run_phase(get_value(parse_store_phase(text)));
    }
    print_result(text, result, to_seconds(loop_->get_time() - start_time), cpu);
  }

  void handle_store_failure(const Error& error) override {
    CATENA_CHECK(false, "{}", error.message);
  }
  void handle_map_damage(VolumeId volume, LogIndex /*layer_version*/, Interval /*range*/) override {
    CATENA_CHECK(false, "volume={}", volume);
  }
  void handle_readable_blocks(VolumeId /*volume*/) override {}
  void handle_space_released() override {}

 private:
  template <typename Value>
  Value wait_for(auto start) {
    std::optional<Result<Value>> result;
    start([&](Result<Value> value) {
      result = std::move(value);
      loop_->stop();
    });
    loop_->run();
    return get_value(std::move(*result));
  }

  [[nodiscard]] std::unique_ptr<FileDisk> create_disk() const {
    get_value(FileDisk::create_file(settings_.path, geometry_.get_disk_size() + kMiB,
                                    settings_.skips_data));
    auto disk = FileDisk::open(*loop_, settings_.path);
    std::filesystem::remove(settings_.path);
    return get_value(std::move(disk));
  }

  [[nodiscard]] std::uint64_t get_volume_size() const {
    constexpr std::uint64_t kUnit = kMaxTransferBlockCount * kBlockSize;
    const auto size = static_cast<std::uint64_t>(settings_.capacity * settings_.fill_fraction);
    return std::max<std::uint64_t>(size / settings_.volume_count / kUnit, 1) * kUnit;
  }

  void write_synthetic_checkpoint() {
    synthetic_map_.emplace(geometry_, settings_.volume_count, get_volume_size() / kBlockSize);
    disk_.set_synthetic_map(&*synthetic_map_);
    Superblock superblock{.disk_id = 1, .geometry = geometry_};
    const Buffer checkpoint =
        synthetic_map_->encode_checkpoint(superblock, settings_.deferred_count);
    const std::uint64_t offset = geometry_.get_checkpoint_offset(superblock.checkpoint_sequence);
    wait_for<void>([&](auto done) { disk_.write_durably(offset, checkpoint, done); });
    wait_for<void>([&](auto done) { disk_.write_durably(0, encode_superblock(superblock), done); });
  }

  void open() {
    store_ = wait_for<std::unique_ptr<Store>>(
        [&](auto done) { open_store(*loop_, disk_, {}, settings_.options, std::move(done)); });
    store_->set_listener(this);
    load_.attach(*store_);
  }

  // Uses the last mebibyte of the file, which is outside the store.
  PhaseResult measure_roofline() {
    PhaseResult result;
    const Buffer block = Buffer::allocate_aligned(kBlockSize);
    std::ranges::fill(block.get_bytes(), std::byte{1});
    const TimePoint end_time = loop_->get_time() + 2s;
    Callback start_write;
    start_write = [&] {
      const std::uint64_t offset = result.block_count++ * kBlockSize % kMiB;
      disk_.write_durably(geometry_.get_disk_size() + offset, block,
                          [&, start_time = loop_->get_time()](const Status& status) {
                            CATENA_CHECK(status, "{}", status.error().message);
                            result.latency.record(loop_->get_time() - start_time);
                            start_time < end_time ? start_write() : loop_->stop();
                          });
    };
    start_write();
    loop_->run();
    return result;
  }

  void print_result(const std::string& name, const PhaseResult& result, double seconds,
                    CpuTimes start_cpu) {
    fmt::print("{:<32} {:6.2f} s {:4} MiB resident", name, seconds, get_resident_mebibytes());
    if (const auto count = static_cast<double>(result.latency.count); count != 0) {
      const CpuTimes cpu = get_cpu_times();
      const MeasuredDisk::Counters counters = disk_.take_counters();
      const auto bytes =
          static_cast<double>((result.block_count + result.bulk_block_count) * kBlockSize);
      const auto get_microseconds = [&](double quantile) {
        return result.latency.get_quantile(quantile) / 1us;
      };
      fmt::print(
          " {:7.0f}/s {:4.0f} MiB/s | us: p50 {} p99 {} max {} | per request: {:.2f} us user, "
          "{:.2f} us system, {:.2f} reads, {:.2f} writes, {:.3f} flushes | amplification {:.2f}",
          count / seconds, bytes / kMiB / seconds, get_microseconds(0.5), get_microseconds(0.99),
          get_microseconds(1), (cpu.user_seconds - start_cpu.user_seconds) * 1e6 / count,
          (cpu.system_seconds - start_cpu.system_seconds) * 1e6 / count,
          counters.read_count / count, counters.write_count / count, counters.flush_count / count,
          counters.written_bytes / bytes);
    }
    fmt::print("\n");
    std::fflush(stdout);
  }

  Settings settings_;
  StoreGeometry geometry_;
  std::unique_ptr<UringLoop> loop_;
  std::unique_ptr<FileDisk> file_;
  std::optional<SyntheticMap> synthetic_map_;
  MeasuredDisk disk_;
  StoreLoad load_;
  std::unique_ptr<Store> store_;
};

}  // namespace
}  // namespace catena::bench

int main(int argument_count, char** arguments) {
  catena::bench::Settings settings;
  CLI::App app("Benchmark of the local store");
  app.option_defaults()->always_capture_default();
  app.add_option("--path", settings.path, "File to create; it is removed at once")->required();
  app.add_option("--capacity", settings.capacity)->transform(CLI::AsSizeValue(false));
  app.add_option("--fill", settings.fill_fraction, "Working set as a fraction of the capacity")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--volumes", settings.volume_count)->check(CLI::Range(1, 500));
  app.add_option("--cache-pages", settings.options.map_cache_pages);
  app.add_option("--inline-blocks", settings.options.max_inline_blocks);
  CLI::Option* skip_data =
      app.add_flag("--skip-data", settings.skips_data, "Write only metadata, to a sparse file");
  app.add_flag("--synthetic-map", settings.has_synthetic_map,
               "Start with filled volumes whose map pages are computed until they are rewritten")
      ->needs(skip_data);
  app.add_option("--deferred-entries", settings.deferred_count, "Of a synthetic map");
  app.add_option("phases", settings.phases, catena::bench::kPhaseHelp)->required();
  CLI11_PARSE(app, argument_count, arguments);
  try {
    catena::bench::Benchmark benchmark(settings);
    for (const std::string& phase : settings.phases) {
      benchmark.run_phase(phase);
    }
  } catch (const std::exception& error) {
    fmt::print(stderr, "store_bench: {}\n", error.what());
    return 1;
  }
}
