#pragma once

#include "gateway/request_window.h"
#include "wire/client_messages.h"

namespace catena {

// Sends writes to the chain, and opens and closes the session under which they are sent. A request
// that opens or closes the session is always alone in the window.
class WriteWindow final : public RequestWindow {
 public:
  using RequestWindow::RequestWindow;

  // Each of these three takes effect in a later update_session, once the window is empty.
  void set_session_required(bool is_required) { is_session_required_ = is_required; }
  void request_session_close() { is_close_requested_ = true; }
  // Binds a new token to the session, which keeps its generation.
  void request_new_token() { is_new_token_requested_ = true; }
  void update_session();

  // Holds new writes until every write that is in the window now has finished.
  void drain_current_writes() { drain_number_ = last_number_; }

  [[nodiscard]] bool can_admit(const GuestRequest& request) const;
  void add_fragment(Fragment fragment, TimePoint now) {
    add_entry(++last_number_, std::move(fragment), now);
  }
  void handle_reply(const WriteReply& reply);

 private:
  enum class SessionState : std::uint8_t { kClosed, kOpening, kOpen, kClosing };

  std::optional<Route> get_route(const Entry& entry, int route_index) override;
  [[nodiscard]] int get_route_count() const override { return volume_.members_size() + 1; }
  void send_entry(std::uint64_t number, const Entry& entry) override;

  [[nodiscard]] std::uint64_t get_watermark() const;
  [[nodiscard]] Operation get_operation(const Entry& entry) const;
  void choose_token();
  void handle_session_reply(EntryMap::iterator position, const WriteReply& reply);

  SessionState session_state_ = SessionState::kClosed;
  bool is_session_required_ = false;
  bool is_close_requested_ = false;
  bool is_new_token_requested_ = false;
  std::uint32_t session_version_ = 0;
  std::uint64_t session_token_ = 0;
  std::uint64_t last_number_ = 0;
  std::uint64_t drain_number_ = 0;
};

}  // namespace catena
