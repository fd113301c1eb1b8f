#include "config/api/admin_snapshots.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/assign_or_return.h"
#include "config/api/admin_tenants.h"
#include "config/api/admin_volumes.h"
#include "config/catalog/clone_ancestors.h"
#include "config/chains/lost_snapshots.h"
#include "config/snapshots/snapshot_catalog.h"
#include "config/status/admin_reports.h"
#include "config/status/clone_health.h"
#include "wire/export_name.h"
#include "wire/snapshot_loss.h"
#include "wire/writer_description.h"

namespace catena::config {
namespace {

constexpr Duration kChainTimeout = 8s;
// A read returns within 2 s, unless it waits for a chain that is about to work.
constexpr Duration kUnavailableListingTimeout = 1500ms;
// A refused revert makes the head ask about the owner, and release one that has ended.
constexpr Duration kOwnerReleaseTimeout = 2s;
constexpr Duration kRevertRetryDelay = 100ms;

using Report = proto::SnapshotReport;
using Finisher = std::move_only_function<std::optional<AdminResult>(const TableJobs::Job&)>;
using ChangePlanner = std::move_only_function<TableJobs::Plan(const Report&, admin::Response&)>;
using RefusalDescriber = std::move_only_function<Error(const Report&, const Error&)>;

Result<const VolumeState*> find_source_volume(const ZoneView& zone, const std::string& name) {
  if (!zone.catalog.is_format_3_enabled()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "snapshots need every node to be upgraded; see `catena status`");
  }
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume, find_visible_volume(zone, name));
  if (is_incomplete_name(name)) {
    return make_error(ErrorCode::kFailedPrecondition, "volume {} is still being imported",
                      quote_text(name));
  }
  return volume;
}

// An `id` of 0 accepts any snapshot of that name.
Result<const proto::Snapshot*> find_snapshot(const Report& report, const std::string& volume_name,
                                             const std::string& name, std::uint64_t id) {
  for (const proto::Snapshot& snapshot : report.table().snapshots()) {
    if (!snapshot.is_hidden() && snapshot.name() == name && (id == 0 || snapshot.id() == id)) {
      return &snapshot;
    }
  }
  return make_error(ErrorCode::kNotFound, "snapshot {}{} does not exist",
                    quote_text(format_snapshot_name(volume_name, name)),
                    id == 0 ? "" : fmt::format(" with id={}", id));
}

template <typename Request>
Result<const proto::Snapshot*> find_intact_snapshot(const Catalog& catalog, const Report& report,
                                                    const Request& request) {
  CATENA_ASSIGN_OR_RETURN(
      const proto::Snapshot* snapshot,
      find_snapshot(report, request.name(), request.snapshot(), request.snapshot_id()));
  if (is_snapshot_lost(catalog.get_volume(report.volume_id()).volume(), snapshot->id(),
                       snapshot->index())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a salvage has lost writes of snapshot {}, which can only be deleted",
                      quote_text(format_snapshot_name(request.name(), request.snapshot())));
  }
  return snapshot;
}

admin::SnapshotInfo describe_snapshot(const Catalog& catalog, const Report& report, int index) {
  const proto::Volume& volume = catalog.get_volume(report.volume_id()).volume();
  const auto& snapshots = report.table().snapshots();
  const proto::Snapshot& snapshot = snapshots[index];
  admin::SnapshotInfo info;
  info.set_name(snapshot.name());
  info.set_id(snapshot.id());
  info.set_volume(volume.spec().name());
  info.set_size_bytes(snapshot.size_bytes());
  info.set_creation_time(to_seconds(Duration(snapshot.creation_time_ns())));
  // The layers of the hidden snapshots before it count as its own.
  for (int layer = index; layer >= 0 && layer < report.layer_bytes_size() &&
                          (layer == index || snapshots[layer].is_hidden());
       --layer) {
    info.set_used_bytes(info.used_bytes() + report.layer_bytes(layer));
  }
  info.set_clone_count(catalog.get_snapshots().count_clones(report.volume_id(), snapshot.id()));
  info.set_state(is_snapshot_lost(volume, snapshot.id(), snapshot.index()) ? "lost" : "available");
  return info;
}

std::unexpected<Error> make_silent_chain_error(const std::string& name) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "the chain of volume {0} does not answer; see `catena volume explain {0}`",
                    name);
}

