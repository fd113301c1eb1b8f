#include "bench/commands.h"

#include <csignal>
#include <cstdio>

#include "base/assign_or_return.h"
#include "base/units.h"
#include "bench/load_generator.h"
#include "bench/report_format.h"
#include "bench/temporary_exports.h"
#include "command/command.h"
#include "io/uring_loop.h"
#include "nvme/protocol.h"

namespace catena {
namespace {

struct BenchArguments {
  std::vector<std::string> names;
  std::uint32_t count = 0;
  std::vector<std::string> uris;
  std::string sizes = "4k";
  Duration duration = 10s;
  Duration warmup_duration = 0s;
  bool prefills = false;
  bool ages = false;
  bool skips_read_back = false;
  bool shows_timeline = false;
  bool prints_json = false;
  bench::LoadGeneratorOptions options;
  bench::Workload workload;
};

std::vector<bench::VolumeTarget> list_targets(const BenchArguments& arguments) {
  std::vector<bench::VolumeTarget> targets;
  for (std::uint32_t group = 0; group < arguments.names.size(); ++group) {
    for (std::uint32_t index = 0; index < std::max(arguments.count, 1U); ++index) {
      targets.push_back(
          {.server_uri = arguments.uris[targets.size() % arguments.uris.size()],
           .name = arguments.names[group] + (arguments.count > 0 ? std::to_string(index) : ""),
           .label = {.group = group}});
    }
  }
  return targets;
}

// Runs the load for `duration` or until SIGINT or SIGTERM, after which a second signal is fatal.
Result<bench::Report> run_load(bench::LoadGenerator& generator, const bench::Workload& workload,
                               Duration duration, std::string_view phase) {
  CATENA_ASSIGN_OR_RETURN(const auto loop, UringLoop::create());
  for (const int signal_number : {SIGINT, SIGTERM}) {
    loop->handle_signal(signal_number, [&loop] { loop->stop(); });
  }
  CATENA_RETURN_IF_ERROR(generator.start_load(workload));
  loop->start_timer(duration, [&loop] { loop->stop(); });
  fmt::print(stderr, "{} started\n", phase);
  loop->run();
  std::signal(SIGINT, SIG_DFL);
  std::signal(SIGTERM, SIG_DFL);
  return generator.stop_load();
}

Result<bench::Report> run_phases(const BenchArguments& arguments) {
  CATENA_ASSIGN_OR_RETURN(const auto generator, bench::LoadGenerator::connect(arguments.options));
  bench::Failures failures = arguments.prefills ? generator->prefill() : bench::Failures();
  if (arguments.ages) {
    failures.merge(generator->age());
  }
  if (arguments.warmup_duration > 0s) {
    CATENA_ASSIGN_OR_RETURN(
        const bench::Report warmup,
        run_load(*generator, arguments.workload, arguments.warmup_duration, "warmup"));
    failures.merge(warmup.failures);
  }
  CATENA_ASSIGN_OR_RETURN(bench::Report report,
                          run_load(*generator, arguments.workload, arguments.duration, "load"));
  fmt::print(stderr, "load stopped\n");
  report.failures.merge(failures);
  if (!arguments.skips_read_back && report.failures.unanswered_count == 0) {
    report.failures.merge(generator->read_back());
  }
  return report;
}

// Exports the volumes that have an NVMe URI.
Status create_exports(const CLI::App& command, BenchArguments& arguments,
                      std::optional<bench::TemporaryExports>& exports) {
  for (bench::VolumeTarget& target : arguments.options.volumes) {
    if (!target.server_uri.starts_with("nvme://")) {
      continue;
    }
    if (!exports) {
      const std::uint32_t size =
          std::ranges::max(arguments.workload.sizes, {}, &bench::WeightedSize::size).size;
      if (size > nvme::kMaxTransferSize) {
        return make_error(ErrorCode::kInvalidArgument,
                          "invalid request size {}: the limit of NVMe is {}", size,
                          format_size(nvme::kMaxTransferSize));
      }
      CATENA_ASSIGN_OR_RETURN(const ClusterConfig cluster, load_selected_cluster(command));
      CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
      exports.emplace(std::move(client));
    }
    CATENA_RETURN_IF_ERROR(exports->add_export(target));
  }
  return {};
}

Status run_bench(const CLI::App& command, BenchArguments& arguments) {
  CATENA_ASSIGN_OR_RETURN(arguments.workload.sizes, bench::parse_sizes(arguments.sizes));
  CATENA_RETURN_IF_ERROR(bench::check_workload(arguments.workload));
  arguments.options.volumes = list_targets(arguments);
  std::optional<bench::TemporaryExports> exports;
  CATENA_RETURN_IF_ERROR(create_exports(command, arguments, exports));
  CATENA_ASSIGN_OR_RETURN(const bench::Report report, run_phases(arguments));

  if (arguments.prints_json) {
    fmt::print("{}\n", bench::summarize_report(report).dump(
                           -1, ' ', false, nlohmann::json::error_handler_t::replace));
  } else {
    fmt::print("{}", bench::format_report(report, arguments.shows_timeline));
  }
  if (report.failures.has_any()) {
    return make_error(ErrorCode::kCorruption, "the run failed: {}",
                      report.failures.messages.front());
  }
  return {};
}

void add_workload_options(CLI::App& command, BenchArguments& arguments) {
  bench::Workload& workload = arguments.workload;
  command.add_option("--rate", workload.rate,
                     "Requests per second over all volumes (open loop); 0 is a closed loop");
  command.add_flag("--fixed-interval", workload.has_fixed_interval,
                   "Space arrivals evenly instead of drawing them from a Poisson process");
  command.add_option("--burst", workload.burst_size,
                     "Requests that arrive together at one volume, with --rate");
  command.add_option("--depth", workload.depth, "Most requests in flight per volume");
  command.add_option("--sizes", arguments.sizes, "Request sizes, for example 512:5,4k:75,64k:20");
  command.add_option("--read-fraction", workload.read_fraction, "Share of reads, 0 to 1");
  command.add_option("--trim-fraction", workload.trim_fraction, "Share of trims, 0 to 1");
  command.add_option("--volume-skew", workload.volume_skew,
                     "Zipf exponent over volumes, with --rate; 0 is uniform");
  command.add_option("--block-skew", workload.block_skew,
                     "Zipf exponent over blocks; 0 is uniform");
  command.add_flag("--sequential", workload.is_sequential, "Use ascending offsets");
  add_size_option(command, "--working-set", arguments.options.working_set_size,
                  "Bytes used at the start of each volume; 0 is the whole volume");
}

}  // namespace

void add_bench_commands(CLI::App& program) {
  constexpr std::uint32_t kMaxVolumeCount = 1'000'000;
  constexpr std::uint32_t kMaxThreadCount = 256;
  const auto arguments = std::make_shared<BenchArguments>();
  CLI::App& command = *program.add_subcommand(
      "bench", "Measure volumes under verified load; writes and trims destroy their data");
  command.option_defaults()->always_capture_default();
  command.add_option("NAME", arguments->names, "Volumes; each name is one group of the report")
      ->required();
  command.add_option("--count", arguments->count, "Use NAME0 to NAME<N-1> for each NAME")
      ->check(CLI::Range(1U, kMaxVolumeCount));
  command
      .add_option("--uri", arguments->uris,
                  "nbd://HOST:PORT, nbd+unix://?socket=PATH, or nvme://HOST:PORT, which needs the "
                  "cluster file; repeat to spread the volumes")
      ->required()
      ->allow_extra_args(false);
  add_workload_options(command, *arguments);
  add_duration_option(command, "--duration", arguments->duration,
                      "Length of the measurement; SIGINT or SIGTERM ends it early");
  add_duration_option(command, "--warmup", arguments->warmup_duration, "Unmeasured load before it");
  add_duration_option(command, "--window", arguments->workload.window, "Timeline resolution");
  add_duration_option(command, "--timeout", arguments->options.timeout,
                      "Longest wait for a reply outside the measurement");
  add_duration_option(command, "--max-poll", arguments->options.max_poll_duration,
                      "Longest that a busy thread polls before it sleeps");
  command.add_option("--threads", arguments->options.thread_count, "Generator threads")
      ->check(CLI::Range(1U, kMaxThreadCount));
  command.add_flag("--prefill", arguments->prefills, "First write the whole working set");
  command.add_flag("--age", arguments->ages,
                   "Then overwrite each of its blocks once, in random order");
  command.add_flag("--skip-read-back", arguments->skips_read_back,
                   "Omit the final check of every modified block");
  command.add_flag("--timeline", arguments->shows_timeline, "Print one row per window");
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  add_cluster_option(command);
  set_action(command, [&command, arguments] { return run_bench(command, *arguments); });
}

}  // namespace catena
