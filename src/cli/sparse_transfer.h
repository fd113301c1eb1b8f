#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "base/error.h"
#include "cli/nbd_reader.h"
#include "cli/progress_bar.h"

namespace catena {

// Copies and compares a volume in a time that is proportional to its data. qemu-img asks for the
// allocation of one extent at a time, and beside a qcow2 image of every 32 MiB, which takes a round
// trip to the chain each. `format` is "raw" or "qcow2". See journal/design/sparse-transfers.md.
class SparseTransfer {
 public:
  SparseTransfer(NbdReader reader, std::uint64_t size_bytes)
      : reader_(std::move(reader)), size_bytes_(size_bytes) {}

  // Returns whether those round trips would take qemu-img longer than the data does.
  Result<bool> is_faster_than_qemu_img(const std::string& format);
  // Replaces the content of the existing file at `path`.
  Status write_image(const std::filesystem::path& path, const std::string& format,
                     ProgressBar& progress);
  // Returns whether the image, followed by zeroes, equals the volume. `paths` are its regular file
  // and then its backing files. Returns nullopt for an image with compressed data.
  Result<std::optional<bool>> compare_image(std::span<const std::filesystem::path> paths,
                                            const std::string& format, ProgressBar& progress);

 private:
  using DataVisitor = std::function<Status(std::uint64_t offset, const std::string& data)>;

  // Both visit the allocated parts in ascending order.
  Status visit_ranges(const std::function<Status(Interval)>& visit);
  Status visit_data(const DataVisitor& visit, ProgressBar& progress);
  Status write_raw_image(const std::filesystem::path& path, ProgressBar& progress);
  Status write_qcow2_image(const std::filesystem::path& path, ProgressBar& progress);

  NbdReader reader_;
  std::uint64_t size_bytes_;
};

}  // namespace catena
