#include "chain/session_table.h"

#include <algorithm>
#include <cstring>

#include "base/probe.h"

namespace catena {
namespace {

std::size_t get_word_index(std::uint64_t number) { return number % kRequestWindow / 64; }
std::uint64_t get_bit_mask(std::uint64_t number) { return std::uint64_t{1} << (number % 64); }

}  // namespace

bool Session::has_applied(std::uint64_t request_number) const {
  return request_number <= watermark ||
         (request_number - watermark <= kRequestWindow &&
          (applied_bits[get_word_index(request_number)] & get_bit_mask(request_number)) != 0);
}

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
  switch (tag.operation) {
    case Operation::kWrite:
    case Operation::kZero:
      counters_.written_blocks += record.blocks.get_block_count();
      apply_write(tag);
      break;
    case Operation::kOpenSession:
      apply_open(tag);
      break;
    case Operation::kCloseSession:
      ++counters_.version;
      std::erase_if(sessions_,
                    [&tag](const Session& session) { return session.token == tag.session_token; });
      break;
    case Operation::kAttachSession:
      apply_attach(tag);
      break;
  }
}

RecordTag SessionTable::make_session_tag(const WriteRequest& request) const {
  RecordTag tag = make_tag(request);
  if (request.operation == Operation::kOpenSession) {
    const SessionClaim claim = get_session_claim(request);
    tag.client = claim.client;
    tag.watermark = choose_generation(strip_shard(request.gateway), claim);
  } else if (const Session* session = find_session(request.session_token)) {
    tag.watermark = session->generation;
  }
  return tag;
}

std::uint32_t SessionTable::choose_generation(NodeId gateway, const SessionClaim& claim) const {
  const Session* own = find_client(gateway, claim.client);
  if (own == nullptr && claim.generation == 0 && claim.may_adopt != 0) {
    own = find_client(gateway, 0);
  }
  const std::uint32_t new_generation = counters_.version + 1;
  // A generation above the version is from a history that an operator has discarded.
  if (own == nullptr && (claim.generation == 0 || claim.generation > counters_.version)) {
    return new_generation;
  }
  const std::uint32_t generation = own == nullptr ? claim.generation : own->generation;
  const auto has_other_session = [&](auto predicate) {
    return std::ranges::any_of(
        sessions_, [&](const Session& session) { return &session != own && predicate(session); });
  };
  if (claim.renewal == Renewal::kAlways ||
      (claim.renewal == Renewal::kIfUnfenced && !is_fenced(generation)) ||
      (claim.renewal == Renewal::kIfUnused &&
       !has_other_session([this](const Session& session) { return !is_fenced(session); }))) {
    return new_generation;
  }
  // Two sessions of one generation could both write.
  return has_other_session([&](const Session& session) { return session.generation == generation; })
             ? 0
             : generation;
}

RecordTag SessionTable::make_attach_tag(NodeId gateway, std::uint64_t sequence) const {
  RecordTag tag{.request_number = sequence, .operation = Operation::kAttachSession};
  const auto get_rank = [&](const Session& session) {
    return std::pair(session.gateway == gateway, session.generation);
  };
  if (const auto session = std::ranges::max_element(sessions_, {}, get_rank);
      session != sessions_.end() && session->gateway == gateway) {
    tag.gateway = gateway;
    tag.client = session->client;
  }
  return tag;
}

RecordTag SessionTable::make_fence_tag(std::uint32_t generation, std::uint64_t sequence) const {
  return {.request_number = std::max(sequence, counters_.attachment_sequence),
          .watermark = generation,
          .operation = Operation::kAttachSession};
}

bool SessionTable::has_fenced_session() const {
  return std::ranges::any_of(sessions_,
                             [this](const Session& session) { return is_fenced(session); });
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
  const auto session = std::ranges::find(sessions_, token, &Session::token);
  return session == sessions_.end() ? nullptr : &*session;
}

bool SessionTable::has_applied(const RecordTag& tag) const {
  const Session* session = find_session(tag.session_token);
  switch (tag.operation) {
    case Operation::kOpenSession:
      return session != nullptr;
    case Operation::kCloseSession:
      return session == nullptr;
    case Operation::kAttachSession:
      return counters_.attachment_sequence >= tag.request_number;
    default:
      return session != nullptr && session->has_applied(tag.request_number);
  }
}

void SessionTable::apply_write(const RecordTag& tag) {
  const auto session = std::ranges::find(sessions_, tag.session_token, &Session::token);
  if (session == sessions_.end()) {
    return;
  }
  counters_.writer_generation = session->generation;
  if (tag.watermark >= session->watermark + kRequestWindow) {
    session->applied_bits = {};
    session->watermark = tag.watermark;
  }
  while (session->watermark < tag.watermark) {
    const std::uint64_t number = ++session->watermark;
    session->applied_bits[get_word_index(number)] &= ~get_bit_mask(number);
  }
  session->applied_bits[get_word_index(tag.request_number)] |= get_bit_mask(tag.request_number);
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
             .token = tag.session_token,
             .client = tag.client};
}

void SessionTable::apply_attach(const RecordTag& tag) {
  counters_.attachment_sequence = tag.request_number;
  const auto restored_generation = static_cast<std::uint32_t>(tag.watermark);
  counters_.version = std::max(counters_.version + 1, restored_generation);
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
    sessions_.erase(std::ranges::min_element(sessions_, {}, [this](const Session& session) {
      return std::pair(session.generation == counters_.writer_generation, session.generation);
    }));
  }
  return sessions_.emplace_back(
      Session{.gateway = gateway, .generation = counters_.version, .client = client});
}

}  // namespace catena
