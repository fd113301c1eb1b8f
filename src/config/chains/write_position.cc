#include "config/chains/write_position.h"

#include <algorithm>

#include "base/assign_or_return.h"
#include "config/chains/chain_members.h"

namespace catena::config {
namespace {

constexpr Duration kQueryTimeout = 1500ms;

class WritePositionQuery {
 public:
  WritePositionQuery(ChainTable& chains, std::string name)
      : chains_(chains), name_(std::move(name)), start_time_(chains.get_time()) {}

  std::optional<AdminResult> operator()() {
    CATENA_ASSIGN_OR_RETURN(VolumeState * volume, find_named_volume(chains_, name_));
    if (!statuses_) {
      request_statuses(*volume);
    }
    if (const proto::ReplicaStatus* status = find_latest_status(*volume)) {
      admin::Response response;
      admin::WritePosition& position = *response.mutable_write_position();
      position.set_volume_id(volume->id);
      position.set_written_bytes(status->written_bytes());
      position.set_content_version(format_content_version(volume->record.volume(), *status));
      return response;
    }
    if (chains_.get_time() - start_time_ < kQueryTimeout) {
      return std::nullopt;
    }
    return make_error(ErrorCode::kUnavailable,
                      "the chain of volume {0} does not answer; see `catena volume explain {0}`",
                      name_);
  }

 private:
  void request_statuses(VolumeState& volume) {
    statuses_ = collect_statuses(volume);
    for (const ReplicaState& replica : volume.replicas) {
      if (is_commandable(chains_.get_server(replica.server))) {
        previous_sequences_[replica.server] = replica.sequence;
        chains_.request_status(replica.server, volume.id);
      }
    }
  }

  // The tail commits first, so a member with uncommitted records may not have counted writes that
  // have been read already. That takes the answers of all members. So does
  // a member without which the chain may have continued.
  [[nodiscard]] const proto::ReplicaStatus* find_latest_status(const VolumeState& volume) const {
    const proto::ReplicaStatus* latest = nullptr;
    bool have_all_answered = true;
    const ServerList certain_members = list_certain_members(chains_, volume);
    for (const proto::Member& member : volume.record.volume().members()) {
      const auto status = statuses_->find(NodeId{member.server()});
      const auto previous = previous_sequences_.find(NodeId{member.server()});
      if (status == statuses_->end() || previous == previous_sequences_.end() ||
          status->second.volume_id() != volume.id ||
          status->second.sequence() <= previous->second ||
          status->second.active_epoch() != volume.record.volume().epoch()) {
        have_all_answered = false;
      } else if (status->second.commit_index() == status->second.last_index() &&
                 std::ranges::count(certain_members, NodeId{member.server()}) != 0) {
        return &status->second;
      } else if (latest == nullptr || latest->commit_index() < status->second.commit_index()) {
        latest = &status->second;
      }
    }
    return have_all_answered ? latest : nullptr;
  }

  // A rollback lets log indexes repeat.
  [[nodiscard]] std::string format_content_version(const proto::Volume& volume,
                                                   const proto::ReplicaStatus& status) const {
    // Only a clone has fills, and it never has sessions that write.
    if (!chains_.catalog.is_format_4_enabled() ||
        (status.last_write_index() == 0 && !volume.spec().has_parent())) {
      return std::to_string(status.written_bytes());
    }
    return fmt::format("{}-{}",
                       volume.rollbacks().empty() ? 0 : volume.rollbacks().rbegin()->epoch(),
                       status.last_write_index());
  }

  ChainTable& chains_;
  std::string name_;
  TimePoint start_time_;
  std::shared_ptr<const StatusesByServer> statuses_;
  std::map<NodeId, std::uint64_t> previous_sequences_;
};

}  // namespace

AdminOperation start_write_position_query(ChainTable& chains, const admin::VolumeName& request) {
  return WritePositionQuery(chains, request.name());
}

}  // namespace catena::config
