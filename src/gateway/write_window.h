#pragma once

#include "gateway/request_window.h"
#include "wire/client_messages.h"

namespace catena {

// Sends one client's writes to the chain. It is suspended while the client has not acquired the
// volume, and suspends itself when the chain reports that the acquisition has ended.
class WriteWindow final : public RequestWindow {
 public:
  WriteWindow(GatewayContext& context, const proto::Volume& volume, Handler& handler);

  // Ends the suspension. Without `acquire_index`, the writes belong to a session of version 2.
  void resume(std::optional<LogIndex> acquire_index);
  [[nodiscard]] bool is_version_2() const { return !is_suspended() && !acquire_index_; }
  [[nodiscard]] std::uint64_t get_token() const { return session_token_; }
  void replace_token();

  // Holds new writes until every write that is in the window now has finished.
  void drain_current_writes() { drain_number_ = last_number_; }

  [[nodiscard]] bool can_admit(const GuestRequest& request) const;
  void add_fragment(Fragment fragment, TimePoint now);
  void handle_reply(const WriteReply& reply);

 private:
  std::optional<Route> get_route(const Entry& entry, int route_index) override;
  [[nodiscard]] int get_route_count() const override { return volume_.members_size() + 1; }
  void send_entry(std::uint64_t number, const Entry& entry) override;
  [[nodiscard]] std::uint64_t get_max_sendable_number() const override {
    return get_watermark() + kRequestWindow;
  }

  [[nodiscard]] std::uint64_t get_watermark() const;
  void split_write(EntryMap::iterator position);
  void defer_write(EntryMap::iterator position);

  std::uint64_t session_token_ = 0;
  std::optional<LogIndex> acquire_index_;
  const VolumeAttachment* last_attachment_ = nullptr;  // Of the last write; only compared.
  std::uint64_t attachment_change_number_ = 0;  // All later writes are from last_attachment_.
  std::uint64_t last_number_ = 0;
  std::uint64_t drain_number_ = 0;
};

}  // namespace catena
