#include "sim/cluster/snapshot_reader.h"

#include "base/probe.h"
#include "sim/checks/violation.h"

namespace catena::sim {
namespace {

constexpr Duration kReconnectDelay = 100ms;

}  // namespace

SnapshotReader::SnapshotReader(Cluster& cluster, NodeId gateway, const GuestVolume& volume,
                               std::uint64_t id, std::uint64_t since_id)
    : cluster_(cluster),
      random_(cluster.get_world().get_random()),
      gateway_(cluster.get_node(gateway)),
      volume_(volume),
      model_(cluster.get_monitor().get_model(volume.id)),
      id_(id),
      since_id_(since_id),
      snapshot_(model_.get_snapshots().at(id)),
      block_count_(volume.checker.get_sector_count() * kSectorSize / kBlockSize) {}

void SnapshotReader::connect() {
  if (is_finished_ || !gateway_.process) {
    return;
  }
  gateway_.process->get_loop().start_timer(
      random_.draw_duration(0ns, kReconnectDelay), connection_lifetime_.guard([this] {
        gateway_.gateway->find_volume(
            fmt::format("{}@{}", volume_.name, snapshot_.name), {},
            connection_lifetime_.guard([this](const auto& spec) { handle_lookup(spec); }));
      }));
}

void SnapshotReader::disconnect() {
  connection_lifetime_.reset();
  attachment_.reset();
}

void SnapshotReader::handle_lookup(const Result<proto::VolumeSpec>& spec) {
  if (spec && spec->id() == id_) {
    attachment_ = gateway_.gateway->attach_volume(id_, {});
    read_blocks(0);
  } else if (may_be_deleted(id_)) {
    finish();
  } else {
    require(!spec, "identity: snapshot id={} of {} leads to id={}", id_, volume_.name,
            spec ? spec->id() : 0);
    connect();
  }
}

void SnapshotReader::read_blocks(std::uint64_t first_block) {
  if (first_block == block_count_) {
    query_allocation(0);
    return;
  }
  const Interval blocks{
      first_block, std::min(block_count_, first_block + random_.draw_choice({1U, 7U, 30U, 100U}))};
  attachment_->read(blocks.begin * kBlockSize, (blocks.end - blocks.begin) * kBlockSize,
                    [this, blocks](const IoResult& result) {
                      const std::optional<DamageMonitor>& damage =
                          cluster_.get_monitor().damage_monitor;
                      if (result.status == IoStatus::kDamaged && damage &&
                          damage->find_lost_blocks(volume_.id, snapshot_.index, snapshot_.blocks)
                              .overlaps(blocks)) {
                        count_probe("sim.lost_snapshot_block_read");
                        read_blocks(blocks.end);
                      } else if (check_status(result.status)) {
                        check_content(blocks, result);
                        read_blocks(blocks.end);
                      }
                    });
}

void SnapshotReader::check_content(Interval blocks, const IoResult& result) const {
  std::string data;
  for (const Buffer& buffer : result.data) {
    data += to_string_view(buffer.get_bytes());
  }
  require(data.size() == (blocks.end - blocks.begin) * kBlockSize,
          "snapshot: a read of {}@{} returned byte_count={}", volume_.name, snapshot_.name,
          data.size());
  for (std::uint64_t block = blocks.begin; block < blocks.end && model_.is_exact; ++block) {
    const auto entry = snapshot_.blocks.find(block);
    const LogModel::Block expected =
        entry == snapshot_.blocks.end() ? LogModel::Block() : entry->second;
    require(summarize_block(to_bytes(data).subspan((block - blocks.begin) * kBlockSize)) ==
                expected.content,
            "snapshot: block={} of {}@{} at index={} differs from version={}", block, volume_.name,
            snapshot_.name, snapshot_.index, expected.version);
    count_probe("sim.snapshot_block_checked");
  }
}

void SnapshotReader::query_allocation(std::uint64_t first_block) {
  if (first_block == block_count_) {
    query_changes(0);
    return;
  }
  attachment_->query_allocation(first_block * kBlockSize, (block_count_ - first_block) * kBlockSize,
                                random_.draw_choice({0U, 3U}),
                                [this, first_block](const IoResult& result) {
                                  IntervalSet blocks;
                                  for (const auto& [number, block] : snapshot_.blocks) {
                                    blocks.add({number, number + 1});
                                  }
                                  if (check_status(result.status)) {
                                    query_allocation(check_ranges(first_block, result, blocks));
                                  }
                                });
}

void SnapshotReader::query_changes(std::uint64_t first_block) {
  if (first_block == block_count_ || since_id_ == 0 || !model_.is_exact) {
    count_probe("sim.snapshot_read");
    finish();
    return;
  }
  attachment_->query_changes(
      since_id_, first_block * kBlockSize, (block_count_ - first_block) * kBlockSize,
      random_.draw_choice({0U, 3U}), [this, first_block](const IoResult& result) {
        if (check_status(result.status, since_id_)) {
          count_probe("sim.snapshot_changes_checked");
          query_changes(check_ranges(first_block, result, model_.find_changes(since_id_, id_)));
        }
      });
}

std::uint64_t SnapshotReader::check_ranges(std::uint64_t first_block, const IoResult& result,
                                           const IntervalSet& expected_blocks) const {
  const std::uint64_t end_block = first_block + (result.examined_length / kBlockSize);
  IntervalSet blocks;
  for (const Interval range : result.allocated) {
    blocks.add({range.begin / kBlockSize, count_blocks(range.end)});
  }
  // The blocks of a damaged map page count as written until they are repaired.
  const bool may_have_lost_blocks =
      cluster_.allows_lost_ranges ||
      std::ranges::any_of(cluster_.list_nodes(Role::kStorage),
                          [this](NodeId id) { return cluster_.get_node(id).may_be_damaged; });
  const IntervalSet expected = expected_blocks.intersect({{first_block, end_block}});
  require(end_block > first_block &&
              (!model_.is_exact ||
               (may_have_lost_blocks ? blocks.intersect(expected) : blocks) == expected),
          "snapshot: {}@{} lists block_count={} from block={} to {}, expected {}", volume_.name,
          snapshot_.name, blocks.count_values(), first_block, end_block, expected.count_values());
  return end_block;
}

bool SnapshotReader::check_status(IoStatus status, std::uint64_t since_id) {
  if (status == IoStatus::kOk) {
    return true;
  }
  require(status == IoStatus::kDeleted &&
              (may_be_deleted(id_) || (since_id != 0 && may_be_deleted(since_id))),
          "availability: a read of {}@{} on {} failed with status={}", volume_.name, snapshot_.name,
          gateway_.id, std::to_underlying(status));
  count_probe("sim.snapshot_deleted_during_read");
  finish();
  return false;
}

bool SnapshotReader::may_be_deleted(std::uint64_t id) const {
  const LogModel::Snapshot& snapshot = model_.get_snapshots().at(id);
  return snapshot.is_deleted || snapshot.is_hidden ||
         volume_.expected_errors.contains(IoStatus::kDeleted);
}

void SnapshotReader::finish() {
  is_finished_ = true;
  disconnect();
}

}  // namespace catena::sim
