#include "chain/block_repairer.h"

#include "base/probe.h"
#include "chain/damage.h"
#include "chain/range_map.h"

namespace catena {
namespace {

constexpr Duration kFetchTimeout = 500ms;

}  // namespace

void BlockRepairer::repair(std::uint64_t block, Completion completion) {
  auto [entry, is_new] = repairs_.try_emplace(block);
  Repair& repair = entry->second;
  repair.completions.push_back(std::move(completion));
  if (!is_new) {
    return;
  }
  // Only the leader knows the retained replicas beyond this limit.
  repair.may_have_unreachable_copy =
      log_.get_activation().retained_size() >= ReplicaLog::kMaxStoredRetainedCount;
  // The last peer is asked first. A retained replica may hold the only other copy of the block, and
  // the store ignores its version if that is outdated.
  for (const proto::RetainedReplica& retained : log_.get_activation().retained()) {
    // It counts as a possible copy until a repair under a grant has asked it without a read error.
    const auto source = log_.get_repair_sources().find(NodeId{retained.server()});
    if (log_.get_damaged_blocks().contains(block) && source != log_.get_repair_sources().end() &&
        !source->second) {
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
  verify(block);
}

void BlockRepairer::read_repairing(Interval range, Store::Completion<ReadResult> completion) {
  auto handle_read = [this, range,
                      completion = std::move(completion)](Result<ReadResult> result) mutable {
    if (!result) {
      completion(make_error(ErrorCode::kUnavailable, "{}", result.error().message));
    } else if (result->damaged_blocks.empty()) {
      completion(std::move(result));
    } else {
      repair(result->damaged_blocks.front(),
             [this, range, completion = std::move(completion)](const Status& status) mutable {
               if (status) {
                 read_repairing(range, std::move(completion));
               } else {
                 completion(std::unexpected(status.error()));
               }
             });
    }
  };
  context_.store.read(log_.get_volume(), range, lifetime_.guard(std::move(handle_read)));
}

void BlockRepairer::fetch_from_next_peer(std::uint64_t block) {
  Repair& repair = repairs_.at(block);
  if (repair.remaining_peers.empty()) {
    count_probe("chain.repair_failed");
    record_damage(context_, log_, {{block, block + 1}});
    complete(block, make_error(repair.may_have_unreachable_copy ? ErrorCode::kUnavailable
                                                                : ErrorCode::kCorruption,
                               "no member supplied volume={} block={}", log_.get_volume(), block));
    return;
  }
  const NodeId peer = repair.remaining_peers.back();
  repair.remaining_peers.pop_back();
  context_.block_client.fetch(peer, make_repair_query(log_, {block, block + 1}), kFetchTimeout,
                              lifetime_.guard([this, block](Result<FetchedBlocks> fetched) {
                                if (fetched) {
                                  install(block, std::move(*fetched));
                                  return;
                                }
                                repairs_.at(block).may_have_unreachable_copy |=
                                    fetched.error().code == ErrorCode::kTimeout;
                                fetch_from_next_peer(block);
                              }));
}

void BlockRepairer::install(std::uint64_t block, FetchedBlocks fetched) {
  // A supplied block is not lost even if this disk fails to return it again, or if the peer or this
  // member has yet to commit a write.
  Repair& repair = repairs_.at(block);
  const RangeMap peer_map{fetched.batch.extents};
  IntervalSet later_versions{
      {peer_map.get_version(block) + 1, repair.lost_version.value_or(0) + 1}};
  later_versions.remove_all(fetched.covered_versions);
  repair.may_have_unreachable_copy |=
      (later_versions.empty() && peer_map.list_lost_extents().empty()) ||
      fetched.commit_index < repair.lost_version.value_or(0) ||
      log_.find_last_overlap({block, block + 1}) != nullptr;
  BlockBatch batch = make_repair_batch(block, fetched, log_.get_commit_index());
  if (batch.extents.empty() || context_.ledger.get_available_blocks(SpaceLimit::kPhysical) == 0) {
    verify(block);
    return;
  }
  // A block that has lost its location gets space like the write of a guest.
  const bool has_space = context_.ledger.get_available_blocks(SpaceLimit::kAllocation) != 0;
  context_.store.install(log_.get_volume(), std::move(batch), has_space ? 1 : 0,
                         lifetime_.guard([this, block](const Status&) { verify(block); }));
}

void BlockRepairer::verify(std::uint64_t block) {
  auto handle_map = [this, block](const Result<RangeMap>& map) {
    if (map && map->list_lost_extents().empty()) {
      count_probe("chain.block_repaired");
      ++context_.metrics.repaired_block_count;
      log_.remove_damaged_blocks({{block, block + 1}});
      complete(block, {});
      return;
    }
    Repair& repair = repairs_.at(block);
    const LogIndex version = map ? map->get_version(block) : 0;
    // A peer that was asked before may cover the versions that are left.
    if (!map || std::exchange(repair.lost_version, version).value_or(version) != version) {
      repair.may_have_unreachable_copy = true;
      log_.clear_repair_sources();
    }
    fetch_from_next_peer(block);
  };
  load_range_map(context_.store, log_.get_volume(), {block, block + 1}, lifetime_.guard(handle_map),
                 true);
}

void BlockRepairer::complete(std::uint64_t block, const Status& status) {
  auto repair = repairs_.extract(block);
  for (Completion& completion : repair.mapped().completions) {
    completion(status);
  }
}

}  // namespace catena
