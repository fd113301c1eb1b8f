#include "store/testing/memory_disk.h"

#include <algorithm>
#include <ranges>

#include "base/copy_bytes.h"

namespace catena {
namespace {

Buffer copy_block(const Buffer& block) {
  if (!block.empty()) {
    return Buffer::copy_from(block.get_bytes());
  }
  Buffer zeroes = Buffer::allocate(kBlockSize);
  std::ranges::fill(zeroes.get_bytes(), std::byte{0});
  return zeroes;
}

}  // namespace

void DiskImage::read(std::uint64_t offset, std::span<std::byte> destination) const {
  std::ranges::fill(destination, std::byte{0});
  const auto end = blocks_.lower_bound((offset + destination.size()) / kBlockSize);
  for (auto block = blocks_.lower_bound(offset / kBlockSize); block != end; ++block) {
    copy_bytes(block->second.get_bytes(),
               destination.data() + ((block->first * kBlockSize) - offset));
  }
}

void DiskImage::write(std::uint64_t offset, ByteSpan source) {
  for (std::size_t done = 0; done < source.size(); done += kBlockSize) {
    const std::uint64_t block = (offset + done) / kBlockSize;
    const Buffer content = Buffer::copy_from(source.subspan(done, kBlockSize));
    unflushed_.push_back({block, content, std::exchange(blocks_[block], content)});
  }
}

void DiskImage::persist(Interval writes) {
  for (std::uint64_t index = std::max(writes.begin, flushed_count_); index < writes.end; ++index) {
    unflushed_[index - flushed_count_].is_durable = true;
  }
  while (!unflushed_.empty() && unflushed_.front().is_durable) {
    flush(flushed_count_ + 1);
  }
}

void DiskImage::flush(std::uint64_t write_count) {
  for (; flushed_count_ < write_count && !unflushed_.empty(); ++flushed_count_) {
    unflushed_.pop_front();
  }
}

void DiskImage::lose_power(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  for (const BlockWrite& write : std::views::reverse(unflushed_)) {
    blocks_[write.block] = write.previous_content;
  }
  const std::uint64_t loss_quarters = random() % 5;
  for (const BlockWrite& write : unflushed_) {
    const bool is_affected = !write.is_durable && random() % 4 < loss_quarters;
    const std::uint64_t torn_mask = random() % 2 == 0 ? 0 : random();
    const std::uint64_t sector_mask = is_affected ? torn_mask : ~std::uint64_t{0};
    const Buffer content = copy_block(blocks_[write.block]);
    for (std::size_t sector = 0; sector < kBlockSize / kSectorSize; ++sector) {
      if (((sector_mask >> sector) & 1U) != 0) {
        std::copy_n(write.content.data() + (sector * kSectorSize), kSectorSize,
                    content.data() + (sector * kSectorSize));
      }
    }
    blocks_[write.block] = content;
  }
  flush(get_write_count());
}

void DiskImage::flip_bit(std::uint64_t offset, unsigned bit) {
  Buffer& block = blocks_[offset / kBlockSize];
  block = copy_block(block);
  block.data()[offset % kBlockSize] ^= std::byte{1} << bit;
}

std::vector<std::uint64_t> DiskImage::list_written_offsets(Interval offsets) const {
  std::vector<std::uint64_t> written_offsets;
  for (auto block = blocks_.lower_bound(count_blocks(offsets.begin));
       block != blocks_.end() && block->first * kBlockSize < offsets.end; ++block) {
    written_offsets.push_back(block->first * kBlockSize);
  }
  return written_offsets;
}

std::uint64_t DiskImage::flip_random_bit(std::uint64_t seed) {
  if (blocks_.empty()) {
    return 0;
  }
  std::mt19937_64 random(seed);
  const auto block =
      std::next(blocks_.begin(), static_cast<std::ptrdiff_t>(random() % blocks_.size()));
  const std::uint64_t offset = (block->first * kBlockSize) + (random() % kBlockSize);
  flip_bit(offset, random() % 8);
  return offset;
}

void MemoryDisk::read(std::uint64_t offset, Buffer destination, Completion completion) {
  check_request(offset, destination);
  ++counters_.read_count;
  if (faults_.ignores_reads) {
    ignored_reads_.push_back(std::move(completion));
    return;
  }
  const bool is_unreadable =
      faults_.unreadable_offsets.overlaps({offset, offset + destination.size()});
  run_request(
      is_unreadable ? 1 : faults_.read_error_probability,
      [this, offset, destination = std::move(destination)] {
        image_.read(offset, destination.get_bytes());
      },
      std::move(completion));
}

void MemoryDisk::write(std::uint64_t offset, Buffer source, Completion completion) {
  start_write(offset, std::move(source), false, std::move(completion));
}

void MemoryDisk::write_durably(std::uint64_t offset, Buffer source, Completion completion) {
  start_write(offset, std::move(source), !faults_.ignores_flush, std::move(completion));
}

void MemoryDisk::start_write(std::uint64_t offset, Buffer source, bool is_durable,
                             Completion completion) {
  check_request(offset, source);
  ++counters_.write_count;
  // A durable write is volatile until it completes.
  const auto writes = std::make_shared<Interval>();
  run_request(
      faults_.write_error_probability,
      [this, offset, writes, source = std::move(source)] {
        writes->begin = image_.get_write_count();
        image_.write(offset, source.get_bytes());
        writes->end = image_.get_write_count();
      },
      [this, writes, is_durable, completion = std::move(completion)](Status status) mutable {
        if (is_durable) {
          image_.persist(*writes);
        }
        completion(std::move(status));
      });
}

void MemoryDisk::flush(Completion completion) {
  ++counters_.flush_count;
  const std::uint64_t write_count = faults_.ignores_flush ? 0 : image_.get_write_count();
  run_request(
      faults_.write_error_probability, [this, write_count] { image_.flush(write_count); },
      std::move(completion));
}

// Like a write of zeroes, a power loss may undo any part of it.
void MemoryDisk::discard(std::uint64_t offset, std::uint64_t size, Completion completion) {
  counters_.discarded_bytes += size;
  loop_.start_timer(
      faults_.discard_latency,
      lifetime_.guard([this, offset, size, completion = std::move(completion)]() mutable {
        static constexpr std::array<std::byte, kBlockSize> kZeroes{};
        for (const std::uint64_t written : image_.list_written_offsets({offset, offset + size})) {
          image_.write(written, kZeroes);
        }
        completion({});
      }));
}

void MemoryDisk::check_request(std::uint64_t offset, const Buffer& buffer) const {
  const auto address = reinterpret_cast<std::uintptr_t>(buffer.data());
  CATENA_CHECK((offset | buffer.size() | address) % kBlockSize == 0 && !buffer.empty() &&
                   offset + buffer.size() <= get_size(),
               "offset={} size={} address={:#x} disk_size={}", offset, buffer.size(), address,
               get_size());
}

void MemoryDisk::run_request(double error_probability, Callback effect, Completion completion) {
  const bool fails = std::bernoulli_distribution(error_probability)(random_);
  const bool stalls = faults_.stall_probability > 0 &&
                      std::bernoulli_distribution(faults_.stall_probability)(random_);
  const auto latency =
      (stalls ? 100 : 1) * std::uniform_int_distribution(faults_.min_latency.count(),
                                                         faults_.max_latency.count())(random_);
  const auto effect_delay = std::uniform_int_distribution<Duration::rep>(0, latency)(random_);
  Callback complete = lifetime_.guard([fails, completion = std::move(completion)]() mutable {
    completion(fails ? Status(make_error(ErrorCode::kIo, "injected disk error")) : Status());
  });
  loop_.start_timer(
      Duration(effect_delay),
      lifetime_.guard([this, fails, remaining = Duration(latency - effect_delay),
                       effect = std::move(effect), complete = std::move(complete)]() mutable {
        if (!fails) {
          effect();
        }
        loop_.start_timer(remaining, std::move(complete));
      }));
}

}  // namespace catena