// Returns an operation that runs a job, and then calls `finish` until that returns a result.
AdminOperation run_job(const AdminContext& context, const VolumeState& volume,
                       TableJobs::Planner planner, Finisher finish) {
  auto job = context.snapshots.start_job(
      volume.id,
      [&catalog = context.catalog, id = volume.id,
       planner = std::move(planner)](const Report& report) mutable -> TableJobs::Plan {
        if (catalog.get_volume(id).volume().spec().is_hidden()) {
          return make_error(ErrorCode::kNotFound, "the volume with id={} was deleted", id);
        }
        return planner(report);
      });
  return
      [&zone = context.zone, job = std::move(job), finish = std::move(finish),
       name = volume.record.volume().spec().name(),
       deadline = context.zone.get_time() + kChainTimeout]() mutable -> std::optional<AdminResult> {
        if (job->result) {
          return finish(*job);
        }
        if (zone.get_time() < deadline) {
          return std::nullopt;
        }
        return make_silent_chain_error(name);
      };
}

// Returns the response to a request whose change `report` shows.
admin::Response describe_effect(const Catalog& catalog, const RequestProgress& progress,
                                const Report& report) {
  admin::Response response = progress.get_state().response();
  const auto& snapshots = report.table().snapshots();
  if (const auto created =
          std::ranges::find(snapshots, response.snapshot().id(), &proto::Snapshot::id);
      created != snapshots.end()) {
    *response.mutable_snapshot() =
        describe_snapshot(catalog, report, static_cast<int>(created - snapshots.begin()));
  }
  return response;
}

// Runs `planner`, which fills in the response, until the chain has applied one visible change of
// this request, in any attempt. `describe_refusal` may rephrase an error of the head.
AdminOperation run_change(const AdminContext& context, const VolumeState& volume,
                          const SharedProgress& progress, ChangePlanner planner,
                          RefusalDescriber describe_refusal = nullptr) {
  const auto response = std::make_shared<admin::Response>();
  auto plan_change = [&catalog = context.catalog, progress, response, planner = std::move(planner)](
                         const Report& report) mutable -> TableJobs::Plan {
    progress->resolve_table_changes(report.volume_id(), report.table());
    if (progress->has_effect()) {
      *response = describe_effect(catalog, *progress, report);
      planner = nullptr;  // Ends its reservation, since the report has counted the effect.
      return std::nullopt;
    }
    TableJobs::Plan plan = planner(report, *response);
    if (plan && *plan) {
      progress->record_table_change(report.volume_id(), (*plan)->change(), report.table(),
                                    *response);
    }
    return plan;
  };
  auto finish = [progress, response, describe_refusal = std::move(describe_refusal)](
                    const TableJobs::Job& job) mutable -> AdminResult {
    const Status& result = job.result.value();
    if (!result && result.error().message == job.report.error_message()) {
      progress->resolve_table_change(job.report.table());
      return std::unexpected(describe_refusal ? describe_refusal(job.report, result.error())
                                              : result.error());
    }
    CATENA_RETURN_IF_ERROR(result);
    return *response;
  };
  return [progress, operation = run_job(context, volume, std::move(plan_change),
                                        std::move(finish))]() mutable {
    std::optional<AdminResult> result = operation();
    // A repetition learns the outcome once the chain answers.
    if (result && !*result && result->error().code == ErrorCode::kFailedPrecondition &&
        progress->may_have_effect()) {
      result->error().code = ErrorCode::kTimeout;
    }
    return result;
  };
}

TableJobs::Plan plan_creation(const AdminContext& context,
                              const admin::CreateSnapshotRequest& request, const Report& report,
                              admin::Response& response, QuotaReservation& reservation) {
  reservation.reset();
  const VolumeState& volume = context.zone.get_volume(report.volume_id());
  const proto::VolumeSpec& spec = volume.record.volume().spec();
  const std::uint64_t used_bytes = get_used_bytes(volume);
  const std::uint64_t open_bytes =
      used_bytes - std::min(used_bytes, report.summary().snapshot_bytes());
  CATENA_RETURN_IF_ERROR(
      check_quota(context.catalog, spec.tenant(), std::max<std::uint64_t>(open_bytes, kBlockSize)));
  CATENA_RETURN_IF_ERROR(context.snapshots.admit_snapshot(volume.id));
  reservation = reserve_quota(context.catalog.get_tenants().at(spec.tenant()), open_bytes);
  proto::SnapshotRequest creation;
  proto::Snapshot& snapshot = *creation.mutable_change()->mutable_create();
  snapshot.set_id(context.catalog.allocate_volume_id());
  snapshot.set_name(request.snapshot());
  snapshot.set_size_bytes(spec.size_bytes());
  snapshot.set_creation_time_ns(from_seconds(context.zone.options.get_unix_time()).count());
  snapshot.set_request_id(request.request_id() != 0 ? request.request_id() : snapshot.id());
  Report expected;
  expected.set_volume_id(volume.id);
  *expected.mutable_table()->add_snapshots() = snapshot;
  *response.mutable_snapshot() = describe_snapshot(context.catalog, expected, 0);
  return creation;
}

