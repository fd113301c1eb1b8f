#include "store/store_io.h"

#include "base/copy_bytes.h"
#include "base/huge_page_pool.h"
#include "base/probe.h"

namespace catena {

ByteSpan RunBuilder::add_block(Location location, ByteSpan first, ByteSpan second) {
  if (chunk_.is_unique()) {
    chunk_offset_ = 0;
  } else if (chunk_offset_ == chunk_.size()) {
    chunk_ = Buffer::allocate_aligned(HugePagePool::kSlotSize);
    chunk_offset_ = 0;
  }
  const std::span<std::byte> block = chunk_.get_bytes().subspan(chunk_offset_, kBlockSize);
  std::byte* end = copy_bytes(second, copy_bytes(first, block.data()));
  std::memset(end, 0, block.data() + kBlockSize - end);

  if (chunk_offset_ != 0 && !runs_.empty() &&
      runs_.back().location + (runs_.back().data.size() / kBlockSize) == location) {
    Buffer& data = runs_.back().data;
    data = chunk_.slice(chunk_offset_ - data.size(), data.size() + kBlockSize);
  } else {
    runs_.push_back({location, chunk_.slice(chunk_offset_, kBlockSize)});
  }
  chunk_offset_ += kBlockSize;
  ++block_count_;
  return block;
}

std::vector<BlockRun> RunBuilder::take_runs() {
  block_count_ = 0;
  return std::exchange(runs_, {});
}

void RunBuilder::release_spare_memory() {
  if (runs_.empty()) {
    chunk_ = {};
    chunk_offset_ = 0;
  }
}

template <typename Function>
Disk::Completion StoreIo::guard_completion(Function function) {
  return lifetime_.guard([this, function = std::move(function)](Status status) mutable {
    request_progress();
    function(std::move(status));
  });
}

void StoreIo::discard(std::uint64_t offset, std::uint64_t size, Disk::Completion completion) {
  disk_.discard(offset, size, guard_completion(std::move(completion)));
}

void StoreIo::finish_write(Status status, Callback& callback) {
  if (!status) {
    fail(std::move(status.error()));
  } else if (!failure_) {
    callback();
  }
}

void StoreIo::request_progress() {
  if (std::exchange(is_progress_requested_, true)) {
    return;
  }
  loop_.defer(lifetime_.guard([this] {
    is_progress_requested_ = false;
    if (progress_handler_) {
      progress_handler_();
    }
  }));
}

void StoreIo::request_progress_after_poll() {
  if (!yield_timer_.is_running()) {
    yield_timer_.start(1us, [this] { request_progress(); });
  }
}

void StoreIo::defer(Callback callback) { loop_.defer(lifetime_.guard(std::move(callback))); }

void StoreIo::start_timer(Duration delay, Callback callback) {
  loop_.start_timer(delay, lifetime_.guard(std::move(callback)));
}

void StoreIo::retry_later(int attempt, Callback callback) {
  count_probe("store.disk_request_retried");
  start_timer(get_disk_retry_delay(attempt), std::move(callback));
}

void StoreIo::read(std::uint64_t offset, Buffer destination, Disk::Completion completion) {
  auto finish = [this, generation = read_watchdog_.start_read(),
                 completion = std::move(completion)](Status status) mutable {
    read_watchdog_.finish_read(generation);
    completion(std::move(status));
  };
  disk_.read(offset, std::move(destination), guard_completion(std::move(finish)));
}

void StoreIo::write(std::uint64_t offset, Buffer source, Durability durability, Callback callback,
                    int attempt) {
  if (failure_) {
    return;
  }
  const auto function = durability == Durability::kDurable ? &Disk::write_durably : &Disk::write;
  auto finish = [=, this, callback = std::move(callback)](Status status) mutable {
    if (status || durability == Durability::kDurable || attempt == kMaxDiskAttemptCount) {
      source = {};  // The callback may reuse the memory.
      finish_write(std::move(status), callback);
      return;
    }
    retry_later(attempt, [=, this, callback = std::move(callback)]() mutable {
      write(offset, std::move(source), durability, std::move(callback), attempt + 1);
    });
  };
  (disk_.*function)(offset, std::move(source), guard_completion(std::move(finish)));
}

void StoreIo::write_runs(std::uint64_t area_offset, const std::vector<BlockRun>& runs,
                         Durability durability, Callback callback) {
  if (runs.size() == 1) {
    write(area_offset + (runs[0].location * kBlockSize), runs[0].data, durability,
          std::move(callback));
    return;
  }
  const auto pending =
      std::make_shared<std::pair<std::size_t, Callback>>(runs.size(), std::move(callback));
  for (const BlockRun& run : runs) {
    write(area_offset + (run.location * kBlockSize), run.data, durability, [pending] {
      if (--pending->first == 0) {
        pending->second();
      }
    });
  }
}

void StoreIo::flush(Callback callback) {
  if (!failure_) {
    disk_.flush(guard_completion([this, callback = std::move(callback)](Status status) mutable {
      finish_write(std::move(status), callback);
    }));
  }
}

void StoreIo::evict_cache(Callback callback) {
  disk_.evict_cache(guard_completion([this, callback = std::move(callback)](const Status&) mutable {
    defer(std::move(callback));
  }));
}

void StoreIo::fail(Error error) {
  if (!failure_) {
    failure_ = std::move(error);
    request_progress();
  }
}

}  // namespace catena
