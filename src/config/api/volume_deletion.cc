#include "config/api/volume_deletion.h"

#include <algorithm>
#include <ranges>

#include "base/assign_or_return.h"
#include "config/api/admin_volumes.h"
#include "config/api/client_guard.h"
#include "config/api/name_range.h"
#include "config/chains/chain_members.h"
#include "config/chains/rebuild_blocker.h"
#include "config/snapshots/snapshot_catalog.h"

namespace catena::config {
namespace {

constexpr std::size_t kMaxClosedVolumeCount = 1024;

Error suggest_force(const Error& error) {
  return {error.code, error.message + "; use --force to delete it anyway"};
}

Status check_unprotected(const proto::VolumeSpec& spec) {
  if (spec.has_deletion_protection()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "volume {} is protected from deletion; see `catena volume update {} --unprotect`",
        quote_text(spec.name()), spec.name());
  }
  return {};
}

// Returns whether the volume is neither deleted, nor hidden under another name.
bool holds_name(const Catalog& catalog, VolumeId id) {
  const proto::VolumeRecord* record = catalog.find_volume(id);
  return record != nullptr && !record->volume().is_deleted() &&
         !is_hidden_name(record->volume().spec().name());
}

// A disk that has failed or is unreachable may return, so only a blank or removed one counts.
bool has_lost_all_replicas(const ChainTable& chains, const VolumeState& volume) {
  const auto is_gone = [&](const auto& replica) {
    return is_disk_gone(chains.get_server(NodeId{replica.server()}), replica.disk_id());
  };
  const proto::Volume& record = volume.record.volume();
  const auto is_unrecorded_holder = [&](NodeId server) {
    return std::ranges::count(record.members(), std::to_underlying(server),
                              &proto::Member::server) == 0 &&
           chains.get_server(server).record.mode() != proto::ServerRecord::REMOVED;
  };
  return record.epoch() != 0 && std::ranges::all_of(record.members(), is_gone) &&
         std::ranges::all_of(record.retained(), is_gone) &&
         std::ranges::none_of(list_possible_members(chains, volume), is_unrecorded_holder) &&
         !may_have_moved(chains, volume);
}

// They are deleted from the last to the first.
struct Targets {
  std::vector<VolumeId> ids;
  std::vector<std::uint64_t> name_counts;  // For each, the number of names from its own on.
};

// Skips missing names. Of those that an earlier attempt has finished, it keeps only hidden volumes,
// which still have to release them: any other volume has got its name since.
Targets list_targets(const Catalog& catalog, const NameRange& names,
                     const RequestProgress& progress) {
  Targets targets;
  for (std::uint64_t index = 0; index < names.get_size(); ++index) {
    const std::uint64_t name_count = names.get_size() - index;
    const bool is_finished =
        progress.has_effect() || name_count <= progress.get_state().finished_name_count();
    if (const auto named = catalog.get_volume_names().find(names.get_name(index));
        named != catalog.get_volume_names().end() &&
        (!is_finished || catalog.get_volume(named->second).volume().spec().is_hidden())) {
      targets.ids.push_back(named->second);
      targets.name_counts.push_back(name_count);
    }
  }
  return targets;
}

class VolumeDeletion {
 public:
  VolumeDeletion(const AdminContext& context, Targets targets, bool is_forced,
                 SharedProgress progress)
      : context_(context),
        ids_(std::move(targets.ids)),
        name_counts_(std::move(targets.name_counts)),
        progress_(std::move(progress)) {
    if (!is_forced) {
      guard_.emplace(context, ids_);
    }
  }

  std::optional<AdminResult> operator()() {
    if (guard_) {
      const Result<bool> is_detached = guard_->check_volumes();
      if (!is_detached) {
        return std::unexpected(suggest_force(is_detached.error()));
      }
      if (!*is_detached) {
        return std::nullopt;
      }
    }
    const Status status = delete_next_volumes();
    record_progress();
    if (!status) {
      for (const VolumeId id : list_next_ids()) {
        context_.chains.reopen_volume(id);
      }
      return std::unexpected(status.error());
    }
    std::erase_if(hidden_ids_, [&](VolumeId id) { return !holds_name(zone_.catalog, id); });
    if (!hidden_ids_.empty() && zone_.get_time() - start_time_ >= kDeliveryTimeout) {
      if (const Result<bool> wait = wait_for_chain(context_, zone_.get_volume(hidden_ids_.front()),
                                                   start_time_, "deleted");
          !wait) {
        return make_error(ids_.empty() ? wait.error().code : ErrorCode::kOutcomeUnknown, "{}",
                          wait.error().message);
      }
    }
    if (!hidden_ids_.empty() || !ids_.empty()) {
      return std::nullopt;
    }
    admin::Response response = progress_->get_state().response();
    response.mutable_deleted();
    return response;
  }

