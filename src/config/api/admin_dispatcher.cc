#include "config/api/admin_dispatcher.h"

#include "base/checksum.h"
#include "config/api/admin_exports.h"
#include "config/api/admin_servers.h"
#include "config/api/admin_snapshots.h"
#include "config/api/admin_tenants.h"
#include "config/api/admin_tokens.h"
#include "config/api/admin_volumes.h"
#include "config/api/authorization.h"
#include "config/api/incomplete_volumes.h"
#include "config/api/metadata_restore.h"
#include "config/api/revocation_delivery.h"
#include "config/api/revocation_guard.h"
#include "config/api/server_skip.h"
#include "config/api/tenant_share.h"
#include "config/api/volume_deletion.h"
#include "config/api/volume_handover.h"
#include "config/api/volume_renaming.h"
#include "config/api/volume_resumption.h"
#include "config/catalog/tokens.h"
#include "config/status/admin_committed.h"
#include "config/status/admin_reports.h"
#include "config/status/admin_top.h"
#include "config/status/credential_clients.h"

namespace catena::config {
namespace {

constexpr std::size_t kMaxPendingRequestCount = 1024;
constexpr Duration kPollInterval = 5ms;

// The request_id lets a repetition recognize the volumes of an interrupted attempt.
template <typename Creation>
Creation add_request_id(const admin::Request& request, Creation creation) {
  if (creation.request_id() == 0 && !request.idempotency_key().empty()) {
    const std::string bytes = request.SerializeAsString();
    creation.set_request_id(std::uint64_t{compute_crc32c(to_bytes(bytes))} << 32U |
                            compute_block_checksum(to_bytes(bytes)));
  }
  return creation;
}

AdmissionCheck make_admission_check(const AdminContext& context, const admin::Request& request) {
  return [&context, request]() -> Status {
    CATENA_RETURN_IF_ERROR(check_tenant_scope(context.catalog, request));
    return check_tenant_share(context.zone, request);
  };
}

}  // namespace

void AdminDispatcher::abort_requests() {
  for (PendingRequest& request : std::exchange(requests_, {})) {
    request.callback(make_error(ErrorCode::kTimeout, "{} lost the leadership", zone_.options.self));
  }
}

void AdminDispatcher::handle_request(const admin::Request& request, AdminCallback callback) {
  if (std::optional<AdminResult> result = answer_query(request)) {
    callback(std::move(*result));
  } else if (Status status = admit_change(); !status) {
    callback(std::unexpected(std::move(status.error())));
  } else if (request.has_get_write_position() || request.has_list_snapshots()) {
    if (Status scope = check_tenant_scope(context_.catalog, request); !scope) {
      callback(std::unexpected(std::move(scope.error())));
      return;
    }
    run_operation(request.has_list_snapshots()
                      ? start_snapshot_listing(context_, request.list_snapshots())
                      : context_.chains.start_write_position_query(request.get_write_position()),
                  std::move(callback));
  } else {
    const auto start_operation = [this](const admin::Request& change,
                                        const SharedProgress& progress) {
      Result<AdminOperation> operation = start_change(change, progress);
      return operation ? std::move(*operation)
                       : make_finished_operation(std::unexpected(operation.error()));
    };
    run_operation(request_log_.start_attempt(request, start_operation), std::move(callback));
  }
}

void AdminDispatcher::run_operation(AdminOperation operation, AdminCallback callback) {
  poll_request(requests_.insert(requests_.end(), {std::move(operation), std::move(callback)}));
}

std::optional<AdminResult> AdminDispatcher::answer_query(const admin::Request& request) {
  switch (request.operation_case()) {
    case admin::Request::kListVolumes:
      return list_volumes(zone_, request.list_volumes());
    case admin::Request::kShowVolume:
      return show_volume(zone_, request.show_volume());
    case admin::Request::kExplainVolume:
      return explain_volume(zone_, request.explain_volume());
    case admin::Request::kListServers:
      return list_servers(zone_);
    case admin::Request::kListTop:
      return list_top(zone_, request.list_top());
    case admin::Request::kListUsage:
      return list_usage(zone_, get_tenant_scope(zone_.committed, request), &zone_.guests);
    case admin::Request::kListCredentials:
      return list_credentials(zone_.committed, get_tenant_scope(zone_.committed, request),
                              &zone_.guests);
    case admin::Request::kListTenants:
      return add_snapshot_usage(zone_.catalog, answer_from_committed_state(zone_, request).value());
    case admin::Request::kListTokens:
    case admin::Request::kGetBackup:
    case admin::Request::kGetSettings:
      return answer_from_committed_state(zone_, request);
    case admin::Request::kGetStatus:
      return get_status(zone_, request.get_status());
    default:
      return std::nullopt;
  }
}

Status AdminDispatcher::admit_change() {
  if (zone_.catalog.get_phase() == LeaderPhase::kEmpty) {
    return make_error(ErrorCode::kFailedPrecondition, "{}", kEmptyStoreMessage);
  }
  if (zone_.catalog.get_phase() == LeaderPhase::kRolledBack) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the config store was lost or rolled back; run `catena config rebuild`");
  }
  if (zone_.catalog.get_phase() != LeaderPhase::kActive) {
    return make_error(ErrorCode::kUnavailable, "{} is starting as the leader; see `catena status`",
                      zone_.options.self);
  }
  if (requests_.size() >= kMaxPendingRequestCount) {
    ++counters_.shed_request_count;
    return make_error(ErrorCode::kUnavailable, "{} operator requests are already in progress",
                      requests_.size());
  }
  return {};
}

