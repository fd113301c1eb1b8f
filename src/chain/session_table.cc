#include "chain/session_table.h"

#include <algorithm>
#include <cstring>

#include "base/probe.h"

namespace catena {
namespace {

// The `session_token` of a record that only raises the version.
constexpr std::uint64_t kVersionOnlyToken = UINT64_MAX;

std::uint64_t get_token(const Session& session) { return session.writes.token; }

}  // namespace

std::optional<SessionTable> SessionTable::decode(ByteSpan bytes) {
  SessionTable table;
  if (bytes.empty()) {
    return table;
  }
  const std::size_t session_size = bytes.size() % 2 == 0 ? offsetof(Session, client) : kSessionSize;
  bytes = bytes.first(bytes.size() - (bytes.size() % 2));
  if (bytes.size() < sizeof(Counters) ||
      bytes.size() > sizeof(Counters) + (kMaxSessionCount * session_size) ||
      (bytes.size() - sizeof(Counters)) % session_size != 0) {
    return std::nullopt;
  }
  std::memcpy(static_cast<void*>(&table.counters_), bytes.data(), sizeof(Counters));
  for (bytes = bytes.subspan(sizeof(Counters)); !bytes.empty();
       bytes = bytes.subspan(session_size)) {
    std::memcpy(static_cast<void*>(&table.sessions_.emplace_back()), bytes.data(), session_size);
  }
  return table;
}

ByteSpan SessionTable::encode(Encoding& encoding) const {
  std::memcpy(encoding.data(), &counters_, sizeof(Counters));
  std::size_t size = sizeof(Counters);
  for (const Session& session : sessions_) {
    std::memcpy(&encoding[size], &session, kSessionSize);
    size += kSessionSize;
  }
  encoding[size] = std::byte{0};
  return std::span(encoding).first(size + 1);
}

void SessionTable::apply(const Record& record) {
  const RecordTag tag = get_tag(record);
  switch (tag.kind) {
    case RecordKind::kSessionWrite:
    case RecordKind::kSessionZero:
      counters_.written_blocks += record.blocks.get_block_count();
      apply_write(tag);
      break;
    case RecordKind::kOpenSession:
      apply_open(tag);
      break;
    case RecordKind::kCloseSession:
      ++counters_.version;
      std::erase_if(sessions_, [&tag](const Session& session) {
        return get_token(session) == tag.session_token;
      });
      break;
    case RecordKind::kAttachSession:
      apply_attach(tag);
      break;
    default:
      break;
  }
}

RecordTag SessionTable::make_session_tag(const SessionRequest& request) const {
  RecordTag tag{.session_token = request.session_token,
                .gateway = request.gateway,
                .kind = RecordKind::kCloseSession};
  if (request.operation == SessionOperation::kOpen) {
    tag.kind = RecordKind::kOpenSession;
    tag.client = request.client;
    tag.watermark = choose_generation(request);
  }
  return tag;
}

std::uint32_t SessionTable::choose_generation(const SessionRequest& request) const {
  if (const Session* session = find_client(strip_shard(request.gateway), request.client)) {
    return session->generation;
  }
  if (request.is_fenced) {
    return 0;
  }
  // A generation above the version is from a history that an operator has discarded.
  if (request.generation == 0 || request.generation > counters_.version) {
    return counters_.version + 1;
  }
  // Two sessions of one generation could both write.
  return std::ranges::count(sessions_, request.generation, &Session::generation) == 0
             ? request.generation
             : 0;
}

// Sessions are appended when they are opened. One with generation 0 was fenced from its start, and
// one with a generation below that of an earlier session was evicted and has returned.
RecordTag SessionTable::make_attach_tag(NodeId gateway, std::uint64_t sequence) const {
  RecordTag tag{.request_number = sequence, .kind = RecordKind::kAttachSession};
  std::uint32_t highest_generation = 0;
  for (const Session& session : sessions_) {
    if (session.gateway == gateway && session.client != 0 &&
        (session.generation == 0 || session.generation > highest_generation)) {
      highest_generation = std::max(highest_generation, session.generation);
      tag.gateway = gateway;
      tag.client = session.client;
    }
  }
  return tag;
}

std::vector<NodeId> SessionTable::list_attached_gateways() const {
  std::vector<NodeId> gateways;
  for (const Session& session : sessions_) {
    if (!is_fenced(session) && std::ranges::count(gateways, session.gateway) == 0) {
      gateways.push_back(session.gateway);
    }
  }
  std::ranges::sort(gateways);
  return gateways;
}

const Session* SessionTable::find_client(NodeId gateway, std::uint32_t client) const {
  const auto session = std::ranges::find_if(sessions_, [&](const Session& candidate) {
    return candidate.gateway == gateway && candidate.client == client;
  });
  return session == sessions_.end() ? nullptr : &*session;
}

const Session* SessionTable::find_session(std::uint64_t token) const {
  const auto session = std::ranges::find(sessions_, token, get_token);
  return session == sessions_.end() ? nullptr : &*session;
}

const Session* SessionTable::find_writer() const {
  const auto session =
      std::ranges::find(sessions_, counters_.writer_generation, &Session::generation);
  return session == sessions_.end() || is_fenced(*session) ? nullptr : &*session;
}

void SessionTable::apply_write(const RecordTag& tag) {
  const auto session = std::ranges::find(sessions_, tag.session_token, get_token);
  if (session == sessions_.end()) {
    return;
  }
  counters_.writer_generation = session->generation;
  session->writes.add(tag);
}

void SessionTable::apply_open(const RecordTag& tag) {
  ++counters_.version;
  auto generation = static_cast<std::uint32_t>(tag.watermark);
  std::erase_if(sessions_, [&](const Session& session) {  // One that the client has adopted.
    return tag.client != 0 && session.client == 0 && session.generation == generation;
  });
  Session& session = get_or_add_session(tag.gateway, tag.client);
  if (tag.client == 0) {
    generation = session.generation;  // A record of format 1 has none.
  }
  session = {.gateway = session.gateway,
             .generation = generation,
             .writes = {.token = tag.session_token},
             .client = tag.client};
}

void SessionTable::apply_attach(const RecordTag& tag) {
  counters_.attachment_sequence = tag.request_number;
  const auto restored_generation = static_cast<std::uint32_t>(tag.watermark);
  counters_.version = std::max(counters_.version + 1, restored_generation);
  if (tag.session_token == kVersionOnlyToken) {
    return;
  }
  counters_.writer_generation = restored_generation == 0 ? counters_.version : restored_generation;
  if (tag.gateway != NodeId::kNone) {
    get_or_add_session(tag.gateway, tag.client).generation = counters_.version;
  }
}

Session& SessionTable::get_or_add_session(NodeId gateway, std::uint32_t client) {
  gateway = strip_shard(gateway);
  if (const Session* session = find_client(gateway, client)) {
    return sessions_[session - sessions_.data()];
  }
  if (sessions_.size() == kMaxSessionCount) {
    count_probe("chain.session_evicted");
    const auto evicted = std::ranges::min_element(sessions_, {}, [this](const Session& session) {
      return std::pair(session.generation == counters_.writer_generation, session.generation);
    });
    sessions_.erase(evicted);
  }
  return sessions_.emplace_back(
      Session{.gateway = gateway, .generation = counters_.version, .client = client});
}

}  // namespace catena
