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

std::uint64_t get_length(Interval sectors) { return (sectors.end - sectors.begin) * kSectorSize; }

}  // namespace

Guest::Guest(World& world, Node& gateway, GuestVolume& volume, const OperationMix& mix)
    : world_(world), gateway_(gateway), volume_(volume), mix_(mix) {
  start_process();
}

void Guest::start_process() {
  Random& random = world_.get_random();
  client_ = ++volume_.client_count;
  identity_.set_program(fmt::format("{} client {}", volume_.checker.get_name(), client_));
  identity_.set_process(random.draw_chance(0.75) ? identity_.program() : "");
  identity_.set_pinned_volume_id(random.draw_chance(0.5) ? volume_.id : VolumeId{0});
  clients_.push_back(client_);
  has_missed_attach_ = false;
  leave_session();
  for (int index = 0; index < pending_attach_count_; ++index) {
    volume_.checker.start_session_change(client_);
  }
}

void Guest::leave_session() {
  has_open_session_ = false;
  has_missed_attach_ |= pending_attach_count_ > 0;
}

void Guest::start_attach() {
  ++pending_attach_count_;
  has_missed_attach_ |= !has_open_session_;
  for (const ClientNumber client : clients_) {
    volume_.checker.start_session_change(client);
  }
}

void Guest::finish_attach() {
  --pending_attach_count_;
  for (const ClientNumber client : clients_) {
    volume_.checker.finish_session_change(client);
  }
}

bool Guest::is_idle() const {
  return pending_count_ == 0 &&
         (is_deleted_ || (attachment_ && !is_closing_ && queued_count_ == 0));
}

void Guest::run_on_gateway(Duration delay, Callback callback) {
  if (gateway_.process) {
    gateway_.process->get_loop().start_timer(delay,
                                             connection_lifetime_.guard(std::move(callback)));
  }
}

void Guest::connect() {
  run_on_gateway(world_.get_random().draw_choice<Duration>({0ms, 1ms, kReconnectDelay}), [this] {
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
    submit_queued_operations();
  } else if (spec.error().code == ErrorCode::kNotFound &&
             volume_.expected_errors.contains(IoStatus::kDeleted)) {
    is_deleted_ = true;
  } else {
    run_on_gateway(kReconnectDelay, [this] { connect(); });
  }
}

void Guest::disconnect() {
  connection_lifetime_.reset();
  attachment_.reset();
  pending_count_ = 0;
  volume_.checker.abandon_operations(client_);
  if (std::exchange(is_closing_, false)) {
    volume_.checker.finish_session_change(client_);
  }
}

void Guest::reopen() {
  run_on_gateway(0ns, [this] {
    if (attachment_ && !std::exchange(is_closing_, true)) {
      is_bound_ = false;
      leave_session();
      spdlog::info("guest: {} closes {}", gateway_.id, volume_.checker.get_name());
      volume_.checker.start_session_change(client_);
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
  run_on_gateway(0ns, [this, disconnect_kind] {
    const bool is_closed = disconnect_kind != Disconnect::kInterrupted;
    if (is_closed && attachment_) {
      attachment_->mark_socket_closed();
    }
    spdlog::info("guest: {} {} client={} disconnects with kind={} is_anonymous={} is_pinned={}",
                 gateway_.id, volume_.checker.get_name(), client_,
                 std::to_underlying(disconnect_kind), identity_.process().empty(),
                 identity_.pinned_volume_id() != 0);
    disconnect();
    is_bound_ = is_bound_ && disconnect_kind != Disconnect::kProcessKilled;
    if (is_closed) {
      leave_session();
    }
    if (disconnect_kind == Disconnect::kProcessKilled) {
      count_probe("sim.guest_killed");
      gateway_.client_store.exited_processes.insert(identity_.program());
      start_process();
    } else if (is_closed && (identity_.process().empty() || identity_.pinned_volume_id() == 0)) {
      volume_.checker.start_session_change(client_);
      volume_.checker.finish_session_change(client_);
    }
    connect();
  });
}

void Guest::queue_operations(std::uint64_t count) {
  queued_count_ = std::max(queued_count_, count);
  run_on_gateway(0ns, [this] { submit_queued_operations(); });
}

void Guest::submit_queued_operations() {
  Random& random = world_.get_random();
  while (attachment_ && !is_closing_ && !is_deleted_ && queued_count_ > 0 &&
         pending_count_ < mix_.queue_depth) {
    --queued_count_;
    const Interval sectors = draw_sectors();
    const double choice = random.draw_fraction();
    if (choice < mix_.write_share) {
      write(sectors);
    } else if (choice < mix_.write_share + mix_.zero_share) {
      zero(sectors);
    } else if (random.draw_chance(kAllocationQueryShare)) {
      attachment_->query_allocation(sectors.begin * kSectorSize, get_length(sectors),
                                    sectors.begin % 3, start_read(sectors));
    } else {
      read(sectors);
    }
  }
}

Interval Guest::draw_sectors() {
  Random& random = world_.get_random();
  const std::uint64_t sector_count = volume_.checker.get_sector_count();
  const std::uint64_t unit = random.draw_chance(mix_.sub_block_share) ? 1 : kSectorsPerBlock;
  const std::uint64_t range =
      random.draw_chance(0.4) ? kHotBlockCount * kSectorsPerBlock : sector_count;
  const std::uint64_t begin = random.draw_below(range / unit) * unit;
  const std::uint64_t maximum_units = random.draw_chance(mix_.large_share)
                                          ? sector_count / unit
                                          : random.draw_choice({1, 1, unit == 1 ? 12 : 2});
  return {begin, std::min(sector_count, begin + (random.draw_between(1, maximum_units) * unit))};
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
  spdlog::trace("guest: {} {} write={} sectors={}..{}", gateway_.id, volume_.checker.get_name(),
                write, sectors.begin, sectors.end);
  return [this, write, sectors](const IoResult& result) {
    volume_.checker.finish_write(write, sectors, result.status);
    if (result.status == IoStatus::kOk && !is_closing_) {
      has_open_session_ = true;
      has_missed_attach_ = false;
    }
    finish_operation(write, sectors, result.status);
  };
}

void Guest::finish_operation(Tick tick, Interval sectors, IoStatus status) {
  spdlog::trace("guest: {} {} finished={} status={}", gateway_.id, volume_.checker.get_name(), tick,
                std::to_underlying(status));
  require(status == IoStatus::kOk || volume_.expected_errors.contains(status) ||
              (status == IoStatus::kFenced && has_missed_attach_) ||
              (status == IoStatus::kDamaged && volume_.checker.may_meet_lost_block(tick, sectors)),
          "availability: operation={} of {} on {} failed with status={}", tick,
          volume_.checker.get_name(), gateway_.id, std::to_underlying(status));
  --pending_count_;
  last_status_ = status;
  is_bound_ |= status == IoStatus::kOk && !is_closing_;
  success_count_ += status == IoStatus::kOk ? 1 : 0;
  is_deleted_ |= status == IoStatus::kDeleted;
  submit_queued_operations();
}

}  // namespace catena::sim
