#include "sim/cluster/guest.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "sim/checks/violation.h"

namespace catena::sim {
namespace {

constexpr std::uint64_t kSectorsPerBlock = kBlockSize / kSectorSize;
constexpr std::uint64_t kHotBlockCount = 3;
constexpr double kAllocationQueryShare = 0.05;
constexpr Duration kReconnectDelay = 200ms;
constexpr Duration kMaxDisturbanceDelay = 1s;

std::uint64_t get_length(Interval sectors) { return (sectors.end - sectors.begin) * kSectorSize; }

}  // namespace

Guest::Guest(Cluster& cluster, NodeId gateway, GuestVolume& volume, const OperationMix& mix)
    : cluster_(cluster),
      random_(cluster.get_world().get_random()),
      gateway_(cluster.get_node(gateway)),
      volume_(volume),
      mix_(mix) {
  volume.guests.push_back(this);
  start_process(!random_.draw_chance(mix_.unidentified_share));
}

void Guest::start_process(bool is_identified) {
  client_ = ++volume_.client_count;
  clients_.push_back(client_);
  identity_.Clear();
  if (is_identified) {
    identity_.set_program(fmt::format("{} client {}", volume_.checker.get_name(), client_));
    identity_.set_process(identity_.program());
    identity_.set_process_id(client_);
    identity_.set_start_time(
        std::chrono::duration<double>(cluster_.get_world().get_time()).count());
  } else {
    count_probe("sim.unidentified_client");
    get_ownership().mark_unknown_past(client_);
  }
  if (!is_identified || random_.draw_chance(0.5)) {
    identity_.set_pinned_volume_id(volume_.id);
  }
  has_exited_ = has_connected_ = is_bound_ = may_own_ = was_refused_ = false;
  last_status_ = IoStatus::kOk;
  const proto::Volume* record = find_record();
  start_epoch_ = record == nullptr ? 0 : record->epoch();
  get_ownership().start_open(client_, volume_.checker.take_tick());
  for (int index = 0; index < pending_handover_count_; ++index) {
    get_ownership().start_handover(client_);
  }
}

void Guest::end_process() {
  if (!std::exchange(has_exited_, true)) {
    gateway_.client_store.exited_processes.insert(identity_.program());
    get_ownership().end_client(client_, volume_.checker.take_tick());
  }
}

void Guest::exit() {
  spdlog::info("guest: {} {} client={} exits", gateway_.id, volume_.checker.get_name(), client_);
  count_probe("sim.guest_killed");
  if (attachment_) {
    attachment_->mark_socket_closed();
  }
  end_process();
  disconnect();
  may_own_ = false;
}

void Guest::restart(bool is_identified) {
  exit();
  start_process(is_identified);
  connect();
}

void Guest::start_handover() {
  ++pending_handover_count_;
  for (const ClientNumber client : clients_) {
    get_ownership().start_handover(client);
    volume_.checker.unfence_writes(client);
  }
}

void Guest::finish_handover() {
  --pending_handover_count_;
  for (const ClientNumber client : clients_) {
    get_ownership().finish_handover(client, volume_.checker.take_tick());
  }
}

bool Guest::is_idle() const {
  return pending_count_ == 0 &&
         (is_deleted_ || has_exited_ || (is_open_ && !is_closing_ && queued_count_ == 0));
}

const proto::Volume* Guest::find_record() const {
  const proto::VolumeRecord* record = cluster_.get_metadata().find_volume(volume_.id);
  return record == nullptr ? nullptr : &record->volume();
}

void Guest::run_on_gateway(Duration delay, Callback callback) {
  if (gateway_.process) {
    gateway_.process->get_loop().start_timer(delay,
                                             connection_lifetime_.guard(std::move(callback)));
  }
}

void Guest::connect() {
  if (has_exited_) {
    return;
  }
  if (has_connected_ && identity_.process().empty()) {
    end_process();
    start_process(!random_.draw_chance(mix_.unidentified_share));
  }
  run_on_gateway(random_.draw_choice<Duration>({0ms, 1ms, kReconnectDelay}), [this] {
    gateway_.gateway->find_volume(
        volume_.name, identity_,
        connection_lifetime_.guard([this](const auto& spec) { handle_lookup(spec); }));
  });
}

void Guest::handle_lookup(const Result<proto::VolumeSpec>& spec) {
  if (spec && spec->id() != volume_.id) {
    require(spec->id() > volume_.id && !is_bound_ && identity_.pinned_volume_id() == 0,
            "identity: client={} of {} with id={} reached id={} on {}", client_,
            volume_.checker.get_name(), volume_.id, spec->id(), gateway_.id);
    is_deleted_ = true;
  } else if (spec) {
    attachment_ = gateway_.gateway->attach_volume(spec->id(), identity_);
    has_connected_ = true;
    has_had_session_ |= !gateway_.gateway->is_format_3_enabled();
    attachment_->wait_until_open([this, is_version_2 = !gateway_.gateway->is_format_3_enabled()] {
      get_ownership().finish_open(client_, volume_.checker.take_tick(), is_version_2);
      run_on_gateway(0ns, [this] { handle_open(); });
    });
  } else if (spec.error().code == ErrorCode::kNotFound) {
    require(volume_.expected_errors.contains(IoStatus::kDeleted), "lookup: {} is not found on {}",
            volume_.name, gateway_.id);
    is_deleted_ = true;
  } else {
    run_on_gateway(kReconnectDelay, [this] { connect(); });
  }
}

void Guest::handle_open() {
  is_open_ = true;
  submit_queued_operations();
}

void Guest::disconnect() {
  connection_lifetime_.reset();
  attachment_.reset();
  if (is_closing_) {
    get_ownership().renew_client(client_);
  }
  is_open_ = is_closing_ = is_disturbance_scheduled_ = false;
  pending_count_ = pending_write_count_ = 0;
  volume_.checker.abandon_operations(client_);
}

void Guest::reopen() {
  run_on_gateway(0ns, [this] {
    if (is_open_ && !std::exchange(is_closing_, true)) {
      is_bound_ = may_own_ = false;
      spdlog::info("guest: {} {} client={} closes", gateway_.id, volume_.checker.get_name(),
                   client_);
      attachment_->close([this] {
        disconnect();
        connect();
      });
    }
  });
}

void Guest::reconnect(Disconnect disconnect_kind) {
  if (disconnect_kind == Disconnect::kClean) {
    reopen();
    return;
  }
  if (disconnect_kind == Disconnect::kProcessKilled) {
    const auto kill = [this] { restart(!random_.draw_chance(mix_.unidentified_share)); };
    gateway_.process ? run_on_gateway(0ns, kill) : kill();
    return;
  }
  run_on_gateway(0ns, [this, disconnect_kind] {
    spdlog::info("guest: {} {} client={} disconnects with kind={}", gateway_.id,
                 volume_.checker.get_name(), client_, std::to_underlying(disconnect_kind));
    if (disconnect_kind == Disconnect::kSocketClosed && attachment_) {
      attachment_->mark_socket_closed();
    }
    disconnect();
    connect();
  });
}

void Guest::queue_operations(std::uint64_t count) {
  if ((was_refused_ || last_status_ == IoStatus::kRolledBack) &&
      random_.draw_chance(mix_.restart_share)) {
    was_refused_ = false;
    reconnect(random_.draw_choice({Disconnect::kClean, Disconnect::kProcessKilled}));
  }
  queued_count_ = std::max(queued_count_, count);
  run_on_gateway(0ns, [this] { submit_queued_operations(); });
}

void Guest::submit_queued_operations() {
  while (is_open_ && !is_closing_ && !is_deleted_ && queued_count_ > 0 &&
         pending_count_ < mix_.queue_depth) {
    --queued_count_;
    const Interval sectors = draw_sectors();
    const double choice = random_.draw_fraction();
    if (choice < mix_.write_share) {
      write(sectors);
    } else if (choice < mix_.write_share + mix_.zero_share) {
      zero(sectors);
    } else if (random_.draw_chance(kAllocationQueryShare)) {
      attachment_->query_allocation(sectors.begin * kSectorSize, get_length(sectors),
                                    sectors.begin % 3, start_read(sectors));
    } else {
      read(sectors);
    }
  }
}

Interval Guest::draw_sectors() {
  const std::uint64_t sector_count = volume_.checker.get_sector_count();
  const std::uint64_t unit = random_.draw_chance(mix_.sub_block_share) ? 1 : kSectorsPerBlock;
  const std::uint64_t range =
      random_.draw_chance(0.4) ? kHotBlockCount * kSectorsPerBlock : sector_count;
  const std::uint64_t begin = random_.draw_below(range / unit) * unit;
  const std::uint64_t maximum_units = random_.draw_chance(mix_.large_share)
                                          ? sector_count / unit
                                          : random_.draw_choice({1, 1, unit == 1 ? 12 : 2});
  return {begin, std::min(sector_count, begin + (random_.draw_between(1, maximum_units) * unit))};
}

void Guest::read(Interval sectors) {
  attachment_->read(sectors.begin * kSectorSize, get_length(sectors), start_read(sectors));
}

void Guest::write(Interval sectors) {
  const Tick write = volume_.checker.start_write(client_, sectors, false);
  attachment_->write(sectors.begin * kSectorSize, volume_.checker.make_content(write, sectors),
                     make_write_completion(write, sectors));
}

void Guest::zero(Interval sectors) {
  const Tick write = volume_.checker.start_write(client_, sectors, true);
  attachment_->zero(sectors.begin * kSectorSize, get_length(sectors),
                    make_write_completion(write, sectors));
}

Attachment::Completion Guest::start_read(Interval sectors) {
  ++pending_count_;
  const Tick read = volume_.checker.start_read(client_);
  spdlog::trace("guest: {} {} read={} sectors={}..{}", gateway_.id, volume_.checker.get_name(),
                read, sectors.begin, sectors.end);
  return [this, read, sectors](const IoResult& result) {
    volume_.checker.finish_read(read, sectors, result);
    finish_operation(read, sectors, result.status);
  };
}

Attachment::Completion Guest::make_write_completion(Tick write, Interval sectors) {
  ++pending_count_;
  ++pending_write_count_;
  has_started_write_ = may_own_ = true;
  disturb_owner();
  spdlog::trace("guest: {} {} write={} sectors={}..{}", gateway_.id, volume_.checker.get_name(),
                write, sectors.begin, sectors.end);
  return [this, write, sectors](const IoResult& result) {
    volume_.checker.finish_write(write, sectors, result.status);
    --pending_write_count_;
    finish_operation(write, sectors, result.status);
  };
}

void Guest::disturb_owner() {
  if (!mix_.disturbs_owner || volume_.guests.size() == 1 ||
      std::exchange(is_disturbance_scheduled_, true)) {
    return;
  }
  run_on_gateway(random_.draw_duration(0ns, kMaxDisturbanceDelay), [this] {
    is_disturbance_scheduled_ = false;
    if (pending_write_count_ == 0) {
      return;
    }
    for (Guest* other : volume_.guests) {
      if (other == this || !other->may_own_ || other->pending_write_count_ > 0) {
        continue;
      }
      if (random_.draw_chance(0.3)) {
        other->queue_operations(1);
      } else {
        other->reconnect(random_.draw_choice({Disconnect::kClean, Disconnect::kProcessKilled}));
      }
    }
    disturb_owner();
  });
}

bool Guest::is_explained(Tick tick, Interval sectors, IoStatus status) const {
  const proto::Volume* record = find_record();
  switch (status) {
    case IoStatus::kNotOwner:
      // A client that has sent NBD_CMD_DISC does not acquire the volume again.
      return is_closing_ || get_ownership().may_be_refused(client_);
    case IoStatus::kDamaged:
      return volume_.checker.may_meet_lost_block(tick, sectors);
    case IoStatus::kRolledBack:
      // The config store may have lost that record since.
      return last_status_ == status ||
             (record != nullptr && (record->data_loss().epoch() > start_epoch_ ||
                                    (has_had_session_ && !record->rollbacks().empty())));
    default:
      return status == IoStatus::kOk;
  }
}

void Guest::finish_operation(Tick tick, Interval sectors, IoStatus status) {
  spdlog::trace("guest: {} {} finished={} status={}", gateway_.id, volume_.checker.get_name(), tick,
                std::to_underlying(status));
  require(volume_.expected_errors.contains(status) || is_explained(tick, sectors, status),
          "availability: operation={} of {} client={} on {} failed with status={}", tick,
          volume_.checker.get_name(), client_, gateway_.id, std::to_underlying(status));
  if (status == IoStatus::kNotOwner) {
    count_probe("sim.write_refused");
    was_refused_ = true;
    ++refusal_count_;
  }
  --pending_count_;
  last_status_ = status;
  is_bound_ |= status == IoStatus::kOk && !is_closing_;
  success_count_ += status == IoStatus::kOk ? 1 : 0;
  is_deleted_ |= status == IoStatus::kDeleted;
  submit_queued_operations();
}

}  // namespace catena::sim
