#include "deploy/process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/file.h"

namespace catena {
namespace {

// Indexes into the fields of /proc/PID/stat that follow the program name; see proc(5).
constexpr std::size_t kStateField = 0;
constexpr std::size_t kThreadCountField = 17;
constexpr std::size_t kStartTimeField = 19;

std::vector<std::string> read_stat_fields(pid_t pid) {
  const std::string text = read_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  const std::size_t name_end = text.rfind(") ");
  if (name_end == std::string::npos) {
    return {};
  }
  return absl::StrSplit(text.substr(name_end + 2), ' ');
}

// Returns the content of a pid file. Its second line identifies one process of one boot, and the
// directory of the file.
std::string format_pid_record(pid_t pid, const std::string& start_time,
                              const std::filesystem::path& pid_file) {
  static const std::string boot_id = read_file("/proc/sys/kernel/random/boot_id").value_or("\n");
  struct stat directory{};
  stat(pid_file.parent_path().c_str(), &directory);
  return fmt::format("{}\n{} {} {}", pid, start_time, directory.st_ino, boot_id);
}

Result<pid_t> spawn_detached(std::vector<std::string> arguments,
                             const std::filesystem::path& log_file) {
  arguments.insert(arguments.begin(), std::filesystem::read_symlink("/proc/self/exe"));
  std::vector<char*> pointers(arguments.size() + 1, nullptr);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });

  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroyer = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_file.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, kSecretFileMode);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  pid_t pid = 0;
  if (const int error =
          posix_spawn(&pid, pointers[0], &actions, &attributes, pointers.data(), environ)) {
    return make_system_error(
        fmt::format("cannot start '{}' with log '{}'", arguments[0], log_file.string()), error);
  }
  return pid;
}

}  // namespace

Result<FileDescriptor> wait_for_directory_lock(const std::filesystem::path& directory) {
  CATENA_RETURN_IF_ERROR(create_private_directory(directory));
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_valid() || flock(lock.get(), LOCK_EX) != 0) {
    return make_file_error("lock directory", directory);
  }
  return lock;
}

Status spawn_process(const std::vector<std::string>& arguments,
                     const std::filesystem::path& log_file, const std::filesystem::path& pid_file) {
  const Result<pid_t> pid = spawn_detached(arguments, log_file);
  CATENA_RETURN_IF_ERROR(pid);
  const std::vector<std::string> fields = read_stat_fields(*pid);
  Status status =
      fields.size() > kStartTimeField
          ? write_file(pid_file, format_pid_record(*pid, fields[kStartTimeField], pid_file),
                       kPublicFileMode)
          : make_error(ErrorCode::kIo, "cannot read /proc/{}/stat", *pid);
  if (!status) {
    kill(*pid, SIGKILL);  // Nothing could stop it later.
  }
  return status;
}

std::optional<pid_t> find_process(const std::filesystem::path& pid_file) {
  const std::string record = read_file(pid_file).value_or("");
  pid_t pid = 0;
  if (!absl::SimpleAtoi(record.substr(0, record.find('\n')), &pid)) {
    return std::nullopt;
  }
  const std::vector<std::string> fields = read_stat_fields(pid);
  if (fields.size() <= kStartTimeField ||
      record != format_pid_record(pid, fields[kStartTimeField], pid_file)) {
    return std::nullopt;
  }
  if (fields[kStateField] == "X" ||
      (fields[kStateField] == "Z" && fields[kThreadCountField] == "1")) {
    waitpid(pid, nullptr, WNOHANG);  // Reaps it if this process started it.
    return std::nullopt;
  }
  return pid;
}

bool is_process_killed(pid_t pid) {
  constexpr std::string_view kLabel = "\nShdPnd:\t";  // The signals pending for the process.
  const std::string text = read_file(fmt::format("/proc/{}/status", pid)).value_or("");
  const std::size_t offset = text.find(kLabel);
  std::uint64_t signal_mask = 0;
  return offset == std::string::npos ||
         (absl::SimpleHexAtoi(text.substr(offset + kLabel.size(), 16), &signal_mask) &&
          (signal_mask & (1U << (SIGKILL - 1))) != 0);
}

}  // namespace catena
