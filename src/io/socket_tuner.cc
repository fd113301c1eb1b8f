#include "io/socket_tuner.h"

#include <algorithm>
#include <utility>

#include "io/frame_scheduler.h"
#include "io/socket.h"

namespace catena {
namespace {

constexpr Duration kUpdateInterval = 100ms;
constexpr Duration kActivityMemory = 10s;
// The socket must not run empty during one iteration of a busy event loop.
constexpr Duration kUnsentDuration = 2ms;
constexpr double kMaxUnsentBytes = 16 * kMiB;
constexpr Duration kLossyPeerTimeout = 15s;

}  // namespace

void SocketTuner::record_frame(const FileDescriptor& socket, std::size_t frame_size) {
  const bool is_large = frame_size >= FrameScheduler::kLargeFrameSize;
  if (!is_large && !is_active_) {
    return;
  }
  const TimePoint now = loop_.get_time();
  large_frame_time_ = is_large ? now : large_frame_time_;
  byte_count_ += frame_size;
  if (now >= update_time_ + kUpdateInterval) {
    update_socket(socket, now);
  }
  is_active_ = is_lossy_ || now < large_frame_time_ + kActivityMemory;
}

void SocketTuner::update_socket(const FileDescriptor& socket, TimePoint now) {
  const double bytes_per_second = static_cast<double>(std::exchange(byte_count_, 0)) /
                                  to_seconds(now - std::exchange(update_time_, now));
  limit_unsent_bytes(socket, static_cast<std::size_t>(std::clamp<double>(
                                 bytes_per_second * to_seconds(kUnsentDuration),
                                 FrameScheduler::kLargeFrameSize, kMaxUnsentBytes)));

  if (const auto loss_count = count_repaired_losses(socket);
      loss_count && *loss_count > loss_count_) {
    loss_count_ = *loss_count;
    lossy_end_time_ = now + kLossyPeerTimeout;
  }
  if (const bool is_lossy = now < lossy_end_time_; std::exchange(is_lossy_, is_lossy) != is_lossy) {
    set_dead_peer_timeout(socket, is_lossy ? kLossyPeerTimeout : kDeadPeerTimeout);
  }
}

}  // namespace catena
