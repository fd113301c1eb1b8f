#pragma once

#include <memory>
#include <optional>

#include "nvme/identify.h"
#include "nvme/io_queue_set.h"

namespace catena::nvme {

// One association of a host with an export: the admin queue, and the I/O queues that it creates.
// Destroying it closes them all and drops their unread commands.
class Controller final : private StreamHandler, private IoQueueSet::Handler {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Destroys the controller.
    virtual void remove_controller(Controller& controller) = 0;
  };

  // Answers `request` once `attachment` is open.
  Controller(ServerContext& context, Handler& handler, DetachedStream connection,
             const ConnectRequest& request, std::uint16_t controller_id,
             const proto::NvmeExport& nvme_export, std::unique_ptr<Attachment> attachment);
  Controller(const Controller&) = delete;
  Controller& operator=(const Controller&) = delete;
  ~Controller() override;

  [[nodiscard]] const std::string& get_subsystem_nqn() const { return identity_.subsystem_nqn; }
  [[nodiscard]] bool can_add_io_queue(const ConnectRequest& request) const;
  void add_io_queue(DetachedStream connection, const ConnectRequest& request);

 private:
  struct Reply {
    StatusCode code = StatusCode::kSuccess;
    std::uint64_t result = 0;
    Buffer data;
  };

  void handle_input() override;
  void handle_output_sent() override;
  void handle_close(const Error& reason) override;
  void stop_io() override;
  void handle_spec_changed();
  void restart_keep_alive_timer();

  // Returns false if it needs more input.
  bool read_command();
  // Returns nullopt for a command that stays outstanding.
  std::optional<Reply> execute_command(const Command& command);
  [[nodiscard]] Reply get_property(const Command& command) const;
  Reply set_property(const Command& command);
  [[nodiscard]] Reply identify(const Command& command) const;
  Reply get_log_page(const Command& command);
  Reply set_feature(const Command& command);
  [[nodiscard]] Reply get_feature(const Command& command) const;
  void report_namespace_change();
  [[nodiscard]] bool is_ready() const {
    return (configuration_ & kConfigurationEnable) != 0 && io_queues_ != nullptr;
  }

  ServerContext& context_;
  Handler& handler_;
  ControllerIdentity identity_;
  std::string host_nqn_;
  std::uint32_t export_number_;
  proto::VolumeSpec volume_;  // As the host sees it.
  Queue queue_;
  std::size_t discarded_byte_count_ = 0;   // Of in-capsule data that is still to be skipped.
  std::unique_ptr<IoQueueSet> io_queues_;  // Null once I/O has stopped, which is final.

  std::uint32_t configuration_ = 0;
  std::uint16_t io_queue_count_ = kMaxIoQueueCount;
  std::uint32_t event_configuration_ = 0;
  std::optional<std::uint16_t> event_command_id_;
  bool has_namespace_changed_ = false;  // Until the host reads the log page.
  bool has_reported_change_ = false;
  Duration keep_alive_timeout_;
  Timer expiry_timer_;
};

}  // namespace catena::nvme
