#include "io/frame_scheduler.h"

namespace catena {
namespace {

void write_frame(Stream& stream, const FrameHeader& frame, ByteSpan header, const Buffer& first,
                 const Buffer& second) {
  stream.write_copy(get_object_bytes(frame));
  stream.write_copy(header);
  stream.write(first);
  stream.write(second);
}

}  // namespace

void FrameScheduler::send_frame(Stream& stream, FlowId flow, const FrameHeader& frame,
                                ByteSpan header, const Buffer& first, const Buffer& second) {
  const bool must_wait = frame.body_size >= kLargeFrameSize
                             ? held_bytes_ > 0 || stream.get_queued_bytes() >= kLargeFrameSize
                             : held_bytes_ > 0 && flows_.contains(flow);
  if (flow == kDefaultFlow || !must_wait) {
    write_frame(stream, frame, header, first, second);
    return;
  }
  std::deque<HeldFrame>& frames = flows_[flow];
  if (frames.empty()) {
    service_order_.push_back(flow);
  }
  frames.push_back({frame, Buffer::copy_from(header), first, second});
  held_bytes_ += sizeof(frame) + frame.body_size;
}

void FrameScheduler::release_frames(Stream& stream) {
  while (held_bytes_ > 0 && stream.get_queued_bytes() < kLargeFrameSize) {
    const FlowId flow = service_order_.front();
    service_order_.pop_front();
    std::deque<HeldFrame>& frames = flows_.at(flow);
    do {
      const HeldFrame& held = frames.front();
      write_frame(stream, held.frame, held.header.get_bytes(), held.first, held.second);
      held_bytes_ -= sizeof(held.frame) + held.frame.body_size;
      frames.pop_front();
    } while (!frames.empty() && frames.front().frame.body_size < kLargeFrameSize);
    if (frames.empty()) {
      flows_.erase(flow);
    } else {
      service_order_.push_back(flow);
    }
  }
}

}  // namespace catena