Result<AdminOperation> AdminDispatcher::start_change(const admin::Request& request,
                                                     const SharedProgress& progress) {
  if (!progress->may_have_effect()) {
    CATENA_RETURN_IF_ERROR(check_tenant_share(zone_, request));
  }
  switch (request.operation_case()) {
    case admin::Request::kCreateVolume:
      return start_volume_creation(context_, add_request_id(request, request.create_volume()),
                                   progress, make_admission_check(context_, request));
    case admin::Request::kCloneVolume:
      return start_volume_cloning(context_, add_request_id(request, request.clone_volume()),
                                  progress, make_admission_check(context_, request));
    case admin::Request::kCreateSnapshot:
      return start_snapshot_creation(context_, add_request_id(request, request.create_snapshot()),
                                     progress);
    case admin::Request::kDeleteSnapshot:
      return start_snapshot_deletion(context_, request.delete_snapshot(), progress);
    case admin::Request::kRevertSnapshot:
      return start_snapshot_revert(context_, request.revert_snapshot(), progress);
    case admin::Request::kUpdateVolume:
      return start_volume_update(context_, request.update_volume(), progress);
    case admin::Request::kDeleteVolume:
      return start_volume_deletion(context_, request.delete_volume(), progress);
    case admin::Request::kRenameVolume:
      return start_volume_renaming(context_, request.rename_volume(), progress);
    case admin::Request::kCompleteVolume:
      return start_volume_completion(context_, request.complete_volume());
    case admin::Request::kHandOverVolume:
      return start_volume_handover(context_, request.hand_over_volume(), progress);
    case admin::Request::kAttachVolume:
      return start_volume_attachment(context_, request.attach_volume(), progress);
    case admin::Request::kCreateNvmeExport:
      return start_nvme_export_creation(context_, request.create_nvme_export());
    case admin::Request::kDeleteNvmeExport:
      return start_nvme_export_deletion(context_, request.delete_nvme_export(), progress);
    case admin::Request::kConfirmWitness:
      return confirm_witness(context_, request.confirm_witness(), progress);
    case admin::Request::kSalvageVolume:
      return start_volume_salvage(context_, request.salvage_volume(), progress);
    case admin::Request::kRevokeCredential:
      return start_revocation(context_, request.revoke_credential());
    case admin::Request::kDeleteTenant:
      return start_tenant_deletion(context_, request.delete_tenant(), progress);
    default:
      return make_finished_operation(apply_change(request));
  }
}

AdminResult AdminDispatcher::apply_change(const admin::Request& request) {
  switch (request.operation_case()) {
    case admin::Request::kFlattenVolume:
      return flatten_volume(context_, request.flatten_volume());
    case admin::Request::kAddServer:
      return add_server(context_, request.add_server());
    case admin::Request::kDrainServer:
      return drain_server(context_, request.drain_server());
    case admin::Request::kRemoveServer:
      return remove_server(context_, request.remove_server());
    case admin::Request::kRemoveGateway:
      return remove_gateway(context_, request.remove_gateway());
    case admin::Request::kSkipServers:
      return skip_servers(context_, request.skip_servers());
    case admin::Request::kSetMaintenance:
      return set_maintenance(context_, request.set_maintenance());
    case admin::Request::kSetTenant:
      return set_tenant(context_.catalog, request.set_tenant());
    case admin::Request::kAddCredential:
      return add_credential(context_.catalog, request.add_credential());
    case admin::Request::kResumeCredentials:
      return resume_credentials(context_.catalog, request.resume_credentials());
    case admin::Request::kCreateToken:
      return create_token(context_.catalog, request.create_token());
    case admin::Request::kRevokeToken:
      return revoke_token(context_.catalog, request.revoke_token());
    case admin::Request::kRestoreRecord:
      return restore_record(context_, request.restore_record());
    case admin::Request::kSetSetting:
      return set_setting(context_, request.set_setting().key(), request.set_setting().value());
    case admin::Request::kPauseRecovery:
      return set_recovery_paused(context_, true);
    case admin::Request::kResumeRecovery:
      return set_recovery_paused(context_, false);
    case admin::Request::kBootstrap: {
      admin::Response response;
      response.mutable_bootstrapped()->set_was_empty(false);
      return response;
    }
    default:
      return make_error(ErrorCode::kInvalidArgument, "request has unknown operation={}",
                        std::to_underlying(request.operation_case()));
  }
}

void AdminDispatcher::poll_request(std::list<PendingRequest>::iterator request) {
  former_names_.release_names();
  std::optional<AdminResult> result = request->operation();
  if (!result) {
    if (!poll_timer_.is_running()) {
      poll_timer_.start(kPollInterval, [this] { poll_requests(); });
    }
    return;
  }
  request->operation = nullptr;
  // An error may be caused by an earlier change, which is lost unless it is committed.
  const bool needs_commit =
      !is_retryable(*result) && zone_.catalog.get_phase() != LeaderPhase::kEmpty;
  Callback answer = [this, request, result = std::move(*result)]() mutable {
    AdminCallback callback = std::move(request->callback);
    requests_.erase(request);
    callback(std::move(result));
  };
  if (needs_commit) {
    context_.catalog.call_after_commit(std::move(answer));
  } else {
    answer();
  }
}

void AdminDispatcher::poll_requests() {
  for (auto next = requests_.begin(); next != requests_.end();) {
    if (const auto request = next++; request->operation) {
      poll_request(request);
    }
  }
}

}  // namespace catena::config
