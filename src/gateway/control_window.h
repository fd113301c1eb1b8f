#pragma once

#include <variant>

#include "gateway/request_window.h"
#include "wire/ownership.pb.h"
#include "wire/session_messages.h"

namespace catena {

// Delivers one client's requests about its right to write, one at a time, and resends each until
// the head has decided it.
class ControlWindow final : public RequestWindow {
 public:
  using RequestWindow::RequestWindow;

  // REQUIRES: is_empty(). Each fills in the fields that address the request.
  void send_request(proto::OwnershipRequest request);
  void send_request(const SessionRequest& request);

  // Each returns whether `reply` decides the request, which has then left the window.
  bool take_reply(const proto::OwnershipReply& reply);
  bool take_reply(const SessionReply& reply);

 private:
  std::optional<Route> get_route(const Entry& entry, int route_index) override;
  [[nodiscard]] int get_route_count() const override { return volume_.members_size(); }
  void send_entry(std::uint64_t number, const Entry& entry) override;

  bool finish_request(Epoch epoch, bool is_decided, std::uint32_t retry_after_ms);

  std::variant<proto::OwnershipRequest, SessionRequest> request_;
};

}  // namespace catena
