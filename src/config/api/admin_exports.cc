#include "config/api/admin_exports.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/assign_or_return.h"
#include "config/api/admin_snapshots.h"
#include "config/api/admin_volumes.h"
#include "config/chains/volume_controller.h"
#include "config/rebuild/missed_specs.h"
#include "config/status/export_report.h"
#include "wire/export_name.h"
#include "wire/nvme_export.h"

namespace catena::config {
namespace {

// The spec is part of every chain change, and of each replica's metadata.
constexpr int kMaxExportCount = 8;

Status validate_host_nqn(const std::string& nqn) {
  if (!nqn.empty() && (!nqn.starts_with("nqn.") || nqn.size() > kMaxNqnLength ||
                       !std::ranges::all_of(nqn, absl::ascii_isgraph) || nqn.contains(','))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid host_nqn {}: expected at most {} characters that start with 'nqn.', "
                      "without spaces or commas, as in /etc/nvme/hostnqn",
                      quote_text(nqn), kMaxNqnLength);
  }
  return {};
}

template <typename Request>
const proto::NvmeExport* find_host_export(const proto::VolumeSpec& spec, const Request& request) {
  const auto& exports = spec.export_table().exports();
  const auto entry = std::ranges::find_if(exports, [&](const proto::NvmeExport& candidate) {
    return candidate.host() == request.host() && candidate.snapshot_name() == request.snapshot();
  });
  return entry == exports.end() ? nullptr : &*entry;
}

// Returns a UUID of version 4.
std::string generate_uuid(Catalog& catalog) {
  const std::array<std::uint64_t, 2> words = {catalog.get_random(), catalog.get_random()};
  std::string uuid(to_string_view(get_object_bytes(words)));
  uuid[6] = static_cast<char>((static_cast<std::uint8_t>(uuid[6]) & 0x0fU) | 0x40U);
  uuid[8] = static_cast<char>((static_cast<std::uint8_t>(uuid[8]) & 0x3fU) | 0x80U);
  return uuid;
}

void change_exports(Catalog& catalog, VolumeId id,
                    Catalog::Editor<void, proto::NvmeExportTable> edit) {
  catalog.change_volume(id, VolumeWrite::kForMembers, [&](proto::VolumeRecord& record) {
    proto::NvmeExportTable& table =
        *record.mutable_volume()->mutable_spec()->mutable_export_table();
    table.set_sequence(allocate_sequence(catalog, record, table.sequence()));
    edit(table);
  });
}

Status check_new_export(const Catalog& catalog, const proto::VolumeSpec& spec) {
  if (!catalog.is_format_3_enabled()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "an NVMe export needs every node to be upgraded; see `catena status`");
  }
  if (is_incomplete_name(spec.name())) {
    return make_error(ErrorCode::kFailedPrecondition, "volume {} is still being imported",
                      quote_text(spec.name()));
  }
  if (spec.export_table().exports_size() >= kMaxExportCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {0} has {1} NVMe exports, which is the limit; see `catena nvme list "
                      "{0}`",
                      spec.name(), kMaxExportCount);
  }
  return {};
}

Status add_export(const AdminContext& context, const proto::VolumeSpec& spec,
                  const admin::CreateNvmeExportRequest& request, std::uint64_t snapshot_id) {
  CATENA_RETURN_IF_ERROR(check_new_export(context.catalog, spec));
  change_exports(context.catalog, spec.id(), [&](proto::NvmeExportTable& table) {
    table.set_last_number(table.last_number() + 1);
    proto::NvmeExport& entry = *table.add_exports();
    entry.set_number(table.last_number());
    entry.set_uuid(generate_uuid(context.catalog));
    entry.set_host(request.host());
    entry.set_host_nqn(request.host_nqn());
    entry.set_snapshot_name(request.snapshot());
    entry.set_snapshot_id(snapshot_id);
    entry.set_has_handover(request.handover());
    entry.set_creation_time(context.zone.options.get_unix_time());
  });
  return {};
}

