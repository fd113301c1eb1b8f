#include "drill/recorder.h"

#include <algorithm>
#include <random>
#include <tuple>

#include "base/assign_or_return.h"
#include "base/units.h"
#include "bench/load_generator.h"
#include "drill/fault_targets.h"
#include "drill/interruption.h"
#include "drill/progress.h"
#include "drill/record.h"
#include "drill/record_files.h"

namespace catena::drill {
namespace {

// A drill fills its zone, so it must not share it with tenants.
Status check_other_volumes(AdminClient& client) {
  // '.' follows the last character of kLoadPrefix.
  for (const char* after_name : {"", "drill."}) {
    admin::Request request;
    request.mutable_list_volumes()->set_after_name(after_name);
    request.mutable_list_volumes()->set_limit(1);
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.call(request));
    for (const admin::VolumeInfo& volume : response.volume_list().volumes()) {
      if (!volume.name().starts_with(kLoadPrefix)) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "a drill fills its cluster, which must have no other volumes; found '{}'",
                          volume.name());
      }
    }
  }
  return {};
}

Result<ClientState> load_state(const std::filesystem::path& path, const ClusterConfig& cluster) {
  CATENA_ASSIGN_OR_RETURN(ClientState state, load_client_state(path));
  if (state.cluster_id != cluster.cluster_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "'{}' belongs to cluster {:016x}, expected {:016x}", path.string(),
                      state.cluster_id, cluster.cluster_id);
  }
  return state;
}

Result<ClientState> plan_shard(const PrepareOptions& options, const ClusterConfig& cluster,
                               AdminClient& client) {
  if (options.shard >= options.shard_count || options.volume_count < options.shard_count) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "invalid --shard {}, --shards {} and --volumes {}: expected shard < shards <= volumes",
        options.shard, options.shard_count, options.volume_count);
  }
  CATENA_RETURN_IF_ERROR(check_other_volumes(client));
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus status, get_status(client));
  if (status.servers().up() < std::max<std::uint64_t>(status.servers().total(), kCopyCount)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} of {} servers are up: expected all, and at least {}",
                      status.servers().up(), status.servers().total(), kCopyCount);
  }
  std::uint64_t request_id = std::random_device()() + 1ULL;
  if (exists(options.state_file)) {
    CATENA_ASSIGN_OR_RETURN(const ClientState previous, load_state(options.state_file, cluster));
    request_id = previous.volumes.request_id;
  }
  return ClientState{cluster.cluster_id,
                     options.shard,
                     options.shard_count,
                     {fmt::format("{}{}-", kLoadPrefix, options.shard),
                      (options.volume_count + options.shard) / options.shard_count,
                      compute_working_set_size(status, options.usage, options.volume_count),
                      options.nbd_uris, request_id}};
}

// The generator does not poll, because it shares its machine with gateways.
Result<std::unique_ptr<bench::LoadGenerator>> connect_volumes(const ClientState& state,
                                                              std::uint32_t thread_count,
                                                              Duration timeout) {
  std::vector<bench::VolumeTarget> targets = state.volumes.list_targets();
  for (std::size_t index = 0; index < std::min(state.models.size(), targets.size()); ++index) {
    targets[index].state = state.models[index];
  }
  return bench::LoadGenerator::connect(
      {std::move(targets), state.volumes.working_set_size, thread_count, timeout, 0s});
}

Result<std::vector<admin::VolumeInfo>> list_own_volumes(const VolumeSet& volumes,
                                                        const ClusterConfig& cluster) {
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  return list_volumes(client, volumes.prefix);
}

Status label_volumes(bench::LoadGenerator& generator, const VolumeSet& volumes,
                     const NodeNames& targets, const ClusterConfig& cluster) {
  if (targets.empty()) {
    return {};
  }
  CATENA_ASSIGN_OR_RETURN(const auto infos, list_own_volumes(volumes, cluster));
  std::vector<bench::VolumeLabel> labels(volumes.count);
  update_labels(infos, volumes.prefix, targets, labels);
  generator.set_labels(labels);
  const auto count = [&](VolumeGroup group) {
    return std::ranges::count(labels, group, &bench::VolumeLabel::group);
  };
  print_progress(fmt::format("{} volumes untouched, {} touched, {} with every copy on a target",
                             count(kUntouched), count(kTouched), count(kIsolated)));
  return {};
}

