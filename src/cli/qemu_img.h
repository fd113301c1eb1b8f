#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/error.h"
#include "cli/progress_bar.h"

namespace catena {

struct QemuImgOutput {
  int exit_status = 0;
  std::string text;  // Standard output and standard error, without progress reports and warnings.
};

// Returns the argument with which qemu-img opens the image at the absolute `path`.
std::string get_image_name(const std::filesystem::path& path, const std::string& format);

// From now on the first SIGINT, SIGTERM or SIGHUP ends the current run of qemu-img and fails all
// later ones, so that the caller can clean up. A signal that is ignored, as by nohup, stays
// ignored.
void forward_termination_signals();
bool is_termination_requested();

// Runs qemu-img, which ends with this process. Fails only if it did not exit by itself.
Result<QemuImgOutput> capture_qemu_img(const std::vector<std::string>& arguments,
                                       ProgressBar* progress = nullptr);
// Returns the output, or its first line as the error if the exit status is not 0.
Result<std::string> run_qemu_img(const std::vector<std::string>& arguments,
                                 ProgressBar* progress = nullptr);

}  // namespace catena