AdminResult find_or_add_export(const AdminContext& context, const proto::VolumeSpec& spec,
                               const admin::CreateNvmeExportRequest& request,
                               std::uint64_t snapshot_id) {
  if (find_host_export(spec, request) == nullptr) {
    CATENA_RETURN_IF_ERROR(add_export(context, spec, request, snapshot_id));
  }
  const proto::NvmeExport& entry = *find_host_export(spec, request);
  if (entry.snapshot_id() != snapshot_id) {
    return make_error(ErrorCode::kAlreadyExists,
                      "a deleted snapshot {} is still exported to {}; delete that export first",
                      quote_text(format_snapshot_name(spec.name(), request.snapshot())),
                      entry.host());
  }
  if (entry.host_nqn() != request.host_nqn() || entry.has_handover() != request.handover()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "volume {} is already exported to {}, with host_nqn={} and handover={}",
                      quote_text(spec.name()), entry.host(), quote_text(entry.host_nqn()),
                      entry.has_handover());
  }
  admin::Response response;
  *response.mutable_nvme_export() = describe_nvme_export(spec, entry);
  return response;
}

// Only the chain knows the snapshots.
AdminOperation start_snapshot_export(const AdminContext& context, VolumeId id,
                                     const admin::CreateNvmeExportRequest& request) {
  admin::VolumeName query;
  query.set_name(request.name());
  return [&context, id, request,
          list_snapshots =
              start_snapshot_listing(context, query)]() mutable -> std::optional<AdminResult> {
    std::optional<AdminResult> listing = list_snapshots();
    if (!listing || !*listing) {
      return listing;
    }
    const auto& snapshots = (*listing)->snapshot_list().snapshots();
    const auto snapshot =
        std::ranges::find(snapshots, request.snapshot(), &admin::SnapshotInfo::name);
    const Result<const VolumeState*> volume =
        find_named_volume(context.zone.chains, request.name());
    if (snapshot == snapshots.end() || !volume || (*volume)->id != id) {
      return make_error(ErrorCode::kNotFound, "snapshot {} does not exist",
                        quote_text(format_snapshot_name(request.name(), request.snapshot())));
    }
    return find_or_add_export(context, (*volume)->record.volume().spec(), request, snapshot->id());
  };
}

}  // namespace

Result<AdminOperation> start_nvme_export_creation(const AdminContext& context,
                                                  const admin::CreateNvmeExportRequest& request) {
  CATENA_RETURN_IF_ERROR(validate_name("host", request.host()));
  CATENA_RETURN_IF_ERROR(validate_host_nqn(request.host_nqn()));
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume,
                          find_visible_volume(context.zone, request.name()));
  if (request.snapshot().empty()) {
    return make_finished_operation(
        find_or_add_export(context, volume->record.volume().spec(), request, 0));
  }
  if (request.handover()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "handover=true is invalid for snapshot {}, which is read-only",
                      quote_text(request.snapshot()));
  }
  return start_snapshot_export(context, volume->id, request);
}

Result<AdminOperation> start_nvme_export_deletion(const AdminContext& context,
                                                  const admin::DeleteNvmeExportRequest& request,
                                                  const SharedProgress& progress) {
  const ZoneView& zone = context.zone;
  if (!progress->has_effect()) {
    CATENA_ASSIGN_OR_RETURN(const VolumeState* volume,
                            find_named_volume(zone.chains, request.name()));
    if (const proto::NvmeExport* entry =
            find_host_export(volume->record.volume().spec(), request)) {
      change_exports(context.catalog, volume->id, [&](proto::NvmeExportTable& table) {
        auto& exports = *table.mutable_exports();
        exports.erase(std::ranges::find(exports, entry->number(), &proto::NvmeExport::number));
      });
    }
    progress->record_effect(volume->id);
  }
  return [&context, &zone, id = progress->get_volume_id(),
          start_time = zone.get_time()]() -> std::optional<AdminResult> {
    const VolumeState* current = zone.find_volume(id);
    if (current == nullptr || current->record.volume().is_deleted() ||
        (is_delivered(zone.chains, *current) &&
         !is_deleted_export(current->record.volume().spec(), current->owner_process_id))) {
      return make_empty_response();
    }
    if (zone.get_time() - start_time >= kDeliveryTimeout) {
      CATENA_RETURN_IF_ERROR(
          wait_for_chain(context, *current, start_time, "closed to the deleted export"));
    }
    return std::nullopt;
  };
}

}  // namespace catena::config
