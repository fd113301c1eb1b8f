#include "gateway/client_past.h"

#include <algorithm>

#include "gateway/client_identity.h"

namespace catena {
namespace {

using proto::ClientRecord;

// The writer may be a client of the process that has ended. Its process id identifies it on this
// host. If an earlier process had that id, nothing has been written since this one started.
bool has_written_last(const ClientRecord& client, std::span<const ClientRecord> related_clients,
                      const proto::Writer& writer) {
  const bool is_local =
      writer.gateway() == client.gateway() ||
      std::ranges::count(related_clients, writer.gateway(), &ClientRecord::gateway) != 0;
  return std::ranges::any_of(related_clients, [&](const ClientRecord& related) {
    return is_same_client(related.identity(), client.identity()) &&
           (related.client_number() == writer.client_number() ||
            (is_local && related.identity().process_id() == writer.process_id()));
  });
}

}  // namespace

// The bounds of a merged rollback say nothing about a position after its first part.
bool is_discarded(const CommitPosition& position, const proto::Rollback& rollback) {
  const auto& ends = rollback.merged_ends();
  const proto::Rollback& bounds =
      !ends.empty() && position.first >= ends.begin()->epoch() ? *ends.rbegin() : rollback;
  return position.first < bounds.epoch() && position.second > bounds.last_index();
}

bool has_lost_state(const ClientRecord& client, const proto::Volume& volume) {
  return client.is_rolled_back() || client.open_epoch() < volume.data_loss().epoch() ||
         std::ranges::any_of(
             volume.rollbacks(),
             [&](const proto::Rollback& rollback) {
               return is_discarded({client.commit_epoch(), client.commit_index()}, rollback);
             });
}

LogIndex get_first_access_index(const ClientRecord& client,
                                std::span<const ClientRecord> related_clients,
                                const proto::OwnershipReply& reply) {
  LogIndex index = reply.commit_index();
  if (reply.has_last_writer() && has_written_last(client, related_clients, reply.last_writer())) {
    return index;
  }
  for (const ClientRecord& related : related_clients) {
    if (related.client_number() == reply.last_writer().client_number()) {
      continue;  // A presumed parent, which says nothing about the others.
    }
    if (related.client_number() < reply.min_client_number()) {
      return 0;
    }
    if (related.has_first_access_index()) {
      index = std::min<LogIndex>(index, related.first_access_index());
    }
  }
  return index;
}

}  // namespace catena
