#pragma once

#include "gateway/request_window.h"
#include "wire/claim_details.h"
#include "wire/client_messages.h"

namespace catena {

enum class SessionGoal : std::uint8_t { kOpen, kClosed };

// Sends one client's writes to the chain, and opens and closes its session. No write is sent while
// a request that opens or closes the session is in the window.
class WriteWindow final : public RequestWindow {
 public:
  WriteWindow(GatewayContext& context, const proto::Volume& volume, Handler& handler,
              const proto::ClientRecord& record);

  // For a client that has connected to this gateway process: no earlier one has opened its session.
  void mark_new(TimePoint connect_time);
  // Takes effect in a later update_session. See ClaimDetails for `predecessor_client`.
  void request_renewal(Renewal renewal, TimePoint connect_time,
                       std::uint32_t predecessor_client = 0);
  // Closes the session, and if it was fenced, opens it again with generation 0. `volume attach`
  // then takes it for a new client.
  void request_generation_reset() { resets_generation_ = reopens_ = true; }
  // Closes and opens the session, which applies ClientRecord::is_preferred.
  void request_reopening() { reopens_ = true; }
  void set_newest(bool is_newest) { is_newest_ = is_newest; }
  // Takes the next step towards `goal`, if the window is empty.
  void update_session(SessionGoal goal);
  [[nodiscard]] bool is_closed() const { return session_state_ == SessionState::kClosed; }
  [[nodiscard]] bool is_opening() const { return session_state_ == SessionState::kOpening; }
  // Returns whether the chain has recorded the session for this gateway process.
  [[nodiscard]] bool was_opened() const { return was_opened_; }
  // Returns whether the chain's last word on the session was that it is fenced.
  [[nodiscard]] bool is_fenced() const { return is_fenced_; }
  // Returns the generation that the chain has last reported, or else that of the initial claim.
  [[nodiscard]] std::uint32_t get_generation() const { return claim_.generation; }
  [[nodiscard]] std::uint64_t get_token() const { return session_token_; }

  // Holds new writes until every write that is in the window now has finished.
  void drain_current_writes() { drain_number_ = last_number_; }

  [[nodiscard]] bool can_admit(const GuestRequest& request) const;
  void add_fragment(Fragment fragment, TimePoint now);
  void handle_reply(const WriteReply& reply);

 private:
  // kUnknown: an earlier gateway process may have opened the session.
  enum class SessionState : std::uint8_t { kUnknown, kClosed, kOpening, kOpen, kClosing };

  std::optional<Route> get_route(const Entry& entry, int route_index) override;
  [[nodiscard]] int get_route_count() const override { return volume_.members_size() + 1; }
  void send_entry(std::uint64_t number, const Entry& entry) override;
  [[nodiscard]] std::uint64_t get_max_sendable_number() const override {
    return get_watermark() + kRequestWindow;
  }

  [[nodiscard]] std::uint64_t get_watermark() const;
  [[nodiscard]] Operation get_operation(const Entry& entry) const;
  [[nodiscard]] ClaimDetails make_claim_details() const;
  void split_write(EntryMap::iterator position);
  void open_session();
  void choose_token();
  void handle_session_reply(EntryMap::iterator position, const WriteReply& reply);

  const proto::ClientRecord& record_;
  SessionClaim claim_;
  std::optional<TimePoint> connect_time_;  // Absent for a client of an earlier gateway process.
  std::uint32_t predecessor_client_ = 0;
  bool is_fenced_ = false;
  std::uint64_t fenced_number_ = 0;  // The value of last_number_ when a write was last fenced.
  bool was_opened_ = false;
  bool resets_generation_ = false;
  bool reopens_ = false;
  bool keeps_fence_ = false;  // See ClaimDetails.
  bool is_newest_ = false;    // See ClaimDetails.
  SessionState session_state_ = SessionState::kUnknown;
  Renewal requested_renewal_ = Renewal::kNever;
  const VolumeAttachment* last_attachment_ = nullptr;  // Of the last write; only compared.
  std::uint64_t attachment_change_number_ = 0;  // All later writes are from last_attachment_.
  std::uint32_t session_version_ = 0;
  std::uint64_t session_token_ = 0;
  std::uint64_t last_number_ = 0;
  std::uint64_t drain_number_ = 0;
};

}  // namespace catena
