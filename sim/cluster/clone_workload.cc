#include "sim/cluster/clone_workload.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/probe.h"
#include "gateway/parent_reader.h"
#include "sim/checks/violation.h"
#include "sim/cluster/admin_client.h"
#include "sim/cluster/workload.h"
#include "wire/export_name.h"

namespace catena::sim {
namespace {

constexpr std::uint64_t kSectorsPerBlock = kBlockSize / kSectorSize;
constexpr std::uint64_t kFirstRequestId = 1'000'000;  // Above those of the Workload.
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kMaxStepDelay = 200ms;
constexpr std::size_t kMaxVolumeCount = 4;
constexpr std::size_t kMaxSnapshotCount = 4;
constexpr std::size_t kMaxCloneCount = 7;  // Below the limit of ancestors.

bool has_error(const Result<admin::Response>& response, ErrorCode code) {
  return !response && response.error().code == code;
}

std::uint64_t make_word(std::uint64_t write, std::uint64_t sector) { return write << 32U | sector; }

Buffer make_sectors(std::span<const std::uint64_t> words) {
  Buffer data = Buffer::allocate(words.size() * kSectorSize);
  for (std::size_t offset = 0; offset < data.size(); offset += sizeof(std::uint64_t)) {
    std::memcpy(data.data() + offset, &words[offset / kSectorSize], sizeof(std::uint64_t));
  }
  return data;
}

std::string format_names(const std::string& snapshot) {
  const SnapshotName name = parse_snapshot_name(snapshot);
  return fmt::format("name: '{}' snapshot: '{}'", name.volume, name.snapshot);
}

// Both ask the client to start again as a new process.
bool needs_restart(IoStatus status) {
  return status == IoStatus::kNotOwner || status == IoStatus::kRolledBack;
}

}  // namespace

CloneWorkload::CloneWorkload(Cluster& cluster)
    : cluster_(cluster), random_(cluster.get_world().get_random()) {
  cluster.add_gateway_observer(lifetime_.guard([this](const Node& gateway, bool is_running) {
    handle_gateway_change(gateway, is_running);
  }));
}

void CloneWorkload::queue_step(Callback start) {
  steps_.push_back(std::move(start));
  if (steps_.size() == 1) {
    cluster_.get_world().get_loop().defer(lifetime_.guard([this] { steps_.front()(); }));
  }
}

void CloneWorkload::finish_step() {
  count_probe("sim.clone_steps");
  const Duration delay = has_random_steps_ ? random_.draw_duration(0s, kMaxStepDelay) : 0s;
  cluster_.get_world().get_loop().start_timer(delay, lifetime_.guard([this] {
    steps_.pop_front();
    if (!steps_.empty()) {
      steps_.front()();
    } else if (has_random_steps_) {
      queue_random_step();
    }
  }));
}

void CloneWorkload::run_request(const std::string& text,
                                std::function<bool(const Result<admin::Response>&)> is_final) {
  submit_admin_request(
      cluster_, parse_admin_request(text),
      lifetime_.guard([this, text, is_final = std::move(is_final)](const auto& response) {
        if (is_final(response)) {
          finish_step();
          return;
        }
        require(response.error().code == ErrorCode::kFailedPrecondition ||
                    response.error().code == ErrorCode::kNoSpace,
                "clones: {}: {}", text, response.error().message);
        cluster_.get_world().get_loop().start_timer(
            kRetryDelay, lifetime_.guard([this, text, is_final] { run_request(text, is_final); }));
      }));
}

void CloneWorkload::create_volume(const std::string& name, std::uint64_t sector_count) {
  queue_step([=, this] {
    views_[name] = Content(sector_count);
    run_request(fmt::format("create_volume {{ name: '{}' size_bytes: {} request_id: {} }}", name,
                            sector_count * kSectorSize, kFirstRequestId + ++counter_),
                &Result<admin::Response>::has_value);
  });
}

bool CloneWorkload::finish_creation(const std::string& name,
                                    const Result<admin::Response>& response) {
  // The servers' replica slots can run out, since a snapshot takes some too.
  if (has_error(response, ErrorCode::kNoSpace)) {
    count_probe("sim.clone_step_refused");
    views_.erase(name);
    return true;
  }
  return response.has_value();
}

void CloneWorkload::create_snapshot(const std::string& name) {
  queue_step([=, this] {
    views_[name] = views_.at(parse_snapshot_name(name).volume);
    snapshot_order_.push_back(name);
    run_request(
        fmt::format("create_snapshot {{ {} request_id: {} }}", format_names(name), ++counter_),
        std::bind_front(&CloneWorkload::finish_creation, this, name));
  });
}

void CloneWorkload::clone_snapshot(const std::string& snapshot, const std::string& name,
                                   std::uint64_t sector_count) {
  queue_step([=, this] {
    Content& content = views_[name] = views_.at(snapshot);
    content.resize(std::max(content.size(), sector_count));
    run_request(fmt::format("clone_volume {{ {} new_name: '{}' size_bytes: {} request_id: {} }}",
                            format_names(snapshot), name, sector_count * kSectorSize,
                            kFirstRequestId + ++counter_),
                std::bind_front(&CloneWorkload::finish_creation, this, name));
  });
}

void CloneWorkload::revert_volume(const std::string& snapshot) {
  const auto apply_revert = [=, this] {
    const std::string volume = parse_snapshot_name(snapshot).volume;
    views_.at(volume) = views_.at(snapshot);
    const auto position = std::ranges::find(snapshot_order_, snapshot);
    erase_views([&](const std::string& name) {
      return name.starts_with(volume + "@") && std::ranges::find(snapshot_order_, name) > position;
    });
  };
  queue_step([=, this] {
    run_request(fmt::format("revert_snapshot {{ {} force: true }}", format_names(snapshot)),
                [=](const Result<admin::Response>& response) {
                  if (response) {
                    apply_revert();
                  }
                  return response || response.error().message.contains("clones may read");
                });
  });
}

void CloneWorkload::flatten_volume(const std::string& name) {
  queue_step([=, this] {
    run_request(fmt::format("flatten_volume {{ name: '{}' }}", name),
                &Result<admin::Response>::has_value);
  });
}

void CloneWorkload::erase_views(const std::function<bool(const std::string&)>& is_selected) {
  std::erase_if(views_, [&](const auto& entry) { return is_selected(entry.first); });
}

void CloneWorkload::delete_view(const std::string& name) {
  queue_step([=, this] {
    erase_views(
        [&](const std::string& other) { return other == name || other.starts_with(name + "@"); });
    run_request(is_snapshot_name(name)
                    ? fmt::format("delete_snapshot {{ {} }}", format_names(name))
                    : fmt::format("delete_volume {{ name: '{}' force: true }}", name),
                [](const Result<admin::Response>& response) {
                  return response || has_error(response, ErrorCode::kNotFound);
                });
  });
}

void CloneWorkload::write_sectors(const std::string& name, std::vector<Interval> ranges,
                                  bool is_zeroing) {
  const auto transfer = [=, this](Attachment& attachment, const Finisher& finish) {
    const auto join = join_completions(ranges.size(), [=](const IoResult& result) {
      require(result.status == IoStatus::kOk || needs_restart(result.status),
              "clones: a write to {} has status={}", name, std::to_underlying(result.status));
      finish(result.status == IoStatus::kOk);
    });
    for (const auto [begin, end] : ranges) {
      if (is_zeroing) {
        attachment.zero(begin * kSectorSize, (end - begin) * kSectorSize, join);
      } else {
        attachment.write(begin * kSectorSize,
                         make_sectors(std::span(views_.at(name)).subspan(begin, end - begin)),
                         join);
      }
    }
  };
  queue_step([=, this] {
    ++counter_;
    for (const Interval range : ranges) {
      for (std::uint64_t sector = range.begin; sector < range.end; ++sector) {
        views_.at(name).at(sector) = is_zeroing ? 0 : make_word(counter_, sector);
      }
    }
    start_client(draw_gateway(), name, transfer);
  });
}

void CloneWorkload::check_data(const std::string& name, Interval sectors,
                               const IoResult& result) const {
  const Buffer data = concatenate_data(result);
  const Buffer expected =
      make_sectors(std::span(views_.at(name)).subspan(sectors.begin, sectors.end - sectors.begin));
  const auto difference = std::ranges::mismatch(data.get_bytes(), expected.get_bytes());
  require(data.size() == expected.size() && difference.in1 == data.get_bytes().end(),
          "clones: {} has wrong data in sector={}", name,
          sectors.begin + ((difference.in1 - data.get_bytes().begin()) / kSectorSize));
}

void CloneWorkload::check_allocation(const std::string& name, Interval sectors,
                                     const IoResult& result) const {
  const std::uint64_t end = sectors.begin + (result.examined_length / kSectorSize);
  require(sectors.begin < end && end <= sectors.end, "clones: {} has examined_length={}", name,
          result.examined_length);
  for (std::uint64_t sector = sectors.begin; sector < end; ++sector) {
    require(views_.at(name)[sector] == 0 ||
                std::ranges::any_of(result.allocated,
                                    [&](Interval range) {
                                      return range.overlaps(
                                          {sector * kSectorSize, (sector * kSectorSize) + 1});
                                    }),
            "clones: {} reports a hole in sector={}, which has data", name, sector);
  }
}

void CloneWorkload::verify_views(const std::vector<std::string>& names, IoStatus expected_status) {
  const auto transfer = [=, this](const std::string& name, Attachment& attachment,
                                  const Finisher& finish) {
    const std::uint64_t sector_count = views_.at(name).size();
    const std::uint64_t first_sector = random_.draw_between(0, sector_count - 1);
    const std::vector<Interval> ranges{{0, sector_count}, {first_sector, sector_count}};
    const auto join = join_completions(2 * ranges.size(), [=](const IoResult& result) {
      require(result.status == expected_status || needs_restart(result.status),
              "clones: a read of {} has status={}", name, std::to_underlying(result.status));
      finish(result.status == expected_status);
    });
    for (const Interval range : ranges) {
      const auto make_check = [=, this](auto check) {
        return [=, this](const IoResult& result) {
          if (result.status == IoStatus::kOk) {
            (this->*check)(name, range, result);
          }
          join(result);
        };
      };
      const std::uint64_t length = (range.end - range.begin) * kSectorSize;
      attachment.read(range.begin * kSectorSize, length, make_check(&CloneWorkload::check_data));
      attachment.query_allocation(range.begin * kSectorSize, length, random_.draw_choice({0U, 1U}),
                                  make_check(&CloneWorkload::check_allocation));
    }
  };
  queue_step([=, this] {
    Node& gateway = draw_gateway();
    for (const std::string& name : names) {
      start_client(gateway, name, std::bind_front(transfer, name));
    }
  });
}

Node& CloneWorkload::draw_gateway() {
  const std::vector<NodeId> gateways = cluster_.list_nodes(Role::kGateway);
  return cluster_.get_node(preferred_gateway != NodeId::kNone ? preferred_gateway
                                                              : random_.draw_element(gateways));
}

void CloneWorkload::start_client(Node& gateway, const std::string& name, Transfer transfer) {
  Client& client = clients_.emplace_back(gateway, name, std::move(transfer));
  start_process(client);
  connect_client(client);
}

void CloneWorkload::start_process(Client& client) {
  client.identity.set_program(fmt::format("clone client {}", ++counter_));
  client.identity.set_process(client.identity.program());
  client.identity.set_process_id(counter_);
  client.identity.set_start_time(to_seconds(cluster_.get_world().get_time()));
}

void CloneWorkload::connect_client(Client& client) {
  if (!client.gateway.process || !client.gateway.gateway) {
    return;
  }
  EventLoop& loop = client.gateway.process->get_loop();
  Lifetime& connection = client.connection_lifetime;
  const auto start_transfer = [this, &client] {
    client.transfer(*client.attachment, [this, &client](bool is_done) {
      client.attachment->close([this, &client, is_done] { finish_transfer(client, is_done); });
    });
  };
  const auto handle_lookup = [=, this, &client, &loop,
                              &connection](const Result<proto::VolumeSpec>& spec) {
    if (!spec) {
      require(spec.error().code != ErrorCode::kNotFound, "clones: {} is not found on {}",
              client.name, client.gateway.id);
      if (spec.error().code == ErrorCode::kFailedPrecondition) {
        start_process(client);
      }
      loop.start_timer(kRetryDelay, connection.guard([this, &client] { connect_client(client); }));
      return;
    }
    client.attachment = client.gateway.gateway->attach_volume(spec->id(), client.identity);
    client.attachment->wait_until_open(
        [=, &loop, &connection] { loop.start_timer(0ns, connection.guard(start_transfer)); });
  };
  loop.start_timer(0ns, connection.guard([=, &client, &connection] {
    client.gateway.gateway->find_volume(client.name, client.identity,
                                        connection.guard(handle_lookup));
  }));
}

void CloneWorkload::finish_transfer(Client& client, bool is_done) {
  client.attachment = nullptr;
  client.gateway.client_store.exited_processes.insert(client.identity.program());
  if (!is_done) {
    start_process(client);
    connect_client(client);
    return;
  }
  clients_.remove_if([&](const Client& other) { return &other == &client; });
  if (clients_.empty()) {
    finish_step();
  }
}

void CloneWorkload::handle_gateway_change(const Node& gateway, bool is_running) {
  for (Client& client : clients_) {
    if (client.gateway.id == gateway.id) {
      client.connection_lifetime.reset();
      client.attachment = nullptr;
      if (is_running) {
        connect_client(client);
      }
    }
  }
}

std::vector<std::string> CloneWorkload::list_views(bool are_snapshots) const {
  std::vector<std::string> names;
  std::ranges::copy_if(
      std::views::keys(views_), std::back_inserter(names),
      [=](const std::string& name) { return is_snapshot_name(name) == are_snapshots; });
  return names;
}

std::vector<Interval> CloneWorkload::draw_ranges(std::uint64_t sector_count) {
  const std::uint64_t alignment = random_.draw_choice({1UL, kSectorsPerBlock});
  std::vector<Interval> ranges;
  for (std::uint64_t begin = random_.draw_between(0, sector_count - 1) / alignment * alignment;
       begin < sector_count && ranges.size() < 4;
       begin = ranges.back().end + (alignment * random_.draw_choice({0UL, 1UL, 9UL}))) {
    const std::uint64_t length = alignment * random_.draw_choice({1UL, 2UL, 11UL});
    ranges.push_back({begin, std::min(begin + length, sector_count)});
  }
  return ranges;
}

void CloneWorkload::queue_random_step() {
  const std::vector<std::string> volumes = list_views(false);
  const std::vector<std::string> snapshots = list_views(true);
  if (volumes.empty()) {
    const std::string name = fmt::format("image{}", ++counter_);
    const std::uint64_t sector_count = random_.draw_choice({29UL, 160UL, 70 * kSectorsPerBlock});
    create_volume(name, sector_count);
    write_sectors(name, {{sector_count / 5, sector_count}});
    create_snapshot(name + "@base");
    return;
  }
  const std::string volume = random_.draw_element(volumes);
  const std::string snapshot = snapshots.empty() ? "" : random_.draw_element(snapshots);
  const bool may_clone =
      !snapshot.empty() && volumes.size() < kMaxVolumeCount && clone_count_ < kMaxCloneCount;
  if (may_clone && random_.draw_chance(volumes.size() == 1 ? 0.8 : 0.2)) {
    ++clone_count_;
    clone_snapshot(snapshot, fmt::format("clone{}", ++counter_),
                   views_.at(snapshot).size() + random_.draw_choice({0UL, 0UL, 13UL}));
  } else if (snapshots.size() < kMaxSnapshotCount && random_.draw_chance(0.15)) {
    create_snapshot(fmt::format("{}@s{}", volume, ++counter_));
  } else if (!snapshot.empty() && random_.draw_chance(0.15)) {
    random_.draw_chance(0.6) ? delete_view(snapshot) : revert_volume(snapshot);
  } else if (volumes.size() > 1 && random_.draw_chance(0.08)) {
    delete_view(volume);
  } else if (volume.starts_with("clone") && random_.draw_chance(0.1)) {
    flatten_volume(volume);
  } else if (random_.draw_chance(0.6)) {
    write_sectors(volume, draw_ranges(views_.at(volume).size()), random_.draw_chance(0.25));
  } else {
    verify_views({volume, random_.draw_element(volumes), snapshot.empty() ? volume : snapshot});
  }
}

void CloneWorkload::set_random_steps(bool is_enabled) {
  has_random_steps_ = is_enabled;
  if (is_enabled && steps_.empty()) {
    queue_random_step();
  }
}

void CloneWorkload::wait_until_idle() {
  require(cluster_.get_world().run_until([this] { return steps_.empty(); }, kLivenessTimeout),
          "liveness: a step of the clones waits for {}",
          clients_.empty() ? "an admin request" : clients_.front().name);
}

void CloneWorkload::verify_all_views() {
  wait_until_idle();
  if (const auto names = std::views::keys(views_); !names.empty()) {
    verify_views({names.begin(), names.end()});
    wait_until_idle();
  }
}

void CloneWorkload::delete_all_volumes() {
  wait_until_idle();
  for (const std::string& name : list_views(false)) {
    delete_view(name);
  }
  wait_until_idle();
  const auto has_no_hidden_volume = [this] {
    return std::ranges::none_of(cluster_.get_metadata().get_volumes(), [](const auto& entry) {
      return entry.second.volume().spec().is_hidden() && !entry.second.volume().is_deleted();
    });
  };
  require(cluster_.get_world().run_until(has_no_hidden_volume, kLivenessTimeout),
          "clones: a hidden volume outlives its last clone");
}

}  // namespace catena::sim
