#include "bench/worker.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/units.h"

namespace catena::bench {
namespace {

constexpr std::size_t kMaxConcurrentOpens = 128;
constexpr std::size_t kPassDepth = 32;
constexpr std::size_t kAgeingDepth = 256;
constexpr std::uint64_t kPrefillSize = 256 * kKiB;
// Bounds one iteration when the generator is behind its schedule.
constexpr int kMaxArrivalsPerIteration = 1024;

}  // namespace

Worker::Worker(UringLoop& loop, std::uint64_t working_set_size, Duration timeout)
    : loop_(loop),
      working_set_size_(working_set_size),
      timeout_(timeout),
      timeout_timer_(loop),
      random_(loop.get_random()),
      arrival_timer_(loop) {}

void Worker::add_volume(const ServerAddress& address, const VolumeTarget& target,
                        std::size_t index) {
  auto driver = std::make_unique<VolumeDriver>(loop_, address, target,
                                               static_cast<VolumeDriverHandler&>(*this), report_);
  volume_positions_[driver.get()] = volumes_.size();
  volumes_.push_back({.index = index,
                      .driver = std::move(driver),
                      .report = {.name = target.name, .group = target.label.group},
                      .logs_writes = target.label.logs_writes});
}

void Worker::open_volumes(Finish finish) {
  outstanding_count_ = volumes_.size();
  while (next_open_position_ < std::min(volumes_.size(), kMaxConcurrentOpens)) {
    volumes_[next_open_position_++].driver->open();
  }
  begin_step(std::move(finish));
}

void Worker::close_volumes(Finish finish) {
  constexpr Duration kMaxCloseTimeout = 5s;
  timeout_ = std::min(timeout_, kMaxCloseTimeout);
  arrival_timer_.cancel();
  is_closed_loop_running_ = false;
  abandon_step();
  next_open_position_ = volumes_.size();
  outstanding_count_ = volumes_.size();
  for (const Volume& volume : volumes_) {
    volume.driver->close();
  }
  begin_step(std::move(finish));
}

void Worker::handle_open_or_close(VolumeDriver& driver, const Status& status) {
  if (outstanding_count_ == 0) {
    return;  // The step has timed out.
  }
  if (!status || driver.get_size() < kBlockSize) {
    ++report_.failures.error_count;
    report_.failures.add_message(status
                                     ? fmt::format("volume '{}' has {} bytes, expected at least {}",
                                                   driver.get_name(), driver.get_size(), kBlockSize)
                                     : status.error().message);
  }
  if (next_open_position_ < volumes_.size()) {
    volumes_[next_open_position_++].driver->open();
  }
  --outstanding_count_;
  record_progress();
}

void Worker::prefill(Finish finish) {
  start_pass(
      [this](Volume& volume) -> std::optional<Access> {
        const std::uint64_t length =
            std::min(kPrefillSize, get_working_set_size(volume) - volume.cursor);
        if (length == 0) {
          return std::nullopt;
        }
        return Access{AccessKind::kWrite, volume.cursor, static_cast<std::uint32_t>(length)};
      },
      std::move(finish), kPassDepth);
}

void Worker::age(Finish finish) {
  for (Volume& volume : volumes_) {
    volume.unaged_blocks.resize(get_working_set_size(volume) / kBlockSize);
    std::iota(volume.unaged_blocks.begin(), volume.unaged_blocks.end(), 0);
    std::ranges::shuffle(volume.unaged_blocks, random_);
  }
  start_pass(
      [](Volume& volume) -> std::optional<Access> {
        if (volume.unaged_blocks.empty()) {
          return std::nullopt;
        }
        const std::uint64_t block = volume.unaged_blocks.back();
        volume.unaged_blocks.pop_back();
        return Access{AccessKind::kWrite, block * kBlockSize, kBlockSize};
      },
      std::move(finish), kAgeingDepth);
}

void Worker::read_back(Finish finish) {
  start_pass(
      [](Volume& volume) -> std::optional<Access> {
        const auto blocks =
            volume.driver->get_model().find_modified_blocks(volume.cursor / kBlockSize);
        if (!blocks) {
          return std::nullopt;
        }
        return Access{AccessKind::kRead, blocks->begin * kBlockSize,
                      static_cast<std::uint32_t>((blocks->end - blocks->begin) * kBlockSize)};
      },
      std::move(finish), kPassDepth);
}

void Worker::start_pass(Pass pass, Finish finish, std::size_t depth) {
  pass_depth_ = depth;
  pass_ = std::move(pass);
  for (Volume& volume : volumes_) {
    volume.cursor = 0;
    pass_queue_.push(&volume);
  }
  continue_pass();
  begin_step(std::move(finish));
}

void Worker::continue_pass() {
  while (!pass_queue_.empty() && outstanding_count_ < pass_depth_) {
    Volume& volume = *pass_queue_.front();
    pass_queue_.pop();
    if (std::optional<Access> access = pass_(volume)) {
      volume.cursor = access->offset + access->length;
      submit(volume, std::move(*access), loop_.get_time());
      pass_queue_.push(&volume);
    }
  }
}

double Worker::get_volume_weight(const Workload& workload, std::size_t index) {
  return std::pow(static_cast<double>(index + 1), -workload.volume_skew);
}

void Worker::start_load(const Workload& workload, double total_weight, TimePoint start_time) {
  workload_ = workload;
  picker_.emplace(workload, random_());
  report_.start_time = start_time;
  report_.window = workload.window;
  is_closed_loop_running_ = workload.rate == 0;
  std::vector<double> weights;
  arrival_rate_ = 0;
  for (Volume& volume : volumes_) {
    weights.push_back(get_volume_weight(workload, volume.index));
    arrival_rate_ += workload.rate * weights.back() / total_weight;
    volume.cursor = 0;
    fill_depth(volume);
  }
  if (!is_closed_loop_running_) {
    volume_distribution_ = {weights.begin(), weights.end()};
    next_arrival_time_ = loop_.get_time();
    generate_arrivals();
  }
}

void Worker::stop_load(Finish finish) {
  arrival_timer_.cancel();
  is_closed_loop_running_ = false;
  report_.duration = loop_.get_time() - report_.start_time;
  begin_step(std::move(finish));
}

void Worker::generate_arrivals() {
  constexpr double kMaxIntervalSeconds = 1e6;
  const TimePoint now = loop_.get_time();
  for (int count = 0; count < kMaxArrivalsPerIteration && next_arrival_time_ <= now; ++count) {
    Volume& volume = volumes_[volume_distribution_(random_)];
    for (std::uint32_t index = 0; index < workload_.burst_size; ++index) {
      volume.waiting_arrivals.push(next_arrival_time_);
    }
    fill_depth(volume);
    const double factor =
        workload_.has_fixed_interval ? 1 : std::exponential_distribution<double>()(random_);
    next_arrival_time_ +=
        from_seconds(std::min(factor * workload_.burst_size / arrival_rate_, kMaxIntervalSeconds));
  }
  arrival_timer_.start(next_arrival_time_ - loop_.get_time(), [this] { generate_arrivals(); });
}

void Worker::fill_depth(Volume& volume) {
  while (volume.driver->get_in_flight_count() < workload_.depth &&
         (is_closed_loop_running_ || !volume.waiting_arrivals.empty())) {
    const TimePoint arrival_time =
        is_closed_loop_running_ ? loop_.get_time() : volume.waiting_arrivals.front();
    if (!is_closed_loop_running_) {
      volume.waiting_arrivals.pop();
    }
    submit(volume, picker_->pick_access(get_working_set_size(volume), volume.cursor), arrival_time);
  }
}

void Worker::submit(Volume& volume, Access access, TimePoint arrival_time) {
  ++outstanding_count_;
  volume.driver->submit(std::move(access), arrival_time);
}

void Worker::handle_completion(VolumeDriver& driver, const Access& access, TimePoint arrival_time) {
  --outstanding_count_;
  if (picker_) {
    Volume& volume = volumes_[volume_positions_.at(&driver)];
    record_latency(volume, access, arrival_time);
    log_write(volume, access);
    fill_depth(volume);
  }
  continue_pass();
  record_progress();
}

void Worker::record_latency(Volume& volume, const Access& access, TimePoint arrival_time) {
  const Duration latency = loop_.get_time() - arrival_time;
  const Duration arrival = arrival_time - report_.start_time;
  VolumeReport& totals = volume.report;
  ++totals.request_count;
  if (latency > totals.longest_stall) {
    totals.longest_stall = latency;
    totals.longest_stall_start = arrival;
  }

  report_.timelines.resize(std::max<std::size_t>(report_.timelines.size(), totals.group + 1));
  std::vector<Statistics>& windows = report_.timelines[totals.group];
  const std::size_t window_index = arrival / report_.window;
  windows.resize(std::max(windows.size(), window_index + 1));
  Statistics& statistics = windows[window_index];
  if (access.kind == AccessKind::kRead) {
    statistics.read_latency.record(latency);
    statistics.read_bytes += access.length;
  } else {
    statistics.write_latency.record(latency);
    statistics.written_bytes += access.kind == AccessKind::kWrite ? access.length : 0;
  }
}

void Worker::log_write(Volume& volume, const Access& access) {
  if (access.kind == AccessKind::kRead || !volume.logs_writes) {
    return;
  }
  const auto time_ms = static_cast<std::uint32_t>((loop_.get_time() - report_.start_time) / 1ms);
  for (std::uint64_t block = access.offset / kBlockSize;
       block < count_blocks(access.offset + access.length); ++block) {
    volume.report.write_log.push_back({time_ms, static_cast<std::uint32_t>(block)});
  }
}

void Worker::begin_step(Finish finish) {
  finish_ = std::move(finish);
  timeout_timer_.start(timeout_, [this] { check_timeout(); });
  record_progress();
}

void Worker::record_progress() {
  if (!finish_) {
    return;
  }
  progress_time_ = loop_.get_time();
  if (outstanding_count_ == 0) {
    timeout_timer_.cancel();
    picker_.reset();
    std::exchange(finish_, nullptr)();
  }
}

void Worker::check_timeout() {
  if (const Duration remaining = progress_time_ + timeout_ - loop_.get_time(); remaining > 0ns) {
    timeout_timer_.start(remaining, [this] { check_timeout(); });
    return;
  }
  report_.failures.add_message(
      fmt::format("no reply from the server for {}", format_duration(timeout_)));
  abandon_step();
}

// Counts everything that is outstanding as unanswered, with the latency that it has reached.
void Worker::abandon_step() {
  Finish finish = std::exchange(finish_, nullptr);
  pass_queue_ = {};
  for (Volume& volume : volumes_) {
    for (; !volume.waiting_arrivals.empty(); volume.waiting_arrivals.pop()) {
      ++report_.failures.unanswered_count;
      record_latency(volume, {.kind = AccessKind::kWrite}, volume.waiting_arrivals.front());
    }
    volume.driver->abandon_requests();
  }
  report_.failures.unanswered_count += std::exchange(outstanding_count_, 0);
  finish_ = std::move(finish);
  record_progress();
}

Report Worker::take_report() {
  for (Volume& volume : volumes_) {
    report_.volumes.push_back(
        std::exchange(volume.report, {.name = volume.report.name, .group = volume.report.group}));
  }
  return std::exchange(report_, {});
}

void Worker::set_labels(const std::vector<VolumeLabel>& labels) {
  for (Volume& volume : volumes_) {
    volume.report.group = labels.at(volume.index).group;
    volume.logs_writes = labels.at(volume.index).logs_writes;
  }
}

void Worker::get_states(std::vector<VolumeState>& states) const {
  for (const Volume& volume : volumes_) {
    states.at(volume.index) = volume.driver->get_model().get_state();
  }
}

std::uint64_t Worker::get_working_set_size(const Volume& volume) const {
  const std::uint64_t size = volume.driver->get_size();
  const std::uint64_t limit = working_set_size_ == 0 ? size : working_set_size_;
  return std::min(size, limit) / kBlockSize * kBlockSize;
}

}  // namespace catena::bench
