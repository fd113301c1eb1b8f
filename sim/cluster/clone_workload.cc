#include "sim/cluster/clone_workload.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/probe.h"
#include "gateway/parent_reader.h"
#include "sim/checks/violation.h"
#include "sim/cluster/admin_client.h"
#include "sim/cluster/space_oracle.h"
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
constexpr std::uint64_t kSlotMargin = 8;   // The config leader keeps these for new members.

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

// Returns the blocks that may be lost in a view of `volume`, or in the ancestors that it reads.
IntervalSet find_lost_blocks(Cluster& cluster, VolumeId volume, LogIndex view_index,
                             const LogModel::View& blocks) {
  IntervalSet lost_blocks = cluster.get_monitor().damage_monitor->find_lost_blocks(
      volume, view_index, blocks, /*includes_later=*/true);
  const proto::VolumeSpec& spec = cluster.get_metadata().find_volume(volume)->volume().spec();
  if (!spec.has_parent() || spec.parent().is_released()) {
    return lost_blocks;
  }
  const proto::VolumeParent& parent = spec.parent();
  const LogModel::Snapshot& snapshot =
      cluster.get_monitor().get_model(parent.volume_id()).get_snapshots().at(parent.snapshot_id());
  IntervalSet inherited_blocks =
      find_lost_blocks(cluster, parent.volume_id(), snapshot.index, snapshot.blocks)
          .intersect({{0, count_blocks(parent.size_bytes())}});
  for (const auto& [number, block] : blocks) {
    inherited_blocks.remove({number, number + 1});
  }
  for (const Interval interval : inherited_blocks.get_intervals()) {
    lost_blocks.add(interval);
  }
  return lost_blocks;
}

// Divides `sectors` so that each of `lost_blocks` is a range of its own.
std::vector<Interval> split_at_lost_blocks(Interval sectors, const IntervalSet& lost_blocks) {
  std::vector<Interval> ranges{{sectors.begin, sectors.begin + 1}};
  for (std::uint64_t sector = sectors.begin + 1; sector < sectors.end; ++sector) {
    const std::uint64_t block = sector / kSectorsPerBlock;
    if (sector % kSectorsPerBlock == 0 && lost_blocks.overlaps({block - 1, block + 1})) {
      ranges.push_back({sector, sector});
    }
    ++ranges.back().end;
  }
  return ranges;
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
                    response.error().code == ErrorCode::kNoSpace ||
                    may_have_effect(response.error()),
                "clones: {}: {}", text, response.error().message);
        cluster_.get_world().get_loop().start_timer(
            kRetryDelay, lifetime_.guard([this, text, is_final] { run_request(text, is_final); }));
      }));
}

void CloneWorkload::create_volume(const std::string& name, std::uint64_t sector_count) {
  queue_step([=, this] {
    views_[name] = {Content(sector_count)};
    run_request(fmt::format("create_volume {{ name: '{}' size_bytes: {} request_id: {} }}", name,
                            sector_count * kSectorSize, kFirstRequestId + ++counter_),
                &Result<admin::Response>::has_value);
  });
}

bool CloneWorkload::is_slot_refusal(const Error& error) const {
  const bool names_server = error.message.ends_with("maximum number of replicas and snapshots") ||
                            error.message.ends_with("no metadata space for another snapshot");
  if (!names_server && (!error.message.ends_with("servers are at their replica limit") ||
                        error.message.contains("; 0 servers"))) {
    return false;
  }
  const auto is_at_limit = [&](NodeId server) {
    return (!names_server || error.message.starts_with(fmt::format("{} ", server))) &&
           count_allowed_slots(cluster_, server) + kSlotMargin >= cluster_.get_options().slot_count;
  };
  require(std::ranges::any_of(cluster_.list_nodes(Role::kStorage), is_at_limit),
          "clones: the replicas and snapshots do not explain the error: {}", error.message);
  return true;
}

