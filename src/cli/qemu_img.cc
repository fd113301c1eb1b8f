#include "cli/qemu_img.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/assign_or_return.h"
#include "command/command.h"

namespace catena {

namespace {

std::atomic<bool> is_interrupted = false;
std::atomic<pid_t> child_pid = 0;

void kill_child() {
  if (const pid_t pid = child_pid; pid != 0) {
    kill(pid, SIGKILL);
  }
}

void handle_termination_signal(int /*signal_number*/) {
  is_interrupted = true;
  kill_child();
}

// A warning would otherwise count as JSON or as the cause of a failure.
void erase_warnings(std::string& output) {
  // This follows the warning about a qcow2 image's outdated bitmaps, without a newline.
  constexpr std::string_view kLeakHint =
      "Some clusters may be leaked, run 'qemu-img check -r' on the image file to fix.";
  for (std::size_t begin = 0;
       (begin = output.find("qemu-img: warning: ", begin)) != std::string::npos;) {
    // A progress report leaves spaces at the start of its line.
    const std::size_t previous = std::string_view(output).substr(0, begin).find_last_not_of(' ');
    if (previous != std::string::npos && output[previous] != '\n') {
      ++begin;  // It is part of a file name.
      continue;
    }
    output.erase(begin, std::min(output.find('\n', begin), output.size()) + 1 - begin);
    if (std::string_view(output).substr(begin).starts_with(kLeakHint)) {
      output.erase(begin, kLeakHint.size());
    }
  }
}

// JSON holds only UTF-8. Another `path` is named by a descriptor that stays open for qemu-img.
std::string get_utf8_path(const std::filesystem::path& path) {
  const std::string replaced =
      nlohmann::json(path).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  const std::string name = nlohmann::json::parse(replaced);
  const int descriptor = name == path.string() ? -1 : open(path.c_str(), O_PATH);
  return descriptor < 0 ? name : fmt::format("/proc/self/fd/{}", descriptor);
}

}  // namespace

std::string get_image_name(const std::filesystem::path& path, const std::string& format) {
  if (format != "vpc") {
    return path;
  }
  // By default the size of most VHDs follows from their geometry, which is rounded down.
  const nlohmann::json options = {{"force_size_calc", "current_size"},
                                  {"file",
                                   {{"driver", is_block_file(path) ? "host_device" : "file"},
                                    {"filename", get_utf8_path(path)}}}};
  return "json:" + options.dump();
}

void forward_termination_signals() {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action{};
    if (sigaction(signal_number, nullptr, &action) == 0 && action.sa_handler != SIG_IGN) {
      action.sa_handler = handle_termination_signal;
      // A second Ctrl-C ends the command. timeout(1) always sends its signal twice.
      action.sa_flags =
          signal_number == SIGINT ? static_cast<int>(SA_RESTART | SA_RESETHAND) : SA_RESTART;
      sigaction(signal_number, &action, nullptr);
    }
  }
}

bool is_termination_requested() { return is_interrupted; }

Result<QemuImgOutput> capture_qemu_img(const std::vector<std::string>& arguments,
                                       ProgressBar* progress) {
  std::string command_line = "echo $$; exec 2>&1 setpriv --pdeathsig KILL qemu-img";
  for (const std::string& argument : arguments) {
    command_line += " " + quote_for_shell(argument);
  }
  FILE* pipe = popen(command_line.c_str(), "r");
  if (pipe == nullptr) {
    return make_system_error("cannot run qemu-img");
  }
  if (pid_t pid = 0; std::fscanf(pipe, "%d", &pid) == 1) {
    child_pid = pid;
  }
  if (is_interrupted) {
    kill_child();
  }
  std::string output;
  for (int character = 0; (character = std::fgetc(pipe)) != EOF;) {
    output += static_cast<char>(character);
    if (constexpr std::string_view kSuffix = "/100%)\r"; output.ends_with(kSuffix)) {
      const std::size_t offset = output.rfind('(');
      if (progress != nullptr && offset != std::string::npos) {
        progress->set_fraction(std::strtod(&output[offset + 1], nullptr) / 100);
        output.erase(offset);
      }
    }
  }
  child_pid = 0;
  const int status = pclose(pipe);
  if (is_interrupted || !WIFEXITED(status)) {
    return make_error(ErrorCode::kIo, "qemu-img was interrupted");
  }
  erase_warnings(output);
  absl::StripAsciiWhitespace(&output);
  return QemuImgOutput{WEXITSTATUS(status), std::move(output)};
}

Result<std::string> run_qemu_img(const std::vector<std::string>& arguments, ProgressBar* progress) {
  CATENA_ASSIGN_OR_RETURN(QemuImgOutput output, capture_qemu_img(arguments, progress));
  if (output.exit_status != 0) {
    return make_error(ErrorCode::kIo, "{}", output.text.substr(0, output.text.find('\n')));
  }
  return std::move(output.text);
}

}  // namespace catena
