#pragma once

#include <string>
#include <vector>

#include "base/error.h"
#include "cli/progress_bar.h"

namespace catena {

struct QemuImgOutput {
  int exit_status = 0;
  std::string text;  // Standard output and standard error, without progress reports.
};

// Runs qemu-img, which ends with this process. Fails only if it did not exit by itself.
Result<QemuImgOutput> capture_qemu_img(const std::vector<std::string>& arguments,
                                       ProgressBar* progress = nullptr);
// Returns the output, or its first line as the error if the exit status is not 0.
Result<std::string> run_qemu_img(const std::vector<std::string>& arguments,
                                 ProgressBar* progress = nullptr);

}  // namespace catena
