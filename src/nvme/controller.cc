#include "nvme/controller.h"

#include <algorithm>

#include "base/probe.h"
#include "wire/nvme_export.h"

namespace catena::nvme {
namespace {

// Linux closes its I/O queues first, and then shuts the controller down on the admin queue.
constexpr Duration kShutdownTimeout = 10s;
// A controller that expires costs its host a reconnect, so an overloaded host gets extra time.
constexpr Duration kKeepAliveMargin = 30s;
constexpr std::size_t kMaxLogPageLength = 64 * kKiB;

// CAP: the queue size, contiguous queues, 15 s to become ready, and the NVM command set.
constexpr std::uint64_t kCapabilities =
    (kMaxQueueSize - 1U) | 1U << 16U | 30U << 24U | std::uint64_t{1} << 37U;
constexpr std::uint32_t kStatusReady = 1;
constexpr std::uint32_t kStatusFatal = 1U << 1U;
constexpr std::uint32_t kStatusShutdownComplete = 0b10U << 2U;
constexpr std::uint32_t kRetainEvent = 1U << 15U;
constexpr std::uint32_t kSaveFeature = 1U << 31U;
// A notice that refers to LogPage::kChangedNamespaces.
constexpr std::uint32_t kNamespaceChangeEvent = 0x04'00'02;

std::uint64_t get_transfer_length(const Command& command) {
  switch (AdminOpcode{command.opcode}) {
    case AdminOpcode::kIdentify:
      return kIdentifySize;
    case AdminOpcode::kGetLogPage:
      return ((std::uint64_t{command.dword11 & 0xffffU} << 16U | command.dword10 >> 16U) + 1) * 4;
    default:
      return 0;
  }
}

}  // namespace

Controller::Controller(ServerContext& context, Handler& handler, DetachedStream connection,
                       const ConnectRequest& request, std::uint16_t controller_id,
                       const proto::NvmeExport& nvme_export, std::unique_ptr<Attachment> attachment)
    : context_(context),
      handler_(handler),
      identity_{controller_id, request.subsystem_nqn, nvme_export.uuid(),
                choose_queue_limits(attachment->get_spec())},
      host_nqn_(request.host_nqn),
      export_number_(nvme_export.number()),
      volume_(attachment->get_spec()),
      queue_(context, std::move(connection), *this, request),
      keep_alive_timeout_(request.keep_alive_timeout),
      expiry_timer_(context.loop) {
  ++context_.statistics.connection_count;
  queue_.get_stream().hold_output();
  queue_.send_completion(request.command_id, StatusCode::kSuccess, controller_id);
  attachment->set_spec_callback([this] { handle_spec_changed(); });
  IoQueueSet::Handler& io_handler = *this;
  io_queues_ = std::make_unique<IoQueueSet>(context, io_handler, std::move(attachment));
  io_queues_->get_attachment().wait_until_open([this] {
    queue_.get_stream().release_output();
    restart_keep_alive_timer();
  });
}

Controller::~Controller() { --context_.statistics.connection_count; }

bool Controller::can_add_io_queue(const ConnectRequest& request) const {
  return is_ready() && request.controller_id == identity_.controller_id &&
         request.host_nqn == host_nqn_ && request.queue_id <= io_queue_count_ &&
         !io_queues_->has_queue(request.queue_id);
}

void Controller::add_io_queue(DetachedStream connection, const ConnectRequest& request) {
  io_queues_->add_queue(std::move(connection), request);
}

void Controller::handle_input() {
  Stream& stream = queue_.get_stream();
  while (stream.get_queued_bytes() < Queue::kMaxUnreservedOutputBytes) {
    if (!read_command()) {
      return;
    }
  }
  stream.pause_reading();
}

void Controller::handle_output_sent() { queue_.get_stream().resume_reading(); }

void Controller::handle_close(const Error& /*reason*/) { handler_.remove_controller(*this); }

void Controller::stop_io() {
  if (io_queues_ != nullptr) {
    io_queues_.reset();
    expiry_timer_.start(kShutdownTimeout, [this] { handler_.remove_controller(*this); });
  }
}

void Controller::restart_keep_alive_timer() {
  if (io_queues_ == nullptr) {
    return;
  }
  expiry_timer_.cancel();
  if (keep_alive_timeout_ != 0ns) {
    expiry_timer_.start(keep_alive_timeout_ + kKeepAliveMargin, [this] {
      context_.log_warning("closing the NVMe controller of volume {}: its host sends no keep-alive",
                           volume_.name());
      handler_.remove_controller(*this);
    });
  }
}

void Controller::handle_spec_changed() {
  const proto::VolumeSpec& spec = io_queues_->get_attachment().get_spec();
  if (is_deleted_export(spec, kExportProcessBit | export_number_)) {
    count_probe("nvme.export_deleted");
    handler_.remove_controller(*this);
    return;
  }
  has_namespace_changed_ |=
      spec.size_bytes() != volume_.size_bytes() || spec.is_read_only() != volume_.is_read_only();
  volume_ = spec;
  report_namespace_change();
}

void Controller::report_namespace_change() {
  if (has_namespace_changed_ && !has_reported_change_ && event_command_id_ &&
      (event_configuration_ & kNamespaceChangeEvents) != 0) {
    has_reported_change_ = true;
    queue_.send_completion(*event_command_id_, StatusCode::kSuccess, kNamespaceChangeEvent);
    event_command_id_.reset();
  }
}

bool Controller::read_command() {
  discarded_byte_count_ -= queue_.get_stream().discard_input(discarded_byte_count_);
  const std::optional<Pdu> pdu = discarded_byte_count_ == 0 ? queue_.read_header() : std::nullopt;
  if (!pdu) {
    return false;
  }
  if (pdu->type != PduType::kCommand) {
    queue_.reject_pdu(*pdu);
    return false;
  }
  const Command command = queue_.take_command(*pdu);
  discarded_byte_count_ = pdu->data_length;
  // No supported command takes data from the host, so only its opcode is judged.
  const std::uint64_t length = get_transfer_length(command);
  const StatusCode code =
      check_data_descriptor(command, length == 0 ? 0 : pdu->data_length, length);
  const std::optional<Reply> reply =
      code == StatusCode::kSuccess ? execute_command(command) : Reply{code};
  if (reply && !reply->data.empty()) {
    queue_.send_data(command.id, 0, std::span(&reply->data, 1), /*is_last=*/true);
  }
  if (reply) {
    queue_.send_completion(command.id, reply->code, reply->result);
  }
  report_namespace_change();
  return true;
}

std::optional<Controller::Reply> Controller::execute_command(const Command& command) {
  if (command.is_fabrics(FabricsType::kGetProperty)) {
    return get_property(command);
  }
  if (command.is_fabrics(FabricsType::kSetProperty)) {
    return set_property(command);
  }
  if ((configuration_ & kConfigurationEnable) == 0 || command.is_fabrics(FabricsType::kConnect)) {
    return Reply{StatusCode::kSequenceError};
  }
  switch (AdminOpcode{command.opcode}) {
    case AdminOpcode::kIdentify:
      return identify(command);
    case AdminOpcode::kGetLogPage:
      return get_log_page(command);
    case AdminOpcode::kSetFeatures:
      return set_feature(command);
    case AdminOpcode::kGetFeatures:
      return get_feature(command);
    case AdminOpcode::kKeepAlive:
      restart_keep_alive_timer();
      return Reply();
    case AdminOpcode::kAbort:
      return Reply{.result = 1};  // The command was not aborted.
    case AdminOpcode::kRequestEvent:
      if (event_command_id_) {
        return Reply{StatusCode::kEventLimitExceeded};
      }
      event_command_id_ = command.id;
      return std::nullopt;
    default:
      return Reply{StatusCode::kInvalidOpcode};
  }
}

Controller::Reply Controller::get_property(const Command& command) const {
  switch (Property{command.dword11}) {
    case Property::kCapabilities:
      return {.result = kCapabilities};
    case Property::kVersion:
      return {.result = kVersion};
    case Property::kConfiguration:
      return {.result = configuration_};
    case Property::kStatus:
      if ((configuration_ & kConfigurationEnable) == 0) {
        return {};
      }
      if ((configuration_ & kConfigurationShutdown) != 0) {
        return {.result = kStatusReady | kStatusShutdownComplete};
      }
      return {.result = is_ready() ? kStatusReady : kStatusFatal};
    default:
      return {StatusCode::kInvalidField};
  }
}

// After a reset, the host continues with a new controller.
Controller::Reply Controller::set_property(const Command& command) {
  if (Property{command.dword11} != Property::kConfiguration) {
    return {StatusCode::kInvalidField};
  }
  const std::uint32_t cleared_bits = configuration_ & ~command.dword12;
  configuration_ = command.dword12;
  if ((cleared_bits & kConfigurationEnable) != 0 ||
      (configuration_ & kConfigurationShutdown) != 0) {
    stop_io();
  }
  return {};
}

Controller::Reply Controller::identify(const Command& command) const {
  const auto kind = static_cast<IdentifyKind>(command.dword10);
  const bool is_about_namespace = kind == IdentifyKind::kNamespace ||
                                  kind == IdentifyKind::kNamespaceDescriptors ||
                                  kind == IdentifyKind::kCommandSetNamespace;
  if (is_about_namespace && command.namespace_id != kNamespaceId) {
    return {StatusCode::kInvalidNamespace};
  }
  // The top byte of dword11 is CSI, and only the NVM command set, 0, exists here.
  if ((kind == IdentifyKind::kCommandSetNamespace || kind == IdentifyKind::kCommandSetController) &&
      command.dword11 >> 24U != 0) {
    return {StatusCode::kInvalidField};
  }
  const std::optional<Buffer> data =
      encode_identify_data(kind, command.namespace_id, identity_, volume_);
  return data ? Reply{.data = *data} : Reply{StatusCode::kInvalidField};
}

Controller::Reply Controller::get_log_page(const Command& command) {
  const auto page = static_cast<LogPage>(command.dword10);
  const std::uint64_t length = get_transfer_length(command);
  if (length > kMaxLogPageLength || command.dword12 % 4 != 0) {
    return {StatusCode::kInvalidField};
  }
  const std::optional<Buffer> data =
      encode_log_page(page, std::uint64_t{command.dword13} << 32U | command.dword12, length,
                      has_namespace_changed_);
  if (page == LogPage::kChangedNamespaces && (command.dword10 & kRetainEvent) == 0) {
    has_namespace_changed_ = has_reported_change_ = false;
  }
  return data ? Reply{.data = *data} : Reply{StatusCode::kInvalidLogPage};
}

Controller::Reply Controller::set_feature(const Command& command) {
  const std::uint32_t value = command.dword11;
  if ((command.dword10 & kSaveFeature) != 0) {
    return {StatusCode::kInvalidField};
  }
  switch (static_cast<Feature>(command.dword10)) {
    case Feature::kQueueCount:
      if ((value & 0xffffU) == 0xffff || value >> 16U == 0xffff) {
        return {StatusCode::kInvalidField};
      }
      io_queue_count_ =
          std::min({value & 0xffffU, value >> 16U, identity_.limits.io_queue_count - 1U}) + 1;
      return get_feature(command);
    case Feature::kEventConfiguration:
      event_configuration_ = value & kNamespaceChangeEvents;
      return {};
    case Feature::kKeepAliveTimeout:
      keep_alive_timeout_ = std::chrono::milliseconds(value);
      restart_keep_alive_timer();
      return {};
    default:
      return {StatusCode::kInvalidField};
  }
}

Controller::Reply Controller::get_feature(const Command& command) const {
  switch (static_cast<Feature>(command.dword10)) {
    case Feature::kQueueCount:
      return {.result = (io_queue_count_ - 1U) << 16U | (io_queue_count_ - 1U)};
    case Feature::kEventConfiguration:
      return {.result = event_configuration_};
    case Feature::kKeepAliveTimeout:
      return {.result = static_cast<std::uint64_t>(keep_alive_timeout_ / 1ms)};
    default:
      return {StatusCode::kInvalidField};
  }
}

}  // namespace catena::nvme
