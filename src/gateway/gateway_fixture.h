#pragma once

// A Gateway whose peers are played by the test, which sees every message and chooses every reply.

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/checksum.h"
#include "gateway/gateway.h"
#include "gateway/memory_client_store.h"
#include "sim/runtime/world.h"
#include "wire/client_messages.h"
#include "wire/codec.h"
#include "wire/write_codec.h"

namespace catena {

class RecordingTransport final : public Transport {
 public:
  struct Message {
    NodeId peer;
    MessageType type;
    Buffer body;
  };

  void set_handler(TransportHandler* new_handler) override { handler = new_handler; }
  void set_address(NodeId /*peer*/, std::string_view /*address*/) override {}
  void send(NodeId peer, Lane /*lane*/, MessageType type, ByteSpan header, const Buffer& first,
            const Buffer& second) override {
    messages.push_back({peer, type, concatenate(header, first, second)});
  }
  bool connect(NodeId peer, Lane /*lane*/) override {
    checked_peers.push_back(peer);
    return !unconnected_peers.contains(peer);
  }
  void disconnect(NodeId /*peer*/) override {}
  [[nodiscard]] std::size_t get_queued_bytes(NodeId /*peer*/, Lane /*lane*/) const override {
    return queued_bytes;
  }

  static Buffer concatenate(ByteSpan header, const Buffer& first = {}, const Buffer& second = {}) {
    std::string body(to_string_view(header));
    body.append(to_string_view(first.get_bytes())).append(to_string_view(second.get_bytes()));
    return Buffer::copy_from(to_bytes(body));
  }

  std::vector<Message> take_messages(MessageType type) {
    std::vector<Message> taken;
    for (Message& message : std::exchange(messages, {})) {
      (message.type == type ? taken : messages).push_back(std::move(message));
    }
    return taken;
  }

  TransportHandler* handler = nullptr;
  std::vector<Message> messages;
  std::set<NodeId> unconnected_peers;
  std::vector<NodeId> checked_peers;  // One for each call to `connect`.
  std::size_t queued_bytes = 0;
};

template <typename Request>
struct SentRequest : Request {
  NodeId server;
  Buffer payload;
};

class GatewayFixture : public testing::Test {
 protected:
  using SentWrite = SentRequest<WriteRequest>;
  using SentRead = SentRequest<ReadRequest>;
  using OwnershipRequest = proto::OwnershipRequest;
  using OwnershipReply = proto::OwnershipReply;

  static constexpr NodeId kHead = make_node_id(Role::kStorage, 1);
  static constexpr NodeId kMiddle = make_node_id(Role::kStorage, 2);
  static constexpr NodeId kTail = make_node_id(Role::kStorage, 3);
  static constexpr NodeId kFirstReplica = make_node_id(Role::kConfig, 1);
  static constexpr NodeId kSecondReplica = make_node_id(Role::kConfig, 2);
  static constexpr NodeId kGateway = make_node_id(Role::kGateway, 1);
  static constexpr VolumeId kVolume = 7;

  static proto::ClientIdentity make_identity(const std::string& process,
                                             VolumeId pinned_volume = 0) {
    proto::ClientIdentity identity;
    identity.set_program(process);
    identity.set_process(process);
    identity.set_pinned_volume_id(pinned_volume);
    return identity;
  }

  GatewayFixture() {
    client_store_.loop = &world_.get_loop();
    record_.mutable_spec()->set_id(kVolume);
    record_.mutable_spec()->set_name("disk");
    record_.mutable_spec()->set_size_bytes(kGiB);
    set_chain({kHead, kMiddle, kTail});
    restart_gateway();
  }

  void set_chain(std::initializer_list<NodeId> servers) {
    record_.set_epoch(record_.epoch() + 1);
    record_.clear_members();
    for (const NodeId server : servers) {
      proto::Member& member = *record_.add_members();
      member.set_server(std::to_underlying(server));
      member.set_is_full(true);
    }
  }

  void push_record() {
    record_.set_revision(record_.revision() + 1);
    proto::GatewayUpdate update;
    *update.add_volumes() = record_;
    send_update(kFirstReplica, update);
  }

  void send_update(NodeId replica, const proto::GatewayUpdate& update) const {
    transport_.handler->handle_message(replica, Lane::kBulk, MessageType::kGatewayUpdate,
                                       Buffer::copy_from(to_bytes(update.SerializeAsString())));
  }

