#include "chain/read_forwarder.h"

#include "base/probe.h"
#include "wire/data_queue.h"
#include "wire/message_type.h"

namespace catena {
namespace {

// The gateway's shortest timeout, after which it resends the read itself.
constexpr Duration kResendWindow = 300ms;
// A gateway sends at most one ChainRead of a volume in a millisecond.
constexpr std::size_t kMaxRecentReadCount = 8;

}  // namespace

void ReadForwarder::forward_read(NodeId successor, const ChainRead& read,
                                 std::optional<ReadView> view) {
  const TimePoint now = context_.loop.get_time();
  if (!recent_reads_.empty() && (recent_reads_.size() == kMaxRecentReadCount ||
                                 recent_reads_.front().resend_deadline <= now)) {
    recent_reads_.erase(recent_reads_.begin());
  }
  recent_reads_.push_back({read, view, now + kResendWindow});
  send_read(successor, recent_reads_.back());
}

void ReadForwarder::resend_recent_reads(NodeId successor) {
  for (const ForwardedRead& forwarded : std::exchange(recent_reads_, {})) {
    if (forwarded.resend_deadline > context_.loop.get_time()) {
      count_probe("chain.read_resent_after_close");
      send_read(successor, forwarded);
    }
  }
}

// On the data lane it shares packets with commits and with TCP's acknowledgments of records.
void ReadForwarder::send_read(NodeId successor, const ForwardedRead& forwarded) {
  const bool is_congested = has_long_data_queue(context_.transport, successor);
  context_.transport.send(
      successor, is_congested ? Lane::kControl : Lane::kData, MessageType::kChainRead,
      get_object_bytes(forwarded.read),
      forwarded.view ? Buffer::copy_from(get_object_bytes(*forwarded.view)) : Buffer());
  context_.commit_queue.flush(successor);
}

}  // namespace catena
