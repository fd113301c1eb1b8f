#include "sim/capacity/closed_loop.h"

#include <algorithm>

#include "sim/checks/violation.h"

namespace catena::sim {
namespace {

constexpr std::uint64_t kVolumeSize = 16 * kMiB;
constexpr std::uint64_t kFirstRequestId = std::uint64_t{1} << 32U;  // Above those of OpenLoop.
constexpr Duration kIdleTimeout = 10min;

}  // namespace

ClosedLoop::ClosedLoop(CapacityZone& zone, std::size_t index, const ClosedLoopOptions& options)
    : zone_(zone), options_(options), data_(Buffer::allocate(kVolumeSize)) {
  const std::vector<NodeId> gateways = zone.list_nodes(Role::kGateway);
  gateway_ = gateways[index % gateways.size()];
  std::ranges::fill(data_.get_bytes(), std::byte{0});
  const std::string name = fmt::format("closed-loop-{}", index);
  zone.execute_request(fmt::format("create_volume {{ name: '{}' size_bytes: {} request_id: {} }}",
                                   name, kVolumeSize, kFirstRequestId + index));
  attach_volume(name);
  wait_until_idle();
}

void ClosedLoop::attach_volume(const std::string& name) {
  Gateway& gateway = *zone_.get_node(gateway_).gateway;
  gateway.find_volume(name, {}, [this, &gateway, name](const Result<proto::VolumeSpec>& spec) {
    if (!spec) {
      attach_volume(name);
      return;
    }
    proto::ClientIdentity identity;
    identity.set_program("guest");
    identity.set_process("guest");
    while (attachments_.size() < options_.connection_count) {
      attachments_.push_back(gateway.attach_volume(spec->id(), identity));
    }
    attachments_.front()->write(0, data_, [this](const IoResult&) { --pending_count_; });
  });
}

void ClosedLoop::wait_until_idle() {
  const bool is_idle =
      zone_.get_world().run_until([this] { return pending_count_ == 0; }, kIdleTimeout);
  require(is_idle, "liveness: a closed loop still has pending_count={}", pending_count_);
}

void ClosedLoop::start_requests() {
  is_running_ = true;
  for (const auto& attachment : attachments_) {
    for (std::uint32_t count = 0; count < options_.depth; ++count) {
      submit_request(*attachment);
    }
  }
}

void ClosedLoop::stop_requests() {
  is_running_ = false;
  wait_until_idle();
}

void ClosedLoop::submit_request(Attachment& attachment) {
  ++pending_count_;
  const Duration start_time = zone_.get_world().get_time();
  auto finish_request = [this, &attachment, start_time](const IoResult& result) {
    require(result.status == IoStatus::kOk, "availability: a request failed with status={}",
            std::to_underlying(result.status));
    --pending_count_;
    ++counts_.request_count;
    counts_.longest_request =
        std::max(counts_.longest_request, zone_.get_world().get_time() - start_time);
    if (is_running_) {
      submit_request(attachment);
    }
  };
  const std::uint64_t offset =
      std::exchange(next_offset_, (next_offset_ + options_.request_bytes) % kVolumeSize);
  if (options_.is_read) {
    attachment.read(offset, options_.request_bytes, finish_request);
  } else {
    attachment.write(offset, data_.slice(0, options_.request_bytes), finish_request);
  }
}

}  // namespace catena::sim
