#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/error.h"
#include "http/client.h"
#include "settings/node_config.h"

namespace catena {

using Revision = std::uint64_t;

struct EtcdEntry {
  std::string key;
  std::string value;          // Empty for an absent key.
  Revision mod_revision = 0;  // 0 for an absent key.
};

struct EtcdRange {
  Revision revision = 0;  // The store's current revision.
  std::vector<EtcdEntry> entries;
  bool has_more = false;

  [[nodiscard]] std::string get_first_value() const {
    return entries.empty() ? std::string() : entries.front().value;
  }
};

struct EtcdMember {
  std::uint64_t id = 0;
  std::string name;
  std::string peer_url;
  bool has_started = false;  // It has published itself, which precedes serving any client.
  bool is_learner = false;
};

struct EtcdMemberStatus {
  std::uint64_t member_id = 0;
  std::uint64_t leader_id = 0;  // The Raft leader, or 0 if there is none.
  bool is_learner = false;
  bool has_alarm = false;  // For example because the store exceeds its quota.
};

// What the Raft leader knows of the log of a member.
struct RaftProgress {
  std::uint64_t match_index = 0;  // The member has acknowledged the log up to here in this term.
  bool is_probed = false;         // The last entries were rejected or could not be sent.
};

struct RaftStatus {
  std::uint64_t member_id = 0;
  std::uint64_t leader_id = 0;  // 0 if there is none.
  std::uint64_t term = 0;
  std::uint64_t commit_index = 0;
  std::map<std::uint64_t, RaftProgress> progress;  // By member id. Empty except at the leader.
};

// Holds if `key` has `value` or, if that is absent, was last changed at `mod_revision`.
struct EtcdCondition {
  std::string key;
  std::optional<std::string> value;
  Revision mod_revision = 0;
};

// Sets `key` to `value` or, if `deletion_end` is set, deletes the keys from `key` up to that one.
struct EtcdWrite {
  std::string key;
  std::string value;
  std::string deletion_end;
};

TlsFiles get_tls_files(const NodeConfig& config);

// A blocking client of etcd's v3 JSON gateway. A call makes one attempt at one member, and after an
// error the next call goes to the next member. Not thread-safe, except for `interrupt`.
class EtcdClient {
 public:
  // Receives one or more whole revisions and returns whether to continue.
  using EventHandler = std::function<bool(std::vector<EtcdEntry>)>;

  // Starts with the member beside the config replica `config.id`.
  static Result<EtcdClient> create(const NodeConfig& config);

  // Reads at most `limit` keys from `begin` up to but excluding `end`, or the key `begin` if `end`
  // is empty. A `revision` of 0 makes a linearizable read of the current content.
  Result<EtcdRange> read_range(const std::string& begin, const std::string& end, Revision revision,
                               std::size_t limit, Duration timeout);
  // Returns the value of `key` at `revision` in the member's own copy, which needs no sync, or an
  // empty string if it was absent. Fails if the member has compacted or not reached `revision`.
  Result<std::string> read_local_value(const std::string& key, Revision revision, Duration timeout);
  // Applies `writes` if `condition` holds. Returns the resulting value of the condition's key,
  // which is empty if the key is absent. After an error the writes may or may not take effect.
  Result<std::string> transact(const EtcdCondition& condition, const std::vector<EtcdWrite>& writes,
                               Duration timeout);
  // Delivers the new values of the keys from `begin` up to `end` from `start_revision` on, but no
  // deletions, until `handler` returns false or the member is silent for `timeout`. Fails with
  // kFailedPrecondition if the member has compacted `start_revision` or has not reached its
  // predecessor.
  Status watch(const std::string& begin, const std::string& end, Revision start_revision,
               Duration timeout, const EventHandler& handler);

  Result<std::vector<EtcdMember>> list_members();
  // Asks the member at `peer_address`, which answers there even while it has no quorum.
  Result<std::vector<EtcdMember>> list_members_of_peer(const std::string& peer_address);
  Status add_learner(const std::string& peer_url);
  Status promote_learner(std::uint64_t member_id);
  Status remove_member(std::uint64_t member_id);
  Result<EtcdMemberStatus> get_member_status();
  Result<RaftStatus> get_raft_status(Duration timeout);
  // Commits a Raft entry that takes no revision.
  Status append_empty_entry(Duration timeout);
  // Makes the member at `peer_address` campaign although it has a leader. The others vote as in any
  // election. It has no effect once the term of `status` has ended, unless that is 0.
  Status start_raft_election(const std::string& peer_address, const RaftStatus& status);
  // Must be sent to the Raft leader.
  Status move_raft_leader(std::uint64_t member_id);

  // Directs the next call to the member at `client_address`.
  void select_member(const std::string& client_address);
  void select_next_member();
  // Makes the running call, or else the next one, fail.
  void interrupt() { http_.interrupt(); }

 private:
  EtcdClient(HttpClient http, std::vector<std::string> addresses);

  Result<std::string> post(const std::string& path, std::string body, Duration timeout,
                           const HttpClient::BodyHandler& body_handler = {});

  HttpClient http_;
  std::vector<std::string> addresses_;  // The first receives the next call.
};

// etcd 3.4 has the text of an error in the field "error", and later versions in "message".
std::string get_etcd_error_text(const std::string& body);

}  // namespace catena
