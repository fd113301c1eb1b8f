#include "chain/owner_table.h"

#include <algorithm>
#include <cstring>
#include <type_traits>

#include "base/probe.h"
#include "wire/nvme_export.h"

namespace catena {
namespace {

constexpr std::size_t kMaxReaderListSize = OwnerTable::kMaxReaderGatewayCount - 1;

static_assert(sizeof(OwnerTable::State) == 208);
static_assert(sizeof(OwnerTable::State) + (kMaxReaderListSize * sizeof(OwnerTable::Client)) <=
              sizeof(OwnerTable::Encoding));
static_assert(std::has_unique_object_representations_v<OwnerTable::State>);

proto::Writer describe_client(const OwnerTable::Client& client) {
  proto::Writer writer;
  writer.set_gateway(std::to_underlying(client.gateway));
  writer.set_client_number(client.number);
  writer.set_process_id(client.process_id);
  return writer;
}

}  // namespace

std::optional<OwnerTable> OwnerTable::decode(ByteSpan bytes) {
  OwnerTable table;
  if (bytes.size() >= sizeof(State::kMagic) &&
      std::memcmp(bytes.data(), &State::kMagic, sizeof(State::kMagic)) == 0) {
    if (bytes.size() < sizeof(State)) {
      return std::nullopt;
    }
    table.sessions_.reset();
    std::memcpy(static_cast<void*>(&table.state_), bytes.data(), sizeof(State));
    const ByteSpan clients = bytes.subspan(sizeof(State));
    if (clients.size() % sizeof(Client) != 0 ||
        clients.size() > kMaxReaderListSize * sizeof(Client)) {
      return std::nullopt;
    }
    table.reader_list_.resize(clients.size() / sizeof(Client));
    std::ranges::copy(clients, std::as_writable_bytes(std::span(table.reader_list_)).begin());
    return table;
  }
  table.sessions_ = SessionTable::decode(bytes);
  return table.sessions_ ? std::optional(std::move(table)) : std::nullopt;
}

ByteSpan OwnerTable::encode(Encoding& encoding) const {
  if (sessions_) {
    return sessions_->encode(encoding);
  }
  std::memcpy(encoding.data(), &state_, sizeof(State));
  const ByteSpan clients = std::as_bytes(std::span(reader_list_));
  std::ranges::copy(clients, encoding.begin() + sizeof(State));
  return std::span(encoding).first(sizeof(State) + clients.size());
}

void OwnerTable::apply(const Record& record) {
  const auto tag = get_tag<OwnerTag>(record);
  if (sessions_) {
    if (tag.kind == RecordKind::kEndSessions) {
      end_sessions(record.index);
    } else {
      sessions_->apply(record);
    }
    return;
  }
  switch (tag.kind) {
    case RecordKind::kWrite:
    case RecordKind::kZero:
      apply_write(record);
      break;
    case RecordKind::kFill:
      state_.written_blocks += record.blocks.get_block_count();
      break;
    case RecordKind::kOpenClient:
      ++state_.client_count;
      add_client(tag.gateway, tag.process_id, tag.keeps_reader_list != 0 ? kMaxReaderListSize : 0);
      break;
    case RecordKind::kAcquire:
      state_.version = record.index;
      end_acquisition();
      state_.owner = {tag.number, tag.gateway, tag.process_id};
      state_.owner_token = tag.session_token;
      state_.owner_never_expires = tag.never_expires;
      state_.acquire_index = record.index;
      break;
    case RecordKind::kRelease:
      state_.version = record.index;
      if (state_.owner.number == tag.number && state_.owner.gateway == tag.gateway) {
        end_acquisition();
      }
      break;
    case RecordKind::kBarrier:
      if (tag.number != 0) {
        state_.released_client_count = tag.number;
      }
      break;
    case RecordKind::kVoidWrites:
      state_.version = record.index;
      state_.acquire_index = 0;
      break;
    case RecordKind::kAttach:
      apply_attachment(record.index, tag);
      break;
    default:
      break;
  }
}

bool OwnerTable::has_applied(const RecordTag& tag) const {
  if (!sessions_) {
    return state_.applied_writes.contains(tag);
  }
  const Session* session = sessions_->find_session(tag.session_token);
  return session != nullptr && session->writes.contains(tag);
}

ReplyStatus OwnerTable::check_writer(const WriteRequest& request) const {
  const NodeId gateway = strip_shard(request.gateway);
  if (request.is_version_2 == 0) {
    const bool is_owner =
        state_.acquire_index != 0 && request.acquire_index == state_.acquire_index &&
        request.session_token == state_.owner_token && gateway == state_.owner.gateway;
    return is_owner ? ReplyStatus::kOk : ReplyStatus::kNotOwner;
  }
  if (!sessions_) {
    return ReplyStatus::kFormatChanged;
  }
  const Session* session = sessions_->find_session(request.session_token);
  if (session == nullptr || session->gateway != gateway) {
    return ReplyStatus::kNotOwner;
  }
  return sessions_->is_fenced(*session) ? ReplyStatus::kFenced : ReplyStatus::kOk;
}

void OwnerTable::fill_status(proto::ReplicaStatus& status) const {
  status.set_written_bytes(get_written_blocks() * kBlockSize);
  status.set_attachment_sequence(get_attachment_sequence());
  if (!sessions_) {
    status.set_last_write_index(state_.last_write_index);
    if (state_.owner.number != 0) {
      *status.mutable_owner() = describe_owner();
      status.add_session_gateways(status.owner().gateway());
    }
    for (const Client& client : reader_list_) {
      if (may_be_reader(client.number)) {
        status.add_reader_gateways(std::to_underlying(client.gateway));
      }
    }
    if (may_be_reader(state_.newest_client.number)) {
      status.add_reader_gateways(std::to_underlying(state_.newest_client.gateway));
      status.set_newest_reader_number(state_.newest_client.number);
    }
    status.set_has_unlisted_readers(may_be_reader(state_.unlisted_client_number));
    status.set_is_reader_list_full(reader_list_.size() == kMaxReaderListSize);
    list_export_gateways(status);
    return;
  }
  if (const Session* writer = sessions_->find_writer()) {
    *status.mutable_owner() = describe_client({writer->generation, writer->gateway});
  }
  for (const NodeId gateway : sessions_->list_attached_gateways()) {
    status.add_session_gateways(std::to_underlying(gateway));
  }
}

bool OwnerTable::is_outdated(std::uint64_t client_number, LogIndex first_access_index) const {
  return state_.last_writer.number != client_number &&
         (state_.min_client_number > client_number || state_.last_write_index > first_access_index);
}

bool OwnerTable::has_later_reader(std::uint64_t client_number, NodeId gateway) const {
  const auto is_later_reader = [&](const Client& client) {
    return client.number > client_number && client.gateway != gateway &&
           may_be_reader(client.number);
  };
  return is_later_reader(state_.newest_client) ||
         std::ranges::any_of(reader_list_, is_later_reader);
}

std::uint64_t OwnerTable::get_imported_number(NodeId gateway, std::uint32_t client,
                                              std::uint32_t generation) const {
  return strip_shard(gateway) == state_.imported_gateway && client == state_.imported_client
             ? state_.imported_generation
             : generation;
}

void OwnerTable::fill_reply(proto::OwnershipReply& reply) const {
  reply.set_table_version(state_.version);
  if (reply.operation() == proto::OwnershipRequest::ACCESS) {
    reply.set_min_client_number(state_.min_client_number);
  }
  if (state_.owner.number != 0) {
    *reply.mutable_owner() = describe_owner();
  }
  if (state_.last_writer.gateway != NodeId::kNone) {
    *reply.mutable_last_writer() = describe_client(state_.last_writer);
  }
}

void OwnerTable::end_sessions(LogIndex index) {
  const SessionTable::Counters& counters = sessions_->get_counters();
  state_ = {.written_blocks = counters.written_blocks,
            .attachment_sequence = counters.attachment_sequence,
            .version = index,
            .client_count = counters.version};
  if (counters.writer_generation != 0) {
    state_.last_writer.number = state_.min_client_number = counters.writer_generation;
    state_.first_write_index = state_.last_write_index = index;
  }
  if (const Session* writer = sessions_->find_writer()) {
    count_probe("chain.session_became_owner");
    state_.last_writer.gateway = writer->gateway;
    state_.owner = state_.last_writer;
    state_.applied_writes = writer->writes;
    state_.imported_gateway = writer->gateway;
    state_.imported_client = writer->client;
    state_.imported_generation = writer->generation;
  }
  for (const NodeId gateway : sessions_->list_attached_gateways()) {
    add_client(gateway, 0, 0);
  }
  sessions_.reset();
}

void OwnerTable::list_export_gateways(proto::ReplicaStatus& status) const {
  absl::InlinedVector<Client, 4> clients{state_.last_writer};
  const auto is_reader = [this](const Client& client) { return may_be_reader(client.number); };
  std::ranges::copy_if(reader_list_, std::back_inserter(clients), is_reader);
  if (is_reader(state_.newest_client)) {
    clients.push_back(state_.newest_client);
  }
  for (const Client& client : clients) {
    if (is_export_process(client.process_id) && !status.has_unlisted_readers() &&
        std::ranges::all_of(clients, [&](const Client& other) {
          return other.gateway != client.gateway || is_export_process(other.process_id);
        })) {
      status.add_export_gateways(std::to_underlying(client.gateway));
    }
  }
}

void OwnerTable::add_client(NodeId gateway, std::uint32_t process_id, std::size_t max_list_size) {
  reader_list_.push_back(state_.newest_client);
  const bool has_only_exports = is_export_process(process_id) &&
                                std::ranges::none_of(reader_list_, [&](const Client& client) {
                                  return client.gateway == gateway &&
                                         may_be_reader(client.number) &&
                                         !is_export_process(client.process_id);
                                });
  state_.newest_client = {state_.client_count, gateway, has_only_exports ? process_id : 0};
  const auto obsolete = std::ranges::remove_if(reader_list_, [&](const Client& client) {
    return client.gateway == gateway || !may_be_reader(client.number);
  });
  reader_list_.erase(obsolete.begin(), obsolete.end());
  while (reader_list_.size() > max_list_size) {
    state_.unlisted_client_number = reader_list_.front().number;
    reader_list_.erase(reader_list_.begin());
  }
}

bool OwnerTable::may_be_reader(std::uint64_t client_number) const {
  return client_number != 0 && client_number >= state_.min_client_number &&
         client_number != state_.last_writer.number;
}

void OwnerTable::apply_write(const Record& record) {
  state_.written_blocks += record.blocks.get_block_count();
  if (state_.last_writer.number != state_.owner.number) {
    state_.first_write_index = record.index;
    state_.min_client_number =
        std::max({state_.min_client_number, state_.owner.number, state_.released_client_count + 1});
  }
  state_.last_writer = state_.owner;
  state_.last_write_index = record.index;
  state_.applied_writes.add(get_tag(record));
}

void OwnerTable::apply_attachment(LogIndex index, const OwnerTag& tag) {
  state_.attachment_sequence = tag.number;
  if (state_.owner.number != 0 && state_.owner.gateway == tag.gateway) {
    return;
  }
  end_acquisition();
  state_.version = index;
  state_.last_writer = {};
  state_.min_client_number = ++state_.client_count;
  state_.first_write_index = state_.last_write_index = index;
}

void OwnerTable::end_acquisition() {
  if (state_.owner.number != 0 && state_.owner.number == state_.last_writer.number) {
    state_.released_client_count = state_.client_count;
  }
  state_.owner = {};
  state_.owner_token = 0;
  state_.owner_never_expires = 0;
  state_.acquire_index = 0;
}

proto::Writer OwnerTable::describe_owner() const {
  proto::Writer writer = describe_client(state_.owner);
  writer.set_never_expires(state_.owner_never_expires != 0);
  return writer;
}

}  // namespace catena
