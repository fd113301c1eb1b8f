#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "chain/record.h"
#include "wire/claim_details.h"

namespace catena {

// One client's right to write to one volume.
struct Session {
  NodeId gateway = NodeId::kNone;  // Without its shard.
  std::uint32_t generation = 0;    // 0 is always fenced.
  std::uint64_t token = 0;
  std::uint64_t watermark = 0;
  // Bit `number % kRequestWindow` is set if the request `number`, above the watermark, was applied.
  std::array<std::uint64_t, kRequestWindow / 64> applied_bits{};
  std::uint32_t client = 0;  // 0 in a session from format 1, which belonged to the whole gateway.

  [[nodiscard]] bool has_applied(std::uint64_t request_number) const;
};

// The state of a volume other than its blocks. It is a function of the log, so every member
// computes the same table, and it is stored with the commit index.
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

  // The counters, the sessions and one byte, whose odd size tells it from format 1. That byte is
  // has_evicted_client, which version 0.2.0 ignores.
  using Encoding = std::array<std::byte, sizeof(Counters) + (kMaxSessionCount * kSessionSize) + 1>;

  // An empty input is the table of an empty log.
  static std::optional<SessionTable> decode(ByteSpan bytes);
  // Returns the prefix of `encoding` that it filled.
  ByteSpan encode(Encoding& encoding) const;

  void apply(const Record& record);

  // These return the tag of a record that is appended next.
  // A session that `is_superseded` gets no new generation.
  [[nodiscard]] RecordTag make_session_tag(const WriteRequest& request,
                                           const ClaimDetails& details = {},
                                           bool is_superseded = false) const;
  // Fences every session but the newest of `gateway`.
  [[nodiscard]] RecordTag make_attach_tag(NodeId gateway, std::uint64_t sequence) const;
  // Fences the sessions below `generation`, and counts the attachments through `sequence` as done.
  // `writer`, if not null, is the session of the client that had `generation`, and gets it again.
  [[nodiscard]] RecordTag make_fence_tag(std::uint32_t generation, std::uint64_t sequence,
                                         const Session* writer = nullptr) const;
  // Takes one step towards a version above `version`, and fences nobody.
  [[nodiscard]] RecordTag make_version_tag(std::uint32_t version) const;
  // Raises the version by one, and has no other effect, also in version 0.2.0.
  [[nodiscard]] static RecordTag make_padding_tag();

  [[nodiscard]] const std::vector<Session>& get_sessions() const { return sessions_; }
  [[nodiscard]] const Session* find_session(std::uint64_t token) const;
  [[nodiscard]] const Session* find_client(NodeId gateway, std::uint32_t client) const;
  [[nodiscard]] bool is_fenced(const Session& session) const {
    return is_fenced(session.generation);
  }
  // Returns the gateways of the sessions that are not fenced, in ascending order.
  [[nodiscard]] std::vector<NodeId> list_attached_gateways() const;
  // Returns whether an evicted session may still have the right to write.
  [[nodiscard]] bool has_evicted_client() const { return has_evicted_client_; }
  // Returns whether the effect of the request is in this table.
  [[nodiscard]] bool has_applied(const RecordTag& tag) const;
  [[nodiscard]] const Counters& get_counters() const { return counters_; }

 private:
  [[nodiscard]] bool is_fenced(std::uint32_t generation) const {
    return generation == 0 || generation < counters_.writer_generation;
  }
  [[nodiscard]] std::optional<std::uint32_t> find_claimed_generation(
      NodeId gateway, const SessionClaim& claim, const ClaimDetails& details) const;
  [[nodiscard]] std::uint32_t choose_generation(NodeId gateway, const SessionClaim& claim,
                                                const ClaimDetails& details,
                                                bool is_superseded) const;
  void apply_write(const RecordTag& tag);
  void apply_open(const RecordTag& tag);
  void apply_attach(const RecordTag& tag);
  Session& get_or_add_session(NodeId gateway, std::uint32_t client);

  Counters counters_;
  std::vector<Session> sessions_;
  bool has_evicted_client_ = false;
};

}  // namespace catena