  // Advances the time. The config replicas record every request, and answer unless they are silent.
  void run_for(Duration duration) {
    for (; duration > 0ns; duration -= 1ms) {
      world_.run_for(1ms);
      for (const auto& message : transport_.take_messages(MessageType::kGatewayRequest)) {
        const auto request = parse_protobuf<proto::GatewayRequest>(message.body).value();
        config_requests_.emplace_back(message.peer, request);
        if (!silent_replicas_.contains(message.peer)) {
          answer_config_request(message.peer, request);
        }
      }
    }
  }

  void answer_config_request(NodeId replica, const proto::GatewayRequest& request) {
    proto::GatewayUpdate update;
    update.set_request_id(request.request_id());
    update.set_leader(std::to_underlying(replica == isolated_replica_ ? NodeId::kNone : leader_));
    update.set_zone_format(to_number(zone_format_));
    update.set_subscription_id(subscription_id_);
    update.mutable_sharing()->set_has_light_volume(has_light_volume_);
    update.mutable_sharing()->set_clock_ns(world_.get_loop().get_time().time_since_epoch().count());
    update.set_is_leadership_unconfirmed(is_leadership_unconfirmed_);
    update.set_is_listing_complete(request.has_listing());
    for (const std::string& name : request.lookup_names()) {
      if (name == record_.spec().name()) {
        *update.add_volumes() = record_;
      } else {
        update.add_unknown_names(name);
      }
    }
    for (const std::uint32_t gateway : request.host_queries()) {
      if (gateway_hosts_.contains(gateway)) {
        (*update.mutable_gateway_hosts())[gateway] = gateway_hosts_[gateway];
      }
    }
    send_update(replica, update);
  }

  Result<proto::VolumeSpec> find_volume(const std::string& name) {
    std::optional<Result<proto::VolumeSpec>> result;
    gateway_->find_volume(name, identity_,
                          [&](Result<proto::VolumeSpec> spec) { result = std::move(spec); });
    while (!result) {
      run_for(1ms);
      if (answers_lookup_probes_) {
        for (const SentRead& probe : take_reads()) {
          reply_to(probe, ReplyStatus::kOk);
        }
      }
    }
    return *result;
  }

  std::unique_ptr<Attachment> start_attachment() {
    return gateway_->attach_volume(find_volume("disk").value().id(), identity_);
  }

  // Returns once the handshake has ended.
  std::unique_ptr<Attachment> attach_volume() {
    auto attachment = start_attachment();
    grant_requests();
    return attachment;
  }

  std::unique_ptr<Attachment> attach_as_owner() {
    auto attachment = attach_volume();
    attachment->prepare_transfer(Access::kWrite, 0, [] {});
    grant_requests();
    return attachment;
  }

  // The attachments of the previous gateway must be destroyed.
  void restart_gateway() {
    gateway_.reset();
    transport_.messages.clear();
    gateway_.emplace(
        world_.get_loop(), transport_, client_store_,
        GatewayOptions{.node = kGateway, .config_replicas = {kFirstReplica, kSecondReplica}});
  }

  template <typename Message>
  void deliver_protobuf(NodeId sender, MessageType type, const Message& message) const {
    transport_.handler->handle_message(sender, Lane::kData, type,
                                       Buffer::copy_from(to_bytes(message.SerializeAsString())));
  }

  template <typename Message>
  std::vector<Message> take_protobufs(MessageType type) {
    std::vector<Message> messages;
    for (const auto& message : transport_.take_messages(type)) {
      messages.push_back(parse_protobuf<Message>(message.body).value());
    }
    return messages;
  }
  std::vector<OwnershipRequest> take_ownership_requests() {
    return take_protobufs<OwnershipRequest>(MessageType::kOwnershipRequest);
  }
  OwnershipRequest take_ownership_request(OwnershipRequest::Operation expected_operation) {
    OwnershipRequest request = get_only_request(take_ownership_requests());
    EXPECT_EQ(request.operation(), expected_operation);
    return request;
  }

  // Each reply has the next log index, which also serves as a client number.
  void reply_to(const OwnershipRequest& request, OwnershipReply::Result result = OwnershipReply::OK,
                OwnershipReply reply = {}) {
    reply.set_volume_id(request.volume_id());
    reply.set_epoch(request.epoch());
    reply.set_request_id(request.request_id());
    reply.set_operation(request.operation());
    reply.set_result(result);
    reply.set_commit_index(++commit_index_);
    reply.set_table_version(commit_index_);
    reply.set_client_number(commit_index_);
    reply.set_acquire_index(commit_index_);
    deliver_protobuf(kHead, MessageType::kOwnershipReply, reply);
  }

