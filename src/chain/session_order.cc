#include "chain/session_order.h"

#include <algorithm>

#include "base/probe.h"

namespace catena {
namespace {

// It grows with each attempt that exceeds it, so that a slow link only delays a session.
constexpr Duration kInitialRoundTripLimit = 25ms;

}  // namespace

void SessionOrder::History::start_epoch(Epoch previous_epoch, Epoch next_epoch,
                                        std::uint32_t version, TimePoint now) {
  if (epoch == 0 || epoch != previous_epoch || final_version != version) {
    *this = {.final_version = version,
             .start_time = leader_version == version ? leader_version_time : now};
  }
  epoch = next_epoch;
}

bool SessionOrder::needs_new_attempt(const WriteRequest& request, const ClaimDetails& details,
                                     TimePoint arrival_time) {
  const bool is_outdated = request.session_version != sessions_.get_counters().version;
  const SessionClaim claim = get_session_claim(request);
  if (details.connection_age_ns <= 0 ||
      (claim.generation != 0 && claim.renewal == Renewal::kNever)) {
    return is_outdated;
  }
  const Attempt first{request.session_token, arrival_time, kInitialRoundTripLimit};
  Attempt& previous = attempts_.try_emplace(request.gateway, first).first->second;
  if (previous.token == request.session_token) {
    return true;
  }
  const bool is_late = arrival_time - previous.arrival_time > previous.round_trip_limit;
  if (is_late || is_outdated) {
    previous = {request.session_token, arrival_time, previous.round_trip_limit * (is_late ? 4 : 1)};
    return true;
  }
  attempts_.erase(request.gateway);
  return false;
}

std::vector<RecordTag> SessionOrder::make_open_tags(const WriteRequest& request,
                                                    ClaimDetails details, TimePoint arrival_time,
                                                    const proto::VolumeSpec& spec) {
  const SessionTable::Counters& counters = sessions_.get_counters();
  std::erase_if(history_.origins, [&](const auto& entry) {
    return entry.first != counters.writer_generation && find_generation(entry.first) == nullptr;
  });
  const Origin client{strip_shard(request.gateway),
                      details.connection_age_ns < 0
                          ? TimePoint::min()
                          : arrival_time - Duration(details.connection_age_ns)};
  const SessionClaim claim = get_session_claim(request);
  RecordTag tag = sessions_.make_session_tag(request);
  // A client does not know the generation that `volume attach` gave it if its session has since
  // been rolled back, or closed with a reply that was lost.
  if (is_absent_writer(client.gateway, claim.client, spec) && claim.generation != 0 &&
      claim.generation < counters.writer_generation && claim.renewal == Renewal::kNever &&
      details.is_fenced == 0) {
    tag.watermark = counters.writer_generation;
    return {tag};
  }
  // The attachment found no session, because this one was evicted, closed or still in transit.
  if (find_attached_client(client.gateway) == 0 && details.is_newest != 0) {
    tag.watermark = counters.version + 1;
    set_origin(counters.version + 1, client);
    return {tag};
  }
  if (is_attached_without_client(client.gateway, spec)) {
    details.may_be_new = 1;
  }
  if (const Session* forgotten = find_forgotten_session(client.gateway, claim, details)) {
    tag.watermark = forgotten->generation;
    return {tag, {.session_token = forgotten->token, .operation = Operation::kCloseSession}};
  }
  // A write waits for this renewal, so its gateway may have opened later clients' sessions first.
  const bool has_waiting_write = claim.renewal == Renewal::kIfUnfenced && details.keeps_fence != 0;
  const auto may_be_newer = [&](const Session& session) {
    return session.gateway != client.gateway ||
           (has_waiting_write && session.client != claim.client &&
            client.connect_time != TimePoint::min() &&
            history_.origins.contains(session.generation));
  };
  std::vector<Session> newer_sessions;  // That have not written.
  std::ranges::copy_if(
      sessions_.get_sessions(), std::back_inserter(newer_sessions), [&](const Session& session) {
        return session.generation > counters.writer_generation && session.client != 0 &&
               may_be_newer(session) && is_newer_generation(session.generation, client, details);
      });
  // Either guess at the order would let the older client overwrite the newer one, so one of them is
  // fenced. After a power loss the undated sessions are those of dead clients.
  const bool is_order_unknown = std::ranges::any_of(newer_sessions, [&](const Session& session) {
    return client.connect_time == TimePoint::min() ||
           (!history_.origins.contains(session.generation) && details.has_undated_sessions == 0);
  });
  tag = sessions_.make_session_tag(request, details,
                                   is_order_unknown || is_superseded(client, details, spec));
  const std::uint32_t generation = counters.version + 1;
  if (tag.watermark != generation) {
    return {tag};
  }
  set_origin(generation, client);
  // A chain change may keep any prefix of these records, so none lets an older client outrank a
  // newer one, and the record that answers the request is the last.
  std::vector<RecordTag> tags;
  // The client may be older than those that it now outranks, so none may write before it does.
  if (has_waiting_write && !spec.is_read_only()) {
    const Session writer{.gateway = client.gateway, .client = claim.client};
    tags.push_back(sessions_.make_fence_tag(generation, 0, &writer));
  }
  // The newer sessions move above this one, the newest first, and keep their tokens. No generation
  // may exceed the version.
  tags.resize(std::max(tags.size(), newer_sessions.size()), SessionTable::make_padding_tag());
  std::ranges::sort(newer_sessions, std::greater(), &Session::generation);
  auto moved_generation = static_cast<std::uint32_t>(generation + newer_sessions.size());
  for (const Session& session : newer_sessions) {
    count_probe("chain.session_reordered");
    const auto origin = history_.origins.find(session.generation);
    const bool is_undated = origin == history_.origins.end();
    if (!is_undated) {
      history_.origins[moved_generation] = origin->second;
    }
    tags.push_back({.session_token = session.token,
                    .watermark = is_undated ? 0 : moved_generation,
                    .gateway = session.gateway,
                    .operation = Operation::kOpenSession,
                    .client = session.client});
    --moved_generation;
  }
  tags.push_back(tag);
  return tags;
}

std::vector<RecordTag> SessionOrder::make_attach_tags(const proto::VolumeSpec& spec, TimePoint now,
                                                      bool is_delayed) {
  history_.attachment_time = now;
  history_.is_attachment_delayed = is_delayed;
  const NodeId gateway{spec.attached_gateway()};
  const RecordTag tag = sessions_.make_attach_tag(gateway, spec.attachment_sequence());
  // Only the attachment supersedes other clients, and not the generation that it assigns.
  set_origin(sessions_.get_counters().version + 1, {gateway, TimePoint::min()});
  history_.attached_client = tag.client;
  // The operator has chosen the client that a session of format 1 had fenced, so that session has
  // no further client to wait for.
  const Session* shared = sessions_.find_client(gateway, 0);
  if (shared != nullptr && shared->token != 0 && tag.client != 0 &&
      sessions_.find_client(gateway, tag.client)->generation == 0) {
    return {tag, {.session_token = shared->token, .operation = Operation::kCloseSession}};
  }
  return {tag};
}

void SessionOrder::set_origin(std::uint32_t generation, const Origin& client) {
  history_.origins[generation] = client;
  history_.attached_client.reset();
}

// Returns History::attached_client if the attachment named `gateway` and is the present fence. A
// restored fence has no origin.
std::optional<std::uint32_t> SessionOrder::find_attached_client(NodeId gateway) const {
  const auto origin = history_.origins.find(sessions_.get_counters().writer_generation);
  return origin != history_.origins.end() && origin->second.gateway == gateway
             ? history_.attached_client
             : std::nullopt;
}

// Returns whether the writer's generation has no session, and was given to this client.
bool SessionOrder::is_absent_writer(NodeId gateway, std::uint32_t client,
                                    const proto::VolumeSpec& spec) const {
  const std::uint32_t generation = sessions_.get_counters().writer_generation;
  const proto::Fence& fence = spec.fence();
  return find_generation(generation) == nullptr &&
         ((client != 0 && find_attached_client(gateway) == client) ||
          (NodeId{fence.writer_gateway()} == gateway && fence.writer_client() == client &&
           fence.generation() == generation));
}

// `event_time` is absent for an event from before the History. What a gateway knows counts only
// without it, because the gateway may have learned that long after the client connected.
bool SessionOrder::is_newer(std::optional<TimePoint> event_time, bool is_known_to_client,
                            const Origin& client) const {
  if (event_time && client.connect_time != TimePoint::min()) {
    return *event_time > client.connect_time;
  }
  return !is_known_to_client && event_time.value_or(history_.start_time) > client.connect_time;
}

bool SessionOrder::is_newer_generation(std::uint32_t generation, const Origin& client,
                                       const ClaimDetails& details) const {
  const auto origin = history_.origins.find(generation);
  return is_newer(
      origin == history_.origins.end() ? std::nullopt : std::optional(origin->second.connect_time),
      generation <= details.known_session_version, client);
}

// Returns whether the last change was an attachment of `gateway` that found no session of it.
bool SessionOrder::is_attached_without_client(NodeId gateway, const proto::VolumeSpec& spec) const {
  const SessionTable::Counters& counters = sessions_.get_counters();
  return NodeId{spec.attached_gateway()} == gateway &&
         counters.writer_generation == counters.version &&
         find_generation(counters.version) == nullptr;
}

// Returns whether a newer client has written, or an operator has since attached another gateway.
bool SessionOrder::is_superseded(const Origin& client, const ClaimDetails& details,
                                 const proto::VolumeSpec& spec) const {
  const bool is_known = spec.attachment_sequence() <= details.known_attachment_sequence;
  if (NodeId{spec.attached_gateway()} != client.gateway &&
      !(is_known && history_.is_attachment_delayed) &&
      is_newer(history_.attachment_time, is_known, client)) {
    return true;
  }
  const std::uint32_t generation = sessions_.get_counters().writer_generation;
  NodeId writer_gateway = NodeId::kNone;
  if (const auto origin = history_.origins.find(generation); origin != history_.origins.end()) {
    writer_gateway = origin->second.gateway;
  } else if (const Session* writer = find_generation(generation)) {
    writer_gateway = writer->gateway;
  } else if (spec.fence().generation() == generation) {
    writer_gateway = NodeId{spec.fence().attached_gateway()};
  }
  return writer_gateway != client.gateway && !is_attached_without_client(client.gateway, spec) &&
         is_newer_generation(generation, client, details);
}

const Session* SessionOrder::find_forgotten_session(NodeId gateway, const SessionClaim& claim,
                                                    const ClaimDetails& details) const {
  if (claim.generation != 0 || details.is_fenced != 0 ||
      sessions_.find_client(gateway, claim.client) != nullptr) {
    return nullptr;
  }
  const Session* oldest = nullptr;
  for (const Session& session : sessions_.get_sessions()) {
    if ((session.gateway == gateway ||
         (details.has_start_id != 0 && sessions_.is_fenced(session))) &&
        session.client != 0 && session.client - claim.client <= details.alternative_id_count &&
        (oldest == nullptr || session.generation < oldest->generation)) {
      oldest = &session;
    }
  }
  return oldest;
}

const Session* SessionOrder::find_generation(std::uint32_t generation) const {
  const std::vector<Session>& sessions = sessions_.get_sessions();
  const auto session = std::ranges::find(sessions, generation, &Session::generation);
  return session == sessions.end() ? nullptr : &*session;
}

}  // namespace catena
