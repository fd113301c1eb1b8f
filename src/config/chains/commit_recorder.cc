#include "config/chains/commit_recorder.h"

namespace catena::config {
namespace {

constexpr Duration kTickInterval = 1s;
constexpr std::size_t kVolumesPerTick = 100;

}  // namespace

CommitRecorder::CommitRecorder(ChainTable& chains)
    : chains_(chains), tick_task_(chains.get_loop(), kTickInterval, [this] { handle_tick(); }) {}

void CommitRecorder::handle_report(const proto::GuestReport& report) {
  for (const proto::VolumeActivity& activity : report.volumes()) {
    if (!activity.writes().latency_counts().empty()) {
      written_volumes_.insert(activity.volume_id());
    }
  }
}

void CommitRecorder::handle_tick() {
  if (chains_.catalog.get_phase() != LeaderPhase::kActive || chains_.queue.is_backlogged() ||
      chains_.catalog.is_commit_stalled()) {
    return;
  }
  for (const VolumeId id : std::exchange(requested_volumes_, {})) {
    if (VolumeState* volume = chains_.find_volume(id)) {
      write_position(*volume);
    }
  }
  for (std::size_t count = 0; count < kVolumesPerTick && !written_volumes_.empty(); ++count) {
    const auto next = written_volumes_.upper_bound(cursor_);
    cursor_ = next == written_volumes_.end() ? *written_volumes_.begin() : *next;
    written_volumes_.erase(cursor_);
    const VolumeState* volume = chains_.find_volume(cursor_);
    if (volume == nullptr || volume->record.volume().members().empty()) {
      continue;
    }
    if (const NodeId head{volume->record.volume().members(0).server()};
        is_commandable(chains_.get_server(head))) {
      chains_.request_status(head, cursor_);
      requested_volumes_.push_back(cursor_);
    }
  }
}

void CommitRecorder::write_position(VolumeState& volume) {
  const auto [epoch, commit_index] = volume.session_position;
  const proto::VolumeRecord& record = volume.record;
  if (volume.phase == VolumePhase::kSettled &&
      volume.session_position >
          std::pair<Epoch, LogIndex>(record.commit_epoch(), record.commit_index())) {
    chains_.get_mutable_catalog().write_commit_position(volume.id, epoch, commit_index);
  }
}

}  // namespace catena::config
