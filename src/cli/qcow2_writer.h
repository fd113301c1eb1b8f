#pragma once

#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/error.h"
#include "base/interval_set.h"

namespace catena {

// Writes a qcow2 overlay in one pass. What it is not given reads from the backing file. Ranges are
// aligned to get_cluster_size() and ascend.
class Qcow2Writer {
 public:
  // A standalone image has no backing file, and QEMU's default cluster size.
  enum class Kind : std::uint8_t { kOverlay, kStandalone };

  // `path` must exist.
  Qcow2Writer(const std::filesystem::path& path, std::uint64_t size_bytes,
              Kind kind = Kind::kOverlay);

  [[nodiscard]] std::uint64_t get_cluster_size() const { return std::uint64_t{1} << cluster_bits_; }
  Status add_data(std::uint64_t offset, ByteSpan data);
  void add_zeroes(Interval range);
  // The image has no backing file yet.
  Status finish();

 private:
  void set_entry(std::uint64_t offset, std::uint64_t entry);
  void flush_table();
  // Both pad to whole clusters, and return the offset in the file.
  std::uint64_t append_bytes(ByteSpan bytes);
  std::uint64_t append_table(const std::vector<std::uint64_t>& entries);
  // Returns the bytes of the reference count table.
  Interval append_reference_counts();
  Status check_file() const;

  std::filesystem::path path_;
  std::ofstream file_;
  std::uint64_t size_bytes_;
  Kind kind_;
  std::uint32_t cluster_bits_;
  std::uint64_t file_size_ = 0;
  std::vector<std::uint64_t> l1_table_;
  std::vector<std::uint64_t> l2_table_;  // Empty, or that of l1_index_.
  std::uint64_t l1_index_ = 0;
};

}  // namespace catena
