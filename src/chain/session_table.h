#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "chain/applied_writes.h"
#include "chain/record.h"
#include "wire/session_messages.h"

namespace catena {

// One client's right to write to one volume in formats 1 and 2.
struct Session {
  NodeId gateway = NodeId::kNone;  // Without its shard.
  std::uint32_t generation = 0;    // 0 is always fenced.
  AppliedWrites writes;
  std::uint32_t client = 0;  // 0 in a session from format 1, which belonged to the whole gateway.
};

// What precedes the OwnerTable in a log that began before the format gate opened. It applies every
// record that releases 0.1.0 to 0.2.1 have written, with the same result as release 0.2.1.
class SessionTable {
 public:
  static constexpr std::size_t kMaxSessionCount = 16;

  struct Counters {
    std::uint64_t written_blocks = 0;  // Data blocks of all records.
    std::uint64_t attachment_sequence = 0;
    std::uint32_t version = 0;            // Rises when a session is opened, closed or attached.
    std::uint32_t writer_generation = 0;  // Sessions of a lower generation are fenced.
  };

  static constexpr std::size_t kSessionSize = offsetof(Session, client) + sizeof(Session::client);

  // The counters, the sessions and one byte, whose odd size tells it from format 1.
  using Encoding = std::array<std::byte, sizeof(Counters) + (kMaxSessionCount * kSessionSize) + 1>;

  // An empty input is the table of an empty log.
  static std::optional<SessionTable> decode(ByteSpan bytes);
  // Returns the prefix of `encoding` that it filled.
  ByteSpan encode(Encoding& encoding) const;

  void apply(const Record& record);

  // These return the tag of a record that is appended next.
  [[nodiscard]] RecordTag make_session_tag(const SessionRequest& request) const;
  // Fences every session but the newest of `gateway`.
  [[nodiscard]] RecordTag make_attach_tag(NodeId gateway, std::uint64_t sequence) const;

  [[nodiscard]] const Session* find_session(std::uint64_t token) const;
  // Returns the session that has the writer's generation, or null.
  [[nodiscard]] const Session* find_writer() const;
  [[nodiscard]] bool is_fenced(const Session& session) const {
    return session.generation == 0 || session.generation < counters_.writer_generation;
  }
  // Returns the gateways of the sessions that are not fenced, in ascending order.
  [[nodiscard]] std::vector<NodeId> list_attached_gateways() const;
  [[nodiscard]] const Counters& get_counters() const { return counters_; }

 private:
  [[nodiscard]] const Session* find_client(NodeId gateway, std::uint32_t client) const;
  [[nodiscard]] std::uint32_t choose_generation(const SessionRequest& request) const;
  void apply_write(const RecordTag& tag);
  void apply_open(const RecordTag& tag);
  void apply_attach(const RecordTag& tag);
  Session& get_or_add_session(NodeId gateway, std::uint32_t client);

  Counters counters_;
  std::vector<Session> sessions_;
};

}  // namespace catena