 private:
  [[nodiscard]] std::span<const VolumeId> list_next_ids() const {
    return std::span(ids_).last(std::min(ids_.size(), kMaxClosedVolumeCount));
  }

  [[nodiscard]] bool can_delete_next_volume() const {
    return !ids_.empty() && zone_.catalog.get_queue_length() < kMaxVolumesInProgress &&
           context_.snapshots.can_decide_deletion(ids_.back());
  }

  Status delete_next_volumes() {
    if (guard_ && can_delete_next_volume()) {
      for (const VolumeId id : list_next_ids() | std::views::reverse) {
        guard_->close_volume(id);
      }
    }
    for (; can_delete_next_volume(); ids_.pop_back()) {
      const VolumeState* volume = zone_.find_volume(ids_.back());
      if (volume == nullptr || volume->record.volume().is_deleted()) {
        continue;
      }
      if (!progress_->has_effect()) {
        CATENA_RETURN_IF_ERROR(check_unprotected(volume->record.volume().spec()));
        // A client may have come while the earlier volumes were checked or deleted.
        const Result<bool> is_unused = guard_ ? guard_->check_closed_volume(volume->id) : true;
        if (!is_unused || !*is_unused) {
          return is_unused ? Status() : std::unexpected(suggest_force(is_unused.error()));
        }
        delete_volume(*volume);
        // The clones of a hidden volume need its chain, whose next epoch follows this commit.
        context_.chains.reopen_volume(ids_.back());
      }
      hidden_ids_.push_back(ids_.back());
    }
    return {};
  }

  // Hiding a volume that is lost would keep its name, and make its clones wait, for ever.
  void delete_volume(const VolumeState& volume) {
    if (guard_ || !has_lost_all_replicas(zone_.chains, volume)) {
      context_.snapshots.delete_volume(volume.id);
      return;
    }
    if (holds_name(zone_.catalog, volume.id)) {
      context_.catalog.reserve_name(volume.id, list_certain_members(zone_.chains, volume));
    }
    context_.chains.delete_volume(volume.id);
  }

  void record_progress() {
    if (progress_->has_effect() || ids_.size() == name_counts_.size()) {
      return;
    }
    progress_->change_state([this](proto::RequestProgress& state) {
      state.set_has_effect(ids_.empty());
      state.set_has_partial_effect(true);
      state.set_finished_name_count(
          std::max(state.finished_name_count(), name_counts_[ids_.size()]));
      state.mutable_response()->mutable_deleted()->set_deleted_count(
          earlier_count_ + name_counts_.size() - ids_.size());
    });
  }

  const AdminContext& context_;
  const ZoneView& zone_ = context_.zone;
  std::vector<VolumeId> ids_;               // Not deleted yet.
  std::vector<std::uint64_t> name_counts_;  // Of all targets.
  SharedProgress progress_;
  std::uint64_t earlier_count_ = progress_->get_state().response().deleted().deleted_count();
  std::optional<ClientGuard> guard_;
  std::vector<VolumeId> hidden_ids_;  // They keep their names until their members know.
  TimePoint start_time_ = zone_.get_time();
};

}  // namespace

Result<AdminOperation> start_volume_deletion(const AdminContext& context,
                                             const admin::DeleteVolumeRequest& request,
                                             const SharedProgress& progress) {
  const ZoneView& zone = context.zone;
  CATENA_ASSIGN_OR_RETURN(const NameRange names, make_name_range(request.name(), request.count()));
  Targets targets = list_targets(context.catalog, names, *progress);
  if (progress->has_effect()) {
    return VolumeDeletion(context, std::move(targets), /*is_forced=*/true, progress);
  }
  if (!request.force() && zone.catalog.term > 1 &&
      zone.get_time() - zone.catalog.start_time < kGatewayDiscoveryTime) {
    return make_error(ErrorCode::kUnavailable, "{} does not know yet which volumes are attached",
                      zone.options.self);
  }
  if (targets.ids.empty() && !progress->may_have_effect()) {
    return std::unexpected(find_named_volume(zone.chains, names.get_name(0)).error());
  }
  for (const VolumeId id : targets.ids) {
    CATENA_RETURN_IF_ERROR(check_unprotected(context.catalog.get_volume(id).volume().spec()));
  }
  return VolumeDeletion(context, std::move(targets), request.force(), progress);
}

}  // namespace catena::config
