#pragma once

#include "gateway/request_window.h"
#include "wire/client_messages.h"

namespace catena {

enum class SessionGoal : std::uint8_t { kUnchanged, kOpen, kClosed };

// Sends one client's writes to the chain, and opens and closes its session. No write is sent while
// a request that opens or closes the session is in the window.
class WriteWindow final : public RequestWindow {
 public:
  WriteWindow(GatewayContext& context, const proto::Volume& volume, Handler& handler,
              const SessionClaim& claim)
      : RequestWindow(context, volume, handler), claim_(claim) {}

  // Takes effect in a later update_session.
  void request_renewal(Renewal renewal) { requested_renewal_ = renewal; }
  // Takes the next step towards `goal`, if the window is empty.
  void update_session(SessionGoal goal);
  [[nodiscard]] bool is_closed() const { return session_state_ == SessionState::kClosed; }
  // Returns the generation that the chain has last reported, or else that of the initial claim.
  [[nodiscard]] std::uint32_t get_generation() const { return claim_.generation; }
  [[nodiscard]] std::uint64_t get_token() const { return session_token_; }

  // Holds new writes until every write that is in the window now has finished.
  void drain_current_writes() { drain_number_ = last_number_; }

  [[nodiscard]] bool can_admit(const GuestRequest& request) const;
  void add_fragment(Fragment fragment, TimePoint now) {
    add_entry(++last_number_, std::move(fragment), now);
  }
  void handle_reply(const WriteReply& reply);

 private:
  // kUnknown: an earlier gateway process may have opened the session.
  enum class SessionState : std::uint8_t { kUnknown, kClosed, kOpening, kOpen, kClosing };

  std::optional<Route> get_route(const Entry& entry, int route_index) override;
  [[nodiscard]] int get_route_count() const override { return volume_.members_size() + 1; }
  void send_entry(std::uint64_t number, const Entry& entry) override;

  [[nodiscard]] std::uint64_t get_watermark() const;
  [[nodiscard]] Operation get_operation(const Entry& entry) const;
  void open_session();
  void choose_token();
  void handle_session_reply(EntryMap::iterator position, const WriteReply& reply);

  SessionClaim claim_;
  SessionState session_state_ = SessionState::kUnknown;
  Renewal requested_renewal_ = Renewal::kNever;
  std::uint32_t session_version_ = 0;
  std::uint64_t session_token_ = 0;
  std::uint64_t last_number_ = 0;
  std::uint64_t drain_number_ = 0;
};

}  // namespace catena
