#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

#include "chain/applied_writes.h"
#include "chain/session_table.h"
#include "wire/ownership.pb.h"
#include "wire/server.pb.h"

namespace catena {

// The state of a volume other than its blocks: who may write, and who has written. It is a function
// of the log, so every member computes the same table, and it is stored with the commit index.
//
// Every log begins with the SessionTable of format 2. A kEndSessions record converts that: the
// generations become client numbers, and the writer's session becomes the owner.
class OwnerTable {
 public:
  struct Client {
    std::uint64_t number = 0;        // 0 for nobody.
    NodeId gateway = NodeId::kNone;  // Without its shard.
    std::uint32_t process_id = 0;
  };

  // It is stored as it is laid out in memory.
  struct State {
    static constexpr std::uint64_t kMagic = UINT64_MAX;  // No table of format 1 or 2 begins so.

    std::uint64_t magic = kMagic;
    std::uint64_t written_blocks = 0;  // Data blocks of all records.
    std::uint64_t attachment_sequence = 0;
    LogIndex version = 0;  // Of the last record that began or ended an acquisition, or might have.
    std::uint64_t client_count = 0;

    Client owner;
    std::uint64_t owner_token = 0;
    LogIndex acquire_index = 0;  // 0 without an owner, and while its writes are void.

    // An attachment counts as a write of a new client that is nobody.
    Client last_writer;
    std::uint64_t min_client_number = 0;  // Every lower client but last_writer is outdated.
    // The client_count when last_writer's last acquisition ended or was voided, or at its later
    // flush. Each of those clients may be the target of its migration, so the first write of
    // another client outdates them.
    std::uint64_t released_client_count = 0;
    LogIndex first_write_index = 0;  // Of last_writer, since another client wrote.
    LogIndex last_write_index = 0;
    AppliedWrites applied_writes;  // Of the last token that has written. A release keeps them.

    // The session that had the writer's generation at the conversion. `volume attach` may have
    // given it that generation without its gateway's knowledge.
    NodeId imported_gateway = NodeId::kNone;
    std::uint32_t imported_client = 0;
    std::uint32_t imported_generation = 0;

    std::uint32_t owner_never_expires = 0;

    // A client that only reads leaves no other trace, and its gateway may be down.
    Client newest_client;
    std::uint64_t unlisted_client_number = 0;  // The highest for which reader_list_ had no room.
  };

  static constexpr std::size_t kMaxReaderGatewayCount = 48;  // With that of newest_client.

  using Encoding = SessionTable::Encoding;

  // An empty input is the table of an empty log.
  static std::optional<OwnerTable> decode(ByteSpan bytes);
  // Returns the prefix of `encoding` that it filled.
  ByteSpan encode(Encoding& encoding) const;

  void apply(const Record& record);

  // Returns null after kEndSessions.
  [[nodiscard]] const SessionTable* find_sessions() const {
    return sessions_ ? &*sessions_ : nullptr;
  }
  [[nodiscard]] std::uint64_t get_written_blocks() const {
    return sessions_ ? sessions_->get_counters().written_blocks : state_.written_blocks;
  }
  [[nodiscard]] std::uint64_t get_attachment_sequence() const {
    return sessions_ ? sessions_->get_counters().attachment_sequence : state_.attachment_sequence;
  }
  // Returns whether the effect of the write is in this table.
  [[nodiscard]] bool has_applied(const RecordTag& tag) const;
  // Returns kOk if the write may be appended next.
  [[nodiscard]] ReplyStatus check_writer(const WriteRequest& request) const;
  void fill_status(proto::ReplicaStatus& status) const;

  // The remaining functions require that the sessions have ended.

  [[nodiscard]] const State& get_state() const { return state_; }
  // Returns whether the client may have a view of the volume that another client has overwritten.
  [[nodiscard]] bool is_outdated(std::uint64_t client_number, LogIndex first_access_index) const;
  // Returns whether no third client has begun to write after `handover_index`, which may be 0. One
  // that does not outdate the client by its order is the source of its migration.
  [[nodiscard]] bool is_handover_valid(std::uint64_t client_number, LogIndex handover_index) const {
    return handover_index != 0 && (state_.first_write_index <= handover_index ||
                                   state_.min_client_number <= client_number);
  }
  // Returns whether a client of another gateway than `gateway` has opened the volume after
  // `client_number`, and is not outdated by its order.
  [[nodiscard]] bool has_later_reader(std::uint64_t client_number, NodeId gateway) const;
  [[nodiscard]] std::uint64_t get_imported_number(NodeId gateway, std::uint32_t client,
                                                  std::uint32_t generation) const;
  void fill_reply(proto::OwnershipReply& reply) const;

 private:
  void end_sessions(LogIndex index);
  // The entry names `process_id` only if it and the readers that it replaces are NVMe exports.
  void add_client(NodeId gateway, std::uint32_t process_id, std::size_t max_list_size);
  void list_export_gateways(proto::ReplicaStatus& status) const;
  [[nodiscard]] bool may_be_reader(std::uint64_t client_number) const;
  void apply_write(const Record& record);
  void apply_attachment(LogIndex index, const OwnerTag& tag);
  void end_acquisition();
  [[nodiscard]] proto::Writer describe_owner() const;

  std::optional<SessionTable> sessions_{std::in_place};
  State state_;
  // The newest client of each other gateway, in the order of their numbers. Stored after state_.
  absl::InlinedVector<Client, 1> reader_list_;
};

}  // namespace catena
