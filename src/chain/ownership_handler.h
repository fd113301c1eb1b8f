#pragma once

#include <list>
#include <set>
#include <variant>

#include "chain/owner_monitor.h"
#include "chain/owner_table.h"
#include "chain/replicator.h"

namespace catena {

// The head's decisions of who may write, during one epoch. It turns the gateways' requests and
// `volume attach` into records, and answers each request once the state that it reveals has
// committed. A client that has to wait for the owner is told to ask again, so it uses no memory
// here.
class OwnershipHandler {
 public:
  static constexpr std::size_t kMaxRequestCount = 256;

  using Request = std::variant<proto::OwnershipRequest, SessionRequest>;

  OwnershipHandler(ChainContext& context, const ChainPosition& position, const ReplicaLog& log,
                   Replicator& replicator);

  // `sender` is the gateway or the member that relayed the request.
  void handle_request(NodeId sender, Request request);
  void handle_owner_answer(const proto::OwnerQuery& answer) { monitor_.handle_answer(answer); }
  // Admits a new attachment and the queued requests, unless the log cannot take a record.
  void admit_requests();
  [[nodiscard]] bool has_queued_requests() const {
    return !queue_.empty() || is_attachment_due() || is_owner_deleted();
  }

  // Returns the table as of the last record.
  [[nodiscard]] const OwnerTable& get_table() const { return table_; }
  // Assigns the next index to `record`, and appends it.
  void append(Record record);
  // Returns whether a record that needs the end of the sessions may be appended now.
  [[nodiscard]] bool try_end_sessions();
  // The following two require that. The first asks the owner's gateway, and acts on an earlier
  // answer. The second has the effect of an attachment to nobody.
  void release_ended_owner();
  void outdate_clients();

 private:
  using Result = proto::OwnershipReply::Result;

  struct Entry {
    NodeId sender = NodeId::kNone;
    Request request;
  };

  [[nodiscard]] bool is_attachment_due() const;
  // Returns whether the owner is an NVMe export that has been deleted.
  [[nodiscard]] bool is_owner_deleted() const;
  template <typename Tag>
  void append_tag(const Tag& tag);
  void append_attachment();
  // Each appends at most one record.
  SessionReply execute(const SessionRequest& request);
  proto::OwnershipReply execute(const proto::OwnershipRequest& request);
  Result execute_import(const proto::OwnershipRequest& request, std::uint64_t client_number);
  Result execute_access(const proto::OwnershipRequest& request);
  Result execute_acquire(const proto::OwnershipRequest& request);
  Result execute_release(const proto::OwnershipRequest& request);
  Result execute_query(const proto::OwnershipRequest& request);
  void add_idle_client(std::uint64_t client_number);
  // Returns whether a later client may have made no access yet, like the target of a migration.
  [[nodiscard]] bool may_have_target(std::uint64_t client_number) const;
  [[nodiscard]] bool is_valid(const proto::OwnershipRequest& request) const;
  // Returns whether the client is the owner or has a handover.
  [[nodiscard]] bool has_priority(const proto::OwnershipRequest& request) const;
  void release_owner();
  void append_release(std::uint64_t client_number, NodeId gateway);
  // Appends a barrier. See OwnerTable::State::released_client_count.
  void set_target_count(std::uint64_t client_count);
  void query_owner();

  ChainContext& context_;
  const ChainPosition& position_;
  const ReplicaLog& log_;
  Replicator& replicator_;

  OwnerMonitor monitor_;
  Duration confirmed_silence_{};  // The owner's, when a record last tested the chain.
  TimePoint last_access_time_;    // Of an ACCESS, or the start of the epoch.
  OwnerTable table_;
  // The identified clients that have opened the volume in this epoch and made no access.
  std::set<std::uint64_t> idle_clients_;
  // Any client up to this number may be idle too.
  std::uint64_t untracked_client_count_ = table_.get_state().client_count;
  std::list<Entry> queue_;
  std::list<Entry> executed_;  // Their replies wait for a commit.
};

}  // namespace catena
