#pragma once

#include <map>
#include <optional>
#include <vector>

#include "chain/session_table.h"
#include "io/event_loop.h"
#include "wire/volume.pb.h"

namespace catena {

// Chooses the head's session records during one epoch, so that the generations follow the order in
// which the clients connected, however late their requests arrive. Each gateway opens its own
// clients' sessions in that order.
//
// An event from before its History counts as newer than a client of that time, unless the client's
// ClaimDetails show that it is older.
class SessionOrder {
 public:
  // The client that got a generation. TimePoint::min() is a connection to an earlier gateway
  // process.
  struct Origin {
    NodeId gateway = NodeId::kNone;
    TimePoint connect_time;
  };

  // The events since `start_time`, when this server last saw another head change the table. It
  // lasts for as long as one process remains a member.
  struct History {
    Epoch epoch = 0;
    std::uint32_t final_version = 0;  // Of the table. The head sets it when `epoch` ends.
    TimePoint start_time;
    std::map<std::uint32_t, Origin> origins;  // By generation; of the sessions and the last writer.
    std::optional<TimePoint> attachment_time;
    // Whom the last attachment chose, or 0 for nobody. Absent once a later generation is assigned.
    std::optional<std::uint32_t> attached_client;
    bool is_attachment_delayed = false;  // The command preceded the epoch that applied it.
    // From the last Prepare: the table has had this version since that time or earlier.
    std::optional<std::uint32_t> leader_version;
    TimePoint leader_version_time;

    void start_epoch(Epoch previous_epoch, Epoch next_epoch, std::uint32_t version, TimePoint now);
    void observe_version(std::uint32_t version, TimePoint now) {
      start_epoch(epoch, epoch, version, now);
    }
  };

  // `sessions` is the table as of the last record.
  SessionOrder(const SessionTable& sessions, History& history)
      : sessions_(sessions), history_(history) {}
  SessionOrder(const SessionOrder&) = delete;
  SessionOrder& operator=(const SessionOrder&) = delete;
  ~SessionOrder() { history_.final_version = sessions_.get_counters().version; }

  // Returns whether the head must answer kSessionMismatch, so that the gateway states the age
  // again. An age lacks the time in transit, which only the time since the previous attempt bounds.
  bool needs_new_attempt(const WriteRequest& request, const ClaimDetails& details,
                         TimePoint arrival_time);
  // Each returns the tags of the records that the caller appends next.
  std::vector<RecordTag> make_open_tags(const WriteRequest& request, ClaimDetails details,
                                        TimePoint arrival_time, const proto::VolumeSpec& spec);
  std::vector<RecordTag> make_attach_tags(const proto::VolumeSpec& spec, TimePoint now,
                                          bool is_delayed);

 private:
  // A gateway's last kOpenSession request that got kSessionMismatch.
  struct Attempt {
    std::uint64_t token = 0;
    TimePoint arrival_time;
    Duration round_trip_limit;
  };

  void set_origin(std::uint32_t generation, const Origin& client);
  [[nodiscard]] std::optional<std::uint32_t> find_attached_client(NodeId gateway) const;
  [[nodiscard]] bool is_absent_writer(NodeId gateway, std::uint32_t client,
                                      const proto::VolumeSpec& spec) const;
  [[nodiscard]] bool is_newer(std::optional<TimePoint> event_time, bool is_known_to_client,
                              const Origin& client) const;
  [[nodiscard]] bool is_newer_generation(std::uint32_t generation, const Origin& client,
                                         const ClaimDetails& details) const;
  [[nodiscard]] bool is_attached_without_client(NodeId gateway,
                                                const proto::VolumeSpec& spec) const;
  [[nodiscard]] bool is_superseded(const Origin& client, const ClaimDetails& details,
                                   const proto::VolumeSpec& spec) const;
  [[nodiscard]] const Session* find_forgotten_session(NodeId gateway, const SessionClaim& claim,
                                                      const ClaimDetails& details) const;
  [[nodiscard]] const Session* find_generation(std::uint32_t generation) const;

  const SessionTable& sessions_;
  History& history_;
  std::map<NodeId, Attempt> attempts_;
};

}  // namespace catena
