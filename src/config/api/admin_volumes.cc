#include "config/api/admin_volumes.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "base/assign_or_return.h"
#include "base/units.h"
#include "config/api/admin_tenants.h"
#include "config/api/admin_tokens.h"
#include "config/api/incomplete_volumes.h"
#include "config/api/name_range.h"
#include "config/chains/volume_controller.h"
#include "config/common/volume_labels.h"
#include "config/rebuild/missed_specs.h"
#include "config/status/admin_reports.h"
#include "config/status/size_warning.h"

namespace catena::config {
namespace {

// A longer creation is answered with kTimeout, and continues when the client repeats it.
constexpr Duration kAttemptTimeout = 10s;

Status validate_size(std::uint64_t size_bytes) {
  if (size_bytes == 0 || size_bytes % kSectorSize != 0 || size_bytes > kMaxVolumeSize) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "invalid volume size {}: expected a positive multiple of {} bytes, at most {}", size_bytes,
        kSectorSize, format_size(kMaxVolumeSize));
  }
  return {};
}

class VolumeCreation {
 public:
  VolumeCreation(const AdminContext& context, admin::CreateVolumeRequest request, NameRange names,
                 std::optional<proto::VolumeParent> parent, SharedProgress progress,
                 AdmissionCheck check_admission)
      : context_(context),
        request_(std::move(request)),
        names_(std::move(names)),
        parent_(std::move(parent)),
        progress_(std::move(progress)),
        check_admission_(std::move(check_admission)),
        start_time_(zone_.get_time()) {}

  // Refuses a request that would fail halfway.
  Status validate() {
    std::uint64_t new_count = 0;
    for (std::uint64_t index = first_new_index_; index < names_.get_size(); ++index) {
      CATENA_ASSIGN_OR_RETURN(const VolumeId id, find_own_volume(names_.get_name(index)));
      new_count += id == 0 ? 1 : 0;
    }
    return check_quota(context_.catalog, request_.tenant(), new_count * request_.size_bytes());
  }

  std::optional<AdminResult> operator()() {
    if (!are_names_released_) {
      CATENA_ASSIGN_OR_RETURN(are_names_released_, check_reserved_names());
      progress_time_ = zone_.get_time();
      if (!are_names_released_) {
        return std::nullopt;
      }
      if (!progress_->may_have_effect()) {
        CATENA_RETURN_IF_ERROR(check_admission_());
      }
    }
    while (!pending_.empty() && is_finished(pending_.front())) {
      pending_.pop_front();
      progress_time_ = zone_.get_time();
    }
    const Status status = create_next_volumes();
    if (next_index_ > progress_->get_state().finished_name_count()) {
      progress_->change_state([this](proto::RequestProgress& state) {
        state.set_has_partial_effect(true);
        state.set_has_effect(next_index_ == names_.get_size());
        state.set_finished_name_count(next_index_);
      });
    }
    if (!status) {
      return std::unexpected(describe_failure(status.error()));
    }
    if (pending_.empty()) {
      admin::Response response;
      response.mutable_created()->set_created_count(names_.get_size());
      response.mutable_created()->set_warning(describe_size_risk(zone_, request_.size_bytes()));
      response.mutable_created()->set_incomplete_name(request_.incomplete() ? names_.name : "");
      return response;
    }
    // Behind the creations of other requests, waiting is no failure.
    const std::size_t creating_count = zone_.catalog.get_creating_volumes().size();
    if (std::exchange(creating_count_, creating_count) > creating_count &&
        !zone_.chains.blockers.contains(pending_.front())) {
      progress_time_ = zone_.get_time();
    }
    if (zone_.get_time() - progress_time_ > kProgressTimeout) {
      const std::string& name = zone_.get_volume(pending_.front()).record.volume().spec().name();
      return make_error(
          next_index_ == names_.get_size() ? ErrorCode::kPending : ErrorCode::kOutcomeUnknown,
          "volume {0} was created, but is not active after {1}; see `catena volume explain {0}`",
          name, format_duration(kProgressTimeout));
    }
    if (zone_.get_time() - start_time_ > kAttemptTimeout) {
      return make_error(ErrorCode::kTimeout, "{} of {} volumes are created so far", next_index_,
                        names_.get_size());
    }
    return std::nullopt;
  }