// Returns the names of the snapshots that a revert to `target` deletes.
Result<std::vector<std::string>> list_later_snapshots(const AdminContext& context,
                                                      const admin::RevertSnapshotRequest& request,
                                                      const Report& report,
                                                      const proto::Snapshot& target) {
  std::vector<std::string> names;
  for (const proto::Snapshot& snapshot : report.table().snapshots()) {
    if (snapshot.index() <= target.index()) {
      continue;
    }
    if (!context.snapshots.is_removable(report.volume_id(), snapshot.id())) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the revert would remove the later snapshot {}, which clones may read; "
                        "delete or flatten them first",
                        quote_text(format_snapshot_name(request.name(), snapshot.name())));
    }
    if (!snapshot.is_hidden()) {
      names.push_back(snapshot.name());
    }
  }
  if (!names.empty() && !request.force()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the revert would delete the later snapshots {}; use --force to allow that",
                      fmt::join(names, ", "));
  }
  return names;
}

TableJobs::Plan plan_revert(const AdminContext& context,
                            const admin::RevertSnapshotRequest& request, const Report& report,
                            admin::Response& response) {
  CATENA_ASSIGN_OR_RETURN(const proto::Snapshot* target,
                          find_intact_snapshot(context.catalog, report, request));
  CATENA_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                          list_later_snapshots(context, request, report, *target));
  response.mutable_reverted()->mutable_deleted_snapshots()->Assign(names.begin(), names.end());
  proto::SnapshotRequest revert;
  const auto& snapshots = report.table().snapshots();
  // The table refuses to discard a hidden snapshot, even one that only awaits its removal.
  if (const auto hidden = std::ranges::find_if(snapshots,
                                               [&](const proto::Snapshot& snapshot) {
                                                 return snapshot.is_hidden() &&
                                                        snapshot.index() > target->index();
                                               });
      hidden != snapshots.end()) {
    revert.mutable_change()->set_delete_id(hidden->id());
    return revert;
  }
  revert.mutable_change()->set_revert_id(target->id());
  revert.set_owner_version(report.owner_version());
  return revert;
}

AdminOperation attempt_revert(const AdminContext& context, const VolumeState& volume,
                              const admin::RevertSnapshotRequest& request,
                              const SharedProgress& progress,
                              const std::shared_ptr<bool>& is_owned) {
  const auto describe_refusal = [&zone = context.zone, is_owned, name = request.name()](
                                    const Report& report, const Error& error) -> Error {
    *is_owned = error.code == ErrorCode::kFailedPrecondition;
    if (!*is_owned || !report.has_owner()) {
      return error;
    }
    const NodeId gateway{report.owner().gateway()};
    return {
        error.code,
        fmt::format("volume {} is owned by {} on {}; stop that client before the revert, or if "
                    "its host is down, run `catena volume attach {} GATEWAY` with another gateway",
                    quote_text(name), describe_process(report.owner().process_id()),
                    describe_gateway(gateway, zone.gateways.find_host(gateway)), name)};
  };
  return run_change(context, volume, progress,
                    std::bind_front(plan_revert, std::cref(context), request), describe_refusal);
}

admin::CreateVolumeRequest make_creation_request(const admin::CloneVolumeRequest& request,
                                                 const proto::VolumeSpec& source,
                                                 const proto::Snapshot& snapshot) {
  admin::CreateVolumeRequest creation;
  creation.set_name(request.new_name());
  creation.set_count(request.count());
  creation.set_size_bytes(request.size_bytes() != 0 ? request.size_bytes() : snapshot.size_bytes());
  creation.set_tenant(request.tenant().empty() ? source.tenant() : request.tenant());
  creation.set_read_only(request.read_only());
  creation.set_iops_limit(request.iops_limit());
  creation.set_bandwidth_limit(request.bandwidth_limit());
  creation.set_burst_seconds(request.burst_seconds());
  creation.set_request_id(request.request_id());
  return creation;
}

// Each ancestor adds a round trip to a read of an inherited block.
Status check_clone_depth(const Catalog& catalog, const proto::VolumeSpec& source,
                         const proto::Snapshot& snapshot) {
  const auto depth = 1 + (snapshot.has_parent() ? std::ssize(list_ancestors(catalog, source)) : 0);
  if (depth > kMaxCloneDepth) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the clone would have {} ancestors, and the limit is {}; flatten volume {} "
                      "and clone a new snapshot",
                      depth, kMaxCloneDepth, quote_text(source.name()));
  }
  return {};
}

}  // namespace

