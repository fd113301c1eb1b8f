#include "config/chains/commit_recorder.h"

namespace catena::config {
namespace {

constexpr Duration kTickInterval = 1s;
constexpr std::size_t kVolumesPerTick = 100;

}  // namespace

CommitRecorder::CommitRecorder(Zone& zone)
    : zone_(zone), tick_task_(zone.loop, kTickInterval, [this] { handle_tick(); }) {}

void CommitRecorder::handle_report(const proto::GuestReport& report) {
  for (const proto::VolumeActivity& activity : report.volumes()) {
    if (!activity.writes().latency_counts().empty()) {
      written_volumes_.insert(activity.volume_id());
    }
  }
}

void CommitRecorder::handle_tick() {
  if (zone_.phase != LeaderPhase::kActive || zone_.queue.is_backlogged() ||
      zone_.committer.is_stalled()) {
    return;
  }
  for (const VolumeId id : std::exchange(requested_volumes_, {})) {
    if (VolumeState* volume = zone_.find_volume(id)) {
      write_position(*volume);
    }
  }
  for (std::size_t count = 0; count < kVolumesPerTick && !written_volumes_.empty(); ++count) {
    const auto next = written_volumes_.upper_bound(cursor_);
    cursor_ = next == written_volumes_.end() ? *written_volumes_.begin() : *next;
    written_volumes_.erase(cursor_);
    const VolumeState* volume = zone_.find_volume(cursor_);
    if (volume == nullptr || volume->record.volume().members().empty()) {
      continue;
    }
    if (const NodeId head{volume->record.volume().members(0).server()};
        is_commandable(zone_.get_server(head))) {
      zone_.request_status(head, cursor_);
      requested_volumes_.push_back(cursor_);
    }
  }
}

// The volume's revision stays, because neither its members nor its gateways need the position.
void CommitRecorder::write_position(VolumeState& volume) {
  const auto [epoch, commit_index] = volume.session_position;
  proto::VolumeRecord& record = volume.record;
  if (volume.phase == VolumePhase::kSettled &&
      volume.session_position >
          std::pair<Epoch, LogIndex>(record.commit_epoch(), record.commit_index())) {
    record.set_commit_epoch(epoch);
    record.set_commit_index(commit_index);
    zone_.committer.write(make_volume_key(volume.id), record, CommitPriority::kBackground);
  }
}

}  // namespace catena::config