 private:
  // Asks about every name, so that their waits overlap.
  Result<bool> check_reserved_names() {
    // A name that an earlier leader has assigned is unknown to it until the first activation.
    bool are_released = !context_.catalog.may_predecessor_answer();
    for (std::uint64_t index = first_new_index_; index < names_.get_size(); ++index) {
      const std::string name = request_.incomplete() ? request_.name() : names_.get_name(index);
      CATENA_ASSIGN_OR_RETURN(const bool is_released,
                              context_.catalog.is_name_released(name, start_time_));
      are_released = are_released && is_released;
    }
    return are_released;
  }

  // Returns the volume that an earlier attempt of this request created, or 0 if `name` is free.
  Result<VolumeId> find_own_volume(const std::string& name) {
    const auto named = zone_.catalog.get_volume_names().find(name);
    if (named == zone_.catalog.get_volume_names().end()) {
      return 0;
    }
    if (request_.request_id() == 0 ||
        zone_.get_volume(named->second).record.create_request_id() != request_.request_id()) {
      return make_error(ErrorCode::kAlreadyExists, "volume {} already exists", quote_text(name));
    }
    return named->second;
  }

  Status create_next_volumes() {
    for (; next_index_ < names_.get_size() && pending_.size() < kMaxVolumesInProgress;
         ++next_index_) {
      const std::string name = names_.get_name(next_index_);
      CATENA_ASSIGN_OR_RETURN(const VolumeId id, next_index_ < first_new_index_
                                                     ? find_own_volume(name).value_or(0)
                                                     : create_volume(name));
      if (id != 0) {
        pending_.push_back(id);
      }
    }
    return {};
  }

  Result<VolumeId> create_volume(const std::string& name) {
    if (Result<VolumeId> own = find_own_volume(name); !own || *own != 0) {
      return own;
    }
    CATENA_RETURN_IF_ERROR(check_quota(context_.catalog, request_.tenant(), request_.size_bytes()));
    proto::VolumeRecord record;
    record.set_create_request_id(request_.request_id());
    proto::VolumeSpec& spec = *record.mutable_volume()->mutable_spec();
    spec.set_tenant(request_.tenant());
    spec.set_tenant_id(zone_.catalog.get_tenants().at(request_.tenant()).record.id());
    spec.set_size_bytes(request_.size_bytes());
    spec.set_is_read_only(request_.read_only());
    spec.set_iops_limit(request_.iops_limit());
    spec.set_bandwidth_limit(request_.bandwidth_limit());
    spec.set_burst_seconds(request_.burst_seconds());
    if (parent_) {
      *spec.mutable_parent() = *parent_;
    }
    spec.set_has_deletion_protection(request_.deletion_protection());
    if (!request_.labels().empty()) {
      *record.mutable_labels()->mutable_entries() = request_.labels();
    }
    context_.catalog.assign_name(spec, name);
    return context_.chains.create_volume(std::move(record));
  }

  // A chain that lost a member right after its activation counts as created.
  bool is_finished(VolumeId id) {
    const VolumeState* volume = zone_.find_volume(id);
    return volume == nullptr || volume->record.volume().is_deleted() ||
           is_delivered(zone_.chains, *volume) ||
           (volume->record.volume().epoch() != 0 &&
            zone_.get_time() - volume->activation_time > 2 * kDeliveryTimeout);
  }

  [[nodiscard]] Error describe_failure(Error error) const {
    if (next_index_ == 0) {
      return error;
    }
    return {error.code, fmt::format("{} (after creating {} of {} volumes)", error.message,
                                    next_index_, names_.get_size())};
  }

