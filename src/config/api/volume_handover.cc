#include "config/api/volume_handover.h"

#include "base/assign_or_return.h"
#include "config/api/admin_volumes.h"
#include "config/snapshots/snapshot_catalog.h"

namespace catena::config {
namespace {

// Reads the gateway's newest client and the version of the chain's owner table, commits both, and
// sends them to the gateway. However late or often the gateway gets the handover, it then reaches
// no other client, and passes no later owner or attachment.
class VolumeHandover {
 public:
  VolumeHandover(const AdminContext& context, const VolumeState& volume, NodeId gateway,
                 SharedProgress progress)
      : context_(context),
        id_(volume.id),
        name_(volume.record.volume().spec().name()),
        gateway_(gateway),
        progress_(std::move(progress)) {}

  std::optional<AdminResult> operator()() {
    if (reply_ && reply_->has_value()) {
      return handle_reply(std::exchange(reply_, nullptr)->value());
    }
    const Duration age = zone_.get_time() - start_time_;
    if (!reply_ && !zone_.gateways.find_client_shard(gateway_, id_)) {
      if (age <= kGatewayDiscoveryTime) {
        return std::nullopt;
      }
      return make_refusal(
          ErrorCode::kNotFound,
          fmt::format("{} has reported no client of volume {}; start the client first", gateway_,
                      quote_text(name_)));
    }
    if (age > kProgressTimeout) {
      const std::string message = fmt::format(
          "{1} or the chain of volume {0} does not answer; see `catena volume explain {0}`", name_,
          gateway_);
      return reply_ && client_id_ ? make_error(ErrorCode::kOutcomeUnknown, "{}", message)
                                  : make_refusal(ErrorCode::kFailedPrecondition, message);
    }
    if (!client_id_) {
      reply_ = reply_ ? reply_ : send_request(/*is_query=*/true);
    } else if (!progress_->get_state().has_owner_version()) {
      CATENA_RETURN_IF_ERROR(read_owner_version());
    } else if (!reply_ && *is_version_committed_) {
      reply_ = send_request(/*is_query=*/false);
    }
    return std::nullopt;
  }

 private:
  std::shared_ptr<const HandoverRequests::Reply> send_request(bool is_query) {
    proto::Handover request;
    request.set_volume_id(id_);
    request.set_is_query(is_query);
    request.set_client_id(client_id_.value_or(0));
    request.set_owner_version(progress_->get_state().owner_version());
    return context_.handovers.send_request(gateway_, std::move(request));
  }

  Status read_owner_version() {
    if (!query_) {
      query_ = context_.snapshots.start_job(id_, [](const auto&) { return TableJobs::Plan(); });
    }
    if (!query_->result) {
      return {};
    }
    const auto query = std::exchange(query_, nullptr);
    CATENA_RETURN_IF_ERROR(query->result.value());
    progress_->change_state([&](proto::RequestProgress& state) {
      state.set_owner_version(query->report.owner_version());
      state.set_client_id(client_id_.value_or(0));
    });
    is_version_committed_ = std::make_shared<bool>(false);
    context_.catalog.call_after_commit([flag = is_version_committed_] { *flag = true; });
    return {};
  }

  std::optional<AdminResult> handle_reply(const proto::Handover& reply) {
    if (reply.error().empty() && reply.is_query()) {
      client_id_ = reply.client_id();
      return std::nullopt;
    }
    if (reply.error().empty()) {
      admin::Response response;
      response.mutable_handover()->set_client(reply.client());
      return response;
    }
    if (reply.has_owner_changed() && !has_earlier_attempt_) {
      discard_owner_version();  // The operator still waits, so the handover may pass that change.
      return std::nullopt;
    }
    return make_refusal(ErrorCode::kNotFound,
                        fmt::format("{} cannot take over volume {}: {}", gateway_,
                                    quote_text(name_), reply.error()));
  }

  // Requires that this attempt has no unanswered handover.
  std::unexpected<Error> make_refusal(ErrorCode code, std::string message) {
    if (!has_earlier_attempt_) {
      discard_owner_version();
    }
    return std::unexpected(Error{code, std::move(message)});
  }

  void discard_owner_version() {
    progress_->change_state([](auto& state) { state.clear_owner_version(); });
  }

  const AdminContext& context_;
  const ZoneView& zone_ = context_.zone;
  VolumeId id_;
  std::string name_;
  NodeId gateway_;
  SharedProgress progress_;
  bool has_earlier_attempt_ = progress_->may_have_effect();
  // A gateway of format 3 would take the query for a handover, so it gets 0.
  std::optional<std::uint32_t> client_id_ =
      has_earlier_attempt_ || !zone_.catalog.is_format_4_enabled()
          ? std::optional(progress_->get_state().client_id())
          : std::nullopt;
  TimePoint start_time_ = zone_.get_time();
  std::shared_ptr<const TableJobs::Job> query_;
  std::shared_ptr<bool> is_version_committed_ = std::make_shared<bool>(true);
  std::shared_ptr<const HandoverRequests::Reply> reply_;
};

}  // namespace

Result<AdminOperation> start_volume_handover(const AdminContext& context,
                                             const admin::AttachVolumeRequest& request,
                                             const SharedProgress& progress) {
  const ZoneView& zone = context.zone;
  CATENA_ASSIGN_OR_RETURN(const VolumeState* volume,
                          find_visible_volume(zone, request.name(), request.volume_id()));
  CATENA_ASSIGN_OR_RETURN(const NodeId gateway, parse_gateway(request.gateway()));
  if (!zone.catalog.is_format_3_enabled()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a handover needs every node to be upgraded; see `catena status`");
  }
  return VolumeHandover(context, *volume, gateway, progress);
}

}  // namespace catena::config
