#include "chain/session_table.h"

#include <algorithm>
#include <cstring>

#include "base/probe.h"

namespace catena {
namespace {

// The `session_token` of a record that only raises the version.
constexpr std::uint64_t kVersionOnlyToken = UINT64_MAX;

std::size_t get_word_index(std::uint64_t number) { return number % kRequestWindow / 64; }
std::uint64_t get_bit_mask(std::uint64_t number) { return std::uint64_t{1} << (number % 64); }

// Returns whether `session` is older than a client that its gateway knows to be new. The client's
// process has then ended it, and a rollback has brought it back.
bool is_ended_session(const Session& session, const SessionClaim& claim,
                      const ClaimDetails& details) {
  return claim.generation == 0 && claim.may_adopt == 0 && details.is_fenced == 0 &&
         details.connection_age_ns > 0 && session.generation != 0 &&
         session.generation <= details.known_session_version;
}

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
  table.has_evicted_client_ = bytes.size() % 2 != 0 && bytes.back() != std::byte{0};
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
  encoding[size] = static_cast<std::byte>(has_evicted_client_);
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

RecordTag SessionTable::make_session_tag(const WriteRequest& request, const ClaimDetails& details,
                                         bool is_superseded) const {
  RecordTag tag = make_tag(request);
  if (request.operation == Operation::kOpenSession) {
    const SessionClaim claim = get_session_claim(request);
    tag.client = claim.client;
    tag.watermark = choose_generation(strip_shard(request.gateway), claim, details, is_superseded);
  } else if (const Session* session = find_session(request.session_token)) {
    // A gateway of version 0.2.0 would take the flag alone for a generation.
    tag.watermark = session->generation |
                    (session->generation != 0 && is_fenced(*session) ? kWasFencedFlag : 0);
  }
  return tag;
}

// Returns nullopt for a new client.
std::optional<std::uint32_t> SessionTable::find_claimed_generation(
    NodeId gateway, const SessionClaim& claim, const ClaimDetails& details) const {
  const Session* session = find_client(gateway, claim.client);
  if (session != nullptr && is_ended_session(*session, claim, details)) {
    count_probe("chain.ended_session_replaced");
    session = nullptr;
  }
  // Only a rollback leaves a session below the generation that its client was given.
  if (session != nullptr && session->generation != 0 && session->generation < claim.generation &&
      claim.renewal == Renewal::kNever && details.is_fenced == 0) {
    session = nullptr;
  }
  if (session == nullptr && details.predecessor_client != 0) {
    session = find_client(gateway, details.predecessor_client);
  }
  if (session != nullptr) {
    return session->generation;
  }
  if (details.is_fenced != 0) {
    // `volume attach` takes a session of generation 0 for a new client.
    const bool may_be_new = details.may_be_new != 0 && claim.renewal != Renewal::kNever;
    return !may_be_new && is_fenced(claim.generation) ? claim.generation : 0;
  }
  // A generation above the version is from a history that an operator has discarded.
  return claim.generation == 0 || claim.generation > counters_.version
             ? std::nullopt
             : std::optional(claim.generation);
}

std::uint32_t SessionTable::choose_generation(NodeId gateway, const SessionClaim& claim,
                                              const ClaimDetails& details,
                                              bool is_superseded) const {
  const std::optional<std::uint32_t> claimed = find_claimed_generation(gateway, claim, details);
  const std::uint32_t generation = claimed.value_or(0);
  Renewal renewal = claimed ? claim.renewal : Renewal::kAlways;
  if (claimed && renewal == Renewal::kAlways && details.keeps_fence != 0 && is_fenced(generation)) {
    renewal = Renewal::kIfUnused;
  }
  // A session of format 1 stood for all clients of its gateway, so one that is fenced stays in the
  // table for those that have not returned yet. None of them has a start id.
  if (const Session* shared = find_client(gateway, 0);
      shared != nullptr && !claimed && claim.generation == 0 && claim.may_adopt != 0 &&
      details.has_start_id == 0) {
    if (is_fenced(*shared)) {
      renewal = details.may_be_new != 0 ? Renewal::kIfUnused : Renewal::kNever;
    } else if (details.may_be_new == 0) {
      return shared->generation;
    }
  }
  const Session* own = find_client(gateway, claim.client);
  const auto has_other_session = [&](auto predicate) {
    return std::ranges::any_of(
        sessions_, [&](const Session& session) { return &session != own && predicate(session); });
  };
  if (!is_superseded &&
      (renewal == Renewal::kAlways || (renewal == Renewal::kIfUnfenced && !is_fenced(generation)) ||
       (renewal == Renewal::kIfUnused &&
        !has_other_session([this](const Session& session) { return !is_fenced(session); })))) {
    return counters_.version + 1;
  }
  // Two sessions of one generation could both write.
  return has_other_session([&](const Session& session) { return session.generation == generation; })
             ? 0
             : generation;
}

// Sessions are appended when they are opened. One with generation 0 was fenced from its start, and
// one with a generation below that of an earlier session was evicted and has returned.
RecordTag SessionTable::make_attach_tag(NodeId gateway, std::uint64_t sequence) const {
  RecordTag tag{.request_number = sequence, .operation = Operation::kAttachSession};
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

RecordTag SessionTable::make_fence_tag(std::uint32_t generation, std::uint64_t sequence,
                                       const Session* writer) const {
  RecordTag tag{.request_number = std::max(sequence, counters_.attachment_sequence),
                .watermark = generation,
                .operation = Operation::kAttachSession};
  // A generation that this table has assigned already belongs to its client.
  if (writer != nullptr && generation > counters_.version) {
    tag.gateway = writer->gateway;
    tag.client = writer->client;
  }
  return tag;
}

// Version 0.2.0 takes each of these records for a fence at its watermark. The first therefore only
// reaches `version`, and the second gives such a member its writer back.
RecordTag SessionTable::make_version_tag(std::uint32_t version) const {
  RecordTag tag = make_fence_tag(
      counters_.version < version ? version : std::max(counters_.writer_generation, 1U), 0);
  tag.session_token = kVersionOnlyToken;
  return tag;
}

RecordTag SessionTable::make_padding_tag() {
  return {.session_token = kVersionOnlyToken, .operation = Operation::kCloseSession};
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
  has_evicted_client_ &= counters_.writer_generation != counters_.version;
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
  if (tag.session_token == kVersionOnlyToken) {
    return;
  }
  counters_.writer_generation = restored_generation == 0 ? counters_.version : restored_generation;
  has_evicted_client_ &= counters_.writer_generation != counters_.version;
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
    has_evicted_client_ |= !is_fenced(*evicted);
    sessions_.erase(evicted);
  }
  return sessions_.emplace_back(
      Session{.gateway = gateway, .generation = counters_.version, .client = client});
}

}  // namespace catena