  const AdminContext& context_;
  const ZoneView& zone_ = context_.zone;
  admin::CreateVolumeRequest request_;
  NameRange names_;
  std::optional<proto::VolumeParent> parent_;
  SharedProgress progress_;
  AdmissionCheck check_admission_;
  // The earlier attempts have created the names below this index, even those that are gone by now.
  std::uint64_t first_new_index_ = progress_->get_state().finished_name_count();
  bool are_names_released_ = false;
  std::uint64_t next_index_ = 0;
  std::deque<VolumeId> pending_;
  TimePoint start_time_;
  std::size_t creating_count_ = 0;  // In the zone, at the previous call.
  TimePoint progress_time_ = start_time_;
};

// Returns an operation that ends when `is_finished` holds for the volume, and then describes it.
template <typename Predicate>
AdminOperation wait_for_volume(const ZoneView& zone, VolumeId id, Predicate is_finished) {
  return [&zone, id, is_finished]() mutable -> std::optional<AdminResult> {
    const VolumeState* volume = zone.find_volume(id);
    if (volume == nullptr || volume->record.volume().is_deleted()) {
      return make_error(ErrorCode::kNotFound, "the volume with id={} was deleted", id);
    }
    CATENA_ASSIGN_OR_RETURN(const bool has_finished, is_finished(*volume));
    if (!has_finished) {
      return std::nullopt;
    }
    admin::Response response;
    *response.mutable_volume() = describe_volume(zone, *volume);
    return response;
  };
}

void apply_update(const admin::UpdateVolumeRequest& request, proto::VolumeRecord& record) {
  proto::VolumeSpec& spec = *record.mutable_volume()->mutable_spec();
  if (request.size_bytes() > get_provisioned_bytes(record)) {
    record.set_pending_size_bytes(request.size_bytes());
  }
  if (request.has_read_only()) {
    spec.set_is_read_only(request.read_only());
  }
  if (request.has_iops_limit()) {
    spec.set_iops_limit(request.iops_limit());
  }
  if (request.has_bandwidth_limit()) {
    spec.set_bandwidth_limit(request.bandwidth_limit());
  }
  if (request.has_burst_seconds()) {
    spec.set_burst_seconds(request.burst_seconds());
  }
  if (request.has_deletion_protection()) {
    spec.set_has_deletion_protection(request.deletion_protection());
  }
  record_updated_settings(record, request);
}

Result<VolumeId> update_volume(const AdminContext& context,
                               const admin::UpdateVolumeRequest& request) {
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume,
                          find_visible_volume(context.zone, request.name()));
  const proto::VolumeSpec& spec = volume->record.volume().spec();
  if (request.has_size_bytes()) {
    CATENA_RETURN_IF_ERROR(validate_size(request.size_bytes()));
    const std::uint64_t size_bytes = get_provisioned_bytes(volume->record);
    if (request.size_bytes() < size_bytes) {
      return make_error(ErrorCode::kInvalidArgument, "volume {} cannot shrink from {} to {} bytes",
                        quote_text(spec.name()), size_bytes, request.size_bytes());
    }
    const std::uint64_t growth = request.size_bytes() - size_bytes;
    CATENA_RETURN_IF_ERROR(check_quota(context.catalog, spec.tenant(), growth));
  }
  if (request.deletion_protection() || !request.labels().empty()) {
    CATENA_RETURN_IF_ERROR(check_upgraded(context.catalog, "a protection or label"));
  }
  CATENA_ASSIGN_OR_RETURN(Labels labels, change_labels(volume->record.labels().entries(),
                                                       request.labels(), request.remove_labels()));
  context.catalog.change_volume(
      volume->id, VolumeWrite::kForMembers, [&](proto::VolumeRecord& record) {
        apply_update(request, record);
        if (request.reconnect_clients()) {
          record.set_pending_reconnect_sequence(
              allocate_sequence(context.catalog, record, spec.reconnect_sequence()));
        }
        if (labels.empty()) {
          record.clear_labels();
        } else {
          *record.mutable_labels()->mutable_entries() = std::move(labels);
        }
      });
  return volume->id;
}

