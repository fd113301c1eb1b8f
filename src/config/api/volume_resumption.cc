#include "config/api/volume_resumption.h"

#include <algorithm>

#include "base/assign_or_return.h"
#include "base/units.h"
#include "config/api/admin_volumes.h"
#include "config/chains/chain_planner.h"
#include "config/chains/rebuild_blocker.h"
#include "config/chains/rollback_policy.h"
#include "config/chains/witness_wait.h"
#include "config/status/admin_reports.h"
#include "wire/rollback.h"

namespace catena::config {
namespace {

void record_epoch(RequestProgress& progress, Epoch epoch) {
  progress.change_state([epoch](proto::RequestProgress& state) {
    state.set_has_partial_effect(epoch != 0);
    state.set_epoch(epoch);
  });
}

// Returns an operation that ends once a new epoch serves the whole volume after the confirmation of
// `server`. Unless `is_confirmation_stored`, only that epoch makes it outlast this leader.
AdminOperation wait_until_resumed(const AdminContext& context, const VolumeState& volume,
                                  NodeId server, bool is_confirmation_stored,
                                  RequestProgress& progress) {
  const ZoneView& zone = context.zone;
  if (!progress.may_have_effect()) {
    record_epoch(progress, volume.record.volume().epoch());
  }
  return [&context, &zone, server, is_confirmation_stored, id = volume.id,
          epoch = Epoch{progress.get_state().epoch()},
          start_time = zone.get_time()]() -> std::optional<AdminResult> {
    const VolumeState* current = zone.find_volume(id);
    if (current == nullptr || current->record.volume().is_deleted()) {
      return make_error(ErrorCode::kNotFound, "the volume with id={} was deleted", id);
    }
    const bool has_changed = current->record.volume().epoch() != epoch;
    if (has_changed && count_copies(zone, *current) != 0) {
      return make_empty_response();
    }
    if (zone.get_time() - start_time < kProgressTimeout) {
      // An idle volume has nobody else who asks for a change, or repeats one that has failed.
      if (!has_changed) {
        context.chains.request_working_chain(id, start_time);
      }
      return std::nullopt;
    }
    return make_error(
        ErrorCode::kOutcomeUnknown,
        "{1} is confirmed{2}, but volume {0} has not resumed after {3}; see `catena "
        "volume explain {0}`",
        current->record.volume().spec().name(), server,
        has_changed || is_confirmation_stored ? "" : " until the config leader changes",
        format_duration(kProgressTimeout));
  };
}

// Returns whether the salvage that has proposed `epoch` is recorded, or may yet be.
bool may_be_salvaged(const VolumeState& volume, Epoch epoch) {
  return volume.record.volume().epoch() >= epoch ||
         (volume.change && volume.change->coordinator.get_epoch() == epoch);
}

}  // namespace

Result<AdminOperation> confirm_witness(const AdminContext& context,
                                       const admin::ConfirmWitnessRequest& request,
                                       const SharedProgress& progress) {
  const ZoneView& zone = context.zone;
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume,
                          find_named_volume(zone.chains, request.name()));
  CATENA_ASSIGN_OR_RETURN(const NodeId server, parse_node_id(request.server()));
  // The operator has not seen what a later epoch would give up.
  if (progress->may_have_effect() &&
      progress->get_state().epoch() != volume->record.volume().epoch()) {
    return wait_until_resumed(context, *volume, server, /*is_confirmation_stored=*/true, *progress);
  }
  const auto check_loss = [&](bool is_proven) -> Status {
    if (is_proven || request.accept_loss()) {
      return {};
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "{0} is not proven to have the last writes of volume {1}; see `catena volume "
                      "explain {1}`, or give them up with --accept-loss",
                      server, request.name());
  };
  if (server == find_unverified_replica(*volume)) {
    CATENA_RETURN_IF_ERROR(check_loss(false));
    context.chains.confirm_unverified_replica(volume->id, server);
    return wait_until_resumed(context, *volume, server, /*is_confirmation_stored=*/true, *progress);
  }
  const proto::Member* member = find_member(volume->record.volume(), server);
  const MemberState state =
      member == nullptr ? MemberState::kLost : get_member_state(zone.chains, *volume, *member);
  if (state != MemberState::kInactive &&
      (state != MemberState::kActive || !find_rebuild_blocker(zone.chains, *volume))) {
    if (member != nullptr && has_unaccepted_loss(volume->record.volume())) {
      CATENA_RETURN_IF_ERROR(check_loss(false));
      context.chains.release_preserved_replicas(volume->id);
      return make_finished_operation(make_empty_response());
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is not a reachable, restarted member of volume {}", server,
                      quote_text(request.name()));
  }
  CATENA_RETURN_IF_ERROR(check_loss(survey_witnesses(zone.chains, *volume).is_proven));
  context.chains.confirm_witness(
      volume->id, server,
      request.accept_loss() ? Confirmation::kAcceptLoss : Confirmation::kIfFresh);
  return wait_until_resumed(context, *volume, server, /*is_confirmation_stored=*/false, *progress);
}

Result<AdminOperation> start_volume_salvage(const AdminContext& context,
                                            const admin::SalvageVolumeRequest& request,
                                            const SharedProgress& progress) {
  const ZoneView& zone = context.zone;
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume,
                          find_named_volume(zone.chains, request.name()));
  if (const Epoch epoch = progress->get_state().epoch(); epoch != 0) {
    const Rollbacks& rollbacks = volume->record.volume().rollbacks();
    if (std::ranges::count(rollbacks, std::uint64_t{epoch}, &proto::Rollback::epoch) != 0) {
      admin::Response response;
      response.mutable_salvage()->set_applied(true);
      return make_finished_operation(response);
    }
    if (may_be_salvaged(*volume, epoch)) {
      return make_error(
          volume->change ? ErrorCode::kTimeout : ErrorCode::kOutcomeUnknown,
          "volume {0} has changed since an earlier attempt; see `catena volume show {0}`",
          request.name());
    }
    record_epoch(*progress, 0);
  }
  CATENA_ASSIGN_OR_RETURN(AdminOperation salvage, context.chains.start_salvage(request));
  return [&zone, id = volume->id, progress, salvage = std::move(salvage)]() mutable {
    const VolumeState* current = zone.find_volume(id);
    const bool had_change = current == nullptr || current->change != nullptr;
    std::optional<AdminResult> result = salvage();
    if (!had_change && current->change && current->change->is_salvage) {
      record_epoch(*progress, current->change->coordinator.get_epoch());
    } else if (current != nullptr && !may_be_salvaged(*current, progress->get_state().epoch())) {
      record_epoch(*progress, 0);
    }
    return result;
  };
}

}  // namespace catena::config