bool CloneWorkload::finish_creation(const std::string& name,
                                    const Result<admin::Response>& response) {
  if (has_error(response, ErrorCode::kNoSpace) &&
      (is_slot_refusal(response.error()) || is_space_scarce)) {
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
    Content& content = (views_[name] = views_.at(snapshot)).content;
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
  const auto transfer = [=, this](const Content& previous, const Content& next,
                                  Attachment& attachment, const Finisher& finish) {
    views_.at(name).content = next;
    const auto join =
        join_completions(ranges.size(), [=, this, &attachment](const IoResult& result) {
          if (result.status == IoStatus::kNoSpace && is_space_scarce) {
            resolve_refused_write(name, previous, next, attachment, finish);
            return;
          }
          require(result.status == IoStatus::kOk || needs_restart(result.status),
                  "clones: a write to {} has status={}", name, std::to_underlying(result.status));
          finish(result.status == IoStatus::kOk);
        });
    for (const auto [begin, end] : ranges) {
      if (is_zeroing) {
        attachment.zero(begin * kSectorSize, (end - begin) * kSectorSize, join);
      } else {
        attachment.write(begin * kSectorSize,
                         make_sectors(std::span(next).subspan(begin, end - begin)), join);
      }
    }
  };
  queue_step([=, this] {
    ++counter_;
    View& view = views_.at(name);
    Content next = view.content;
    for (const Interval range : ranges) {
      for (std::uint64_t sector = range.begin; sector < range.end; ++sector) {
        next.at(sector) = is_zeroing ? 0 : make_word(counter_, sector);
      }
      view.lost_blocks.remove(
          {range.begin / kSectorsPerBlock, count_blocks(range.end * kSectorSize)});
    }
    start_client(draw_gateway(), name, std::bind_front(transfer, view.content, next));
  });
}

void CloneWorkload::resolve_refused_write(const std::string& name, const Content& previous,
                                          const Content& next, Attachment& attachment,
                                          const Finisher& finish) {
  count_probe("sim.clone_write_refused");
  attachment.read(0, next.size() * kSectorSize, [=, this](const IoResult& result) {
    require(result.status == IoStatus::kOk || needs_restart(result.status),
            "clones: a read of {} has status={}", name, std::to_underlying(result.status));
    if (result.status == IoStatus::kOk) {
      Buffer data = concatenate_data(result);
      for (std::size_t sector = 0; sector < next.size(); ++sector) {
        if (data.take_prefix(kSectorSize).take_value<std::uint64_t>() != next[sector]) {
          views_.at(name).content[sector] = previous[sector];
        }
      }
      check_data(name, {0, next.size()}, result);
    }
    finish(result.status == IoStatus::kOk);
  });
}

void CloneWorkload::check_data(const std::string& name, Interval sectors,
                               const IoResult& result) const {
  const Buffer data = concatenate_data(result);
  const Buffer expected = make_sectors(
      std::span(views_.at(name).content).subspan(sectors.begin, sectors.end - sectors.begin));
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
    require(views_.at(name).content[sector] == 0 ||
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
    const View& view = views_.at(name);
    const std::uint64_t sector_count = view.content.size();
    const std::uint64_t first_sector = random_.draw_between(0, sector_count - 1);
    std::vector<Interval> ranges = split_at_lost_blocks({0, sector_count}, view.lost_blocks);
    std::ranges::copy(split_at_lost_blocks({first_sector, sector_count}, view.lost_blocks),
                      std::back_inserter(ranges));
    const auto join = join_completions(2 * ranges.size(), [=](const IoResult& result) {
      require(result.status == expected_status || needs_restart(result.status),
              "clones: a read of {} has status={}", name, std::to_underlying(result.status));
      finish(result.status == expected_status);
    });
    for (const Interval range : ranges) {
      const auto make_check = [=, this](auto check, bool may_be_lost) {
        return [=, this](const IoResult& result) {
          if (result.status == IoStatus::kOk) {
            (this->*check)(name, range, result);
          }
          if (may_be_lost && result.status == IoStatus::kDamaged) {
            count_probe("sim.lost_clone_block_read");
            join({});
          } else {
            join(result);
          }
        };
      };
      const std::uint64_t length = (range.end - range.begin) * kSectorSize;
      attachment.read(range.begin * kSectorSize, length,
                      make_check(&CloneWorkload::check_data,
                                 view.lost_blocks.contains(range.begin / kSectorsPerBlock)));
      attachment.query_allocation(range.begin * kSectorSize, length, random_.draw_choice({0U, 1U}),
                                  make_check(&CloneWorkload::check_allocation, false));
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

std::vector<Interval> CloneWorkload::draw_ranges(const View& view) {
  const std::uint64_t sector_count = view.content.size();
  const std::uint64_t alignment = random_.draw_choice({1UL, kSectorsPerBlock});
  std::vector<Interval> ranges;
  for (std::uint64_t begin = random_.draw_between(0, sector_count - 1) / alignment * alignment;
       begin < sector_count && ranges.size() < 4;
       begin = ranges.back().end + (alignment * random_.draw_choice({0UL, 1UL, 9UL}))) {
    const std::uint64_t length = alignment * random_.draw_choice({1UL, 2UL, 11UL});
    ranges.push_back({begin, std::min(begin + length, sector_count)});
  }
  // A write of a part of a lost block fails.
  std::erase_if(ranges, [&](Interval range) {
    return std::ranges::any_of(std::array{range.begin, range.end}, [&](std::uint64_t sector) {
      return sector % kSectorsPerBlock != 0 && view.lost_blocks.contains(sector / kSectorsPerBlock);
    });
  });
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
                   views_.at(snapshot).content.size() + random_.draw_choice({0UL, 0UL, 13UL}));
  } else if (snapshots.size() < kMaxSnapshotCount && random_.draw_chance(0.15)) {
    create_snapshot(fmt::format("{}@s{}", volume, ++counter_));
  } else if (!snapshot.empty() && random_.draw_chance(0.15)) {
    random_.draw_chance(0.6) ? delete_view(snapshot) : revert_volume(snapshot);
  } else if (volumes.size() > 1 && random_.draw_chance(0.08)) {
    delete_view(volume);
  } else if (volume.starts_with("clone") && random_.draw_chance(0.1)) {
    flatten_volume(volume);
  } else if (const std::vector<Interval> ranges = draw_ranges(views_.at(volume));
             !ranges.empty() && random_.draw_chance(0.6)) {
    write_sectors(volume, ranges, random_.draw_chance(0.25));
  } else {
    verify_views({volume, random_.draw_element(volumes), snapshot.empty() ? volume : snapshot});
  }
}

void CloneWorkload::create_family(std::uint64_t sector_count) {
  std::string name = fmt::format("image{}", ++counter_);
  create_volume(name, sector_count);
  write_sectors(name, {{sector_count / 5, sector_count}});
  const View view{Content(sector_count)};
  for (int depth = 0; depth < 2; ++depth, ++clone_count_) {
    const std::string snapshot = name + "@base";
    create_snapshot(snapshot);
    write_sectors(name, draw_ranges(view), random_.draw_chance(0.25));
    clone_snapshot(snapshot, name = fmt::format("clone{}", ++counter_));
    write_sectors(name, draw_ranges(view), random_.draw_chance(0.25));
  }
}

void CloneWorkload::allow_lost_blocks() {
  for (auto& [name, view] : views_) {
    const SnapshotName parts = parse_snapshot_name(name);
    const VolumeId volume = cluster_.get_metadata().get_volume_names().at(parts.volume);
    const LogModel& model = cluster_.get_monitor().get_model(volume);
    if (!is_snapshot_name(name)) {
      view.lost_blocks = find_lost_blocks(cluster_, volume, kLiveView, model.get_live_blocks());
    }
    for (const auto& [id, snapshot] : model.get_snapshots()) {
      if (snapshot.name == parts.snapshot) {
        view.lost_blocks = find_lost_blocks(cluster_, volume, snapshot.index, snapshot.blocks);
      }
    }
    view.lost_blocks.remove({count_blocks(view.content.size() * kSectorSize), UINT64_MAX});
  }
}

bool CloneWorkload::is_blocked_by_space_reserve() const {
  return !is_idle() &&
         std::ranges::any_of(cluster_.get_metadata().get_volumes(), [this](const auto& entry) {
           const proto::Volume& volume = entry.second.volume();
           return (views_.contains(volume.spec().name()) || volume.spec().is_hidden() ||
                   volume.epoch() == 0) &&
                  !volume.is_deleted() && is_volume_blocked(cluster_, volume);
         });
}

void CloneWorkload::set_random_steps(bool is_enabled) {
  has_random_steps_ = is_enabled;
  if (is_enabled && steps_.empty()) {
    queue_random_step();
  }
}

void CloneWorkload::wait_until_idle(Duration timeout) {
  require(cluster_.get_world().run_until([this] { return is_idle(); }, timeout),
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
  clone_count_ = 0;
  const auto has_no_hidden_volume = [this] {
    return std::ranges::none_of(cluster_.get_metadata().get_volumes(), [](const auto& entry) {
      return entry.second.volume().spec().is_hidden() && !entry.second.volume().is_deleted();
    });
  };
  require(cluster_.get_world().run_until(has_no_hidden_volume, kLivenessTimeout),
          "clones: a hidden volume outlives its last clone");
}

}  // namespace catena::sim
