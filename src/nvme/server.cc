#include "nvme/server.h"

#include <absl/strings/escaping.h>

#include "base/probe.h"
#include "gateway/export_identity.h"
#include "wire/export_name.h"
#include "wire/nvme_export.h"

namespace catena::nvme {
namespace {

constexpr std::size_t kMaxHandshakeCount = 4096;
constexpr std::uint16_t kMaxControllerId = 0xffef;

// Returns the seconds from this host's boot to the export's creation, or 0 if that was earlier.
double get_start_time(const proto::NvmeExport& nvme_export, const VolumeDirectory& directory) {
  const double host_time = to_seconds(std::chrono::system_clock::now().time_since_epoch());
  const double age = directory.find_config_time().value_or(host_time) - nvme_export.creation_time();
  return std::max(to_seconds(BootClock::now().time_since_epoch()) - age, 0.0);
}

std::string describe_unknown_subsystem(const ConnectRequest& request) {
  return fmt::format("no export has subsystem_nqn='{}'; see `catena nvme list`",
                     absl::CEscape(request.subsystem_nqn));
}

}  // namespace

Server::Server(UringLoop& loop, VolumeDirectory& directory, MemoryBudget& memory_budget,
               FrontEndStatistics& statistics, ServerSelector select_server)
    : context_{loop, memory_budget, statistics},
      directory_(directory),
      select_server_(std::move(select_server)) {}

void Server::add_connection(FileDescriptor socket) {
  add_handshake({.socket = std::move(socket)}, std::nullopt);
}

// The oldest handshake makes room, because refusing the newest would let idle sockets lock every
// host out.
Handshake& Server::add_handshake(DetachedStream connection,
                                 const std::optional<ConnectRequest>& request) {
  if (handshakes_.size() == kMaxHandshakeCount) {
    handshakes_.pop_front();
  }
  Handshake::Handler& handler = *this;
  return handshakes_.emplace_back(context_, handler, std::move(connection), request);
}

void Server::remove_handshake(Handshake& handshake) {
  handshakes_.remove_if([&](const Handshake& entry) { return &entry == &handshake; });
}

DetachedStream Server::take_connection(Handshake& handshake) {
  DetachedStream connection = handshake.detach();
  remove_handshake(handshake);
  return connection;
}

void Server::handle_connect(Handshake& handshake, const ConnectRequest& request) {
  const std::optional<SubsystemName> name = parse_subsystem_nqn(request.subsystem_nqn);
  if (!name) {
    handshake.refuse_subsystem(describe_unknown_subsystem(request));
    return;
  }
  if (Server& target = select_server_(name->volume_name); &target != this) {
    target.context_.loop.post(
        [&target, request, connection = take_connection(handshake)]() mutable {
          target.handle_connect(target.add_handshake(std::move(connection), request), request);
        });
    return;
  }
  if (request.queue_id != 0) {
    connect_io_queue(handshake, request);
    return;
  }
  find_volume(handshake, name->volume_name, name->volume_id,
              [this, &handshake, request, name](const proto::VolumeSpec& volume) {
                open_export(handshake, request, volume, name->export_number);
              });
}

void Server::find_volume(Handshake& handshake, const std::string& name, VolumeId id,
                         std::function<void(const proto::VolumeSpec&)> callback) {
  proto::ClientIdentity identity;
  identity.set_pinned_volume_id(id);
  const auto finish = [&handshake, name,
                       callback = std::move(callback)](const Result<proto::VolumeSpec>& volume) {
    if (volume) {
      callback(*volume);
      return;
    }
    const std::string cause =
        fmt::format("volume '{}': {}", absl::CEscape(name), volume.error().message);
    if (volume.error().code == ErrorCode::kNotFound) {
      handshake.refuse_subsystem(cause);
    } else {
      handshake.refuse(StatusCode::kControllerBusy, cause);
    }
  };
  directory_.find_volume(name, identity, handshake.guard(finish));
}

void Server::connect_io_queue(Handshake& handshake, const ConnectRequest& request) {
  const auto entry = controllers_.find(request.subsystem_nqn);
  if (entry != controllers_.end() && entry->second->can_add_io_queue(request)) {
    entry->second->add_io_queue(take_connection(handshake), request);
    return;
  }
  // The host may have been connecting while its controller ended.
  handshake.refuse(
      StatusCode::kControllerBusy,
      fmt::format("no enabled controller of subsystem_nqn='{}' has controller_id={} and a free "
                  "queue_id={}",
                  absl::CEscape(request.subsystem_nqn), request.controller_id, request.queue_id));
}

void Server::open_export(Handshake& handshake, const ConnectRequest& request,
                         const proto::VolumeSpec& volume, std::uint32_t export_number) {
  if (export_number > volume.export_table().last_number()) {
    // This gateway may not have learned of a new export yet.
    handshake.refuse(StatusCode::kControllerBusy, describe_unknown_subsystem(request));
    return;
  }
  const proto::NvmeExport* nvme_export = find_export(volume, export_number);
  if (nvme_export == nullptr ||
      format_subsystem_nqn(volume, *nvme_export) != request.subsystem_nqn) {
    handshake.refuse_subsystem(describe_unknown_subsystem(request));
    return;
  }
  if (!nvme_export->host_nqn().empty() && nvme_export->host_nqn() != request.host_nqn) {
    handshake.refuse(StatusCode::kInvalidHost,
                     fmt::format("volume '{}': host_nqn='{}', expected '{}'", volume.name(),
                                 absl::CEscape(request.host_nqn), nvme_export->host_nqn()));
    return;
  }
  if (nvme_export->snapshot_id() == 0) {
    create_controller(handshake, request, volume, *nvme_export);
    return;
  }
  find_volume(handshake, format_snapshot_name(volume.name(), nvme_export->snapshot_name()),
              nvme_export->snapshot_id(),
              [this, &handshake, request, export_number](const proto::VolumeSpec& snapshot) {
                if (const proto::NvmeExport* current = find_export(snapshot, export_number)) {
                  create_controller(handshake, request, snapshot, *current);
                } else {
                  handshake.refuse_subsystem(describe_unknown_subsystem(request));
                }
              });
}

void Server::create_controller(Handshake& handshake, const ConnectRequest& request,
                               const proto::VolumeSpec& volume,
                               const proto::NvmeExport& nvme_export) {
  if (controllers_.erase(request.subsystem_nqn) != 0) {
    count_probe("nvme.controller_replaced");
  }
  if (!context_.memory_budget.has_connection_capacity(volume.id(), volume.tenant())) {
    handshake.refuse(StatusCode::kControllerBusy,
                     fmt::format("volume '{}' has too many connections", volume.name()));
    return;
  }
  std::unique_ptr<Attachment> attachment = directory_.attach_volume(
      volume.id(),
      make_export_identity(volume.id(), nvme_export, get_start_time(nvme_export, directory_)));
  if (attachment == nullptr) {
    handshake.refuse(
        StatusCode::kControllerBusy,
        fmt::format(
            "volume '{}' is deleted, or the export's first connection needs the config service",
            volume.name()));
    return;
  }
  last_controller_id_ = (last_controller_id_ % kMaxControllerId) + 1;
  Controller::Handler& handler = *this;
  controllers_[request.subsystem_nqn] =
      std::make_unique<Controller>(context_, handler, take_connection(handshake), request,
                                   last_controller_id_, nvme_export, std::move(attachment));
}

void Server::remove_controller(Controller& controller) {
  controllers_.erase(std::string(controller.get_subsystem_nqn()));
}

}  // namespace catena::nvme
