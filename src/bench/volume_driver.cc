#include "bench/volume_driver.h"

#include <array>

namespace catena::bench {
namespace {

// Indexed by AccessKind.
constexpr std::array<std::string_view, 3> kAccessNames = {"read", "write", "trim"};

std::uint32_t get_request_index(std::uint64_t cookie) { return static_cast<std::uint32_t>(cookie); }

}  // namespace

VolumeDriver::VolumeDriver(UringLoop& loop, const ServerAddress& address,
                           const VolumeTarget& target, VolumeDriverHandler& handler, Report& report)
    : loop_(loop),
      name_(target.name),
      handler_(handler),
      report_(report),
      client_(BlockClient::create(loop, address,
                                  target.export_name.empty() ? name_ : target.export_name, *this)),
      pattern_(name_,
               target.state ? target.state->run_id : static_cast<std::uint32_t>(loop.get_random())),
      model_(pattern_, target.state.value_or(VolumeState())),
      timer_(loop) {}

void VolumeDriver::open() { schedule_connect(0ns); }

void VolumeDriver::close() {
  state_ = State::kClosed;
  if (client_->is_connected()) {
    client_->disconnect();
  } else {
    timer_.start(0ns, [this] { handler_.handle_open_or_close(*this, {}); });
  }
}

void VolumeDriver::submit(Access access, TimePoint arrival_time) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(requests_.size());
    requests_.emplace_back();
  }
  const std::uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  Request& request = requests_[index].emplace(std::move(access), arrival_time,
                                              (std::uint64_t{++sequence_number_} << 32U) | index);
  if (client_->is_connected()) {
    send_request(request);
  }
}

void VolumeDriver::abandon_requests() {
  for (std::optional<Request>& request : requests_) {
    if (request && !std::exchange(request->is_abandoned, true)) {
      record_failure(report_.failures.unanswered_count,
                     fmt::format("no reply to a {} at offset {}",
                                 kAccessNames[std::to_underlying(request->access.kind)],
                                 request->access.offset));
      handler_.handle_completion(*this, request->access, request->arrival_time);
    }
  }
}

void VolumeDriver::handle_connected(std::uint64_t export_size) {
  backoff_.reset();
  if (state_ == State::kOpening) {
    state_ = State::kOpen;
    size_ = export_size;
    handler_.handle_open_or_close(*this, {});
    return;
  }
  ++report_.reconnect_count;
  for (const bool sends_reads : {false, true}) {
    for (std::optional<Request>& request : requests_) {
      if (request && (request->access.kind == AccessKind::kRead) == sends_reads) {
        send_request(*request);
      }
    }
  }
}

std::optional<std::size_t> VolumeDriver::get_reply_size(std::uint64_t cookie) const {
  const std::uint32_t index = get_request_index(cookie);
  if (index >= requests_.size() || !requests_[index] || requests_[index]->cookie != cookie) {
    return std::nullopt;
  }
  const Access& access = requests_[index]->access;
  return access.kind == AccessKind::kRead ? access.length : 0;
}

void VolumeDriver::handle_reply(std::uint64_t cookie, const Status& status, const Buffer& data) {
  const std::uint32_t index = get_request_index(cookie);
  const Request request = *std::exchange(requests_[index], std::nullopt);
  free_indexes_.push_back(index);
  check_reply(request.access, status, data);
  if (!request.is_abandoned) {
    handler_.handle_completion(*this, request.access, request.arrival_time);
  }
}

void VolumeDriver::check_reply(const Access& access, const Status& status, const Buffer& data) {
  if (!status && status.error().code == ErrorCode::kNoSpace) {
    model_.finish_access(access);
    ++report_.failures.no_space_count;
  } else if (!status) {
    model_.finish_access(access);
    record_failure(report_.failures.error_count,
                   fmt::format("a {} of {} bytes at offset {} failed with {}",
                               kAccessNames[std::to_underlying(access.kind)], access.length,
                               access.offset, status.error().message));
  } else if (access.kind != AccessKind::kRead) {
    model_.finish_write(access);
  } else if (const Status check = model_.finish_read(access, data.get_bytes()); !check) {
    record_failure(report_.failures.wrong_read_count, check.error().message);
  }
}

void VolumeDriver::handle_disconnected(const Error& reason) {
  if (state_ == State::kOpening) {
    handler_.handle_open_or_close(
        *this, make_error(reason.code, "cannot open volume '{}': {}", name_, reason.message));
  } else if (state_ == State::kClosed) {
    handler_.handle_open_or_close(*this, {});
  } else {
    if (reason.code == ErrorCode::kCorruption) {
      record_failure(report_.failures.error_count, reason.message);
    }
    schedule_connect(backoff_.take_delay(loop_.get_random()));
  }
}

void VolumeDriver::schedule_connect(Duration delay) {
  timer_.start(delay, [this] {
    if (const Status status = client_->connect(); !status) {
      handle_disconnected(status.error());
    }
  });
}

void VolumeDriver::send_request(Request& request) {
  Access& access = request.access;
  model_.begin_access(access);
  Buffer payload;
  if (access.kind == AccessKind::kWrite) {
    payload = Buffer::allocate(access.length);
    pattern_.fill(payload.get_bytes(), access.offset, access.version);
  }
  client_->send_request(request.cookie, access, payload);
}

void VolumeDriver::record_failure(std::uint64_t& count, std::string_view message) {
  ++count;
  report_.failures.add_message(fmt::format("volume '{}': {}", name_, message));
}

}  // namespace catena::bench
