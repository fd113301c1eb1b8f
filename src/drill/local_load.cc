#include "drill/local_load.h"

#include <algorithm>

#include "base/assign_or_return.h"
#include "drill/fault_targets.h"
#include "drill/interruption.h"
#include "drill/progress.h"

namespace catena::drill {
namespace {

constexpr const char* kExtraPrefix = "drill-extra-";

std::vector<std::string> list_nbd_uris(const ClusterConfig& cluster) {
  std::vector<std::string> uris;
  uris.reserve(cluster.gateways.size());
  for (const GatewayEndpoint& gateway : cluster.gateways) {
    uris.push_back(gateway.nbd_socket.empty()
                       ? "nbd://" + gateway.nbd_address
                       : "nbd+unix://?socket=" + gateway.nbd_socket.string());
  }
  return uris;
}

Status add_failures(const Result<bench::Report>& report, DrillRecord& record) {
  if (!report) {
    return std::unexpected(report.error());
  }
  record.failures.merge(report->failures);
  return {};
}

}  // namespace

LocalLoad::LocalLoad(const DrillOptions& options, const ClusterConfig& cluster, AdminClient& client)
    : options_(options), cluster_(cluster), client_(client) {}

Status LocalLoad::prepare(ExtraVolumes extra_volumes, DrillRecord& record) {
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus status, get_status(client_));
  const std::uint64_t count = get_volume_count(options_, status.servers().up());
  const std::uint64_t extra_count = 1 + (count / 50);
  const std::uint64_t prefilled_count =
      count + (extra_volumes == ExtraVolumes::kIdle ? extra_count : 0);
  const std::uint64_t size = compute_working_set_size(status, options_.usage, prefilled_count);
  volumes_ = {kLoadPrefix, count, size, list_nbd_uris(cluster_)};
  extra_volumes_ = {kExtraPrefix, extra_count, size, volumes_.nbd_uris};
  server_bytes_ = size * prefilled_count * kCopyCount / status.servers().up();
  labels_.resize(count);

  record.is_filling = extra_volumes == ExtraVolumes::kFilling;
  record.description =
      describe_zone(status, volumes_.nbd_uris.size(), count, size, options_.workload);
  for (const std::string& setting : options_.settings) {
    record.description += ", " + setting;
  }
  print_progress(record.description);

  CATENA_ASSIGN_OR_RETURN(pool_, create_pool(volumes_, options_.workload, true));
  if (extra_volumes != ExtraVolumes::kNone) {
    // A server whose heartbeat is late would look emptier than the others, and get all of them.
    const auto is_prefill_reported = [&] {
      const Result<admin::ClusterStatus> current = get_status(client_);
      return current && current->space().used_bytes() >= size * count * kCopyCount;
    };
    CATENA_RETURN_IF_ERROR(wait_for_condition(is_prefill_reported, options_.heal_timeout,
                                              "the servers have reported the prefill"));
  }
  CATENA_RETURN_IF_ERROR(prepare_extra_volumes(extra_volumes));
  // It starts threads, so it comes after every LoadPool.
  if (options_.snapshot_volume_count > 0) {
    CATENA_ASSIGN_OR_RETURN(
        snapshot_load_, SnapshotLoad::start(cluster_, {options_.snapshot_volume_count,
                                                       volumes_.nbd_uris, options_.heal_timeout}));
  }
  return {};
}

Status LocalLoad::prepare_extra_volumes(ExtraVolumes extra_volumes) {
  if (extra_volumes == ExtraVolumes::kIdle) {
    CATENA_RETURN_IF_ERROR(create_pool(extra_volumes_, options_.workload, true));
  } else if (extra_volumes == ExtraVolumes::kFilling) {
    // They fill over about twenty fault durations.
    const double rate =
        static_cast<double>(extra_volumes_.count * count_blocks(extra_volumes_.working_set_size)) /
        (20 * to_seconds(options_.fault_duration));
    CATENA_ASSIGN_OR_RETURN(filling_pool_, create_pool(extra_volumes_, {.rate = rate}, false));
  }
  return {};
}

Result<std::unique_ptr<LoadPool>> LocalLoad::create_pool(const VolumeSet& volumes,
                                                         const bench::Workload& workload,
                                                         bool is_prefilled) {
  const TimePoint start_time = get_time();
  CATENA_RETURN_IF_ERROR(create_volumes(client_, volumes));
  const TimePoint creation_time = get_time();
  CATENA_ASSIGN_OR_RETURN(
      std::unique_ptr<LoadPool> pool,
      LoadPool::create(volumes.list_targets(), volumes.working_set_size, workload));
  if (is_prefilled) {
    CATENA_ASSIGN_OR_RETURN(const bench::Report report, pool->prefill());
    CATENA_RETURN_IF_ERROR(check_prefill(report.failures));
  }
  print_progress(fmt::format("created {} volumes in {:.1f} s, and prepared them in {:.1f} s",
                             volumes.count, to_seconds(creation_time - start_time),
                             to_seconds(get_time() - creation_time)));
  return pool;
}

Status LocalLoad::start(TimePoint origin) {
  if (filling_pool_ != nullptr) {
    CATENA_RETURN_IF_ERROR(filling_pool_->start_load(origin));
  }
  return pool_->start_load(origin);
}

Status LocalLoad::stop(DrillRecord& record) {
  CATENA_ASSIGN_OR_RETURN(record.load, pool_->stop_load());
  record.failures.merge(record.load.failures);
  if (snapshot_load_ != nullptr) {
    const SnapshotLoadReport report = snapshot_load_->stop();
    record.snapshot_round_count = report.round_count;
    record.failures.merge(report.failures);
  }
  return filling_pool_ != nullptr ? add_failures(filling_pool_->stop_load(), record) : Status();
}

Status LocalLoad::read_back(DrillRecord& record) {
  if (filling_pool_ != nullptr) {
    CATENA_RETURN_IF_ERROR(add_failures(filling_pool_->read_back(), record));
  }
  return add_failures(pool_->read_back(), record);
}

Status LocalLoad::delete_extra_volumes() {
  return delete_volumes(client_, extra_volumes_.prefix, extra_volumes_.count);
}

Status LocalLoad::mark_targets(const NodeNames& servers) {
  CATENA_ASSIGN_OR_RETURN(const auto volumes, list_volumes(client_));
  update_labels(volumes, kLoadPrefix, servers, labels_);
  return pool_->set_labels(labels_);
}

Result<NodeNames> LocalLoad::choose_gateways() {
  NodeNames gateways;
  for (std::size_t index = 1; index < cluster_.gateways.size(); index += 3) {
    gateways.push_back(format_node_id(cluster_.gateways[index].id));
    for (std::size_t volume = index; volume < labels_.size(); volume += cluster_.gateways.size()) {
      labels_[volume].group = kIsolated;
    }
  }
  CATENA_RETURN_IF_ERROR(pool_->set_labels(labels_));
  return gateways;
}

}  // namespace catena::drill