Result<AdminOperation> start_snapshot_creation(const AdminContext& context,
                                               const admin::CreateSnapshotRequest& request,
                                               const SharedProgress& progress) {
  if (progress->has_effect()) {
    return make_finished_operation(progress->get_state().response());
  }
  CATENA_RETURN_IF_ERROR(validate_name("snapshot", request.snapshot()));
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume,
                          find_source_volume(context.zone, request.name()));
  return run_change(
      context, *volume, progress,
      [&context, request, reservation = QuotaReservation()](
          const Report& report, admin::Response& response) mutable -> TableJobs::Plan {
        const auto& snapshots = report.table().snapshots();
        const auto existing = find_snapshot(report, request.name(), request.snapshot(), 0);
        if (!existing) {
          return plan_creation(context, request, report, response, reservation);
        }
        if ((*existing)->request_id() != request.request_id()) {
          return make_error(ErrorCode::kAlreadyExists, "snapshot {} already exists",
                            quote_text(format_snapshot_name(request.name(), request.snapshot())));
        }
        const auto position = std::ranges::find(snapshots, (*existing)->id(), &proto::Snapshot::id);
        *response.mutable_snapshot() = describe_snapshot(
            context.catalog, report, static_cast<int>(position - snapshots.begin()));
        return std::nullopt;
      });
}

AdminOperation start_snapshot_listing(const AdminContext& context,
                                      const admin::VolumeName& request) {
  const Result<const VolumeState*> volume = find_source_volume(context.zone, request.name());
  if (!volume) {
    return make_finished_operation(std::unexpected(volume.error()));
  }
  const auto response = std::make_shared<admin::Response>();
  const auto list_snapshots = [&context, response](const Report& report) -> TableJobs::Plan {
    admin::SnapshotList& list = *response->mutable_snapshot_list();
    const auto losses = list_snapshot_losses(context.catalog.committed, report.volume_id());
    list.set_warning(fmt::format("{}", fmt::join(losses, "; ")));
    for (int index = 0; index < report.table().snapshots_size(); ++index) {
      if (!report.table().snapshots(index).is_hidden()) {
        *list.add_snapshots() = describe_snapshot(context.catalog, report, index);
      }
    }
    return std::nullopt;
  };
  AdminOperation listing = run_job(context, **volume, list_snapshots,
                                   [response](const TableJobs::Job& job) -> AdminResult {
                                     CATENA_RETURN_IF_ERROR(job.result.value());
                                     return *response;
                                   });
  return [&zone = context.zone, listing = std::move(listing), id = (*volume)->id,
          name = request.name(),
          deadline = context.zone.get_time() +
                     kUnavailableListingTimeout]() mutable -> std::optional<AdminResult> {
    std::optional<AdminResult> result = listing();
    const VolumeState* current = zone.find_volume(id);
    if (!result && zone.get_time() >= deadline && current != nullptr &&
        !current->record.volume().is_deleted() &&
        get_chain_health(zone, *current) == "unavailable") {
      return make_silent_chain_error(name);
    }
    return result;
  };
}

Result<AdminOperation> start_snapshot_deletion(const AdminContext& context,
                                               const admin::DeleteSnapshotRequest& request,
                                               const SharedProgress& progress) {
  if (progress->has_effect()) {
    return make_finished_operation(progress->get_state().response());
  }
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume,
                          find_source_volume(context.zone, request.name()));
  return run_change(
      context, *volume, progress,
      [&context, request](const Report& report, admin::Response& response) -> TableJobs::Plan {
        response = make_empty_response();
        const auto snapshot =
            find_snapshot(report, request.name(), request.snapshot(), request.snapshot_id());
        if (!snapshot) {
          return request.snapshot_id() != 0 ? TableJobs::Plan() : std::unexpected(snapshot.error());
        }
        const std::uint64_t id = (*snapshot)->id();
        proto::SnapshotRequest deletion;
        if (context.snapshots.is_removable(report.volume_id(), id)) {
          deletion.mutable_change()->set_delete_id(id);
        } else {
          deletion.mutable_change()->set_hide_id(id);
        }
        return deletion;
      });
}