  // Answers OK until no OwnershipRequest follows and the records are saved.
  void grant_requests() {
    for (bool has_request = true; has_request;) {
      run_for(1ms);
      const std::vector<OwnershipRequest> requests = take_ownership_requests();
      has_request = !requests.empty();
      for (const OwnershipRequest& request : requests) {
        reply_to(request);
      }
    }
  }

  template <typename Request>
  std::vector<SentRequest<Request>> take_requests(MessageType type) {
    std::vector<SentRequest<Request>> requests;
    for (auto& message : transport_.take_messages(type)) {
      const auto request = message.body.template take_value<Request>().value();
      requests.push_back({request, message.peer, message.body});
    }
    return requests;
  }
  std::vector<SentWrite> take_writes() {
    return take_requests<WriteRequest>(MessageType::kWriteRequest);
  }
  std::vector<SentRead> take_reads() {
    std::vector<SentRead> reads = take_requests<ReadRequest>(MessageType::kReadRequest);
    std::ranges::move(take_requests<ReadRequest>(MessageType::kChainRead),
                      std::back_inserter(reads));
    return reads;
  }
  template <typename Request>
  static Request get_only_request(const std::vector<Request>& requests) {
    EXPECT_EQ(requests.size(), 1);
    return requests.at(0);
  }
  SentWrite take_write() { return get_only_request(take_writes()); }
  SentRead take_read() { return get_only_request(take_reads()); }

  void reply_to(const SentWrite& write, ReplyStatus status = ReplyStatus::kOk) {
    RecordingTransport server;
    send_write_reply(server, kGateway,
                     {.volume = write.volume,
                      .epoch = write.epoch,
                      .session_token = write.session_token,
                      .acquire_index = write.acquire_index,
                      .request_number = write.request_number,
                      .commit_index = ++commit_index_,
                      .gateway = write.gateway,
                      .operation = write.operation,
                      .status = status,
                      .is_version_2 = write.is_version_2});
    transport_.handler->handle_message(write.reply_server, Lane::kData, server.messages[0].type,
                                       server.messages[0].body);
  }

  void reply_to(const SentRead& read, ReplyStatus status, const BlockData& blocks = {}) const {
    const ReadReply reply{read.volume, read.epoch, read.request_id, read.block_count, status};
    transport_.handler->handle_message(
        read.server, Lane::kData, MessageType::kReadReply,
        RecordingTransport::concatenate(get_object_bytes(reply), blocks.checksums, blocks.data));
  }

  static Buffer make_data(std::size_t size, char fill = 'x') {
    return Buffer::copy_from(to_bytes(std::string(size, fill)));
  }

  Attachment::Completion record_result() {
    return [this](IoResult result) { results_.push_back(std::move(result)); };
  }

  void write_blocks(Attachment& attachment, std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      attachment.write(index * kBlockSize, make_data(kBlockSize), record_result());
    }
  }

  [[nodiscard]] std::vector<IoStatus> get_statuses() const {
    std::vector<IoStatus> statuses(results_.size());
    std::ranges::transform(results_, statuses.begin(), &IoResult::status);
    return statuses;
  }

  std::vector<proto::StalledVolume> take_stall_reports() {
    std::vector<proto::StalledVolume> reports;
    for (const auto& [replica, request] : std::exchange(config_requests_, {})) {
      reports.insert(reports.end(), request.stalled_volumes().begin(),
                     request.stalled_volumes().end());
    }
    return reports;
  }

  sim::World world_{1};
  RecordingTransport transport_;
  MemoryClientStore client_store_;
  proto::ClientIdentity identity_ = make_identity("vm");
  std::optional<Gateway> gateway_;
  Format zone_format_ = kMaxFormat;
  std::uint64_t commit_index_ = 0;
  std::map<std::uint32_t, std::string> gateway_hosts_;
  bool answers_lookup_probes_ = true;  // The chain does so during find_volume.
  proto::Volume record_;
  NodeId leader_ = kFirstReplica;
  NodeId isolated_replica_ = NodeId::kNone;  // It knows no leader.
  bool is_leadership_unconfirmed_ = false;
  std::uint64_t subscription_id_ = 1;
  std::set<NodeId> silent_replicas_;
  std::vector<std::pair<NodeId, proto::GatewayRequest>> config_requests_;
  std::vector<IoResult> results_;
  bool has_light_volume_ = false;  // What the leader reports of the zone.
};

}  // namespace catena
