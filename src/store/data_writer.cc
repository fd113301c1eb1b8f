#include "store/data_writer.h"

#include <algorithm>
#include <iterator>

namespace catena {
namespace {

ByteSpan find_in_runs(const std::vector<BlockRun>& runs, Location location) {
  for (const BlockRun& run : runs) {
    const std::size_t offset = Location{location - run.location} * kBlockSize;
    if (offset < run.data.size()) {
      return run.data.get_bytes().subspan(offset, kBlockSize);
    }
  }
  return {};
}

}  // namespace

void DataWriter::close_group(std::uint64_t position) {
  if (get_staged_count() == 0) {
    // The group has no data, so whatever holds for its predecessor also holds for it.
    for (std::uint64_t* follower :
         {batches_.empty() ? &written_position_ : &batches_.back().position, &flushed_position_}) {
      *follower = *follower == closed_position_ ? position : *follower;
    }
  }
  closed_position_ = position;
}

void DataWriter::write_staged_blocks(Durability durability, Callback callback) {
  const std::size_t block_count = get_staged_count();
  Batch& batch = batches_.emplace_back(staged_[0].take_runs(), closed_position_);
  std::ranges::move(staged_[1].take_runs(), std::back_inserter(batch.runs));
  io_.write_runs(area_offset_, batch.runs, durability,
                 [this, &batch, block_count, callback = std::move(callback)]() mutable {
                   unflushed_count_ += block_count;
                   batch.runs.clear();
                   for (; !batches_.empty() && batches_.front().runs.empty();
                        batches_.pop_front()) {
                     written_position_ = batches_.front().position;
                   }
                   callback();
                 });
}

void DataWriter::flush(Callback callback) {
  unflushed_count_ = 0;
  io_.flush([this, position = written_position_, callback = std::move(callback)]() mutable {
    flushed_position_ = std::max(flushed_position_, position);
    callback();
  });
}

ByteSpan DataWriter::find_unwritten_block(Location location) const {
  ByteSpan block = find_in_runs(staged_[0].get_runs(), location);
  if (block.empty()) {
    block = find_in_runs(staged_[1].get_runs(), location);
  }
  for (auto batch = batches_.begin(); block.empty() && batch != batches_.end(); ++batch) {
    block = find_in_runs(batch->runs, location);
  }
  return block;
}

}  // namespace catena
