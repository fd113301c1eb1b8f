#include "gateway/write_window.h"

#include <algorithm>

#include "base/probe.h"
#include "wire/write_codec.h"

namespace catena {
namespace {

constexpr int kWriteHopCount = 3;

// Returns nullopt if the write must be sent again.
std::optional<IoStatus> get_final_status(const WriteReply& reply) {
  switch (reply.status) {
    case ReplyStatus::kOk:
      return IoStatus::kOk;
    case ReplyStatus::kNoSpace:
    case ReplyStatus::kAwaitsSpace:  // The write is abandoned.
      return IoStatus::kNoSpace;
    case ReplyStatus::kFenced:
      return IoStatus::kNotOwner;
    case ReplyStatus::kReadOnly:
      return IoStatus::kReadOnly;
    case ReplyStatus::kDamaged:
      return IoStatus::kDamaged;
    case ReplyStatus::kNeedsParent:
      return IoStatus::kNeedsParent;
    default:
      return std::nullopt;
  }
}

Operation get_operation(const Fragment& fragment) {
  if (fragment.request->is_fill) {
    return Operation::kFill;
  }
  return fragment.kind == RequestKind::kWrite ? Operation::kWrite : Operation::kZero;
}

}  // namespace

WriteWindow::WriteWindow(GatewayContext& context, const proto::Volume& volume, Handler& handler)
    : RequestWindow(context, volume, handler, kWriteHopCount) {
  suspend();
  replace_token();
}

void WriteWindow::resume(std::optional<LogIndex> acquire_index) {
  acquire_index_ = acquire_index;
  resume_sending();
}

void WriteWindow::replace_token() {
  session_token_ = std::max<std::uint64_t>(context_.loop.get_random(), 1);
}

std::uint64_t WriteWindow::get_watermark() const {
  return is_empty() ? last_number_ : entries_.begin()->first - 1;
}

bool WriteWindow::can_admit(const GuestRequest& request) const {
  // The client may have abandoned an earlier connection that has not been seen to close.
  if (request.is_first_write && request.fragment_count == 0 && !is_empty()) {
    return false;
  }
  if (is_suspended()) {
    return false;
  }
  const std::uint64_t watermark = get_watermark();
  // A client that has resent a write on another connection does not wait for the original.
  if ((request.attachment != last_attachment_ || watermark < attachment_change_number_) &&
      std::ranges::any_of(entries_, [&](const auto& item) {
        const std::optional<Fragment>& fragment = item.second.fragment;
        return fragment && fragment->range.begin < request.remaining_range.end &&
               request.remaining_range.begin < fragment->range.end &&
               fragment->request->attachment != request.attachment;
      })) {
    return false;
  }
  return watermark >= drain_number_ && last_number_ - watermark < kRequestWindow &&
         has_byte_capacity(request);
}

void WriteWindow::add_fragment(Fragment fragment, TimePoint now) {
  if (std::exchange(last_attachment_, fragment.request->attachment) !=
      fragment.request->attachment) {
    attachment_change_number_ = last_number_;
  }
  add_entry(++last_number_, std::move(fragment), now);
}

// The preferred route enters at the head and returns from the tail. Each other route enters at and
// returns from one member, so it works whenever the gateway reaches that member.
std::optional<RequestWindow::Route> WriteWindow::get_route(const Entry& /*entry*/,
                                                           int route_index) {
  const NodeId server{volume_.members(std::max(route_index - 1, 0)).server()};
  if (route_index > 0) {
    return Route{server, server};
  }
  const NodeId tail{volume_.members().rbegin()->server()};
  if (!context_.transport.connect(tail, Lane::kData)) {
    return std::nullopt;
  }
  return Route{server, tail};
}

void WriteWindow::send_entry(std::uint64_t number, const Entry& entry) {
  const Fragment& fragment = entry.fragment.value();
  const std::uint64_t length = fragment.range.end - fragment.range.begin;
  const bool is_data = fragment.request->kind == RequestKind::kWrite;
  const WriteRequest request{
      .volume = volume_.spec().id(),
      .epoch = entry.epoch,
      .session_token = session_token_,
      .acquire_index = acquire_index_.value_or(0),
      .request_number = number,
      .watermark = get_watermark(),
      .offset = fragment.range.begin,
      .length = length,
      .gateway = context_.node,
      .reply_server = entry.route.reply_server,
      .operation = get_operation(fragment),
      .must_allocate = static_cast<std::uint8_t>(is_data && length <= kBlockSize),
      .may_split = static_cast<std::uint8_t>(is_data && length > kBlockSize),
      .is_version_2 = static_cast<std::uint8_t>(!acquire_index_),
      .must_leave_reserve = static_cast<std::uint8_t>(fragment.request->must_leave_reserve)};
  send_write_request(context_.transport, entry.route.server, request, fragment.payload.checksums,
                     fragment.payload.data);
}

void WriteWindow::handle_reply(const WriteReply& reply) {
  const auto position = entries_.find(reply.request_number);
  if (position == entries_.end()) {
    return;
  }
  Entry& entry = position->second;
  if (reply.status != ReplyStatus::kOk && (is_suspended() || reply.epoch != entry.epoch ||
                                           reply.acquire_index != acquire_index_.value_or(0))) {
    return;
  }
  if (reply.status == ReplyStatus::kNotOwner || reply.status == ReplyStatus::kFormatChanged) {
    count_probe("gateway.acquisition_ended");
    suspend();
    return;
  }
  if (reply.status == ReplyStatus::kMustSplit) {
    split_write(position);
    return;
  }
  if (const GuestRequest& request = *entry.fragment.value().request;
      reply.status == ReplyStatus::kAwaitsSpace &&
      (request.attachment != nullptr || request.is_fill)) {
    defer_write(position);
    return;
  }
  const std::optional<IoStatus> status = get_final_status(reply);
  if (!status) {
    refuse_entry(entry, std::chrono::milliseconds(reply.retry_after_ms));
    return;
  }
  if (*status != IoStatus::kOk && entry.send_count > 1) {
    // Another copy of the failed write may still be in transit. Later writes must carry a watermark
    // that rejects it, or it could overwrite them.
    drain_number_ = std::max(drain_number_, reply.request_number);
  }
  finish_entry(position, *status);
}

void WriteWindow::defer_write(EntryMap::iterator position) {
  count_probe("gateway.write_deferred");
  ++last_number_;
  // Whatever had to follow this write still does.
  for (std::uint64_t* number : {&drain_number_, &attachment_change_number_}) {
    *number = *number >= position->first ? last_number_ : *number;
  }
  renumber_entry(position, last_number_);
}

void WriteWindow::split_write(EntryMap::iterator position) {
  count_probe("gateway.write_split");
  const Fragment whole = extract_fragment(position);
  const std::uint64_t block_count = whole.payload.get_block_count();
  whole.request->fragment_count += block_count - 1;
  for (std::uint64_t index = 0; index < block_count; ++index) {
    Fragment piece = whole;
    piece.range.begin += index * kBlockSize;
    piece.range.end = piece.range.begin + kBlockSize;
    piece.payload = {whole.payload.checksums.slice(index * kChecksumSize, kChecksumSize),
                     whole.payload.data.slice(index * kBlockSize, kBlockSize)};
    add_entry(++last_number_, std::move(piece), context_.loop.get_time());
  }
  // Whatever waited for the whole write must wait for its pieces.
  drain_current_writes();
}

}  // namespace catena
