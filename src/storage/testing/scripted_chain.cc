#include "storage/testing/scripted_chain.h"

#include <algorithm>

#include "health/probe_messages.h"
#include "wire/codec.h"
#include "wire/write_codec.h"

namespace catena {
namespace {

constexpr NodeId kLeader = make_node_id(Role::kConfig, 0);
constexpr NodeId kGateway = make_node_id(Role::kGateway, 0);

std::string get_address(std::uint32_t server) {
  return format_node_id(ScriptedChain::get_node(server));
}

}  // namespace

void ScriptedChain::Mailbox::handle_message(NodeId sender, Lane /*lane*/, MessageType type,
                                            Buffer body) {
  messages[{sender, type}].push_back(std::move(body));
}

ScriptedChain::ScriptedChain(std::uint32_t server_count, std::uint64_t max_replica_count)
    : geometry_(StoreGeometry::for_test(kCapacityBlocks, 512, max_replica_count)),
      leader_(network_, kLeader, "leader"),
      gateway_(network_, kGateway) {
  leader_.get_transport().set_handler(&mailbox_);
  gateway_.get_transport().set_handler(&mailbox_);
  for (std::uint32_t server = 0; server < server_count; ++server) {
    servers_.emplace(server, Server{DiskImage(geometry_.get_disk_size())});
    leader_.get_transport().set_address(get_node(server), get_address(server));
    gateway_.get_transport().set_address(get_node(server), get_address(server));
    start(server, true);
  }
}

void ScriptedChain::start(std::uint32_t server, bool should_format) {
  Server& state = servers_.at(server);
  state.process = std::make_unique<sim::Process>(network_, get_node(server), get_address(server));
  EventLoop& loop = state.process->get_loop();
  state.disk = std::make_unique<MemoryDisk>(loop, state.image);
  const StoreIdentity identity{1, get_node(server)};
  if (should_format) {
    format_store(loop, *state.disk, identity, geometry_, [](Status status) { status.value(); });
    world_.run_for(10ms);
  }
  open_store(loop, *state.disk, identity, {}, [&state](Result<std::unique_ptr<Store>> store) {
    state.store = std::move(store.value());
  });
  CATENA_CHECK(world_.run_until([&] { return state.store != nullptr; }, 1s), "server={}", server);
  state.process->get_transport().set_address(kLeader, "leader");
  state.server = std::make_unique<StorageServer>(
      loop, state.process->get_transport(), state.store.get(),
      StorageOptions{
          .id = get_node(server), .address = get_address(server), .config_nodes = {kLeader}});
  world_.run_for(1500ms);
  gateway_.get_transport().connect(get_node(server), Lane::kData);
  world_.run_for(10ms);
}

void ScriptedChain::send_probe(std::uint32_t server) {
  const std::array<std::byte, kProbeSize> body{};
  gateway_.get_transport().send(get_node(server), Lane::kData, MessageType::kPing, body);
}

void ScriptedChain::restart(std::uint32_t server, const DiskImage* image) {
  Server& state = servers_.at(server);
  state.process->crash();
  state.server.reset();
  state.store.reset();
  state.disk.reset();
  state.process.reset();
  if (image != nullptr) {
    state.image = *image;
  }
  state.image.lose_power(world_.get_loop().get_random());
  start(server, false);
}

void ScriptedChain::corrupt_block(std::uint32_t server, char fill) {
  DiskImage& image = servers_.at(server).image;
  std::string block(kBlockSize, 0);
  for (std::uint64_t offset = 0; offset < image.get_size(); offset += kBlockSize) {
    image.read(offset, std::as_writable_bytes(std::span(block)));
    if (block == std::string(kBlockSize, fill)) {
      image.flip_bit(offset);
    }
  }
}

std::optional<Buffer> ScriptedChain::receive(std::uint32_t server, MessageType type,
                                             Duration timeout) {
  std::vector<Buffer>& messages = mailbox_.messages[{get_node(server), type}];
  if (!world_.run_until([&] { return !messages.empty(); }, timeout)) {
    return std::nullopt;
  }
  Buffer message = messages.front();
  messages.erase(messages.begin());
  return message;
}

void ScriptedChain::send_commands(std::uint32_t server, proto::ServerCommands commands) {
  const Buffer& body = mailbox_.messages.at({get_node(server), MessageType::kHeartbeat}).back();
  commands.set_incarnation(parse_protobuf<proto::Heartbeat>(body)->incarnation());
  commands.set_term(1);
  commands.set_zone_format(to_number(zone_format_));
  mailbox_.messages[{get_node(server), MessageType::kServerReports}].clear();
  send_protobuf(leader_.get_transport(), get_node(server), Lane::kBulk,
                MessageType::kServerCommands, commands);
}

proto::ServerReports ScriptedChain::wait_for_reports(
    std::uint32_t server, const std::function<bool(const proto::ServerReports&)>& is_expected) {
  while (true) {
    auto reports = parse_protobuf<proto::ServerReports>(
        receive(server, MessageType::kServerReports, 60s).value());
    if (is_expected(reports.value())) {
      return *reports;
    }
  }
}

proto::DiskStamp ScriptedChain::offer_stamp(std::uint32_t server, const proto::DiskStamp& recorded,
                                            std::uint64_t next_value) {
  proto::ServerCommands commands;
  *commands.mutable_stamp_offer()->mutable_recorded() = recorded;
  commands.mutable_stamp_offer()->set_next_value(next_value);
  send_commands(server, commands);
  world_.run_for(1s);
  const Buffer& body = mailbox_.messages.at({get_node(server), MessageType::kHeartbeat}).back();
  return parse_protobuf<proto::Heartbeat>(body).value().stamp();
}

proto::SealReport ScriptedChain::seal(std::uint32_t server, Epoch epoch) {
  proto::ServerCommands commands;
  proto::Seal& seal = *commands.add_seals();
  seal.set_volume_id(kVolume);
  seal.set_epoch(epoch);
  *seal.mutable_retained() = retained_[server];
  send_commands(server, commands);
  return wait_for_reports(server, [](const auto& reports) { return reports.seals_size() > 0; })
      .seals(0);
}

void ScriptedChain::prepare(const std::vector<std::uint32_t>& members, Epoch previous_epoch) {
  proto::ServerCommands commands;
  proto::Prepare& prepare = *commands.add_prepares();
  prepare.set_volume_id(kVolume);
  prepare.set_epoch(epoch_);
  prepare.set_previous_epoch(previous_epoch);
  prepare.set_may_discard(zone_format_ == Format::k3);
  for (const std::uint32_t server : members) {
    const proto::ReplicaStatus status = seal(server, epoch_).status();
    const LogIndex last_index =
        status.prepared_epoch() >= previous_epoch ? status.last_index() : status.commit_index();
    prepare.set_base_index(std::max(prepare.base_index(), status.commit_index()));
    if (last_index >= prepare.last_index()) {
      prepare.set_last_index(last_index);
      prepare.set_source(std::to_underlying(get_node(server)));
      prepare.set_source_address(get_address(server));
    }
  }
  for (const std::uint32_t server : members_) {
    retained_[server].set_dropped_from_epoch(previous_epoch);
    retained_[server].set_base_index(prepare.base_index());
  }
  for (const std::uint32_t server : members) {
    retained_.erase(server);
    send_commands(server, commands);
    wait_for_reports(server, [this](const auto& reports) {
      return reports.prepares_size() > 0 && reports.prepares(0).status().prepared_epoch() == epoch_;
    });
  }
}

void ScriptedChain::change_chain(const std::vector<std::uint32_t>& members) {
  prepare_chain(members);
  for (const std::uint32_t server : members) {
    activate(server);
  }
}

void ScriptedChain::prepare_chain(const std::vector<std::uint32_t>& members) {
  const Epoch previous_epoch = std::exchange(epoch_, epoch_ + 10);
  prepare(members, previous_epoch);
  members_ = members;
  world_.run_for(StorageOptions().lease_duration);
}

void ScriptedChain::prepare_abandoned_epoch(std::uint32_t server) {
  const Epoch active_epoch = epoch_++;
  prepare({server}, active_epoch);
  epoch_ = active_epoch;
}

void ScriptedChain::activate(std::uint32_t server) {
  proto::ServerCommands commands;
  proto::Volume& volume = *commands.add_activations();
  volume.mutable_spec()->set_id(kVolume);
  if (is_clone_) {
    volume.mutable_spec()->mutable_parent();
  }
  volume.set_epoch(epoch_);
  *volume.mutable_rollbacks() = rollbacks_;
  for (const std::uint32_t number : members_) {
    proto::Member& member = *volume.add_members();
    member.set_server(std::to_underlying(get_node(number)));
    member.set_address(get_address(number));
  }
  for (const auto& [number, retained] : retained_) {
    if (retained.dropped_from_epoch() != 0) {
      proto::RetainedReplica& added = *volume.add_retained() = retained;
      added.set_server(std::to_underlying(get_node(number)));
    }
  }
  send_commands(server, commands);
  wait_for_reports(server, [this](const auto& reports) {
    return reports.statuses_size() > 0 && reports.statuses(0).active_epoch() == epoch_;
  });
}

void ScriptedChain::add_rollback(Epoch previous_epoch, LogIndex last_index) {
  proto::Rollback& rollback = *rollbacks_.Add();
  rollback.set_epoch(epoch_);
  rollback.set_previous_epoch(previous_epoch);
  rollback.set_last_index(last_index);
}

proto::ReplicaStatus ScriptedChain::get_status(std::uint32_t server) {
  proto::ServerCommands commands;
  commands.add_status_requests(kVolume);
  send_commands(server, commands);
  return wait_for_reports(server, [](const auto& reports) { return reports.statuses_size() > 0; })
      .statuses(0);
}

void ScriptedChain::delete_replica(std::uint32_t server, Epoch epoch,
                                   std::optional<Epoch> record_epoch) {
  proto::ServerCommands commands;
  proto::DeleteOrder& order = *commands.add_delete_orders();
  order.set_volume_id(kVolume);
  order.set_epoch(epoch);
  order.set_record_epoch(record_epoch.value_or(epoch));
  send_commands(server, commands);
  wait_for_reports(server,
                   [](const auto& reports) { return reports.completed_delete_orders_size() > 0; });
}

proto::GrantReport ScriptedChain::run_grant(std::uint32_t source, std::uint32_t destination,
                                            std::uint64_t bytes_per_second, Duration duration,
                                            proto::Grant::Kind kind,
                                            std::uint64_t optional_bytes_per_second) {
  proto::ServerCommands commands;
  proto::Grant& grant = *commands.add_grants();
  grant.set_id(++grant_count_);
  grant.set_kind(kind);
  grant.set_min_scrub_grant_id(min_scrub_grant_id_);
  grant.set_accepts_lost_blocks(!unrepairable_blocks_.empty());
  *grant.mutable_unrepairable_blocks() = encode_intervals(unrepairable_blocks_);
  grant.set_volume_id(kVolume);
  grant.set_source(std::to_underlying(get_node(source)));
  grant.set_source_address(get_address(source));
  grant.set_destination(std::to_underlying(get_node(destination)));
  grant.set_bytes_per_second(bytes_per_second);
  grant.set_optional_bytes_per_second(optional_bytes_per_second);
  for (const std::uint32_t server : {destination, source}) {
    const TimePoint expiry = servers_.at(server).process->get_loop().get_time() + duration;
    grant.set_expiry_clock_ns(expiry.time_since_epoch().count());
    send_commands(server, commands);
  }
  return wait_for_reports(destination,
                          [](const auto& reports) { return reports.grants_size() > 0; })
      .grants(0);
}

std::optional<proto::OwnershipReply> ScriptedChain::send_ownership_request(
    proto::OwnershipRequest request, std::uint32_t server) {
  request.set_volume_id(kVolume);
  request.set_epoch(epoch_);
  request.set_gateway(std::to_underlying(kGateway));
  request.set_request_id(++ownership_request_count_);
  send_protobuf(gateway_.get_transport(), get_node(server), Lane::kData,
                MessageType::kOwnershipRequest, request);
  while (const auto body = receive(server, MessageType::kOwnershipReply)) {
    if (auto reply = parse_protobuf<proto::OwnershipReply>(*body);
        reply->request_id() == request.request_id()) {
      return reply;
    }
  }
  return std::nullopt;
}

std::optional<SessionReply> ScriptedChain::send_session_request(SessionRequest request,
                                                                std::uint32_t server) {
  request.volume = kVolume;
  request.epoch = epoch_;
  request.gateway = kGateway;
  mailbox_.messages[{get_node(server), MessageType::kVersion2Reply}].clear();
  catena::send_session_request(gateway_.get_transport(), get_node(server), request);
  const auto body = receive(server, MessageType::kVersion2Reply);
  return body ? parse_session_reply(MessageType::kVersion2Reply, *body) : std::nullopt;
}

void ScriptedChain::acquire_volume() {
  proto::OwnershipRequest request;
  request.set_operation(proto::OwnershipRequest::OPEN);
  const proto::OwnershipReply opened = send_ownership_request(request, members_.front()).value();
  request.set_operation(proto::OwnershipRequest::ACQUIRE);
  request.set_client_number(opened.client_number());
  request.set_table_version(opened.table_version());
  request.set_first_access_index(opened.commit_index());
  request.set_session_token(kSessionToken);
  acquire_index_ = send_ownership_request(request, members_.front()).value().acquire_index();
  CATENA_CHECK(acquire_index_ != 0, "epoch={}", epoch_);
}

std::optional<proto::OwnerQuery> ScriptedChain::receive_owner_query(std::uint32_t server) {
  const auto body = receive(server, MessageType::kOwnerQuery);
  return body ? parse_protobuf<proto::OwnerQuery>(*body) : std::nullopt;
}

void ScriptedChain::send_owner_answer(const proto::OwnerQuery& answer, std::uint32_t server) {
  send_protobuf(gateway_.get_transport(), get_node(server), Lane::kData,
                MessageType::kOwnerQueryReply, answer);
}

WriteRequest ScriptedChain::make_request(Operation operation, std::uint64_t offset,
                                         std::uint64_t length) {
  ++request_count_;
  return {.volume = kVolume,
          .session_token = kSessionToken,
          .acquire_index = acquire_index_,
          .request_number = request_count_,
          .watermark = request_count_ - std::min<std::uint64_t>(request_count_, 16),
          .offset = offset,
          .length = length,
          .gateway = kGateway,
          .operation = operation};
}

std::optional<ReplyStatus> ScriptedChain::send_write(WriteRequest request, char fill,
                                                     std::uint32_t server) {
  request.epoch = epoch_;
  request.reply_server = get_node(server);
  const std::string data(request.operation == Operation::kZero ? 0 : request.length, fill);
  const BlockData blocks = BlockData::compute_checksums(Buffer::copy_from(to_bytes(data)));
  const MessageType type =
      request.is_version_2 != 0 ? MessageType::kVersion2Reply : MessageType::kWriteReply;
  mailbox_.messages[{get_node(server), type}].clear();
  send_write_request(gateway_.get_transport(), get_node(server), request, blocks.checksums,
                     blocks.data);
  while (const auto body = receive(server, type)) {
    if (const WriteReply reply = parse_write_reply(type, *body).value();
        reply.request_number == request.request_number) {
      return reply.status;
    }
  }
  return std::nullopt;
}

std::optional<ReplyStatus> ScriptedChain::write_block(std::uint64_t block, char fill) {
  return send_write(make_request(Operation::kWrite, block * kBlockSize, kBlockSize), fill,
                    members_.front());
}

void ScriptedChain::send_read(std::uint32_t server, std::uint64_t block, Epoch epoch) {
  const ReadRequest request{.volume = kVolume,
                            .epoch = epoch == 0 ? epoch_ : epoch,
                            .request_id = ++read_count_,
                            .first_block = block,
                            .block_count = 1};
  mailbox_.messages[{get_node(server), MessageType::kReadReply}].clear();
  gateway_.get_transport().send(get_node(server), Lane::kData, MessageType::kReadRequest,
                                get_object_bytes(request));
}

ScriptedChain::ViewResult ScriptedChain::read_view(std::uint32_t server, ReadView view,
                                                   ReadKind kind, Interval blocks) {
  const ReadRequest request{.volume = kVolume,
                            .epoch = epoch_,
                            .request_id = ++read_count_,
                            .first_block = blocks.begin,
                            .block_count = blocks.end - blocks.begin,
                            .kind = kind};
  gateway_.get_transport().send(get_node(server), Lane::kData, MessageType::kReadRequest,
                                get_object_bytes(request),
                                Buffer::copy_from(get_object_bytes(view)));
  Buffer body = receive(server, MessageType::kReadReply).value();
  const ReplyStatus status = body.take_value<ReadReply>().value().status;
  const ViewReply reply = body.take_value<ViewReply>().value_or(ViewReply());
  return {status, reply, body};
}

std::optional<proto::SnapshotReport> ScriptedChain::send_snapshot_request(
    proto::SnapshotRequest request) {
  request.set_volume_id(kVolume);
  request.set_epoch(epoch_);
  request.set_term(1);
  if (request.request_id() == 0) {
    request.set_request_id(++snapshot_request_count_);
  }
  send_protobuf(leader_.get_transport(), get_node(members_.front()), Lane::kBulk,
                MessageType::kSnapshotRequest, request);
  const auto body = receive(members_.front(), MessageType::kSnapshotReport);
  return body ? parse_protobuf<proto::SnapshotReport>(*body) : std::nullopt;
}

std::optional<std::expected<std::string, ReplyStatus>> ScriptedChain::read_block(
    std::uint32_t server, std::uint64_t block, Epoch epoch) {
  send_read(server, block, epoch);
  auto body = receive(server, MessageType::kReadReply);
  if (!body) {
    return std::nullopt;
  }
  if (const ReplyStatus status = body->take_value<ReadReply>()->status;
      status != ReplyStatus::kOk) {
    return std::unexpected(status);
  }
  if (body->empty()) {
    return std::string(kBlockSize, 0);
  }
  return std::string(to_string_view(BlockData::take_verified(*body, kBlockSize)->data.get_bytes()));
}

}  // namespace catena
