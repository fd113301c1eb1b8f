#include "chain/block_repairer.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/copy_bytes.h"
#include "base/probe.h"
#include "chain/damage.h"
#include "chain/range_map.h"

namespace catena {
namespace {

constexpr Duration kFetchTimeout = 500ms;
constexpr Duration kBandwidthPollInterval = 200ms;

// A retained replica counts as a possible copy until a repair under a grant has asked it, without a
// read error, for all damage that is recorded.
bool may_have_copy(const ReplicaLog& log, const proto::RetainedReplica& retained) {
  const auto source = log.get_repair_sources().find(NodeId{retained.server()});
  return source == log.get_repair_sources().end() || source->second;
}

}  // namespace

void BlockRepairer::repair(Target target, Completion completion) {
  auto [entry, is_new] = repairs_.try_emplace(target);
  Repair& repair = entry->second;
  repair.completions.push_back(std::move(completion));
  if (!is_new) {
    return;
  }
  repair.layer = log_.get_layer(target.version);
  // Only the leader knows the retained replicas beyond this limit.
  repair.may_have_unreachable_copy =
      log_.get_activation().retained_size() >= ReplicaLog::kMaxStoredRetainedCount;
  // The last peer is asked first. A retained replica may hold the only other copy of the block, and
  // the store ignores its version if that is outdated.
  for (const proto::RetainedReplica& retained : log_.get_activation().retained()) {
    if (log_.is_damage_observed(target.block) && !may_have_copy(log_, retained)) {
      continue;
    }
    repair.may_have_unreachable_copy = true;
    if (!retained.address().empty()) {
      context_.transport.set_address(NodeId{retained.server()}, retained.address());
    }
    repair.remaining_peers.push_back(NodeId{retained.server()});
  }
  for (const proto::Member& member : log_.get_activation().members()) {
    if (const NodeId peer{member.server()}; peer != context_.self) {
      repair.remaining_peers.push_back(peer);
    }
  }
  // The block may have been overwritten or repaired since the caller read it.
  verify(target);
}

void BlockRepairer::read_repairing(LogIndex view_index, Interval range,
                                   Store::Completion<ReadResult> completion) {
  if (range.begin == range.end) {
    completion(ReadResult());
    return;
  }
  auto handle_read = [this, view_index, range,
                      completion = std::move(completion)](Result<ReadResult> result) mutable {
    if (!result) {
      completion(make_error(ErrorCode::kUnavailable, "{}", result.error().message));
    } else if (result->damaged_blocks.empty()) {
      completion(std::move(result));
    } else {
      const std::uint64_t block = result->damaged_blocks.front();
      const LogIndex version = log_.get_layer(result->damaged_versions.front()).get_first_version();
      repair({block, version}, [this, view_index, range, block, completion = std::move(completion)](
                                   const Result<BlockData>& content) mutable {
        if (!content) {
          completion(std::unexpected(content.error()));
        } else if (content->data.empty()) {
          read_repairing(view_index, range, std::move(completion));
        } else {
          read_around_block(view_index, range, block, *content, std::move(completion));
        }
      });
    }
  };
  context_.store.read(log_.get_volume(), view_index, range,
                      lifetime_.guard(std::move(handle_read)));
}

void BlockRepairer::read_around_block(LogIndex view_index, Interval range, std::uint64_t block,
                                      const BlockData& content,
                                      Store::Completion<ReadResult> completion) {
  Buffer data = Buffer::allocate((range.end - range.begin) * kBlockSize);
  std::ranges::fill(data.get_bytes(), std::byte{0});
  const std::size_t offset = (block - range.begin) * kBlockSize;
  copy_bytes(content.data.get_bytes(), data.data() + offset);
  read_repairing(view_index, {range.begin, block},
                 [=, this, completion = std::move(completion)](Result<ReadResult> prefix) mutable {
                   if (!prefix) {
                     completion(std::move(prefix));
                     return;
                   }
                   std::ranges::copy(prefix->blocks.data.get_bytes(), data.data());
                   read_repairing(
                       view_index, {block + 1, range.end},
                       [data, offset, unwritten_blocks = std::move(prefix->unwritten_blocks),
                        completion = std::move(completion)](Result<ReadResult> result) mutable {
                         if (result) {
                           std::ranges::copy(result->blocks.data.get_bytes(),
                                             data.data() + offset + kBlockSize);
                           result->blocks = BlockData::compute_checksums(std::move(data));
                           for (const Interval interval : unwritten_blocks.get_intervals()) {
                             result->unwritten_blocks.add(interval);
                           }
                         }
                         completion(std::move(result));
                       });
                 });
}

void BlockRepairer::fetch_from_next_peer(Target target) {
  if (abandon_if_outdated(target)) {
    return;
  }
  Repair& repair = repairs_.at(target);
  if (repair.remaining_peers.empty()) {
    count_probe("chain.repair_failed");
    record_damage(context_, log_, target.version, {target.get_range()});
    // The block may have been known as damaged only in another layer. Its recording has then
    // cleared the repair sources, so the repeated read asks the retained replicas.
    repair.may_have_unreachable_copy |= std::ranges::any_of(
        log_.get_activation().retained(), std::bind_front(may_have_copy, std::cref(log_)));
    complete(target,
             make_error(repair.may_have_unreachable_copy ? ErrorCode::kUnavailable
                                                         : ErrorCode::kCorruption,
                        "no member supplied volume={} block={}", log_.get_volume(), target.block));
    return;
  }
  if (!context_.block_client.can_fetch_without_grant(context_.ungranted_bandwidth)) {
    count_probe("chain.repair_waited_for_bandwidth");
    record_damage(context_, log_, target.version,
                  {target.get_range()});  // A grant may repair it sooner.
    context_.loop.start_timer(Backoff(kBandwidthPollInterval, kBandwidthPollInterval)
                                  .take_delay(context_.loop.get_random()),
                              lifetime_.guard([this, target] { verify(target); }));
    return;
  }
  const NodeId peer = repair.remaining_peers.back();
  repair.remaining_peers.pop_back();
  context_.block_client.fetch(peer, make_repair_query(log_, repair.layer, target.get_range()),
                              kFetchTimeout,
                              lifetime_.guard([this, target](Result<FetchedBlocks> fetched) {
                                if (fetched) {
                                  install(target, std::move(*fetched));
                                  return;
                                }
                                repairs_.at(target).may_have_unreachable_copy |=
                                    fetched.error().code != ErrorCode::kCorruption;
                                fetch_from_next_peer(target);
                              }));
}

void BlockRepairer::install(Target target, FetchedBlocks fetched) {
  if (abandon_if_outdated(target)) {
    return;
  }
  // A supplied block is not lost even if this disk fails to return it again, or if the peer or this
  // member has yet to commit a write.
  Repair& repair = repairs_.at(target);
  const RangeMap peer_map{fetched.batch.extents};
  IntervalSet later_versions{
      {peer_map.get_version(target.block) + 1, repair.lost_version.value_or(0) + 1}};
  later_versions.remove_all(fetched.covered_versions);
  const bool is_supplied = later_versions.intersect(repair.layer.versions).empty() &&
                           peer_map.list_lost_extents().empty();
  repair.may_have_unreachable_copy |= is_supplied ||
                                      fetched.commit_index < repair.lost_version.value_or(0) ||
                                      log_.find_last_overlap(target.get_range()) != nullptr;
  BlockBatch batch = make_repair_batch(target.block, fetched, log_.get_commit_index());
  if (batch.extents.empty() || context_.ledger.get_available_blocks(SpaceLimit::kPhysical) == 0) {
    verify(target);
    return;
  }
  auto handle_status = [this, target, is_supplied, content = batch.blocks](const Status& status) {
    // The store checks the allocation only for data that would replace what it has.
    if (is_supplied && !status && status.error().code == ErrorCode::kNoSpace) {
      count_probe("chain.block_served_without_repair");
      record_damage(context_, log_, target.version, {target.get_range()});
      complete(target, content);
    } else {
      verify(target);
    }
  };
  context_.store.install(log_.get_volume(), std::move(batch),
                         context_.ledger.get_available_blocks(SpaceLimit::kRecovery),
                         lifetime_.guard(std::move(handle_status)));
}

void BlockRepairer::verify(Target target) {
  auto handle_map = [this, target](const Result<RangeMap>& map) {
    if (abandon_if_outdated(target)) {
      return;
    }
    if (map && map->list_lost_extents().empty()) {
      count_probe("chain.block_repaired");
      ++context_.metrics.repaired_block_count;
      log_.remove_damaged_blocks(target.version, {target.get_range()});
      complete(target, BlockData());
      return;
    }
    Repair& repair = repairs_.at(target);
    const LogIndex version = map ? map->get_version(target.block) : LogIndex{0};
    // A peer that was asked before may cover the versions that are left.
    if (!map || std::exchange(repair.lost_version, version).value_or(version) != version) {
      repair.may_have_unreachable_copy = true;
      log_.clear_repair_sources();
    }
    fetch_from_next_peer(target);
  };
  load_range_map(context_.store, log_.get_volume(), target.get_range(), lifetime_.guard(handle_map),
                 true, repairs_.at(target).layer);
}

bool BlockRepairer::abandon_if_outdated(Target target) {
  if (repairs_.at(target).layer.layout_index == log_.get_layout().index) {
    return false;
  }
  count_probe("chain.repair_restarted_for_layout");
  complete(target, BlockData());
  return true;
}

void BlockRepairer::complete(Target target, const Result<BlockData>& result) {
  auto repair = repairs_.extract(target);
  for (Completion& completion : repair.mapped().completions) {
    completion(result);
  }
}

}  // namespace catena
