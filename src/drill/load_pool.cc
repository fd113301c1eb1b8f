#include "drill/load_pool.h"

#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/assign_or_return.h"
#include "bench/load_generator.h"
#include "bench/serialization.h"
#include "drill/faults.h"
#include "drill/interruption.h"

namespace catena::drill {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxChildVolumeCount = 15'000;
constexpr double kRatePerThread = 10'000;

Status send_message(int socket, const json& message) {
  std::vector<std::uint8_t> bytes(sizeof(std::uint64_t));
  json::to_cbor(message, bytes);
  const std::uint64_t size = bytes.size() - sizeof(size);
  std::memcpy(bytes.data(), &size, sizeof(size));
  if (send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL) != std::ssize(bytes)) {
    return make_system_error("send to a load generator process");
  }
  return {};
}

Result<json> receive_message(int socket) {
  std::uint64_t size = 0;
  std::vector<std::uint8_t> bytes;
  if (recv(socket, &size, sizeof(size), MSG_WAITALL) == sizeof(size)) {
    bytes.resize(size);
    if (recv(socket, bytes.data(), size, MSG_WAITALL) == std::ssize(bytes)) {
      return json::from_cbor(bytes);
    }
  }
  CATENA_RETURN_IF_ERROR(check_interruption());
  return make_error(ErrorCode::kIo, "a load generator process has ended");
}

template <typename Value>
std::vector<Value> select_share(const std::vector<Value>& values, std::size_t index,
                                std::size_t count) {
  std::vector<Value> share;
  for (; index < values.size(); index += count) {
    share.push_back(values[index]);
  }
  return share;
}

json execute_request(bench::LoadGenerator& generator, const bench::Workload& workload,
                     const json& request) {
  const std::string operation = request.at("operation");
  if (operation == "start") {
    const Status status = generator.start_load(workload, request.at("origin").get<TimePoint>());
    return status ? json() : json{{"error", status.error().message}};
  }
  if (operation == "stop") {
    return generator.stop_load();
  }
  if (operation == "prefill" || operation == "read_back") {
    return bench::Report{.failures =
                             operation == "prefill" ? generator.prefill() : generator.read_back()};
  }
  if (operation == "set_labels") {
    generator.set_labels(request.at("labels"));
  }
  return nullptr;
}

[[noreturn]] void run_child(int socket, const bench::LoadGeneratorOptions& options,
                            const bench::Workload& workload) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (setsid() >= 0) {
    raise_cpu_share(getpid());
  }
  const auto generator = bench::LoadGenerator::connect(options);
  for (Result<json> request; (request = receive_message(socket));) {
    if (!send_message(socket, generator ? execute_request(**generator, workload, *request)
                                        : json{{"error", generator.error().message}})) {
      break;
    }
  }
  _exit(0);
}

}  // namespace

Result<std::unique_ptr<LoadPool>> LoadPool::create(const std::vector<bench::VolumeTarget>& volumes,
                                                   std::uint64_t working_set_size,
                                                   const bench::Workload& workload) {
  std::unique_ptr<LoadPool> pool(new LoadPool());
  const std::size_t child_count = 1 + ((volumes.size() - 1) / kMaxChildVolumeCount);
  bench::Workload child_workload = workload;
  child_workload.rate /= static_cast<double>(child_count);
  for (std::size_t index = 0; index < child_count; ++index) {
    std::array<int, 2> sockets{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
      return make_system_error("socketpair");
    }
    FileDescriptor parent_socket(sockets[0]);
    const FileDescriptor child_socket(sockets[1]);
    const pid_t pid = fork();
    if (pid < 0) {
      return make_system_error("fork");
    }
    if (pid == 0) {
      run_child(
          child_socket.get(),
          {.volumes = select_share(volumes, index, child_count),
           .working_set_size = working_set_size,
           .thread_count = 2 + static_cast<std::uint32_t>(child_workload.rate / kRatePerThread)},
          child_workload);
    }
    pool->children_.push_back({pid, std::move(parent_socket)});
  }
  CATENA_RETURN_IF_ERROR(pool->call_children("connect"));
  return pool;
}

LoadPool::~LoadPool() {
  for (const Child& child : children_) {
    kill(child.pid, SIGKILL);
    waitpid(child.pid, nullptr, 0);
  }
}

Result<std::vector<json>> LoadPool::call_children(
    const std::function<json(std::size_t)>& make_request) {
  for (std::size_t index = 0; index < children_.size(); ++index) {
    CATENA_RETURN_IF_ERROR(send_message(children_[index].socket.get(), make_request(index)));
  }
  std::vector<json> replies;
  for (const Child& child : children_) {
    CATENA_ASSIGN_OR_RETURN(json reply, receive_message(child.socket.get()));
    if (reply.contains("error")) {
      return make_error(ErrorCode::kIo, "load generator: {}", reply["error"].get<std::string>());
    }
    replies.push_back(std::move(reply));
  }
  return replies;
}

Result<std::vector<json>> LoadPool::call_children(const char* operation) {
  return call_children([&](std::size_t) { return json{{"operation", operation}}; });
}

Result<bench::Report> LoadPool::collect_reports(const char* operation) {
  CATENA_ASSIGN_OR_RETURN(const std::vector<json> replies, call_children(operation));
  bench::Report report;
  for (const json& reply : replies) {
    report.merge(reply.get<bench::Report>());
  }
  return report;
}

Result<bench::Report> LoadPool::prefill() { return collect_reports("prefill"); }
Result<bench::Report> LoadPool::stop_load() { return collect_reports("stop"); }
Result<bench::Report> LoadPool::read_back() { return collect_reports("read_back"); }

Status LoadPool::start_load(TimePoint origin) {
  CATENA_RETURN_IF_ERROR(
      call_children([&](std::size_t) { return json{{"operation", "start"}, {"origin", origin}}; }));
  return {};
}

Status LoadPool::set_labels(const std::vector<bench::VolumeLabel>& labels) {
  CATENA_RETURN_IF_ERROR(call_children([&](std::size_t index) {
    return json{{"operation", "set_labels"},
                {"labels", select_share(labels, index, children_.size())}};
  }));
  return {};
}

}  // namespace catena::drill
