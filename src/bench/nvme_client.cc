#include "bench/nvme_client.h"

#include <algorithm>

#include "base/assign_or_return.h"

namespace catena::bench {
namespace {

using nvme::Command;
using nvme::Completion;

constexpr std::string_view kHostNqn = "nqn.2026-01.internal.catena:bench";
// With entries of 64 and 16 bytes.
constexpr std::uint32_t kEnabledConfiguration = nvme::kConfigurationEnable | 6U << 16U | 4U << 20U;

Command make_fabrics_command(nvme::FabricsType type) {
  return {.opcode = std::to_underlying(nvme::AdminOpcode::kFabrics),
          .namespace_id = std::to_underlying(type)};
}

Command make_configuration_command(std::uint32_t value) {
  Command command = make_fabrics_command(nvme::FabricsType::kSetProperty);
  command.dword11 = std::to_underlying(nvme::Property::kConfiguration);
  command.dword12 = value;
  return command;
}

NvmeQueue::Request make_io_request(const Access& access, const Buffer& payload) {
  const std::uint64_t first_sector = access.offset / kSectorSize;
  const auto sector_count = static_cast<std::uint32_t>(access.length / kSectorSize);
  if (access.kind == AccessKind::kTrim) {
    const nvme::DatasetRange range{0, sector_count, first_sector};
    return {.command = {.opcode = std::to_underlying(nvme::IoOpcode::kManageDataset),
                        .namespace_id = nvme::kNamespaceId,
                        .dword11 = nvme::kDeallocateAttribute},
            .payload = Buffer::copy_from(get_object_bytes(range))};
  }
  const bool is_read = access.kind == AccessKind::kRead;
  return {.command = {.opcode = std::to_underlying(is_read ? nvme::IoOpcode::kRead
                                                           : nvme::IoOpcode::kWrite),
                      .namespace_id = nvme::kNamespaceId,
                      .dword10 = static_cast<std::uint32_t>(first_sector),
                      .dword11 = static_cast<std::uint32_t>(first_sector >> 32U),
                      .dword12 = sector_count - 1},
          .payload = payload,
          .reply_size = is_read ? access.length : 0};
}

Status check_completion(const Completion& completion) {
  const nvme::StatusCode code = completion.get_code();
  if (code == nvme::StatusCode::kSuccess) {
    return {};
  }
  return make_error(
      code == nvme::StatusCode::kCapacityExceeded ? ErrorCode::kNoSpace : ErrorCode::kIo,
      "NVMe status {:#x}", std::to_underlying(code));
}

}  // namespace

NvmeClient::NvmeClient(UringLoop& loop, const SocketAddress& address, std::string subsystem_nqn,
                       BlockClientHandler& handler)
    : loop_(loop),
      address_(address),
      subsystem_nqn_(std::move(subsystem_nqn)),
      handler_(handler),
      failure_timer_(loop) {}

Status NvmeClient::connect() {
  controller_id_ = nvme::kAnyControllerId;
  return add_queue([this](const Completion& completion, const Buffer&) {
    controller_id_ = static_cast<std::uint16_t>(completion.result);
    enable_controller();
  });
}

Status NvmeClient::add_queue(Step step) {
  CATENA_ASSIGN_OR_RETURN(FileDescriptor socket, connect_socket(address_));
  Command command = make_fabrics_command(nvme::FabricsType::kConnect);
  command.dword10 = queues_.size() << 16U;
  command.dword11 = nvme::kMaxQueueSize - 1;
  nvme::ConnectData data{.controller_id = controller_id_};
  subsystem_nqn_.copy(data.subsystem_nqn.data(), data.subsystem_nqn.size() - 1);
  kHostNqn.copy(data.host_nqn.data(), kHostNqn.size());
  NvmeQueue::Handler& handler = *this;
  queues_.push_back(std::make_unique<NvmeQueue>(loop_, std::move(socket), handler));
  queues_.back()->send_request({.command = command,
                                .payload = Buffer::copy_from(get_object_bytes(data)),
                                .callback = on_success("Connect", std::move(step))});
  return {};
}

NvmeQueue::Callback NvmeClient::on_success(std::string_view command_name, Step step) {
  return [this, command_name, step = std::move(step)](const Completion& completion,
                                                      const Buffer& data) {
    if (const Status status = check_completion(completion)) {
      step(completion, data);
    } else {
      handle_failure({ErrorCode::kUnavailable,
                      fmt::format("{} failed with {}", command_name, status.error().message)});
    }
  };
}

void NvmeClient::enable_controller() {
  queues_.front()->send_request(
      {.command = make_configuration_command(kEnabledConfiguration),
       .callback = on_success("Property Set",
                              [this](const Completion&, const Buffer&) { identify_namespace(); })});
}

void NvmeClient::identify_namespace() {
  queues_.front()->send_request(
      {.command = {.opcode = std::to_underlying(nvme::AdminOpcode::kIdentify),
                   .namespace_id = nvme::kNamespaceId},
       .reply_size = nvme::kIdentifySize,
       .callback = on_success("Identify", [this](const Completion&, Buffer data) {
         size_ = data.take_value<std::uint64_t>().value() * kSectorSize;
         connect_io_queues();
       })});
}

void NvmeClient::connect_io_queues() {
  if (queues_.size() > nvme::kMaxIoQueueCount) {
    is_connected_ = true;
    handler_.handle_connected(size_);
  } else if (const Status status =
                 add_queue([this](const Completion&, const Buffer&) { connect_io_queues(); });
             !status) {
    handle_failure(status.error());
  }
}

void NvmeClient::send_request(std::uint64_t cookie, const Access& access, const Buffer& payload) {
  NvmeQueue::Request& request = waiting_requests_.emplace_back(make_io_request(access, payload));
  request.callback = [this, cookie](const Completion& completion, const Buffer& data) {
    send_waiting_requests();
    handler_.handle_reply(cookie, check_completion(completion), data);
  };
  send_waiting_requests();
}

void NvmeClient::send_waiting_requests() {
  for (const std::unique_ptr<NvmeQueue>& queue : std::span(queues_).subspan(1)) {
    for (; !waiting_requests_.empty() && !queue->is_full(); waiting_requests_.pop_front()) {
      queue->send_request(std::move(waiting_requests_.front()));
    }
  }
}

// The target closes the I/O queues at a shutdown.
void NvmeClient::disconnect() {
  is_connected_ = false;
  queues_.front()->send_request(
      {.command = make_configuration_command(kEnabledConfiguration | 1U << 14U),
       .callback = [](const Completion&, const Buffer&) {}});
}

// The queues are destroyed later, because this may run inside one of them.
void NvmeClient::handle_failure(const Error& reason) {
  is_connected_ = false;
  if (!failure_timer_.is_running()) {
    failure_timer_.start(0ns, [this, reason] {
      is_connected_ = false;
      queues_.clear();
      waiting_requests_.clear();
      handler_.handle_disconnected(
          {reason.code, fmt::format("{}: {}", address_.to_string(), reason.message)});
    });
  }
}

}  // namespace catena::bench