Result<AdminOperation> start_snapshot_revert(const AdminContext& context,
                                             const admin::RevertSnapshotRequest& request,
                                             const SharedProgress& progress) {
  const ZoneView& zone = context.zone;
  if (progress->has_effect()) {
    return make_finished_operation(progress->get_state().response());
  }
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume, find_source_volume(zone, request.name()));
  if (volume->record.volume().spec().is_read_only()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {0} is read-only; run `catena volume update {0} --read-write` first",
                      request.name());
  }
  return
      [&context, &zone, request, progress, id = volume->id, is_owned = std::make_shared<bool>(),
       attempt = AdminOperation(), retry_time = zone.get_time(),
       deadline = zone.get_time() + kOwnerReleaseTimeout]() mutable -> std::optional<AdminResult> {
        if (!attempt) {
          const VolumeState* current = zone.find_volume(id);
          if (current == nullptr) {
            return make_error(ErrorCode::kNotFound, "the volume with id={} was deleted", id);
          }
          if (zone.get_time() < retry_time) {
            return std::nullopt;
          }
          *is_owned = false;
          attempt = attempt_revert(context, *current, request, progress, is_owned);
        }
        std::optional<AdminResult> result = attempt();
        if (result && *is_owned && zone.get_time() < deadline) {
          attempt = nullptr;
          retry_time = zone.get_time() + kRevertRetryDelay;
          return std::nullopt;
        }
        return result;
      };
}

Result<AdminOperation> start_volume_cloning(const AdminContext& context,
                                            const admin::CloneVolumeRequest& request,
                                            const SharedProgress& progress,
                                            const AdmissionCheck& check_admission) {
  if (progress->has_effect()) {  // The source may be gone by now.
    return start_volume_creation(context, make_creation_request(request, {}, {}), progress,
                                 check_admission);
  }
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume,
                          find_source_volume(context.zone, request.name()));
  struct Cloning {
    SnapshotCatalog::Pin pin;
    AdminOperation create_volumes;
  };
  const auto cloning = std::make_shared<Cloning>();
  const auto plan = [&context, request, progress, check_admission,
                     cloning](const Report& report) -> TableJobs::Plan {
    CATENA_ASSIGN_OR_RETURN(const proto::Snapshot* snapshot,
                            find_intact_snapshot(context.catalog, report, request));
    const proto::VolumeSpec& source =
        context.catalog.get_volume(report.volume_id()).volume().spec();
    CATENA_RETURN_IF_ERROR(check_clone_depth(context.catalog, source, *snapshot));
    admin::CreateVolumeRequest creation = make_creation_request(request, source, *snapshot);
    if (creation.size_bytes() < snapshot->size_bytes()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "size_bytes={} is below the size of the snapshot, {}",
                        creation.size_bytes(), snapshot->size_bytes());
    }
    proto::VolumeParent parent;
    parent.set_volume_id(source.id());
    parent.set_snapshot_id(snapshot->id());
    parent.set_snapshot_index(snapshot->index());
    parent.set_size_bytes(snapshot->size_bytes());
    parent.set_is_independent(!snapshot->has_parent());
    parent.set_name(format_snapshot_name(source.name(), snapshot->name()));
    CATENA_ASSIGN_OR_RETURN(
        cloning->create_volumes,
        start_volume_creation(context, std::move(creation), progress, check_admission, parent));
    cloning->pin = context.snapshots.pin_snapshot(source.id(), snapshot->id());
    return std::nullopt;
  };
  return run_job(context, *volume, plan,
                 [cloning](const TableJobs::Job& job) -> std::optional<AdminResult> {
                   CATENA_RETURN_IF_ERROR(job.result.value());
                   return cloning->create_volumes();
                 });
}

AdminResult flatten_volume(const AdminContext& context, const admin::VolumeName& request) {
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume,
                          find_source_volume(context.zone, request.name()));
  const proto::VolumeSpec& spec = volume->record.volume().spec();
  if (!spec.has_parent()) {
    return make_error(ErrorCode::kFailedPrecondition, "volume {} is not a clone",
                      quote_text(request.name()));
  }
  if (reads_parent(spec)) {
    context.catalog.change_volume(
        volume->id, VolumeWrite::kForMembers, [](proto::VolumeRecord& record) {
          record.mutable_volume()->mutable_spec()->mutable_parent()->set_is_flattening(true);
        });
  }
  admin::Response response;
  *response.mutable_volume() = describe_volume(context.zone, *volume);
  return response;
}

admin::Response add_snapshot_usage(const Catalog& catalog, admin::Response response) {
  for (admin::TenantInfo& info : *response.mutable_tenant_list()->mutable_tenants()) {
    if (const auto tenant = catalog.get_tenants().find(info.name());
        tenant != catalog.get_tenants().end()) {
      info.set_snapshot_bytes(tenant->second.snapshot_bytes);
    }
  }
  return response;
}

}  // namespace catena::config