Status attach_volume(const AdminContext& context, const std::string& name, VolumeId id,
                     NodeId gateway, RequestProgress& progress) {
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume, find_visible_volume(context.zone, name, id));
  context.catalog.change_volume(id, VolumeWrite::kForMembers, [&](proto::VolumeRecord& record) {
    proto::VolumeSpec& spec = *record.mutable_volume()->mutable_spec();
    spec.set_attached_gateway(std::to_underlying(gateway));
    spec.set_attachment_sequence(
        allocate_sequence(context.catalog, record, spec.attachment_sequence()));
  });
  progress.change_state([&](proto::RequestProgress& state) {
    state.set_has_effect(true);
    state.set_volume_id(id);
    state.set_attachment_sequence(volume->record.volume().spec().attachment_sequence());
  });
  return {};
}

AdminOperation wait_for_attachment(const AdminContext& context, NodeId gateway,
                                   const RequestProgress& progress) {
  const ZoneView& zone = context.zone;
  const auto is_attached =
      [&context, gateway, sequence = progress.get_state().attachment_sequence(),
       start_time = zone.get_time()](const VolumeState& current) -> Result<bool> {
    // The head applies only the latest attachment, which may leave the owner in place.
    if (const proto::VolumeSpec& spec = current.record.volume().spec();
        NodeId{spec.attached_gateway()} != gateway &&
        std::ranges::count(current.replicas, sequence, &ReplicaState::attachment_sequence) == 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume {} was attached to {} meanwhile; see `catena volume show {}`",
                        quote_text(spec.name()), NodeId{spec.attached_gateway()}, spec.name());
    }
    if (std::ranges::any_of(current.replicas, [&](const ReplicaState& replica) {
          return replica.attachment_sequence >= sequence;
        })) {
      return true;
    }
    return wait_for_chain(context, current, start_time, "attached");
  };
  return wait_for_volume(zone, progress.get_volume_id(), is_attached);
}

}  // namespace

Result<NodeId> parse_gateway(const std::string& text) {
  CATENA_ASSIGN_OR_RETURN(const NodeId gateway, parse_node_id(text));
  if (get_role(gateway) != Role::kGateway) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a gateway", gateway);
  }
  return gateway;
}

Result<const VolumeState*> find_visible_volume(const ZoneView& zone, const std::string& name,
                                               VolumeId id) {
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume, find_named_volume(zone.chains, name));
  if (volume->record.volume().spec().is_hidden()) {
    return make_error(ErrorCode::kNotFound, "volume {} is deleted", quote_text(name));
  }
  if (id != 0 && volume->id != id) {
    return make_error(ErrorCode::kNotFound, "volume {} has id={}, expected id={}", quote_text(name),
                      volume->id, id);
  }
  return volume;
}

Result<bool> wait_for_chain(const AdminContext& context, const VolumeState& volume,
                            TimePoint start_time, std::string_view effect) {
  const ZoneView& zone = context.zone;
  if (zone.get_time() - start_time > kProgressTimeout) {
    return make_error(ErrorCode::kPending,
                      "volume {0} is {1} once its chain works; see `catena volume explain {0}`",
                      volume.record.volume().spec().name(), effect);
  }
  context.chains.request_working_chain(volume.id, start_time);
  return false;
}

