#include "chain/session_table.h"

#include <algorithm>
#include <cstring>

#include "base/copy_bytes.h"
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
  if (bytes.size() < sizeof(Counters) || bytes.size() > sizeof(Encoding) ||
      (bytes.size() - sizeof(Counters)) % sizeof(Session) != 0) {
    return std::nullopt;
  }
  std::memcpy(static_cast<void*>(&table.counters_), bytes.data(), sizeof(Counters));
  bytes = bytes.subspan(sizeof(Counters));
  table.sessions_.resize(bytes.size() / sizeof(Session));
  std::ranges::copy(bytes, std::as_writable_bytes(std::span(table.sessions_)).begin());
  return table;
}

ByteSpan SessionTable::encode(Encoding& encoding) const {
  const std::size_t session_bytes = sessions_.size() * sizeof(Session);
  std::memcpy(encoding.data(), &counters_, sizeof(Counters));
  copy_bytes(std::as_bytes(std::span(sessions_)), encoding.data() + sizeof(Counters));
  return std::span(encoding).first(sizeof(Counters) + session_bytes);
}

void SessionTable::apply(const Record& record) {
  const RecordTag tag = get_tag(record);
  switch (tag.operation) {
    case Operation::kWrite:
    case Operation::kZero:
      counters_.written_blocks += record.blocks.get_block_count();
      apply_write(tag);
      break;
    case Operation::kOpenSession: {
      ++counters_.version;
      Session& session = get_or_add_session(tag.gateway);
      session = {session.gateway, session.generation, tag.session_token};
      break;
    }
    case Operation::kCloseSession:
      ++counters_.version;
      std::erase_if(sessions_,
                    [&tag](const Session& session) { return session.token == tag.session_token; });
      break;
    case Operation::kAttachSession:
      counters_.attachment_sequence = tag.request_number;
      counters_.writer_generation = ++counters_.version;
      get_or_add_session(tag.gateway).generation = counters_.version;
      break;
  }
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

Session& SessionTable::get_or_add_session(NodeId gateway) {
  gateway = strip_shard(gateway);
  if (const auto session = std::ranges::find(sessions_, gateway, &Session::gateway);
      session != sessions_.end()) {
    return *session;
  }
  if (sessions_.size() == kMaxSessionCount) {
    count_probe("chain.session_evicted");
    sessions_.erase(std::ranges::min_element(sessions_, {}, [this](const Session& session) {
      return std::pair(session.generation == counters_.writer_generation, session.generation);
    }));
  }
  return sessions_.emplace_back(Session{.gateway = gateway, .generation = counters_.version});
}

}  // namespace catena
