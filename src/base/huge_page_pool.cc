#include "base/huge_page_pool.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <cerrno>
#include <cstdint>

#include "base/check.h"

namespace catena {
namespace {

constexpr std::size_t kHugePageSize = 2 * kMiB;
constexpr std::size_t kPoolSize = HugePagePool::kSlotCount * HugePagePool::kSlotSize;
constexpr std::size_t kMappingSize = kPoolSize + kHugePageSize;  // With padding for the alignment.

}  // namespace

HugePagePool& HugePagePool::get_thread_instance() {
  thread_local HugePagePool pool;
  return pool;
}

std::byte* HugePagePool::allocate_slot() {
  if (mapping_ == nullptr) {
    map_slots();
  }
  if (free_slots_.empty()) {
    return nullptr;
  }
  std::byte* slot = free_slots_.back();
  free_slots_.pop_back();
  ASAN_UNPOISON_MEMORY_REGION(slot, kSlotSize);
  return slot;
}

void HugePagePool::free_slot(std::byte* slot) {
  ASAN_POISON_MEMORY_REGION(slot, kSlotSize);
  free_slots_.push_back(slot);
}

void HugePagePool::release_memory() {
  if (free_slots_.size() == kSlotCount) {
    ASAN_UNPOISON_MEMORY_REGION(mapping_, kMappingSize);
    ::munmap(mapping_, kMappingSize);
    mapping_ = nullptr;
    free_slots_.clear();
  }
}

void HugePagePool::map_slots() {
  mapping_ = ::mmap(nullptr, kMappingSize, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  CATENA_CHECK(mapping_ != MAP_FAILED, "mmap of {} bytes failed with errno={}", kMappingSize,
               errno);
  std::byte* first_slot = static_cast<std::byte*>(mapping_) +
                          (-reinterpret_cast<std::uintptr_t>(mapping_) % kHugePageSize);
  // Where transparent huge pages are disabled, the slots consist of ordinary pages.
  ::madvise(first_slot, kPoolSize, MADV_HUGEPAGE);
  for (std::size_t index = kSlotCount; index > 0; --index) {
    free_slots_.push_back(first_slot + ((index - 1) * kSlotSize));
  }
}

}  // namespace catena
