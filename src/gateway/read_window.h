#pragma once

#include "gateway/request_window.h"
#include "wire/client_messages.h"

namespace catena {

// Sends reads and allocation queries to a full member, preferably the last one. A read that
// could share its leases with no other travels along the chain instead; see ChainRead.
class ReadWindow final : public RequestWindow {
 public:
  ReadWindow(GatewayContext& context, const proto::Volume& volume, Handler& handler);

  [[nodiscard]] bool can_admit(const GuestRequest& request) const;
  void add_fragment(Fragment fragment, TimePoint now);
  void handle_reply(NodeId sender, const ReadReply& reply, Buffer payload);
  void handle_lease_revocation(NodeId sender, const LeaseRevocation& revocation);

 private:
  std::optional<Route> get_route(const Entry& entry, int route_index) override;
  [[nodiscard]] int get_route_count() const override { return volume_.members_size(); }
  void send_entry(std::uint64_t number, const Entry& entry) override;
  bool should_follow_chain(const Entry& entry);

  // Each stores the payload in the guest request's result. Returns false if it is invalid.
  [[nodiscard]] bool store_payload(const Entry& entry, const ReadReply& reply,
                                   Buffer payload) const;
  [[nodiscard]] bool store_data(const Fragment& fragment, Buffer payload) const;
  static bool store_allocation(const Fragment& fragment, std::uint64_t block_count, Buffer payload);
  void handle_damage(EntryMap::iterator position, NodeId server);
  // Returns a bit for each member that may serve reads.
  [[nodiscard]] std::uint32_t get_readable_members() const;

  std::uint64_t next_request_id_;
  const std::uint64_t client_id_;
  Epoch revoked_epoch_ = 0;
  TimePoint last_activity_time_ = TimePoint::min();  // Of a new data read, or of its reply.
};

}  // namespace catena
