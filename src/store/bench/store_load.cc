#include "store/bench/store_load.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>

namespace catena::bench {
namespace {

constexpr std::size_t kSourceBlockCount = 256;
constexpr std::array<std::byte, 100> kCommitState{};

}  // namespace

Result<StorePhase> parse_store_phase(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, ',');
  const std::string& kind = parts[0];
  std::map<std::string, double> values = {{"depth", 64},
                                          {"blocks", kind == "fill" ? kMaxTransferBlockCount : 1},
                                          {"skew", 0},
                                          {"rate", 0},
                                          {"bulk", 0},
                                          {"seconds", 3},
                                          {"passes", kind == "fill" ? 1 : 0}};
  bool is_valid = kind == "fill" || kind == "write" || kind == "read";
  for (const std::string& part : std::span(parts).subspan(1)) {
    const std::pair<std::string, std::string> option = absl::StrSplit(part, '=');
    is_valid &= values.contains(option.first) &&
                absl::SimpleAtod(option.second, &values[option.first]) && values[option.first] >= 0;
  }
  if (!is_valid || values["depth"] < 1 || values["blocks"] < 1 ||
      values["blocks"] > kMaxTransferBlockCount) {
    return make_error(ErrorCode::kInvalidArgument, "invalid phase '{}'", text);
  }
  return StorePhase{text,
                    {.rate = values["rate"],
                     .depth = static_cast<std::uint32_t>(values["depth"]),
                     .read_fraction = kind == "read" ? 1.0 : 0.0,
                     .sizes = {{static_cast<std::uint32_t>(
                         static_cast<std::uint32_t>(values["blocks"]) * kBlockSize)}},
                     .block_skew = values["skew"],
                     .is_sequential = kind == "fill"},
                    values["passes"] != 0 ? 24h : from_seconds(values["seconds"]),
                    values["passes"],
                    static_cast<std::uint32_t>(values["bulk"])};
}

StoreLoad::StoreLoad(UringLoop& loop, std::uint64_t volume_count, std::uint64_t volume_size,
                     bool has_random_data)
    : loop_(loop), volume_size_(volume_size), volumes_(volume_count) {
  const Buffer data = Buffer::allocate(kSourceBlockCount * kBlockSize);
  std::ranges::generate(data.get_bytes(), [&] {
    return static_cast<std::byte>(has_random_data ? loop.get_random() : 0);
  });
  source_ = BlockData::compute_checksums(data);
}

void StoreLoad::attach(Store& store) {
  store_ = &store;
  for (const RecoveredReplica& replica : store.take_recovered_replicas()) {
    volumes_.at(replica.volume).last_index = replica.commit_index;
    store.discard_uncommitted(replica.volume, 0);
  }
  for (VolumeId volume = 0; volume < volumes_.size(); ++volume) {
    store.set_metadata(volume, "benchmark");
  }
}

PhaseResult StoreLoad::run_phase(const StorePhase& phase) {
  picker_.emplace(phase.workload, loop_.get_random());
  end_time_ = loop_.get_time() + phase.duration;
  const std::uint64_t working_set_blocks = volumes_.size() * volume_size_ / kBlockSize;
  max_block_count_ =
      phase.pass_count == 0
          ? std::numeric_limits<std::uint64_t>::max()
          : static_cast<std::uint64_t>(phase.pass_count * static_cast<double>(working_set_blocks));
  rate_ = phase.workload.rate;
  has_bulk_writes_ = phase.bulk_depth != 0 && volumes_.size() > 1;
  if (rate_ != 0) {
    ++active_count_;  // Stands for the arrivals to come.
    start_due_requests(loop_.get_time());
  }
  while (rate_ == 0 && active_count_ < phase.workload.depth) {
    start_request(loop_.get_time());
  }
  for (std::uint32_t count = 0; has_bulk_writes_ && count < phase.bulk_depth; ++count) {
    start_bulk_write();
  }
  loop_.run();
  return std::exchange(result_, {});
}

bool StoreLoad::is_finished(TimePoint now) const {
  return now >= end_time_ || result_.block_count >= max_block_count_;
}

void StoreLoad::start_due_requests(TimePoint arrival_time) {
  const TimePoint now = loop_.get_time();
  for (; arrival_time <= now && !is_finished(arrival_time);
       arrival_time += from_seconds(std::exponential_distribution(rate_)(random_))) {
    start_request(arrival_time);
  }
  if (!is_finished(arrival_time)) {
    loop_.start_timer(arrival_time - now,
                      [this, arrival_time] { start_due_requests(arrival_time); });
  } else {
    end_activity();
  }
}

void StoreLoad::start_request(TimePoint start_time) {
  ++active_count_;
  const VolumeId volume = has_bulk_writes_ ? 0 : request_count_++ % volumes_.size();
  const Access access = picker_->pick_access(volume_size_, volumes_[volume].cursor);
  const std::uint64_t first_block = access.offset / kBlockSize;
  const std::uint64_t block_count = access.length / kBlockSize;
  result_.block_count += block_count;
  if (access.kind == AccessKind::kRead) {
    store_->read(volume, kLiveView, {first_block, first_block + block_count},
                 [this, start_time](const Result<ReadResult>& result) {
                   CATENA_CHECK(result && result->damaged_blocks.empty(), "a read failed");
                   finish_request(start_time);
                 });
    return;
  }
  write_blocks(volume, {first_block, first_block + block_count},
               [this, start_time] { finish_request(start_time); });
}

void StoreLoad::start_bulk_write() {
  ++active_count_;
  const VolumeId volume = 1 + (request_count_++ % (volumes_.size() - 1));
  const std::uint64_t first_block =
      random_() % (volume_size_ / kBlockSize / kMaxTransferBlockCount) * kMaxTransferBlockCount;
  write_blocks(volume, {first_block, first_block + kMaxTransferBlockCount}, [this] {
    result_.bulk_block_count += kMaxTransferBlockCount;
    if (!is_finished(loop_.get_time())) {
      start_bulk_write();
    }
    end_activity();
  });
}

void StoreLoad::write_blocks(VolumeId volume, Interval range, Callback callback) {
  const std::uint64_t block_count = range.end - range.begin;
  const std::size_t source_block = request_count_ % (kSourceBlockCount - block_count);
  const LogIndex index = ++volumes_[volume].last_index;
  store_->append(
      volume, {index,
               range.begin,
               block_count,
               {},
               {source_.checksums.slice(source_block * kChecksumSize, block_count * kChecksumSize),
                source_.data.slice(source_block * kBlockSize, block_count * kBlockSize)}});
  store_->sync_volume(volume, [this, volume, index, callback = std::move(callback)]() mutable {
    store_->commit(volume, index, kCommitState);
    callback();
  });
}

void StoreLoad::finish_request(TimePoint start_time) {
  const TimePoint now = loop_.get_time();
  result_.latency.record(now - start_time);
  if (rate_ == 0 && !is_finished(now)) {
    start_request(now);
  }
  end_activity();
}

void StoreLoad::end_activity() {
  if (--active_count_ == 0) {
    loop_.stop();
  }
}

}  // namespace catena::bench
