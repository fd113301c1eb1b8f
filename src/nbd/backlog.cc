#include "nbd/backlog.h"

#include <sys/ioctl.h>

#include <algorithm>

#include "base/probe.h"
#include "io/socket_diagnostics.h"

namespace catena::nbd {
namespace {

// How long a client that does not read the replies of one connection delays its other connections.
constexpr Duration kBlockedOutputTimeout = 10s;
// Above the received bytes of a TLS record that is not complete.
constexpr std::uint64_t kMaxUndecryptedBytes = 32 * kKiB;
constexpr std::size_t kMaxOvertakenRangeCount = 1024;

// The 1 stands for input that the stream took over from the negotiation.
std::uint64_t get_received_position(const Stream& stream) {
  return stream.get_received_bytes() + 1;
}

}  // namespace

void Backlog::handle_input_processed(bool is_parsed) {
  if (is_parsed) {
    parsed_position_ = get_received_position(stream_);
  }
  may_have_requests_ |= stream_.is_paused() || stream_.is_readable();
}

std::uint64_t Backlog::measure_end() {
  // The peer's queue comes first, so bytes that move in between count twice and are not missed.
  const auto peer = query_peer_socket(stream_.get_socket());
  int unread_bytes = 0;
  if (!peer || ::ioctl(stream_.get_socket().get(), FIONREAD, &unread_bytes) != 0) {
    return UINT64_MAX;
  }
  const std::uint64_t end = get_received_position(stream_) + unread_bytes +
                            peer->value_or(PeerSocket{}).unacknowledged_bytes;
  may_have_requests_ = stream_.is_paused() || end > parsed_position_;
  return end;
}

std::uint64_t Backlog::get_read_position() const {
  const std::uint64_t received_position = get_received_position(stream_);
  return received_position -
         std::min<std::uint64_t>(stream_.get_input_size(), received_position - 1);
}

void Backlog::record_arrivals(std::uint64_t number) {
  while (!arrivals_.empty() && arrivals_.front().end <= parsed_position_) {
    arrivals_.pop_front();
  }
  const std::uint64_t measured_end = measure_end();
  const std::uint64_t end =
      measured_end == UINT64_MAX ? get_received_position(stream_) : measured_end;
  if (arrivals_.empty() || end > arrivals_.back().end) {
    arrivals_.push_back({end, number});
  }
}

std::optional<std::uint64_t> Backlog::find_arrival_number() const {
  const auto arrival = std::ranges::lower_bound(arrivals_, get_read_position(), {}, &Arrival::end);
  return arrival == arrivals_.end() ? std::nullopt : std::optional(arrival->number);
}

std::uint64_t Backlog::find_end_before(std::uint64_t number) const {
  const auto later = std::ranges::lower_bound(arrivals_, number, {}, &Arrival::number);
  return later == arrivals_.begin() ? 0 : std::prev(later)->end;
}

bool Backlog::is_payload_beyond(std::uint64_t length, std::uint64_t end) const {
  return get_read_position() + length > end + kMaxUndecryptedBytes;
}

void Backlog::mark_waiting_request() {
  parsed_position_ = std::max(parsed_position_, get_read_position() - 1);
}

bool Backlog::check_position(std::uint64_t& end, const IntervalSet& ranges) {
  const bool has_only_reads = end > parsed_position_ && stream_.is_paused() && !may_have_write_();
  if (has_only_reads) {
    parsed_position_ = get_received_position(stream_);
  }
  if (end > parsed_position_ && (has_only_reads || !stream_.is_paused() || end == UINT64_MAX)) {
    end = std::min(end, measure_end());
  }
  if (end > parsed_position_ && stream_.is_paused() && stream_.is_send_blocked() &&
      loop_.get_time() - progress_time_ >= kBlockedOutputTimeout) {
    count_probe("nbd.backlog_overtaken");
    if (overtaken_end_ <= parsed_position_) {
      overtaken_ranges_ = {};
    }
    overtaken_end_ = std::max(overtaken_end_, end);
    for (const Interval range : ranges.get_intervals()) {
      overtaken_ranges_.add(range);
    }
    if (overtaken_ranges_.get_intervals().size() > kMaxOvertakenRangeCount) {
      overtaken_ranges_.add({0, kMaxVolumeSize});
    }
    return true;
  }
  return end <= parsed_position_;
}

void BacklogBarrier::add_backlog(const std::shared_ptr<Backlog>& backlog) {
  entries_.push_back({backlog, backlog->measure_end()});
}

bool BacklogBarrier::check_passed() {
  while (!entries_.empty()) {
    const std::shared_ptr<Backlog> backlog = entries_.back().backlog.lock();
    if (backlog != nullptr && !backlog->check_position(entries_.back().end, ranges_)) {
      return false;
    }
    entries_.pop_back();
  }
  return true;
}

}  // namespace catena::nbd
