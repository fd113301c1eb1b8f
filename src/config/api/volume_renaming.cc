#include "config/api/volume_renaming.h"

#include <algorithm>
#include <ranges>

#include "base/assign_or_return.h"
#include "config/api/admin_tokens.h"
#include "config/api/admin_volumes.h"
#include "config/api/client_guard.h"
#include "config/api/incomplete_volumes.h"
#include "config/chains/volume_controller.h"
#include "config/status/admin_reports.h"

namespace catena::config {
namespace {

constexpr Duration kCheckInterval = 50ms;
constexpr Duration kReportTimeout = 3s;  // For the gateways, after an election or a disconnect.
constexpr Duration kMemberTimeout = 2s;  // A rebuild takes the name from the members.

Result<const VolumeState*> find_renamed_volume(const ZoneView& zone, VolumeId id,
                                               const admin::RenameVolumeRequest& request) {
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume,
                          find_named_volume(zone.chains, request.name()));
  if (volume->id != id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the name {} has passed to the volume with id={}, expected id={}",
                      quote_text(request.name()), volume->id, id);
  }
  if (volume->record.volume().spec().is_hidden()) {
    return make_error(ErrorCode::kNotFound, "volume {} is deleted", quote_text(request.name()));
  }
  return volume;
}

// A client reconnects by the name with which it was started, so no flag overrides this.
Error describe_client(const Error& error) {
  return {error.code, error.message + "; only a volume without clients can be renamed"};
}

// Returns whether the volume has been renamed.
Result<bool> try_renaming(const AdminContext& context, VolumeId id,
                          const admin::RenameVolumeRequest& request, ClientGuard& guard,
                          TimePoint start_time) {
  const ZoneView& zone = context.zone;
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume, find_renamed_volume(zone, id, request));
  if (request.name() == request.new_name()) {
    return true;
  }
  if (!volume->record.volume().spec().export_table().exports().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {} has NVMe exports, whose names contain its own; delete them first",
                      quote_text(request.name()));
  }
  CATENA_RETURN_IF_ERROR(check_name_free(zone, request.new_name()));
  const Result<bool> is_detached = guard.check_volumes();
  if (!is_detached) {
    return std::unexpected(describe_client(is_detached.error()));
  }
  CATENA_ASSIGN_OR_RETURN(const bool is_released,
                          context.catalog.is_name_released(request.new_name(), start_time));
  // A client that has just connected is in the gateway's next report.
  if (!*is_detached || !is_released ||
      (zone.get_time() - start_time < kReportTimeout &&
       !zone.gateways.list_unreported_gateways(start_time).empty())) {
    return false;
  }
  if (const Status status = guard.check_volume(id); !status) {
    return std::unexpected(describe_client(status.error()));
  }
  context.catalog.rename_volume(id, request.new_name());
  return true;
}

}  // namespace

AdminOperation wait_for_stored_name(const AdminContext& context, VolumeId id) {
  const ZoneView& zone = context.zone;
  return [&context, &zone, id, start_time = zone.get_time()]() -> std::optional<AdminResult> {
    const VolumeState* volume = zone.find_volume(id);
    if (volume == nullptr || volume->record.volume().is_deleted()) {
      return make_error(ErrorCode::kNotFound, "the volume with id={} was deleted", id);
    }
    if (!is_delivered(zone.chains, *volume)) {
      if (zone.get_time() - start_time < kMemberTimeout) {
        return std::nullopt;
      }
      if (!has_stored_spec(*volume)) {
        CATENA_RETURN_IF_ERROR(wait_for_chain(context, *volume, start_time, "named for good"));
        return std::nullopt;
      }
    }
    admin::Response response;
    *response.mutable_volume() = describe_volume(zone, *volume);
    return response;
  };
}

admin::Request redirect_repeated_renaming(const Catalog& catalog, admin::Request request) {
  const proto::VolumeRecord* record =
      request.has_rename_volume() ? catalog.find_volume(request.expected_id()) : nullptr;
  if (record != nullptr && record->volume().spec().name() == request.rename_volume().new_name()) {
    request.mutable_rename_volume()->set_name(record->volume().spec().name());
  }
  return request;
}

Result<AdminOperation> start_volume_renaming(const AdminContext& context,
                                             const admin::RenameVolumeRequest& request,
                                             const SharedProgress& progress) {
  const ZoneView& zone = context.zone;
  if (progress->has_effect()) {
    return wait_for_stored_name(context, progress->get_volume_id());
  }
  CATENA_RETURN_IF_ERROR(validate_name("volume", request.new_name()));
  CATENA_RETURN_IF_ERROR(check_upgraded(context.catalog, "a renaming"));
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume,
                          find_named_volume(zone.chains, request.name()));
  if (is_incomplete_name(request.name())) {
    return make_error(ErrorCode::kFailedPrecondition, "volume {} is incomplete",
                      quote_text(request.name()));
  }
  CATENA_RETURN_IF_ERROR(check_name_unreserved(context.catalog, request.new_name(),
                                               volume->record.volume().spec().tenant()));
  return [&context, &zone, request, progress, id = volume->id, start_time = zone.get_time(),
          guard = ClientGuard(context, {volume->id}),
          delivery = AdminOperation()]() mutable -> std::optional<AdminResult> {
    if (delivery) {
      return delivery();
    }
    CATENA_ASSIGN_OR_RETURN(const bool is_renamed,
                            try_renaming(context, id, request, guard, start_time));
    if (is_renamed) {
      progress->record_effect(id);
      delivery = wait_for_stored_name(context, id);
    }
    return std::nullopt;
  };
}

// A gateway gets a volume's record before the credentials of the same commit, unless it is still
// subscribing. It has received the answer to its last subscription when it sends its next request.
void FormerNames::release_names() {
  const ZoneView& zone = context_.zone;
  const auto& names = zone.catalog.get_former_names();
  const TimePoint now = zone.get_time();
  if (names.empty() || now < check_time_ + kCheckInterval ||
      zone.catalog.get_phase() != LeaderPhase::kActive) {
    return;
  }
  check_time_ = now;
  if (confirmed_revision_ != 0 &&
      zone.gateways.list_unreported_gateways(confirmation_time_ + 1ns).empty()) {
    std::vector<std::string> released;
    for (const auto& [name, revision] : names) {
      if (revision <= confirmed_revision_) {
        released.push_back(name);
      }
    }
    for (const std::string& name : released) {
      context_.catalog.release_former_name(name);
    }
    confirmed_revision_ = 0;
  }
  if (confirmed_revision_ == 0 && !names.empty()) {
    const std::uint64_t revision = std::ranges::max(names | std::views::values);
    if (zone.gateways.list_outdated_gateways(revision).empty() &&
        zone.gateways.list_unreported_gateways(now - kReportTimeout).empty()) {
      confirmed_revision_ = revision;
      confirmation_time_ = now;
    }
  }
}

}  // namespace catena::config
