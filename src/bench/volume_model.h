#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/block.h"
#include "base/error.h"
#include "base/interval_set.h"
#include "bench/data_pattern.h"

namespace catena::bench {

enum class AccessKind : std::uint8_t { kRead, kWrite, kTrim };

// A request as the model sees it. The caller sets the first three members.
struct Access {
  struct AllowedVersion {
    std::uint64_t block;
    Version version;
    std::uint8_t sector_mask;
  };

  AccessKind kind = AccessKind::kRead;
  std::uint64_t offset = 0;  // A multiple of kSectorSize, like the length.
  std::uint32_t length = 0;

  Version version = 0;  // For a read, the newest version when it began.
  std::uint64_t begin_tick = 0;
  std::vector<AllowedVersion> allowed_versions;  // For a read; ordered by block.
};

// What a volume may hold, in a form that lets a later process continue the verification.
struct VolumeState {
  static constexpr std::size_t kBlocksPerPage = 64;
  using Page = std::array<Version, kBlocksPerPage>;
  // One of several versions that a block may hold.
  struct Candidate {
    std::uint64_t block = 0;
    Version version = 0;
    std::uint8_t sector_mask = 0;
    bool is_pending = false;  // Its write got no reply, and may still take effect.
  };

  std::uint32_t run_id = 0;
  Version newest_version = 0;
  std::vector<std::pair<std::uint64_t, Page>> pages;
  std::vector<Candidate> candidates;
};

// Tracks which values each sector of a volume may hold under linearizability, given the order in
// which requests began and finished, and checks reads against them. Trimmed sectors read as zero.
//
// A version stops being a candidate when a write that began after its completion finishes, or when
// a read that began after its completion returns another value. A read that returns a version also
// completes it.
class VolumeModel {
 public:
  explicit VolumeModel(const DataPattern& pattern) : pattern_(pattern) {}
  // Continues from a result of get_state. `pattern` must have the run id of `state`.
  VolumeModel(const DataPattern& pattern, const VolumeState& state);

  // Call before sending `access`, and again before each resend, writes before reads. A resent write
  // may take effect a second time.
  void begin_access(Access& access);
  // Call for an acknowledged write or trim.
  void finish_write(const Access& access);
  // Fails if a sector of `data` holds a value that the read must not return.
  Status finish_read(const Access& access, ByteSpan data);
  // Call for an error reply, after which a write may or may not have taken effect.
  void finish_access(const Access& access);

  // Returns the first run of written or trimmed blocks at or after `block`, or a prefix of it.
  [[nodiscard]] std::optional<Interval> find_modified_blocks(std::uint64_t block) const;
  [[nodiscard]] VolumeState get_state() const;

 private:
  static constexpr std::size_t kSectorsPerBlock = kBlockSize / kSectorSize;
  static constexpr std::size_t kBlocksPerPage = VolumeState::kBlocksPerPage;

  struct Candidate {
    std::uint64_t completion_tick;
    Version version;
    std::uint8_t sector_mask;
  };
  // A block that has a request in flight or more than one candidate.
  struct ActiveBlock {
    void complete_version(Version version, std::uint8_t sector_mask, std::uint64_t tick);
    void remove_empty_candidates();

    absl::InlinedVector<Candidate, 3> candidates;
    std::array<std::uint64_t, kSectorsPerBlock> trim_ticks{};  // When the last trim began.
    std::uint32_t request_count = 0;
  };
  using Page = VolumeState::Page;

  ActiveBlock& get_active_block(std::uint64_t block);
  void release_block(std::uint64_t block, ActiveBlock& active);
  void set_version(std::uint64_t block, Version version);
  Status check_block(const Access& access, ByteSpan data, std::uint64_t block, ActiveBlock& active);
  Status check_sectors(const Access& access, std::uint64_t block, ActiveBlock& active,
                       SectorContent content, std::uint8_t sector_mask);

  DataPattern pattern_;
  std::uint64_t tick_ = 0;  // Orders the beginnings and ends of requests.
  Version newest_version_ = 0;
  // The only candidate of each inactive block. Nonzero for every modified block.
  absl::btree_map<std::uint64_t, std::unique_ptr<Page>> pages_;
  absl::flat_hash_map<std::uint64_t, ActiveBlock> active_blocks_;
};

}  // namespace catena::bench
