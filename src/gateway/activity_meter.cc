#include "gateway/activity_meter.h"

#include <algorithm>
#include <utility>

namespace catena {
namespace {

constexpr Duration kMinStall = 2s;

}  // namespace

void ActivityMeter::add_request(bool is_write, std::uint64_t byte_count, Duration latency,
                                IoStatus status) {
  has_request_ = true;
  if (status == IoStatus::kOk) {
    Requests& requests = requests_[is_write ? 1 : 0];
    requests.byte_count += byte_count;
    requests.latencies.add_latency(latency);
  } else if (status == IoStatus::kNoSpace) {
    errors_.set_no_space(errors_.no_space() + 1);
  } else if (status == IoStatus::kDamaged || status == IoStatus::kDeleted ||
             status == IoStatus::kRolledBack || status == IoStatus::kNoParent) {
    errors_.set_io(errors_.io() + 1);
  } else if (status == IoStatus::kNotOwner) {
    errors_.set_fenced(errors_.fenced() + 1);
  } else {
    errors_.set_refused(errors_.refused() + 1);
  }
}

void ActivityMeter::add_throttling(TimePoint now, Duration delay) {
  has_request_ = true;
  throttled_time_ += now + delay - std::max(now, throttling_end_);
  throttling_end_ = now + delay;
}

void ActivityMeter::add_share_wait(Duration duration) {
  has_request_ |= duration > 0ns;
  share_wait_ += duration;
}

void ActivityMeter::finish_period(VolumeId volume, TimePoint now, Duration interval,
                                  Duration waiting_time, Duration held_time,
                                  proto::GuestReport& report) {
  const bool has_error = errors_.ByteSizeLong() != 0;
  const bool is_stalled = waiting_time >= kMinStall;
  const bool is_held = held_time >= kMinStall;
  const bool has_changed =
      is_stalled_ != is_stalled || is_held_ != is_held || (has_error && !has_reported_error_);
  is_stalled_ = is_stalled;
  is_held_ = is_held;
  if (!has_request_ && !is_stalled && !is_held && !has_changed) {
    period_start_ = now;
    has_reported_error_ = false;
    throttled_time_ = 0ns;
    throttling_end_ = now;
    return;
  }
  if (now - period_start_ < interval && !has_changed) {
    return;
  }
  has_reported_error_ = has_error;
  proto::VolumeActivity& activity = *report.add_volumes();
  activity.set_volume_id(volume);
  activity.set_period_ns((now - std::exchange(period_start_, now)).count());
  encode_requests(requests_[0], *activity.mutable_reads());
  encode_requests(requests_[1], *activity.mutable_writes());
  if (has_error) {
    activity.mutable_errors()->Swap(&errors_);
  }
  const Duration future_time = std::max<Duration>(throttling_end_ - now, 0ns);
  activity.set_throttled_ns((std::exchange(throttled_time_, future_time) - future_time).count());
  activity.set_share_wait_ns(std::exchange(share_wait_, 0ns).count());
  activity.set_waiting_ns(is_stalled ? waiting_time.count() : 0);
  activity.set_held_ns(is_held ? held_time.count() : 0);
  requests_ = {};
  has_request_ = false;
}

void ActivityMeter::encode_requests(const Requests& requests, proto::RequestCounts& counts) {
  const auto& buckets = requests.latencies.counts;
  const auto* begin = std::ranges::find_if(buckets, std::identity());
  const auto* end = std::find_if(buckets.rbegin(), buckets.rend(), std::identity()).base();
  if (begin < end) {
    counts.set_byte_count(requests.byte_count);
    counts.set_total_latency_ns(requests.latencies.total.count());
    counts.set_first_bucket(begin - buckets.begin());
    counts.mutable_latency_counts()->Add(begin, end);
  }
}

}  // namespace catena
