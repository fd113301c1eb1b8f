#include "config/api/client_guard.h"

#include <fmt/format.h>

#include "config/api/admin_volumes.h"
#include "config/chains/attachments.h"
#include "config/chains/volume_closure.h"
#include "config/snapshots/snapshot_catalog.h"
#include "recovery/types.h"

namespace catena::config {
namespace {

// A gateway reports once a second, and a silent server is unreachable after one.
constexpr Duration kReportTimeout = 2s;

}  // namespace

ClientGuard::ClientGuard(const AdminContext& context, std::vector<VolumeId> ids)
    : context_(context),
      ids_(std::move(ids)),
      query_time_(context.zone.get_time()),
      progress_time_(std::max(query_time_, context.catalog.start_time + kGatewayDiscoveryTime)) {
  for (const VolumeId id : ids_) {
    context.chains.request_client_reports(id);
  }
}

Result<bool> ClientGuard::check_volumes() {
  const TimePoint now = context_.zone.get_time();
  for (; passed_count_ < ids_.size(); ++passed_count_) {
    if (const Status status = check_volume(ids_[passed_count_]); !status) {
      return now - progress_time_ < kReportTimeout ? Result<bool>(false)
                                                   : std::unexpected(status.error());
    }
    progress_time_ = std::max(progress_time_, now);
  }
  return true;
}

Status ClientGuard::check_volume(VolumeId id) const {
  const ChainTable& chains = context_.zone.chains;
  const VolumeState* volume = find_live_volume(id);
  if (volume == nullptr) {
    return {};
  }
  const proto::Volume& record = volume->record.volume();
  if (const std::vector<NodeId> gateways = list_attached_gateways(chains, *volume);
      !gateways.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "volume {} is attached on {}{}",
                      quote_text(record.spec().name()), fmt::join(gateways, ", "),
                      volume->owner_gateway == NodeId::kNone
                          ? ""
                          : ", and owned by " + describe_owner(chains, *volume).description());
  }
  CATENA_RETURN_IF_ERROR(check_unreported_clients(chains, *volume, query_time_));
  if (volume->session_position.first < record.epoch()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {} may be attached, because no server of its chain has reported its "
                      "owner",
                      quote_text(record.spec().name()));
  }
  return {};
}

void ClientGuard::close_volume(VolumeId id) {
  const VolumeState* volume = find_live_volume(id);
  if (volume != nullptr && check_volume(id) && check_reopening(*volume)) {
    context_.chains.close_volume(id);
  } else {
    context_.chains.reopen_volume(id);
  }
}

Result<bool> ClientGuard::check_closed_volume(VolumeId id) {
  // After a chain change, this fails until the new members and the gateways have reported.
  Status status = check_volume(id);
  const VolumeState* volume = find_live_volume(id);
  if (volume != nullptr && status) {
    status = check_reopening(*volume);
  }
  if (volume != nullptr && status) {
    status = check_closure(context_.zone.chains, *volume);
  }
  const TimePoint now = context_.zone.get_time();
  // The leader seals no chain while a commit is overdue.
  if (status || context_.catalog.is_commit_stalled()) {
    closure_deadline_ = kNever;
    return status.has_value();
  }
  closure_deadline_ = std::min(closure_deadline_, now + kReportTimeout);
  return now < closure_deadline_ ? Result<bool>(false) : std::unexpected(status.error());
}

Status ClientGuard::check_reopening(const VolumeState& volume) const {
  if (context_.snapshots.may_have_readers(volume.id) &&
      list_reporting_members(context_.zone.chains, volume).size() < kMinMemberCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {} may be attached, and the check would stop its clones while the "
                      "config service reaches fewer than {} of its servers",
                      quote_text(volume.record.volume().spec().name()), kMinMemberCount);
  }
  return {};
}

const VolumeState* ClientGuard::find_live_volume(VolumeId id) const {
  const VolumeState* volume = context_.zone.find_volume(id);
  return volume == nullptr || volume->record.volume().is_deleted() ||
                 volume->record.volume().spec().is_hidden()
             ? nullptr
             : volume;
}

}  // namespace catena::config
