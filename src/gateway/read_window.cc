#include "gateway/read_window.h"

#include <algorithm>
#include <bit>

#include "base/block.h"
#include "base/probe.h"
#include "wire/chain_read.h"
#include "wire/data_queue.h"
#include "wire/message_type.h"

namespace catena {
namespace {

// A read that follows another or its reply sooner is part of a burst or of a closed loop. It goes
// straight to the tail, which overlaps the disk's latency with the leases and batches them.
constexpr Duration kMinChainReadInterval = 1ms;
// Rarer reads do not repay a connection to the head.
constexpr Duration kMaxChainReadInterval = 10s;

Interval get_block_range(const Fragment& fragment) {
  return {fragment.range.begin / kBlockSize, count_blocks(fragment.range.end)};
}

ReadKind get_read_kind(RequestKind kind) {
  switch (kind) {
    case RequestKind::kRead:
      return ReadKind::kData;
    case RequestKind::kQueryChanges:
      return ReadKind::kChanges;
    case RequestKind::kQueryTable:
      return ReadKind::kSnapshotTable;
    default:
      return ReadKind::kAllocation;
  }
}

// A volume has a parent in its spec from its creation on, or never.
bool needs_view(const Fragment& fragment, const proto::VolumeSpec& spec) {
  return spec.has_parent() || fragment.request->view.snapshot_id != 0 ||
         get_read_kind(fragment.kind) > ReadKind::kAllocation;
}

void store_view(const Fragment& fragment, const ViewReply& view) {
  IoResult& result = fragment.request->result;
  result.parent_version = view.parent_version;
  for (std::uint64_t mask = view.unwritten_mask; mask != 0; mask &= mask - 1) {
    const std::uint64_t block = get_block_range(fragment).begin + std::countr_zero(mask);
    result.inherited.add({std::clamp(block * kBlockSize, fragment.range.begin, fragment.range.end),
                          std::min((block + 1) * kBlockSize, fragment.range.end)});
  }
}

}  // namespace

ReadWindow::ReadWindow(GatewayContext& context, const proto::Volume& volume, Handler& handler)
    : RequestWindow(context, volume, handler),
      next_request_id_(context.loop.get_random() / 2),
      client_id_(context.loop.get_random()) {}

bool ReadWindow::can_admit(const GuestRequest& request) const {
  return entries_.size() < kRequestWindow && has_byte_capacity(request);
}

void ReadWindow::add_fragment(Fragment fragment, TimePoint now) {
  const bool is_data = fragment.kind == RequestKind::kRead;
  add_entry(next_request_id_++, std::move(fragment), now);
  last_activity_time_ = is_data ? now : last_activity_time_;
}

std::uint32_t ReadWindow::get_readable_members() const {
  std::uint32_t members = 0;
  for (int index = 0; index < volume_.members_size(); ++index) {
    members |= volume_.members(index).is_full() ? 1U << index : 0;
  }
  // The record may predate a promotion, and the replica itself decides whether it serves reads.
  return members != 0 ? members : (1U << volume_.members_size()) - 1;
}

std::optional<RequestWindow::Route> ReadWindow::get_route(const Entry& entry, int route_index) {
  // The many readers of a popular snapshot prefer different members.
  const std::uint64_t shift =
      entry.fragment.value().request->view.snapshot_id != 0 ? client_id_ / 2 : 0;
  const int index =
      volume_.members_size() - 1 - static_cast<int>((route_index + shift) % volume_.members_size());
  if ((get_readable_members() & ~entry.excluded_members & (1U << index)) == 0) {
    return std::nullopt;
  }
  const NodeId server{volume_.members(index).server()};
  if (route_index == 0 && should_follow_chain(entry) &&
      context_.transport.connect(server, Lane::kData)) {
    return Route{NodeId{volume_.members(0).server()}, server};
  }
  return Route{server, server};
}

// A resent read goes to one member, which then finds out whether another is unreachable.
bool ReadWindow::should_follow_chain(const Entry& entry) {
  const Fragment& fragment = entry.fragment.value();
  const NodeId head{volume_.members(0).server()};
  return last_activity_time_ <= entry.start_time - kMinChainReadInterval &&
         last_activity_time_ >= entry.start_time - kMaxChainReadInterval && entry.send_count == 0 &&
         fragment.kind == RequestKind::kRead && is_small_transfer(fragment.get_transfer_size()) &&
         fragment.request->view.snapshot_id == 0 && context_.is_format_4_enabled() &&
         !context_.monitor.is_unreachable(head) && !has_long_data_queue(context_.transport, head) &&
         context_.transport.connect(head, Lane::kData);
}

void ReadWindow::send_entry(std::uint64_t number, const Entry& entry) {
  const Fragment& fragment = entry.fragment.value();
  const Interval blocks = get_block_range(fragment);
  const ReadRequest request{.volume = volume_.spec().id(),
                            .epoch = entry.epoch,
                            .request_id = number,
                            .first_block = blocks.begin,
                            .block_count = blocks.end - blocks.begin,
                            .kind = get_read_kind(fragment.kind),
                            .max_interval_count = fragment.request->max_range_count,
                            .client_id = client_id_};
  const ChainRead chain_read{request, context_.node};
  const bool is_direct = entry.route.server == entry.route.reply_server;
  context_.transport.send(entry.route.server, Lane::kData,
                          is_direct ? MessageType::kReadRequest : MessageType::kChainRead,
                          is_direct ? get_object_bytes(request) : get_object_bytes(chain_read),
                          needs_view(fragment, volume_.spec())
                              ? Buffer::copy_from(get_object_bytes(fragment.request->view))
                              : Buffer());
}

void ReadWindow::handle_reply(NodeId sender, const ReadReply& reply, Buffer payload) {
  const auto position = entries_.find(reply.request_id);
  if (position == entries_.end()) {
    return;
  }
  if (reply.epoch != volume_.epoch()) {
    count_probe("gateway.read_reply_from_old_epoch");
    return;
  }
  Entry& entry = position->second;
  if (entry.fragment.value().kind == RequestKind::kRead) {
    last_activity_time_ = context_.loop.get_time();
  }
  if (reply.epoch > revoked_epoch_ && reply.status == ReplyStatus::kNoSnapshot) {
    finish_entry(position, IoStatus::kDeleted);
    return;
  }
  if (reply.epoch <= revoked_epoch_ ||
      (reply.status != ReplyStatus::kOk && reply.status != ReplyStatus::kDamaged)) {
    refuse_entry(entry, std::chrono::milliseconds(reply.retry_after_ms));
    return;
  }
  if (reply.status == ReplyStatus::kOk && store_payload(entry, reply, std::move(payload))) {
    finish_entry(position, IoStatus::kOk);
  } else {
    handle_damage(position, sender);
  }
}

void ReadWindow::handle_lease_revocation(NodeId sender, const LeaseRevocation& revocation) {
  if (revocation.client_id == client_id_) {
    revoked_epoch_ = std::max(revoked_epoch_, revocation.epoch);
    context_.transport.send(sender, get_role(sender) == Role::kConfig ? Lane::kBulk : Lane::kData,
                            MessageType::kLeaseRevocationReply, get_object_bytes(revocation));
  }
}

bool ReadWindow::store_payload(const Entry& entry, const ReadReply& reply, Buffer payload) const {
  const Fragment& fragment = entry.fragment.value();
  const std::optional<ViewReply> view =
      needs_view(fragment, volume_.spec()) ? payload.take_value<ViewReply>() : ViewReply();
  if (!view) {
    return false;
  }
  if (fragment.kind == RequestKind::kQueryTable) {
    fragment.request->result.data = {std::move(payload)};
  } else if (fragment.kind == RequestKind::kRead
                 ? !store_data(fragment, std::move(payload))
                 : !store_allocation(fragment, reply.block_count, std::move(payload))) {
    return false;
  }
  store_view(fragment, *view);
  fragment.request->result.is_snapshot_hidden |=
      fragment.request->view.snapshot_id != 0 && reply.is_snapshot_hidden != 0;
  return true;
}

bool ReadWindow::store_data(const Fragment& fragment, Buffer payload) const {
  const std::uint64_t length = fragment.get_transfer_size();
  Buffer& destination = fragment.request->result.data[fragment.index];
  if (payload.empty()) {
    destination = context_.zeroes.slice(0, length);
    return true;
  }
  const Interval blocks = get_block_range(fragment);
  const auto verified = BlockData::take_verified(payload, (blocks.end - blocks.begin) * kBlockSize);
  if (!verified) {
    count_probe("gateway.read_checksum_mismatch");
    return false;
  }
  destination = verified->data.slice(fragment.range.begin % kBlockSize, length);
  return true;
}

bool ReadWindow::store_allocation(const Fragment& fragment, std::uint64_t block_count,
                                  Buffer payload) {
  const Interval blocks = get_block_range(fragment);
  if (block_count == 0 || block_count > blocks.end - blocks.begin) {
    return false;
  }
  const std::uint64_t end_block = blocks.begin + block_count;
  const std::uint64_t end_offset = std::min(fragment.range.end, end_block * kBlockSize);
  std::vector<Interval> allocated;
  std::uint64_t next_block = blocks.begin;
  while (const auto interval = payload.take_value<Interval>()) {
    if (interval->begin < next_block || interval->end <= interval->begin ||
        interval->end > end_block) {
      return false;
    }
    next_block = interval->end;
    allocated.push_back({std::max(interval->begin * kBlockSize, fragment.range.begin),
                         std::min(interval->end * kBlockSize, end_offset)});
  }
  fragment.request->result.allocated = std::move(allocated);
  fragment.request->result.examined_length = end_offset - fragment.range.begin;
  return true;
}

void ReadWindow::handle_damage(EntryMap::iterator position, NodeId server) {
  count_probe("gateway.damaged_read");
  Entry& entry = position->second;
  for (int index = 0; index < volume_.members_size(); ++index) {
    entry.excluded_members |= NodeId{volume_.members(index).server()} == server ? 1U << index : 0;
  }
  if ((get_readable_members() & ~entry.excluded_members) == 0) {
    finish_entry(position, IoStatus::kDamaged);
  } else {
    transmit_entry(*position, context_.loop.get_time());
  }
}

}  // namespace catena
