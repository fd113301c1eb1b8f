#include "config/chains/write_position.h"

#include <algorithm>

#include "base/assign_or_return.h"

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
    if (const std::optional<std::uint64_t> written_bytes = find_written_bytes(*volume)) {
      admin::Response response;
      response.mutable_write_position()->set_volume_id(volume->id);
      response.mutable_write_position()->set_written_bytes(*written_bytes);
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
    statuses_ = volume.status_collector.lock();
    if (!statuses_) {
      statuses_ = std::make_shared<StatusesByServer>();
      volume.status_collector = statuses_;
    }
    for (const ReplicaState& replica : volume.replicas) {
      if (is_commandable(chains_.get_server(replica.server))) {
        previous_sequences_[replica.server] = replica.sequence;
        chains_.request_status(replica.server, volume.id);
      }
    }
  }

  // The tail commits first, so a member with uncommitted records may not have counted writes that
  // have been read already. That takes the answers of all members.
  [[nodiscard]] std::optional<std::uint64_t> find_written_bytes(const VolumeState& volume) const {
    std::optional<std::uint64_t> written_bytes;
    bool have_all_answered = true;
    for (const proto::Member& member : volume.record.volume().members()) {
      const auto status = statuses_->find(NodeId{member.server()});
      const auto previous = previous_sequences_.find(NodeId{member.server()});
      if (status == statuses_->end() || previous == previous_sequences_.end() ||
          status->second.volume_id() != volume.id ||
          status->second.sequence() <= previous->second ||
          status->second.active_epoch() != volume.record.volume().epoch()) {
        have_all_answered = false;
      } else if (status->second.commit_index() == status->second.last_index()) {
        return status->second.written_bytes();
      } else {
        written_bytes = std::max(written_bytes.value_or(0), status->second.written_bytes());
      }
    }
    return have_all_answered ? written_bytes : std::nullopt;
  }

  ChainTable& chains_;
  std::string name_;
  TimePoint start_time_;
  std::shared_ptr<StatusesByServer> statuses_;  // Shared with other requests for the volume.
  std::map<NodeId, std::uint64_t> previous_sequences_;
};

}  // namespace

AdminOperation start_write_position_query(ChainTable& chains, const admin::VolumeName& request) {
  return WritePositionQuery(chains, request.name());
}

}  // namespace catena::config
