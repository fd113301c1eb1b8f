#include "flow/credit_window.h"

#include <utility>

#include "base/probe.h"

namespace catena {

CreditWindow::CreditWindow(EventLoop& loop, Callback on_release)
    : loop_(loop), on_release_(std::move(on_release)), expiry_timer_(loop) {}

std::uint64_t CreditWindow::get_cost(NodeId receiver) const {
  const auto entry = receiver_costs_.find(receiver);
  return entry == receiver_costs_.end() ? 0 : entry->second;
}

std::uint64_t CreditWindow::add_message(NodeId receiver, std::uint64_t cost, Duration timeout) {
  messages_[++last_id_] = {receiver, cost, loop_.get_time() + timeout};
  cost_ += cost;
  receiver_costs_[receiver] += cost;
  if (!expiry_timer_.is_running()) {
    expiry_timer_.start(timeout, [this] { expire_messages(); });
  }
  return last_id_;
}

void CreditWindow::remove_message(std::uint64_t id) {
  if (const auto node = messages_.extract(id)) {
    release_cost(node.mapped());
    on_release_();
  }
}

void CreditWindow::release_cost(const Message& message) {
  cost_ -= message.cost;
  receiver_costs_[message.receiver] -= message.cost;
}

void CreditWindow::expire_messages() {
  const TimePoint now = loop_.get_time();
  while (!messages_.empty() && messages_.begin()->second.expiry_time <= now) {
    count_probe("flow.message_expired");
    release_cost(messages_.extract(messages_.begin()).mapped());
  }
  if (!messages_.empty()) {
    expiry_timer_.start(messages_.begin()->second.expiry_time - now, [this] { expire_messages(); });
  }
  on_release_();
}

}  // namespace catena
