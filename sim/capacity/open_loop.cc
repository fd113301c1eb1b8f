#include "sim/capacity/open_loop.h"

#include <algorithm>
#include <cmath>

#include "base/copy_bytes.h"
#include "sim/checks/violation.h"

namespace catena::sim {
namespace {

constexpr std::uint32_t kMaxQueueDepth = 128;
constexpr std::size_t kFillConcurrency = 8;  // Per gateway.
constexpr std::size_t kMaxCreateCount = 50'000;
constexpr Duration kSetUpTimeout = 30min;

// The start of each block. The rest is zero.
struct BlockTag {
  std::uint32_t volume = 0;
  std::uint32_t version = 0;
};

Buffer make_blocks(VolumeId volume, std::uint32_t version, std::size_t block_count) {
  Buffer data = Buffer::allocate(block_count * kBlockSize);
  std::ranges::fill(data.get_bytes(), std::byte{0});
  const BlockTag tag{static_cast<std::uint32_t>(volume), version};
  for (std::size_t index = 0; index < block_count; ++index) {
    copy_bytes(get_object_bytes(tag), data.data() + (index * kBlockSize));
  }
  return data;
}

}  // namespace

OpenLoop::OpenLoop(CapacityZone& zone, const LoadOptions& options)
    : zone_(zone),
      options_(options),
      random_(zone.get_world().get_random().draw_bits()),
      volumes_(std::size_t{options.volumes_per_server} * zone.get_options().server_count) {
  for (std::size_t index = 0; index < volumes_.size(); index += kMaxCreateCount) {
    zone.execute_request(
        fmt::format("create_volume {{ name: 'v{0}-' size_bytes: {1} count: {2} request_id: {3} }}",
                    index / kMaxCreateCount, options.volume_blocks * kBlockSize,
                    std::min(kMaxCreateCount, volumes_.size() - index), index + 1));
  }
  std::vector<double> weights(volumes_.size());
  double total_weight = 0;
  for (std::size_t index = 0; index < weights.size(); ++index) {
    total_weight += weights[index] = std::pow(index + 1, -options.zipf_exponent);
  }
  const double total_rate = options.requests_per_server * zone.get_options().server_count;
  const std::vector<NodeId> gateways = zone.list_nodes(Role::kGateway);
  sources_.resize(gateways.size());
  for (std::size_t index = 0; index < volumes_.size(); ++index) {
    volumes_[index].gateway = gateways[index % gateways.size()];
    volumes_[index].blocks.resize(options.volume_blocks);
    Source& source = sources_[index % gateways.size()];
    source.cumulative_rates.push_back(
        (source.volumes.empty() ? 0 : source.cumulative_rates.back()) +
        (total_rate * weights[index] / total_weight));
    source.volumes.push_back(&volumes_[index]);
  }
  pending_count_ = volumes_.size();
  for (Source& source : sources_) {
    for (std::size_t index = 0; index < kFillConcurrency; ++index) {
      fill_volume(source, index);
    }
  }
  const bool is_filled =
      zone.get_world().run_until([this] { return pending_count_ == 0; }, kSetUpTimeout);
  require(is_filled, "liveness: volume_count={} are not filled", pending_count_);
}

void OpenLoop::fill_volume(Source& source, std::size_t index) {
  if (index >= source.volumes.size()) {
    return;
  }
  Volume& volume = *source.volumes[index];
  const std::size_t number = &volume - volumes_.data();
  Gateway& gateway = *zone_.get_node(volume.gateway).gateway;
  proto::ClientIdentity identity;
  identity.set_program(fmt::format("guest {}", number));
  identity.set_process(identity.program());
  gateway.find_volume(fmt::format("v{}-{}", number / kMaxCreateCount, number % kMaxCreateCount),
                      identity, [&, this, index, identity](const Result<proto::VolumeSpec>& spec) {
                        if (!spec) {
                          fill_volume(source, index);
                          return;
                        }
                        volume.id = spec->id();
                        volume.attachment = gateway.attach_volume(volume.id, identity);
                        volume.attachment->write(0, make_blocks(volume.id, 0, volume.blocks.size()),
                                                 [this, &source, index](const IoResult&) {
                                                   --pending_count_;
                                                   fill_volume(source, index + kFillConcurrency);
                                                 });
                      });
}

void OpenLoop::start_arrivals() {
  start_time_ = zone_.get_world().get_time();
  for (Source& source : sources_) {
    source.next_time = start_time_;
    generate_arrivals(source);
  }
}

void OpenLoop::add_hot_load(double requests_per_second, Duration end_time) {
  generate_arrivals(sources_.emplace_back(
      Source{{&volumes_.front()}, {requests_per_second}, zone_.get_world().get_time(), end_time}));
}

void OpenLoop::generate_arrivals(Source& source) {
  if (load_factor_ == 0 || source.next_time >= source.end_time) {
    return;
  }
  const double rate = source.cumulative_rates.back();
  while (source.next_time <= zone_.get_world().get_time()) {
    const auto position =
        std::ranges::lower_bound(source.cumulative_rates, random_.draw_fraction() * rate);
    Volume& volume = *source.volumes[position - source.cumulative_rates.begin()];
    volume.waiting_times.push_back(source.next_time);
    ++get_second(source.next_time).scheduled_count;
    ++pending_count_;
    submit_requests(volume);
    source.next_time +=
        from_seconds(-std::log(1 - random_.draw_fraction()) / (rate * load_factor_));
  }
  zone_.get_loop(source.volumes.front()->gateway).post(source.next_time, [this, &source] {
    generate_arrivals(source);
  });
}

void OpenLoop::submit_requests(Volume& volume) {
  while (volume.queue_depth < kMaxQueueDepth && !volume.waiting_times.empty()) {
    const Duration arrival_time = volume.waiting_times[volume.waiting_index++];
    if (volume.waiting_index == volume.waiting_times.size()) {
      volume.waiting_times.clear();
      volume.waiting_index = 0;
    }
    ++volume.queue_depth;
    const std::size_t block_index = random_.draw_below(volume.blocks.size());
    if (random_.draw_chance(options_.write_share)) {
      submit_write(volume, block_index, arrival_time);
    } else {
      submit_read(volume, block_index, arrival_time);
    }
  }
}

void OpenLoop::submit_write(Volume& volume, std::size_t block_index, Duration arrival_time) {
  BlockState& block = volume.blocks[block_index];
  ++volume.last_version;
  if (block.pending_write_count++ == 0) {
    block.first_overlapping_version = volume.last_version;
  }
  volume.attachment->write(block_index * kBlockSize, make_blocks(volume.id, volume.last_version, 1),
                           [this, &volume, &block, arrival_time](const IoResult& result) {
                             --block.pending_write_count;
                             block.min_version = block.first_overlapping_version;
                             finish_request(volume, arrival_time, result.status);
                           });
}

void OpenLoop::submit_read(Volume& volume, std::size_t block_index, Duration arrival_time) {
  volume.attachment->read(
      block_index * kBlockSize, kBlockSize,
      [this, &volume, arrival_time,
       min_version = volume.blocks[block_index].min_version](IoResult result) {
        finish_request(volume, arrival_time, result.status);
        const BlockTag tag = result.data.front().take_value<BlockTag>().value();
        require(tag.volume == volume.id && tag.version >= min_version,
                "linearizability: volume={} returned version={} of volume={}, expected at least {}",
                volume.id, tag.version, tag.volume, min_version);
      });
}

void OpenLoop::finish_request(Volume& volume, Duration arrival_time, IoStatus status) {
  require(status == IoStatus::kOk, "availability: a request of volume={} failed with status={}",
          volume.id, std::to_underlying(status));
  const Duration latency = zone_.get_loop(volume.gateway).get_world_time() - arrival_time;
  get_second(arrival_time).latencies.push_back(latency);
  if (observer_) {
    observer_(volume.id, arrival_time, latency);
  }
  --pending_count_;
  --volume.queue_depth;
  submit_requests(volume);
}

OpenLoop::Second& OpenLoop::get_second(Duration arrival_time) {
  const std::size_t index = (arrival_time - start_time_) / 1s;
  seconds_.resize(std::max(seconds_.size(), index + 1));
  return seconds_[index];
}

LatencySummary OpenLoop::summarize_seconds(std::size_t begin, std::size_t end) const {
  std::vector<Duration> latencies;
  for (std::size_t index = begin; index < std::min(end, seconds_.size()); ++index) {
    const Second& second = seconds_[index];
    latencies.insert(latencies.end(), second.latencies.begin(), second.latencies.end());
    latencies.insert(latencies.end(), second.scheduled_count - second.latencies.size(),
                     zone_.get_world().get_time() - start_time_ - std::chrono::seconds(index + 1));
  }
  if (latencies.empty()) {
    return {};
  }
  std::ranges::sort(latencies);
  return {latencies.size(), latencies[latencies.size() / 2], latencies[latencies.size() * 99 / 100],
          latencies.back()};
}

}  // namespace catena::sim