Result<AdminOperation> start_volume_creation(const AdminContext& context,
                                             admin::CreateVolumeRequest request,
                                             const SharedProgress& progress,
                                             AdmissionCheck check_admission,
                                             const std::optional<proto::VolumeParent>& parent) {
  CATENA_ASSIGN_OR_RETURN(NameRange names, make_name_range(request.name(), request.count()));
  if (progress->has_effect()) {
    if (request.incomplete()) {
      names.name = make_incomplete_name(request.name(), request.request_id());
    }
    return VolumeCreation(context, std::move(request), std::move(names), parent, progress,
                          std::move(check_admission));
  }
  CATENA_RETURN_IF_ERROR(validate_name("volume", request.name()));
  CATENA_RETURN_IF_ERROR(validate_name("volume", names.get_name(names.get_size() - 1)));
  CATENA_RETURN_IF_ERROR(validate_size(request.size_bytes()));
  if (request.tenant().empty()) {
    request.set_tenant(std::string(kDefaultTenant));
  }
  CATENA_RETURN_IF_ERROR(check_name_unreserved(context.catalog, request.name(), request.tenant()));
  if (request.deletion_protection() || !request.labels().empty()) {
    CATENA_RETURN_IF_ERROR(check_upgraded(context.catalog, "a protection or label"));
    CATENA_ASSIGN_OR_RETURN(*request.mutable_labels(), change_labels({}, request.labels(), {}));
  }
  if (request.incomplete()) {
    if (request.count() != 0 || request.request_id() == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "incomplete=true has count={} request_id={}, expected 0 and nonzero",
                        request.count(), request.request_id());
    }
    if (!progress->may_have_effect()) {
      CATENA_RETURN_IF_ERROR(
          prepare_incomplete_volume(context, request.name(), request.request_id()));
    }
    names.name = make_incomplete_name(request.name(), request.request_id());
  }
  VolumeCreation creation(context, std::move(request), std::move(names), parent, progress,
                          std::move(check_admission));
  CATENA_RETURN_IF_ERROR(creation.validate());
  return creation;
}

Result<AdminOperation> start_volume_update(const AdminContext& context,
                                           const admin::UpdateVolumeRequest& request,
                                           const SharedProgress& progress) {
  const ZoneView& zone = context.zone;
  if (!progress->has_effect()) {
    CATENA_ASSIGN_OR_RETURN(const VolumeId id, update_volume(context, request));
    progress->record_effect(id);
  }
  // A gateway that is cut off gets the read-only flag from the chain.
  auto is_updated =
      [&context, &zone, needs_chain = request.has_read_only() || request.has_size_bytes(),
       changes_protection = request.has_deletion_protection(), size_bytes = request.size_bytes(),
       start_time = zone.get_time()](const VolumeState& current) -> Result<bool> {
    if (current.record.volume().spec().size_bytes() >= size_bytes &&
        current.record.pending_reconnect_sequence() == 0 && is_delivered(zone.chains, current)) {
      return true;
    }
    if (zone.get_time() - start_time < kDeliveryTimeout) {
      return false;
    }
    return needs_chain || (changes_protection && !has_stored_spec(current))
               ? wait_for_chain(context, current, start_time, "updated")
               : true;
  };
  return [warning = describe_size_risk(zone, request.size_bytes()),
          operation = wait_for_volume(zone, progress->get_volume_id(), is_updated)]() mutable {
    std::optional<AdminResult> result = operation();
    if (result && *result) {
      (*result)->mutable_volume()->set_warning(warning);
    }
    return result;
  };
}

Result<AdminOperation> start_volume_attachment(const AdminContext& context,
                                               const admin::AttachVolumeRequest& request,
                                               const SharedProgress& progress) {
  const ZoneView& zone = context.zone;
  CATENA_ASSIGN_OR_RETURN(const NodeId gateway, parse_gateway(request.gateway()));
  if (progress->has_effect()) {
    return wait_for_attachment(context, gateway, *progress);
  }
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume, find_visible_volume(zone, request.name()));
  // The name may be reused while this request waits for the gateway.
  const VolumeId id = request.volume_id() == 0 ? volume->id : VolumeId{request.volume_id()};
  return [&context, &zone, name = request.name(), id, gateway, progress,
          deadline = zone.get_time() + kGatewayDiscoveryTime,
          attachment = AdminOperation()]() mutable -> std::optional<AdminResult> {
    // A mistyped name would release the volume's owner in favor of nobody.
    if (!zone.gateways.is_known(gateway)) {
      if (zone.get_time() < deadline) {
        return std::nullopt;
      }
      return make_error(ErrorCode::kNotFound, "{} has not connected to the config leader", gateway);
    }
    if (!attachment) {
      CATENA_RETURN_IF_ERROR(attach_volume(context, name, id, gateway, *progress));
      attachment = wait_for_attachment(context, gateway, *progress);
    }
    return attachment();
  };
}

}  // namespace catena::config
