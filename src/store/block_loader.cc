#include "store/block_loader.h"

#include <algorithm>
#include <memory>

#include "base/copy_bytes.h"
#include "base/probe.h"

namespace catena {
namespace {

// One request also reads a gap of this many unneeded blocks between two needed ones, which costs
// less than a second request (journal/design/store-ageing.md).
constexpr std::uint64_t kMaxGapBlocks = 3;
// A block that fails its checksum is read once more, in case the transfer damaged it.
constexpr int kMaxMismatchCount = 2;

std::uint32_t get_zero_checksum() {
  static const std::uint32_t checksum = compute_block_checksum(std::array<std::byte, kBlockSize>{});
  return checksum;
}

// The state of one call of load_blocks, shared by its disk requests.
class BlockLoad : public std::enable_shared_from_this<BlockLoad> {
 public:
  BlockLoad(StoreState& state, const DataReferences& blocks, LoadCallback callback)
      : state_(state),
        references_(blocks),
        result_{.blocks = {Buffer::allocate(blocks.size() * kChecksumSize),
                           Buffer::allocate_aligned(blocks.size() * kBlockSize)}},
        callback_(std::move(callback)),
        protection_(state.releases.protect_blocks()) {
    for (std::uint32_t index = 0; index < blocks.size(); ++index) {
      const Location location = blocks[index].location;
      if (location == kNoLocation) {
        std::ranges::fill(get_output(index), std::byte{0});
        references_[index] = {.checksum = get_zero_checksum()};
      } else if (const ByteSpan block = state.data.find_unwritten_block(location); !block.empty()) {
        copy_bytes(block, get_output(index).data());
      } else {
        sources_.push_back({location, index});
      }
    }
    std::ranges::sort(sources_);
  }

  void start() {
    if (sources_.empty()) {
      state_.io.defer([load = shared_from_this()] {
        load->state_.io.request_progress();  // A mutation may be waiting for the protected blocks.
        load->finish_load();
      });
    }
    start_requests(sources_);
  }

 private:
  struct Source {
    Location location;
    std::uint32_t index;  // In the result.

    auto operator<=>(const Source&) const = default;
  };
  using Sources = std::span<const Source>;

  static std::size_t count_spanned_blocks(Sources sources) {
    return sources.back().location - sources.front().location + 1;
  }

  // Returns whether the blocks have the same positions on the disk as in the result, with no gap.
  static bool is_contiguous(Sources sources) {
    return std::ranges::adjacent_find(sources, [](Source first, Source second) {
             return second.location != first.location + 1 || second.index != first.index + 1;
           }) == sources.end();
  }

  [[nodiscard]] std::span<std::byte> get_output(std::size_t index) const {
    return result_.blocks.data.get_bytes().subspan(index * kBlockSize, kBlockSize);
  }

  void start_requests(Sources sources) {
    while (!sources.empty()) {
      std::size_t count = 1;
      while (count < sources.size() &&
             sources[count].location <= sources[count - 1].location + kMaxGapBlocks + 1 &&
             count_spanned_blocks(sources.first(count + 1)) <= kMaxTransferBlockCount) {
        ++count;
      }
      start_request(sources.first(count), 1);
      sources = sources.subspan(count);
    }
  }

  void start_request(Sources sources, int attempt) {
    const std::size_t size = count_spanned_blocks(sources) * kBlockSize;
    const Buffer destination =
        is_contiguous(sources) ? result_.blocks.data.slice(sources.front().index * kBlockSize, size)
                               : allocate_temporary_buffer(size);
    ++pending_count_;
    ++result_.disk_request_count;
    state_.io.read(
        state_.superblock.geometry.get_data_offset() + (sources.front().location * kBlockSize),
        destination,
        [load = shared_from_this(), sources, destination, attempt](const Status& status) {
          load->finish_request(sources, destination, status, attempt);
        });
  }

  Buffer allocate_temporary_buffer(std::size_t size) {
    if (temporary_space_.size() < size) {
      temporary_space_ = Buffer::allocate_aligned(std::max(size, result_.blocks.data.size()));
    }
    return temporary_space_.take_prefix(size);
  }

  void finish_request(Sources sources, const Buffer& data, const Status& status, int attempt) {
    if (!status && sources.size() > 1) {
      count_probe("store.read_retried_by_block");  // An unreadable sector costs only its block.
      for (std::size_t index = 0; index < sources.size(); ++index) {
        start_request(sources.subspan(index, 1), attempt + 1);
      }
    } else {
      store_blocks(sources, data, status, attempt);
    }
    if (--pending_count_ == 0) {
      finish_load();
    }
  }

  // A damaged block keeps its stored checksum, so that no receiver accepts it.
  [[nodiscard]] std::uint32_t compute_result_checksum(std::size_t index) const {
    return references_[index].checksum_type == ChecksumType::kXxh3 ||
                   std::ranges::binary_search(result_.damaged_indexes, index)
               ? references_[index].checksum
               : compute_block_checksum(get_output(index));
  }

  void finish_load() {
    protection_.reset();
    std::ranges::sort(result_.damaged_indexes);
    std::byte* output = result_.blocks.checksums.data();
    for (std::size_t index = 0; index < references_.size(); ++index) {
      const std::uint32_t checksum = compute_result_checksum(index);
      output = copy_bytes(get_object_bytes(checksum), output);
    }
    callback_(std::move(result_));
  }

  void store_blocks(Sources sources, const Buffer& data, const Status& status, int attempt) {
    for (const Source& source : sources) {
      const ByteSpan block = data.get_bytes().subspan(
          (source.location - sources.front().location) * kBlockSize, kBlockSize);
      if (status && references_[source.index].matches(block)) {
        if (block.data() != get_output(source.index).data()) {
          copy_bytes(block, get_output(source.index).data());
        }
      } else if (attempt < (status ? kMaxMismatchCount : kMaxDiskAttemptCount)) {
        ++pending_count_;
        state_.io.retry_later(attempt, [load = shared_from_this(), &source, attempt] {
          --load->pending_count_;
          load->start_request({&source, 1}, attempt + 1);
        });
      } else {
        count_probe("store.block_damaged");
        result_.damaged_indexes.push_back(source.index);
        if (!status) {
          result_.io_status = status;
          result_.unreadable_index = source.index;
        }
      }
    }
  }

  StoreState& state_;
  DataReferences references_;
  LoadedBlocks result_;
  LoadCallback callback_;
  absl::InlinedVector<Source, 4> sources_;  // The blocks to read from the disk, by location.
  Buffer temporary_space_;
  std::size_t pending_count_ = 0;
  std::shared_ptr<void> protection_;
};

}  // namespace

void load_blocks(StoreState& state, const DataReferences& blocks, LoadCallback callback) {
  std::make_shared<BlockLoad>(state, blocks, std::move(callback))->start();
}

}  // namespace catena