// Without the chains the record has no missed blocks, which fails the check that needs them.
void record_missed_blocks(LoadRecord& record, const ClusterConfig& cluster) {
  const auto volumes = list_own_volumes(record.volumes, cluster);
  if (!volumes) {
    print_progress("cannot count the missed blocks: " + volumes.error().message);
  }
  record.missed_blocks = take_missed_blocks(record.report, record.origin,
                                            volumes ? *volumes : VolumeInfos(), record.targets);
}

std::string summarize_load(const bench::Report& report) {
  const bench::Histogram latency = report.sum_windows().write_latency;
  const auto get_ms = [&](double quantile) {
    return 1000 * to_seconds(latency.get_quantile(quantile));
  };
  return fmt::format(
      "load stopped: {} writes in {:.1f} s, p50 {:.2f} ms, p99 {:.2f} ms, longest {:.0f} ms",
      latency.count, to_seconds(report.duration), get_ms(0.5), get_ms(0.99), get_ms(1));
}

}  // namespace

Status prepare_volumes(const PrepareOptions& options, const ClusterConfig& cluster) {
  const TimePoint start_time = get_time();
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  CATENA_ASSIGN_OR_RETURN(ClientState state, plan_shard(options, cluster, client));
  CATENA_RETURN_IF_ERROR(save_file(options.state_file, state));
  CATENA_RETURN_IF_ERROR(create_volumes(client, state.volumes));
  const TimePoint creation_time = get_time();
  CATENA_ASSIGN_OR_RETURN(const auto generator, connect_volumes(state, 1, RecordOptions().timeout));
  CATENA_RETURN_IF_ERROR(check_prefill(generator->prefill()));
  state.models = generator->get_states();
  print_progress(fmt::format("created {} volumes in {:.1f} s, and wrote {} to each in {:.1f} s",
                             state.volumes.count, to_seconds(creation_time - start_time),
                             format_size(state.volumes.working_set_size),
                             to_seconds(get_time() - creation_time)));
  return save_file(options.state_file, state);
}

Status record_load(const RecordOptions& options, const ClusterConfig& cluster) {
  install_interruption_handler();
  CATENA_RETURN_IF_ERROR(check_workload(options.workload));
  CATENA_ASSIGN_OR_RETURN(ClientState state, load_state(options.state_file, cluster));
  LoadRecord record{.shard = state.shard,
                    .shard_count = state.shard_count,
                    .volumes = state.volumes,
                    .targets = options.targets,
                    .rate = options.workload.rate,
                    .read_fraction = options.workload.read_fraction,
                    .has_history = !state.models.empty()};
  // An unwritable record fails now rather than after the run.
  CATENA_RETURN_IF_ERROR(save_file(options.output_file, record));
  CATENA_ASSIGN_OR_RETURN(const auto generator,
                          connect_volumes(state, options.thread_count, options.timeout));
  CATENA_RETURN_IF_ERROR(label_volumes(*generator, state.volumes, options.targets, cluster));
  state.models.clear();
  CATENA_RETURN_IF_ERROR(save_file(options.state_file, state));

  const Origin origin = get_origin();
  record.origin = origin.unix_seconds;
  CATENA_RETURN_IF_ERROR(generator->start_load(options.workload, origin.time));
  print_progress("load started");
  std::ignore = wait_for_duration(options.duration);  // A signal is a regular end.
  record.report = generator->stop_load();
  print_progress(summarize_load(record.report));
  if (!record.targets.empty()) {
    record_missed_blocks(record, cluster);
  }

  // Both files are valid already if the read-back is killed.
  state.models = generator->get_states();
  CATENA_RETURN_IF_ERROR(save_file(options.state_file, state));
  CATENA_RETURN_IF_ERROR(save_file(options.output_file, record));
  bench::Failures& failures = record.report.failures;
  failures.merge(generator->read_back());
  record.is_read_back = true;
  state.models = generator->get_states();
  CATENA_RETURN_IF_ERROR(save_file(options.state_file, state));
  CATENA_RETURN_IF_ERROR(save_file(options.output_file, record));
  if (failures.has_any()) {
    return make_error(ErrorCode::kCorruption, "the run failed: {}", failures.messages.front());
  }
  print_progress("read back");
  return {};
}

}  // namespace catena::drill
