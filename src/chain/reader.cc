#include "chain/reader.h"

#include <algorithm>

#include "base/probe.h"
#include "chain/replies.h"

namespace catena {
namespace {

constexpr std::size_t kMaxUnansweredCount = 1024;
constexpr std::uint32_t kMaxIntervalCount = 1U << 14U;
constexpr std::uint64_t kMaxSnapshotTableBytes = 32 * kKiB;
// The reader uses this share of a lease, so every clock may be 5% fast or slow.
constexpr int kUsableLeasePercent = 90;

Interval get_range(const ReadRequest& request) {
  return {request.first_block, request.first_block + request.block_count};
}

std::uint32_t get_max_interval_count(const ReadRequest& request) {
  return request.max_interval_count == 0 ? kMaxIntervalCount
                                         : std::min(request.max_interval_count, kMaxIntervalCount);
}

std::uint64_t get_max_reply_bytes(const ReadRequest& request) {
  if (request.kind == ReadKind::kSnapshotTable) {
    return kMaxSnapshotTableBytes;
  }
  return request.kind == ReadKind::kData
             ? request.block_count * kBlockSize
             : std::min<std::uint64_t>(get_max_interval_count(request), request.block_count) *
                   sizeof(Interval);
}

bool is_valid(const ReadRequest& request, bool has_view) {
  return request.block_count > 0 &&
         is_valid_block_range(request.first_block, request.block_count) &&
         (request.kind == ReadKind::kAllocation ||
          (has_view &&
           (request.kind == ReadKind::kChanges || request.kind == ReadKind::kSnapshotTable)) ||
          (request.kind == ReadKind::kData && request.block_count <= kMaxTransferBlockCount));
}

// Returns the versions after the first snapshot of `view` and through the second.
std::optional<Interval> find_versions(const ReplicaLog& log, const ReadView& view) {
  const proto::Snapshot* since = log.find_readable_snapshot(view.since_snapshot_id);
  const proto::Snapshot* last = log.find_readable_snapshot(view.snapshot_id);
  if ((since == nullptr && view.since_snapshot_id != 0) ||
      (last == nullptr && view.snapshot_id != 0)) {
    return std::nullopt;
  }
  return Interval{since == nullptr ? kVersionRange.begin : since->index() + 1,
                  last == nullptr ? kVersionRange.end : last->index() + 1};
}

bool has_hidden_snapshot(const SnapshotTable& table, const ReadView& view) {
  return std::ranges::any_of(std::array{view.snapshot_id, view.since_snapshot_id},
                             [&](SnapshotId id) {
                               const proto::Snapshot* snapshot = table.find_by_id(id);
                               return snapshot != nullptr && snapshot->is_hidden();
                             });
}

std::uint64_t make_block_mask(const IntervalSet& blocks, std::uint64_t first_block) {
  std::uint64_t mask = 0;
  for (const auto [begin, end] : blocks.get_intervals()) {
    mask |= UINT64_MAX >> (64 - (end - begin)) << (begin - first_block);
  }
  return mask;
}

}  // namespace

Reader::Reader(ChainContext& context, const ChainPosition& position, const ReplicaLog& log,
               Replicator& replicator, BlockRepairer& repairer, Callback on_lease_wait)
    : context_(context),
      position_(position),
      log_(log),
      replicator_(replicator),
      repairer_(repairer),
      on_lease_wait_(std::move(on_lease_wait)) {}

void Reader::handle_request(NodeId gateway, const ReadRequest& request,
                            std::optional<ReadView> view, bool needs_leases) {
  const ClientKey key(gateway, request.client_id);
  auto entry = clients_.find(key);
  if (entry != clients_.end() &&
      std::ranges::count(entry->second.unanswered_reads, request.request_id,
                         &UnansweredRead::request_id) != 0) {
    count_probe("chain.waiting_read_resent");
    return;
  }
  RequestMemory::Reservation memory = context_.request_memory.try_reserve(0);
  if (!is_valid(request, view.has_value()) || !log_.is_full() || !memory ||
      unanswered_count_ >= kMaxUnansweredCount) {
    send_read_reply(
        context_.transport, gateway, request,
        is_valid(request, view.has_value()) ? ReplyStatus::kRetryLater : ReplyStatus::kInvalid);
    return;
  }
  ++unanswered_count_;
  if (entry == clients_.end()) {
    entry = clients_.try_emplace(key).first;
    entry->second.leases.resize(position_.members.size());
    entry->second.leases[position_.index] = {TimePoint::max(), TimePoint::max()};
  }
  Client& client = entry->second;
  client.unanswered_reads.push_back({request.request_id, std::move(memory)});
  auto fetch = [this, gateway, request, view, previous_request_time = last_request_time_,
                needs_leases] {
    start_fetch({gateway, request, view, previous_request_time, needs_leases});
  };
  client.needs_request |= needs_leases;
  update_client(entry);
  const bool is_live =
      !view || (view->snapshot_id == 0 && request.kind != ReadKind::kSnapshotTable);
  if (const LogIndex index =
          is_live ? log_.find_last_dependency(get_range(request)) : log_.get_pending_table_index();
      index != 0) {
    count_probe("chain.read_waited_for_commit");
    replicator_.wait_for_commit(index, fetch);
  } else {
    fetch();
  }
}

void Reader::handle_lease_grant(NodeId sender, const Lease& lease) {
  const auto entry = clients_.find({lease.gateway, lease.client_id});
  if (entry == clients_.end()) {
    return;
  }
  Client& client = entry->second;
  const auto member = std::ranges::find(position_.members, sender);
  HeldLease& held = client.leases[member - position_.members.begin()];
  const Duration duration = std::clamp(Duration(lease.duration_ns), 0ns, context_.lease_duration);
  const TimePoint request_time{Duration(lease.request_time_ns)};
  if (request_time <= held.request_time || request_time > last_request_time_) {
    return;
  }
  held = {request_time, request_time + (duration * kUsableLeasePercent / 100)};
  if (std::ranges::min(client.leases, {}, &HeldLease::request_time).request_time >=
      client.pending_request_time) {
    client.pending_request_time.reset();
  }
  update_client(entry);
}

void Reader::repeat_lease_requests() {
  for (auto& [key, client] : clients_) {
    if (client.pending_request_time) {
      send_lease_requests(key, client);
    }
  }
}

void Reader::refuse_fetched_reads() {
  for (auto& [key, client] : clients_) {
    for (const Read& read : std::exchange(client.fetched_reads, {})) {
      count_probe("chain.stalled_read_refused");
      answer(client, read.make_refusal());
    }
  }
  std::erase_if(clients_, [](const auto& entry) { return entry.second.unanswered_reads.empty(); });
}

bool Reader::is_waiting_for_lease() const {
  return std::ranges::any_of(clients_,
                             [](const auto& entry) { return !entry.second.fetched_reads.empty(); });
}

std::uint64_t Reader::get_progress() const {
  TimePoint oldest_time = TimePoint::max();
  for (const auto& [key, client] : clients_) {
    for (const Read& read : client.fetched_reads) {
      oldest_time = std::min(oldest_time, read.previous_request_time);
    }
  }
  return static_cast<std::uint64_t>(oldest_time.time_since_epoch().count());
}

Reader::ClientIterator Reader::find_client(const Read& read) {
  return clients_.find({read.gateway, read.request.client_id});
}

void Reader::update_client(ClientIterator entry) {
  Client& client = entry->second;
  const TimePoint granted_request_time =
      std::ranges::min(client.leases, {}, &HeldLease::request_time).request_time;
  if (context_.loop.get_time() < std::ranges::min(client.leases, {}, &HeldLease::expiry).expiry) {
    std::erase_if(client.fetched_reads, [&](const Read& read) {
      const bool is_covered = read.previous_request_time < granted_request_time;
      if (is_covered) {
        answer(client, read);
      }
      return is_covered;
    });
  }
  if (client.unanswered_reads.empty()) {
    clients_.erase(entry);
  } else if (!client.pending_request_time &&
             (client.needs_request || !client.fetched_reads.empty())) {
    send_lease_requests(entry->first, client);
  }
}

void Reader::send_lease_requests(const ClientKey& key, Client& client) {
  last_request_time_ = std::max(context_.loop.get_time(), last_request_time_ + 1ns);
  client.pending_request_time = last_request_time_;
  client.needs_request = false;
  const Lease lease{.volume = position_.volume,
                    .epoch = position_.epoch,
                    .request_time_ns = last_request_time_.time_since_epoch().count(),
                    .client_id = key.second,
                    .gateway = key.first};
  for (const NodeId member : position_.members) {
    if (member != context_.self) {
      context_.transport.send(member, Lane::kControl, MessageType::kLeaseRequest,
                              get_object_bytes(lease));
    }
  }
}

void Reader::start_fetch(Read read) {
  RequestMemory::Reservation memory =
      context_.request_memory.try_reserve(get_max_reply_bytes(read.request));
  if (!memory) {
    handle_fetched(read.make_refusal());
    return;
  }
  Client& client = find_client(read)->second;
  std::ranges::find(client.unanswered_reads, read.request.request_id, &UnansweredRead::request_id)
      ->memory = std::move(memory);
  const SnapshotTable& table = log_.get_snapshot_table();
  const std::optional<Interval> versions =
      read.view ? find_versions(log_, *read.view) : kVersionRange;
  read.table_index = log_.get_layout().index;
  read.view_reply.parent_version =
      versions && table.has_parent(versions->end - 1) ? table.get_message().index() + 1 : 0;
  read.is_snapshot_hidden =
      read.view && read.view->snapshot_id != 0 &&
      (log_.get_activation().spec().is_hidden() || has_hidden_snapshot(table, *read.view));
  if (!versions) {
    read.status = ReplyStatus::kNoSnapshot;
    handle_fetched(std::move(read));
  } else if (versions->begin >= versions->end ||
             (!read.view && read.view_reply.parent_version != 0)) {
    read.status = ReplyStatus::kInvalid;
    handle_fetched(std::move(read));
  } else if (read.request.kind == ReadKind::kData) {
    fetch_data(std::move(read), versions->end - 1);
  } else if (read.request.kind == ReadKind::kSnapshotTable) {
    read.block_count = read.request.block_count;
    read.payload.data = Buffer::copy_from(to_bytes(log_.make_reported_table().SerializeAsString()));
    handle_fetched(std::move(read));
  } else {
    fetch_intervals(std::move(read), *versions);
  }
}

void Reader::fetch_data(Read read, LogIndex view_index) {
  const Interval range = get_range(read.request);
  const TimePoint start_time = context_.loop.get_time();
  repairer_.read_repairing(
      view_index, range,
      lifetime_.guard(
          [this, start_time, read = std::move(read)](Result<ReadResult> result) mutable {
            context_.metrics.read_latencies.add_latency(context_.loop.get_time() - start_time);
            if (result) {
              read.block_count = read.request.block_count;
              read.payload = std::move(result->blocks);
              if (read.view_reply.parent_version != 0) {
                read.view_reply.unwritten_mask =
                    make_block_mask(result->unwritten_blocks, read.request.first_block);
              }
            } else {
              read.status = get_failed_read_status(result.error());
            }
            handle_fetched(std::move(read));
          }));
}

void Reader::fetch_intervals(Read read, Interval versions) {
  const Interval range = get_range(read.request);
  const std::uint32_t max_interval_count = get_max_interval_count(read.request);
  const bool is_allocation = read.request.kind == ReadKind::kAllocation;
  // A lost block counts as written. A flatten would skip it, although it may be the parent's.
  const bool must_be_exact = !is_allocation && versions.begin == kVersionRange.begin &&
                             read.view_reply.parent_version != 0;
  auto handle_result = lifetime_.guard(
      [this, must_be_exact, read = std::move(read)](Result<AllocatedBlocks> result) mutable {
        if (result && must_be_exact && result->first_lost_block) {
          result->next_block = std::min(result->next_block, *result->first_lost_block);
          result->blocks.remove({result->next_block, kMaxVolumeBlockCount});
        }
        if (!result) {
          read.status = ReplyStatus::kRetryLater;
        } else if (result->next_block == read.request.first_block) {
          read.status = ReplyStatus::kDamaged;
        } else {
          read.block_count = result->next_block - read.request.first_block;
          read.payload.data =
              Buffer::copy_from(std::as_bytes(std::span(result->blocks.get_intervals())));
        }
        handle_fetched(std::move(read));
      });
  if (is_allocation) {
    context_.store.find_allocated(position_.volume, versions.end - 1, range, max_interval_count,
                                  std::move(handle_result));
  } else {
    context_.store.find_changes(position_.volume, versions, range, max_interval_count,
                                std::move(handle_result));
  }
}

void Reader::handle_fetched(Read read) {
  // The snapshot may be gone, or the view may have lost its parent.
  if (read.view && read.status != ReplyStatus::kRetryLater &&
      read.table_index != log_.get_layout().index) {
    count_probe("chain.read_repeated_for_layout");
    start_fetch(
        {read.gateway, read.request, read.view, read.previous_request_time, read.needs_leases});
    return;
  }
  // Damage to the block map may have been found while the data was fetched.
  if (!log_.is_full()) {
    read = read.make_refusal();
  }
  const auto entry = find_client(read);
  if (read.status == ReplyStatus::kRetryLater || !read.needs_leases) {
    answer(entry->second, read);
  } else {
    entry->second.fetched_reads.push_back(std::move(read));
  }
  update_client(entry);
  if (is_waiting_for_lease()) {
    count_probe("chain.read_waited_for_lease");
    on_lease_wait_();
  }
}

void Reader::answer(Client& client, const Read& read) {
  const auto* unanswered = std::ranges::find(client.unanswered_reads, read.request.request_id,
                                             &UnansweredRead::request_id);
  CATENA_CHECK(unanswered != client.unanswered_reads.end(),
               "volume={} request_id={} is answered twice", position_.volume,
               read.request.request_id);
  client.unanswered_reads.erase(unanswered);
  --unanswered_count_;
  ++context_.metrics.read_count;
  context_.metrics.read_bytes += read.payload.data.size();
  send_read_reply(context_.transport, read.gateway, read.request, read.status, read.block_count,
                  read.payload,
                  read.view && read.status == ReplyStatus::kOk ? &read.view_reply : nullptr,
                  log_.get_commit_index(), read.is_snapshot_hidden);
}

}  // namespace catena
