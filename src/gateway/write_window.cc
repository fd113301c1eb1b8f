#include "gateway/write_window.h"

#include <algorithm>

#include "base/probe.h"
#include "wire/message_type.h"

namespace catena {
namespace {

constexpr std::uint64_t kSessionRequestNumber = 0;

// Returns nullopt if the write must be sent again.
std::optional<IoStatus> get_final_status(const WriteReply& reply) {
  switch (reply.status) {
    case ReplyStatus::kOk:
      return IoStatus::kOk;
    case ReplyStatus::kNoSpace:
      return IoStatus::kNoSpace;
    case ReplyStatus::kFenced:
      return reply.session_version == kReadOnlyVolume ? IoStatus::kReadOnly : IoStatus::kFenced;
    case ReplyStatus::kDamaged:
      return IoStatus::kDamaged;
    default:
      return std::nullopt;
  }
}

}  // namespace

WriteWindow::WriteWindow(GatewayContext& context, const proto::Volume& volume, Handler& handler,
                         const proto::ClientRecord& record)
    : RequestWindow(context, volume, handler),
      record_(record),
      claim_{.client = record.id(), .generation = record.generation()},
      is_fenced_(record.is_fenced()) {
  // The ClientStore was created when the gateway stopped using sessions of format 1.
  const proto::ClientIdentity& identity = record.identity();
  if (identity.may_predate_gateway() &&
      identity.start_time() <= context.client_store.get_start_time()) {
    claim_.may_adopt = 1;
  }
  if (record.has_predecessor_id()) {
    requested_renewal_ = Renewal::kIfUnfenced;
    predecessor_client_ = record.predecessor_id();
  }
}

void WriteWindow::mark_new(TimePoint connect_time) {
  session_state_ = SessionState::kClosed;
  connect_time_ = connect_time;
}

void WriteWindow::request_renewal(Renewal renewal, TimePoint connect_time,
                                  std::uint32_t predecessor_client) {
  requested_renewal_ = renewal;
  keeps_fence_ = record_.has_written();
  connect_time_ = connect_time;
  predecessor_client_ = predecessor_client;
}

void WriteWindow::update_session(SessionGoal goal) {
  if (!is_empty()) {
    return;
  }
  const bool is_open = session_state_ == SessionState::kOpen;
  if (is_closed() && std::exchange(resets_generation_, false) && is_fenced_) {
    claim_.generation = 0;
  }
  reopens_ = reopens_ && !is_closed();
  if (goal == SessionGoal::kOpen && !reopens_) {
    if (!is_open || requested_renewal_ != Renewal::kNever) {
      claim_.renewal = std::exchange(requested_renewal_, Renewal::kNever);
      open_session();
    }
  } else if (is_open) {
    session_state_ = SessionState::kClosing;
    add_entry(kSessionRequestNumber, std::nullopt, context_.loop.get_time());
  } else if (session_state_ == SessionState::kUnknown) {
    open_session();  // Closing requires a token.
  }
}

ClaimDetails WriteWindow::make_claim_details() const {
  return {.connection_age_ns = connect_time_ ? (context_.loop.get_time() - *connect_time_).count()
                                             : ClaimDetails::kUnknownAge,
          .known_attachment_sequence = record_.known_attachment_sequence(),
          .known_session_version = record_.known_session_version(),
          .predecessor_client = claim_.renewal == Renewal::kIfUnfenced ? predecessor_client_ : 0,
          .is_fenced = static_cast<std::uint8_t>(is_fenced_),
          .keeps_fence = static_cast<std::uint8_t>(keeps_fence_),
          .may_be_new = static_cast<std::uint8_t>(record_.identity().start_time() == 0),
          .is_newest = static_cast<std::uint8_t>(is_newest_),
          .alternative_id_count = static_cast<std::uint16_t>(
              claim_.may_adopt != 0 && !was_opened_ ? record_.alternative_id_count() : 0),
          .has_start_id = static_cast<std::uint8_t>(record_.identity().start_id() != 0),
          .has_undated_sessions = static_cast<std::uint8_t>(record_.has_undated_sessions())};
}

void WriteWindow::open_session() {
  session_state_ = SessionState::kOpening;
  choose_token();
  add_entry(kSessionRequestNumber, std::nullopt, context_.loop.get_time());
}

void WriteWindow::choose_token() {
  session_token_ = std::max<std::uint64_t>(context_.loop.get_random(), 1);
}

std::uint64_t WriteWindow::get_watermark() const {
  return is_empty() || session_state_ != SessionState::kOpen ? last_number_
                                                             : entries_.begin()->first - 1;
}

bool WriteWindow::can_admit(const GuestRequest& request) const {
  // The client may have abandoned an earlier connection that has not been seen to close.
  if (request.is_first_write && request.fragment_count == 0 && !is_empty()) {
    return false;
  }
  if (session_state_ != SessionState::kOpen || requested_renewal_ != Renewal::kNever) {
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
std::optional<RequestWindow::Route> WriteWindow::get_route(const Entry& entry, int route_index) {
  if (entry.fragment && session_state_ != SessionState::kOpen) {
    return std::nullopt;
  }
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

Operation WriteWindow::get_operation(const Entry& entry) const {
  if (entry.fragment) {
    return entry.fragment->kind == RequestKind::kWrite ? Operation::kWrite : Operation::kZero;
  }
  return session_state_ == SessionState::kOpening ? Operation::kOpenSession
                                                  : Operation::kCloseSession;
}

void WriteWindow::send_entry(std::uint64_t number, const Entry& entry) {
  static const Fragment empty_fragment;
  const Fragment& fragment = entry.fragment ? *entry.fragment : empty_fragment;
  WriteRequest request{.volume = volume_.spec().id(),
                       .epoch = entry.epoch,
                       .session_token = session_token_,
                       .request_number = number,
                       .watermark = get_watermark(),
                       .offset = fragment.range.begin,
                       .length = fragment.range.end - fragment.range.begin,
                       .gateway = context_.node,
                       .reply_server = entry.route.reply_server,
                       .operation = get_operation(entry),
                       .session_version = session_version_};
  if (request.operation == Operation::kOpenSession) {
    SessionClaim claim = claim_;
    if (record_.is_preferred() && is_fenced_) {
      claim.generation = 0;
    }
    set_session_claim(request, claim);
    const ClaimDetails details = make_claim_details();
    context_.transport.send(entry.route.server, Lane::kData, MessageType::kWriteRequest,
                            get_object_bytes(request),
                            Buffer::copy_from(get_object_bytes(details)));
    return;
  }
  if (entry.fragment && fragment.request->kind == RequestKind::kWrite) {
    request.session_version = request.length > kBlockSize ? kSplittableWrite : kAllocatingWrite;
  }
  context_.transport.send(entry.route.server, Lane::kData, MessageType::kWriteRequest,
                          get_object_bytes(request), fragment.payload.checksums,
                          fragment.payload.data);
}

void WriteWindow::handle_reply(const WriteReply& reply) {
  const auto position = entries_.find(reply.request_number);
  if (position == entries_.end() || reply.session_token != session_token_) {
    return;
  }
  Entry& entry = position->second;
  if (reply.operation != get_operation(entry) ||
      (reply.status != ReplyStatus::kOk && reply.epoch != entry.epoch)) {
    return;
  }
  if (!entry.fragment) {
    handle_session_reply(position, reply);
    return;
  }
  if (reply.status == ReplyStatus::kSessionMismatch) {
    // The table never drops its writer, so the session has not written or is fenced. In both cases
    // a resent write cannot take effect twice.
    count_probe("gateway.session_reopened");
    for (auto& [number, waiting] : entries_) {
      refuse_entry(waiting, 0ns);
    }
    open_session();
    return;
  }
  if (reply.status == ReplyStatus::kMustSplit) {
    split_write(position);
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
  if (*status == IoStatus::kFenced) {
    is_fenced_ = true;
    fenced_number_ = last_number_;
  } else if (*status == IoStatus::kOk && reply.request_number > fenced_number_) {
    is_fenced_ = false;  // After `volume attach`.
  }
  finish_entry(position, *status, reply.contention);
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

void WriteWindow::handle_session_reply(EntryMap::iterator position, const WriteReply& reply) {
  const bool is_opening = session_state_ == SessionState::kOpening;
  if (reply.status == ReplyStatus::kSessionMismatch && is_opening) {
    // With a new token, a late success of the previous attempt cannot be mistaken for this one.
    session_version_ = static_cast<std::uint32_t>(reply.session_version);
    choose_token();
    position->second.send_count = 0;
    transmit_entry(*position, context_.loop.get_time());
  } else if (reply.status == ReplyStatus::kOk) {
    const auto generation = static_cast<std::uint32_t>(reply.session_version);
    claim_.generation = generation == 0 ? claim_.generation : generation;
    if (is_opening || reply.session_version != 0) {
      is_fenced_ = generation == 0 || (reply.session_version & kWasFencedFlag) != 0;
    }
    was_opened_ = true;
    claim_.renewal = Renewal::kNever;
    session_state_ = is_opening ? SessionState::kOpen : SessionState::kClosed;
    finish_entry(position, IoStatus::kOk);
  } else {
    refuse_entry(position->second, std::chrono::milliseconds(reply.retry_after_ms));
  }
}

}  // namespace catena
