#include "cli/qemu_img.h"

#include <absl/strings/ascii.h>
#include <sys/wait.h>

#include <csignal>

#include "base/assign_or_return.h"
#include "command/command.h"

namespace catena {

Result<QemuImgOutput> capture_qemu_img(const std::vector<std::string>& arguments,
                                       ProgressBar* progress) {
  std::string command_line = "exec 2>&1 setpriv --pdeathsig KILL qemu-img";
  for (const std::string& argument : arguments) {
    command_line += " " + quote_for_shell(argument);
  }
  FILE* pipe = popen(command_line.c_str(), "r");
  if (pipe == nullptr) {
    return make_system_error("cannot run qemu-img");
  }
  // As in system(): Ctrl-C ends only qemu-img, so that the caller can clean up.
  const auto previous_handler = std::signal(SIGINT, SIG_IGN);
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
  const int status = pclose(pipe);
  std::signal(SIGINT, previous_handler);
  if (!WIFEXITED(status)) {
    return make_error(ErrorCode::kIo, "qemu-img was interrupted");
  }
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
